# Failover under load

## Problem

The simulator, which has no CPU cost, fails over in about 600 ms. Real processes at 60% of their sustained rate took 5 to
6 s, and collapsed again when a restarted node took its leaders back. `scripts/benchmark-failover` measures both;
[docs/operators/failover.md](../docs/operators/failover.md) defines the columns and has the current figures.

Unless noted: two clusters side by side on an otherwise idle 32-vCPU KVM guest, each with six nodes on 12 cores, and
1,000,000 members. One such cluster finished 99.999% within 1 s at 36,000/s and 99.975% at 42,000/s, in 10 s steps, so
40,000/s was taken as its sustained rate. **Every comparison is one run per side.** Running two at once was a mistake: the
same build at the same rate did far better alone.

## The first failover is the slow one

At 24,000/s, a cluster's first fault took 4.6 to 6.3 s until commits resumed, whichever kind it was, and its second took
0.8 to 0.9 s. Loop lag stayed high for 12 s. The first changes only limited the damage; the warm-up below removed the cause.

## First changes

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

## The warm-up

From here on: six nodes with two loops each on six cores, 300,000 members, 14,000 to 18,000/s, and a machine whose other
cores were fully loaded. Every figure is one run.

The JVM's compilation, deoptimization and class-loading logs of a second-site node showed the cause. In the first two
seconds of its first failover it discarded 117 optimized methods, loaded 98 classes and compiled about 650 methods in the
first tier. The optimizing compiler then finished about 30 methods per second, for more than ten seconds. So the leader's
code was cold, and the *follower's* code was lost too: the dispatchers, codecs and log that both roles share had been
compiled without the leader's branches.

| option | result |
| --- | --- |
| Nothing | First site isolation: resumed 5,300 ms, marks 4,311 ms, 34% within 1 s while down. First node isolation: 5,100 ms, 3,543 ms, 25% |
| No uncommon traps, no warm-up | Site: 3,200 ms, 1,904 ms, 63% |
| A shadow cluster at each start (6a22692) | Site: 1,999 ms, 2,481 ms, 97%. 40 methods discarded, no class loaded. The minimum concurrency limit of a first takeover now did the harm, so a warm node skips it |
| **Reverted:** the same without uncommon traps (aaa30ee) | 0 to 5 methods discarded. Site: 1,198 ms, 1,502 ms, 98.7%. It costs CPU for ever; see below |
| Ahead-of-time cache with method profiles | Not built. It needs a training run in every build, and stores no machine code, so the optimizing compiler would still run during the failover |
| A few permanent leaders in the second site | Not built. It lengthens the marks of every transaction that touches them, and never runs an election or a recovery |
| Mirroring real requests into the shadow cluster | Not built. It has the right expressions, but needs the items too, and real data then enters code that must never matter |

The shadow cluster is six production `Node`s on one thread, with a stepped clock, and network and disks on the heap. It
goes through every kind of fault twice, and then runs until the compiler is idle. What mattered:

- **The same classes.** A call site that only the warm-up has reached is compiled for the receiver that it saw. Real and
  shadow loops therefore get their clock and executor through one forwarding class, and their memory from one allocator.
- **Sizes, not only faults.** Many discarded methods had trapped on a first large frame, log or batch, so each round
  begins with large transactions and a burst, and loses frames for a while. Deoptimizations in the first second fell
  from 42 to 26.
- **Leaders must wait for it without a timeout.** With the existing limit of 30 s for a lagging node, a warm-up that a
  saturated machine had stretched to 50 s got its leaders early: about 60,000 errors during the return. Afterwards, 0.
- **Clients must wait too, if other nodes are serving them.** Admitting them after the catch-up alone cost about 10,000
  errors, as the cold gateway lagged by 10 ms. In an idle cluster they are admitted at once.
- A first stop rule, "the compiler worked for under 30% of a slice", ended starved warm-ups after 27,000 transactions
  instead of 40,000, because a starved slice is long. The limit is now absolute.

A warm-up takes 30 to 45 CPU seconds: about 20 in the optimizing compiler, 3 in the first tier and 11 to 16 in the
workload. With four free cores that is 11 to 16 s. It holds up to about 100 MB of heap. Nodes with under two cores or 4 GiB skip it, so the tests, the demo and
crowded machines are unchanged.

### Steady-state CPU

Two clusters side by side said that the options against traps were free (leader 73.7 against 71.9 µs per transaction,
followers 45 against 46 to 52). **That was wrong:** whole-process time of separate clusters is too noisy. Paired nodes of
one cluster, which do identical work at the same moment, agree within 2%. User time of the loops, in µs per transaction:

| role | cold | warm | warm, no uncommon traps |
| --- | --- | --- | --- |
| leader | | 49.5 | 54.4 |
| leader | 49.1 | 49.1 | |
| follower | 26.4, 26.0, 25.7 | 26.6, 27.5, 26.2 | |
| follower | 26.9 | | 30.1 |

So the traps stay, and the warm-up costs a leader nothing and a follower about 3%.

## Why warm site isolations were slow

Every shard served again after 650 ms, yet the last one committed after 1,200 to 1,800 ms. The nodes notice an isolation
up to 40 ms apart, so site c often had a few more entries than site b, and won up to 90% of the elections. Transactions
then crossed the 80 ms link between the two sites three times, and each shard's transfer to site b, which began at once,
stalled it for another 350 ms.

