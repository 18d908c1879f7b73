# CPU per transaction

## Problem

The target is 48 µs per transaction over three sites. The [roofline](roofline.md) added up unit costs that were measured
with warm caches, and the design expected about 45 µs. The first cluster saturated at 30,000/s with 170 µs on the leader
alone, and its profile was flat: no method of the protocol had more than 4%, and a lookup in an empty map cost 200 ns.

[`memory_latency.c`](experiments/memory_latency.c) gave the cause. On these KVM guests, on two different hosts:

| working set | 256 KiB | 1 MiB | 4 MiB | 64 MiB | 1 GiB |
| --- | --- | --- | --- | --- | --- |
| ns per dependent load | 5 to 7 | 18 to 19 | 171 to 202 | 198 to 235 | 312 to 405 |

Anything outside the 1 MiB L2 cache costs a trip to memory, and the first touch of a page costs up to 17 µs. A
transaction waits 40 ms between its steps, so its state is always cold. CPU time is therefore the number of cold lines
that a transaction touches, and 48 µs is about 250 of them over three sites, system calls included.

## What was tried

Unless a row says otherwise, figures are single runs on three 8-core machines with four loops each, over TLS, with
1,000,000 members. Identical runs differed by up to 20% with the load of the hosts, so small gains are not established.

| step | commit | leader µs | follower µs | saturation |
| --- | --- | --- | --- | --- |
| Parallel form, per-shard hash maps, each entry applied at its commit (at 20,000/s) | 0e9a250 | 170 | 88 to 115 | 30,000/s |
| Apply in batches; in-flight tables shared by a loop's shards, with entries as their own nodes and timer tasks; own HTTP/2 streams; a 1 ms loop period | a014e13 | 102 | 53 to 64 | 39,000/s |
| Read the slots and entries of 48 messages before handling them | 819f631 | 83 | 42 | 44,000/s |

The four changes of the second row were not measured apart on a cluster; [raft-cache-misses.md](raft-cache-misses.md)
and [gateway.md](gateway.md) have their microbenchmarks. The later steps were measured on one machine, on 12 cores:

| step | commit | result |
| --- | --- | --- |
| Raft's prefetching, shorter lifetimes, less allocation; four loops | d826901 | 155 µs at 45,000/s; overloaded at each checkpoint at 65,000/s |
| Overlapped syncs, staggered checkpoints at low priority; five loops | b3bdef1 | 137 µs at 70,000/s; p50 at half the rate from 46.7 to 44.9 ms at site a; overloaded at 85,000/s |
| Six loops | b3bdef1 | 124 to 133 µs at 80,000/s |

Failures and wrong guesses:

- **The shard count is not the cost.** With 16 shards, one run gave 119 µs, which suggested a gain of 60 µs. Profiles of
  16 and 1,024 shards taken minutes apart showed 62 against 70 µs on the leader and 37 against 39 on a follower. The
  first run had simply found the host quiet.
- **Prefetching gained less than it should.** A loop of independent loads from the key filter still cost about 250 ns per
  load. The guests probably run on small host pages, so that each load is also a nested page walk; that was not verified.
- **ZGC** cost 25% more than the parallel collector, and larger allocation prefetch distances gained nothing
  ([event-loop.md](event-loop.md)).
- **Checkpoint stalls were blamed on the freeze**, which is 0.1% of a profile. The causes were uncompiled code in the first
  checkpoint, and three sites checkpointing at once on cores that the loops needed.

## Tuning up to 1b87b39

At commit d4fc8ff the stages summed to 146.5 µs at 70,000/s. Four pages have each change that followed, with its own
gain and the failures: [commit-path-cpu.md](commit-path-cpu.md), [gateway.md](gateway.md), [item-store.md](item-store.md)
and [event-loop.md](event-loop.md). In alternating runs at 70,000/s, these changes took the median from 150.6 to 136.5 µs
([measurements.md](measurements.md)). At 100,000/s, for 10 s and with 1,000,000 members, the result is 105 to 107 µs.

A profile of 0ae9309, with 80,000/s offered during a compaction and a goodput of 72,200/s, summed to 133.5 µs. That was
above the best peer's 97 µs, and the stages that are paid per loop iteration (wake-up, both kinds of sockets, the log) took 34 µs.

## Tuning after 1b87b39

