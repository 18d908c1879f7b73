# Failover under load

## Problem

The simulator, which has no CPU cost, fails over in about 600 ms. Real processes at 60% of their sustained rate took 5 to
6 s, and collapsed again when a restarted node took its leaders back. `scripts/benchmark-failover` measures both;
[docs/failover.md](../docs/failover.md) defines the columns and has the current figures.

Unless noted: two clusters side by side on an otherwise idle 32-vCPU KVM guest, each with six nodes on 12 cores, and
1,000,000 members. One such cluster finished 99.999% within 1 s at 36,000/s and 99.975% at 42,000/s, in 10 s steps, so
40,000/s was taken as its sustained rate. **Every comparison is one run per side.** Running two at once was a mistake: the
same build at the same rate did far better alone.

## The first failover is the slow one

At 24,000/s, a cluster's first fault took 4.6 to 6.3 s until commits resumed, whichever kind it was, and its second took
0.8 to 0.9 s. Loop lag stayed high for 12 s. Followers have never run the coordinator, the participant or the expression
evaluator, so we attribute this to compilation. It was not profiled, and their row caches also lack the read-only rows.

## Changes

| change | before | after |
| --- | --- | --- |
| A loop's first takeover starts at the minimum concurrency limit (345ae83). The limit falls by at most 5% per iteration, which is useless when an iteration takes a second | first node kill: resumed 4,599 and 6,300 ms, marks 5,295 and 6,154 ms. First site isolation: 5,800 and 6,300 ms | 2,300 ms, marks 1,567 ms. Site: 4,500 ms. Unrelated commits lie between the two builds |
| Transfers of busy shards spread over 3 s and wait for a lagging target; a follower's apply backlog gets 2 ms per iteration (b5a88a7) | errors during the return from a site pause: 21,726, in 2.1 s | 10,959, in 6.9 s, with the tolerance below |
| The same, at 8,000/s on an oversubscribed machine, with 2.5 GiB per node before and 4 GiB after | a restarted node took leaders at 50 ms of lag: 76,900 errors, goodput 900/s, marks 5 s old | 3,980 errors, goodput at least 6,600/s, with the return still unfinished |
| The log between checkpoints is at most a quarter of the heap, and large logs grow by 25% (b5a88a7) | a restart with a 512 MiB heap died of `OutOfMemoryError` | not seen again, but not rerun at that heap size |
| A started node answers 503 until it has caught up (bf3a553) | it took clients during 3 s of 100 to 440 ms stalls | not measured alone. At 32,000/s it admits clients after 14 s |
| A draining node sends `GOAWAY` or `Connection: close` and serves for 500 ms more (be4c5c0), and paces its handover (7fa4af4) | 503 for every request in transit | not measured alone. The first drain at 24,000/s still had 133,862 errors, as its leaders moved to a node that had never led |
| **Reverted:** tolerate 10 to 40 ms of lag for 2 s before shedding (36e58e9) | first site isolation: 5,800 ms, 21.5% within 1 s. Node pause: 4,649 errors | 6,300 ms, 11.1%. 4,470 errors |

Wrong guess: that admission control shed too early after a failover. It shed too late.

## What remains

- **Compilation.** Not built: a synthetic workload at startup, which costs CPU at every start and can skew the profiles;
  a few permanent leaders in the second site, which lengthens the marks of every transaction that touches them; the JDK's
  ahead-of-time cache with method profiles, which needs a training run in the build.
- **A restart at 80% load.** Alone on the machine, the return throttled about 88,000 requests over 12 s, at a goodput of
  30,000/s or more, while both nodes of the site lagged by 10 ms. Side by side, the cluster stayed overloaded for all 28 s.
  In seven further kills and restarts of that series the leaders had not returned beforehand, so the manual omits them.
- **The site order returns too early**, at the restarted node's first heartbeats. Leaders are then split between two sites
  until it has caught up.
- **Two cores.** Six nodes and the generator on two cores, shared with other jobs, held no election in 43 s at 300/s. During
  the bulk load before it, one starved node was suspected, and about 550 needless elections followed.
- The timers of `wold.transaction` were left alone: after the first failover, marks are usually gone within 250 ms of the
  first commits.