- A voter now sends its extra entries to a preferred candidate along with its pre-vote (0b79b88). The election ends 40 ms
  later, but site b won every shard in every run since. Hot merchants within 1 s while down went from 30-60% to 65-85%.
- A busy shard is not transferred in its first second, unless it must be.

The rest was the measurement. With 15 commits per shard and second, the last of 1,024 shards is seen about 500 ms after
all of them serve. The same build showed 1,240 ms with 1,024 shards, and 710 to 750 ms with 256, which is the rate per
shard of 60,000/s.

## Connections between followers

The class-loading log showed a new peer connection 370 ms into a first failover. Followers had never sent each other
anything but pings, which have their own connection. Injected delays hide the cost, but between real sites it is a TCP
and a TLS handshake before the first pre-vote. Each loop now sends an empty message to its co-voters every 5 s (5958629).
The gain was not measured.

## A fault soon after a pause

One of 18 runs took 1,359 ms, with marks gone after 2,453 ms. Seven seconds earlier the node had resumed from a pause and
stalled on its backlog, which had raised its suspicion timeout to 900 ms. Stalls in the first 900 ms after an outage no
longer count. Only a unit test covers this change.

## Throttling after a failover and during a return

At 40,000/s, 14 of 20 returns after a kill throttled clients, and up to 4% of the ordinary transactions were late while a node
was down. Both reproduced on six one-loop nodes that shared four cores, with a fifth for the generator and starting nodes. The
tools were each thread's CPU time, a trace of every tick of both concurrency limits, and the JVM's deoptimization log.
Every late ordinary transaction came with refusals: a client gives up when the retry hint passes its deadline.

1. **The limit refused at 3 to 7 ms of mean lag, on loops that were half idle.** One late tick in seven counted as lasting
   overload. Each decrease started from the work in progress, so the bound followed a draining backlog down to its minimum.
   It then needed 0.7 s to double, while leaders in two sites tripled the work in progress. Now a lag under 60 ms counts
   only in proportion until overload is established, only the first decrease starts from the work in progress, and the
   bound rises in proportion to the distance from 10 ms of lag.
2. **A restarted node led with an empty row cache:** 0.8 misses per transaction on its shards, of 34 µs each. It now scans its
   store into the cache while it warms up, without the tables that are only inserted. So does the receiver of a snapshot.
3. **Clients and leaders arrived together** at the end of the warm-up, and the compiler stayed busy for 9 s more, since the warm-up does
   not run the HTTP layer. Clients now come before its last phase, which waits for the compiler.
4. **The first congestion made itself worse.** The first slow answer, the first congested tick and the first refusal each
   discarded the compiled request path, and so did the first change of the map, when the leaders gathered. The warm-up now
   has all four.
5. **The compiler competed with the loops.** A loop lagged by 100 ms while it got 23% of a core and its process's compiler 53%.
   That compiler now has a niceness of 10. This helps only within a process if each node has its own scheduler group, as in a local cluster.

Successive kills of one node at 15,000/s, with 400,000 members and 300,000 merchants; one run each:

| build | errors from the restart until the first leader returns | during the return |
| --- | --- | --- |
| With 1, 2, 3 and 5 | 0 | 8 |
| Without 1 | 12,542 | 4,595 |
| Without 2 | 652 | 6,560 |
| Without 5 | 0 | 0 |
| None of them, at 12,000/s | 27,374 | 19,227 |
| All five, at 12,000/s: two kills of the site, one of a node | 0, 0, 0 | 0, 0, 0 |

A cluster's first fault, a pause of one node, at 15,000/s. About 2,800 of the errors are timeouts at the paused node:

| build | within 1 s from 1.5 to 3 s | errors until the repair | afterwards |
| --- | --- | --- | --- |
| Without 4 | 91.6% | 15,982 | 35,439 |
| Without 4 and 5 | 93.4% | 16,578 | 1,013 |
| All five | 98.9% | 2,856 | 0 |

So 5 has no measured gain, and 3 was not measured alone. The wrong guess was that the transfers were too fast: all of these
runs but the one without any change hand over in 0.5 s instead of 2.

With a burst of 3 times 10,000/s on two server cores, the old limit gave 5,600 and 10,200/s of goodput and the new one 9,300
and 8,200/s, in alternating runs.

## What remains

- 15 to 50 optimized methods are still discarded in a first failover, mostly in Netty and the HTTP layer, which the
  warm-up does not run: an embedded channel would add its own types to Netty's hottest call sites.
- The preloaded rows are the first in key order, not the most used. With more data than cache, a new leader still misses often.
- On cores that several nodes share, a restarted node's compilation takes CPU from the leaders: at 18,000/s, a restart of
  the whole site caused 72,000 errors before any leader moved, and the return took 66 s. Hence `--spare-cores`.
- **Two cores.** Six nodes and the generator on two cores, shared with other jobs, held no election in 43 s at 300/s. During
  the bulk load before it, one starved node was suspected, and about 550 needless elections followed ([since fixed](stable-leadership.md)).

## 40,000/s again, on 89e1cd1

Twelve faults at the rate of the earlier sixty had no error during the return, against errors in 14 of 20 returns after a kill on 1b87b39.
Commits resumed within 825 ms. So the misses at 80,000/s belong to the load: tuning raised the sustained rate from 55,000 to 100,000/s,
partly by lengthening the loop period, and a failover at 80% of that has less time to spare. The next step is a profile of the new leaders' stalls.