[loop-period.md](loop-period.md), [commit-path-cpu.md](commit-path-cpu.md), [gateway.md](gateway.md) and
[item-store.md](item-store.md) have each change. The sustained rate for three minutes went from 70,000/s at 139 µs to
110,000/s at 79 µs. The longer loop period on busy cores gave the most: by itself it took 125 µs to 85 at 80,000/s, and added
about 13 ms to the median latency. Below its threshold the cost hardly changed: 191 µs at 40,000/s, against 196.

## Where the time goes

One exploratory profile of 8f81f1e, on a third of the 12-core setup: three nodes of two loops on four cores, 48 shards, 500,000 members and
40,000/s, of which 98.9% finished within 1 s. It was sampled every 2 ms for 12 s and grouped by
[`summarize_stages.py`](experiments/summarize_stages.py). On 12 cores at 125,000/s, 3e9bfb4 took 61 to 67 µs in all ([in-flight-state.md](in-flight-state.md)).

The earlier columns are one profile each on 12 cores, at 110,000/s, 80,000/s and 70,000/s. Differences under 20% may be the host's. The limit is the
warm unit cost from the roofline, or from the stage's own microbenchmark. Stages at twice their limit or more are bold.

| stage | site a | site b | site c | total µs | at 6f17da2 | at 0ae9309 | at d4fc8ff | warm limit |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| commit protocol | 9.7 | 1.4 | 1.6 | **12.7** | 19.6 | 27.0 | 32.5 | 5.5 ([commit-path-cpu.md](commit-path-cpu.md#the-warm-limit)) |
| loop wake-up, poll and socket reads | 2.4 | 2.4 | 2.3 | 7.1 | 5.9 | 15.3 | 14.8 | falls with the batch size |
| log write and sync | 1.7 | 1.7 | 1.7 | **5.1** | 2.1 | 4.4 | 5.8 | 2.1 on 12 cores; here a sync serves a third as many transactions |
| row cache and write buffer | 2.5 | 1.4 | 1.1 | 5.0 | 6.3 | 8.6 | 6.8 | not measured |
| client sockets | 1.3 | 1.4 | 1.3 | 4.0 | 2.8 | 7.2 | 8.3 | falls with the batch size |
| checkpoint and compaction | 1.4 | 1.3 | 1.3 | 4.0 | 17.2 | 21.7 | 17.5 | none; this run is too short for steady compaction ([storage-engine.md](storage-engine.md)) |
| peer sockets | 1.9 | 1.0 | 1.1 | 3.9 | 2.8 | 6.6 | 7.1 | falls with the batch size |
| items and expressions | 2.2 | 0.7 | 0.7 | 3.6 | 4.2 | 5.2 | 7.3 | 2.0 ([gateway.md](gateway.md#limits-for-equal-work)) |
| JSON and validation | 1.3 | 1.1 | 1.0 | 3.4 | 3.7 | 6.4 | 8.5 | 3.5 (the same page) |
| Raft | 1.4 | 0.7 | 0.9 | 3.0 | 8.1 | 10.6 | 15.0 | 3.9 ([raft-core.md](raft-core.md)) |
| SigV4 | 1.0 | 0.9 | 0.9 | 2.8 | 3.1 | 4.4 | 3.6 | 2.5 ([gateway.md](gateway.md#limits-for-equal-work)) |
| collector and compiler | 1.6 | 0.4 | 0.6 | 2.6 | 2.8 | 2.9 | 2.6 | |
| HTTP/2 framing | 0.7 | 0.7 | 0.7 | 2.2 | 2.2 | 5.1 | 5.8 | not measured |
| peer frames | 1.0 | 0.3 | 0.3 | 1.5 | 3.0 | 5.7 | 8.0 | not measured |
| ledger | 0.5 | 0.2 | 0.2 | 0.9 | 1.6 | 2.4 | 2.9 | 0.7 ([commit-path-cpu.md](commit-path-cpu.md#the-warm-limit)) |
| total | 30.6 | 15.6 | 15.7 | 61.9 | 85.5 | 133.5 | 146.5 | |

Peer frames are compressed only between machines, which would add 3.6 µs on the leader and 1 µs on each follower.

## Conclusions

The cost is below 97 µs, the best peer's figure. **The target of 48 µs is missed.**

1. The commit protocol is still the largest gap, with 7 µs. Its profile is flat, and [no remaining design](in-flight-state.md#not-built)
   is estimated at over 2 µs.
2. The stages that are paid per loop iteration (wake-up, both kinds of sockets, the log) take 20 µs here. A longer period would shrink them, at a cost in latency.
3. With every stage that has a limit at that limit, this profile would still have 49 µs.
