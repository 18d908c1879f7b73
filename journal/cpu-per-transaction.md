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

## The second round

At commit d4fc8ff the stages summed to 146.5 µs at 70,000/s. Four pages have each change of the next round, with its own
gain and the failures: [commit-path-cpu.md](commit-path-cpu.md), [gateway.md](gateway.md), [item-store.md](item-store.md)
and [event-loop.md](event-loop.md). In alternating runs at 70,000/s, the round took the median from 150.6 to 136.5 µs
([measurements.md](measurements.md)). At 100,000/s, for 10 s and with 1,000,000 members, the result is 105 to 107 µs.

## Where the time goes

Commit 0ae9309 on one machine, with 6,000,000 members, sampled every 4 ms for 40 s and grouped by
[`summarize_stages.py`](experiments/summarize_stages.py). 80,000/s were offered during a compaction, and the goodput was
72,200/s, so the figures include refused work. The column for d4fc8ff is one profile
at 70,000/s, hours earlier; differences under 20% may be the host's. The limit is the warm unit cost from the roofline, or
from the stage's own microbenchmark, where there is one.

| stage | site a | site b | site c | total µs | at d4fc8ff | warm limit |
| --- | --- | --- | --- | --- | --- | --- |
| commit protocol | 18.4 | 4.3 | 4.3 | 27.0 | 32.5 | 5.5, by microbenchmark ([commit-path-cpu.md](commit-path-cpu.md)) |
| checkpoint and compaction | 7.9 | 6.2 | 7.5 | 21.7 | 17.5 | 17 to 23 with RocksDB ([item-store.md](item-store.md)) |
| loop wake-up, poll and socket reads | 3.4 | 5.9 | 6.0 | 15.3 | 14.8 | falls with the batch size |
| Raft | 5.5 | 2.7 | 2.4 | 10.6 | 15.0 | 3.9 ([raft-core.md](raft-core.md)) |
| row cache and write buffer | 4.3 | 2.1 | 2.2 | 8.6 | 6.8 | not measured |
| client sockets | 1.5 | 2.8 | 2.8 | 7.2 | 8.3 | falls with the batch size |
| peer sockets | 2.1 | 2.3 | 2.2 | 6.6 | 7.1 | falls with the batch size |
| JSON and validation | 1.6 | 2.3 | 2.4 | 6.4 | 8.5 | 2.9 |
| peer frames | 2.6 | 1.6 | 1.6 | 5.7 | 8.0 | not measured |
| items and expressions | 2.6 | 1.3 | 1.3 | 5.2 | 7.3 | 1.0 ([item-encoding.md](item-encoding.md)) |
| HTTP/2 framing | 1.5 | 1.8 | 1.8 | 5.1 | 5.8 | not measured |
| log write and sync | 1.5 | 1.5 | 1.5 | 4.4 | 5.8 | 2.1 at one sync per millisecond |
| SigV4 | 1.2 | 1.6 | 1.6 | 4.4 | 3.6 | 2.1 |
| collector and compiler | 2.4 | 0.2 | 0.2 | 2.9 | 2.6 | |
| ledger | 1.4 | 0.5 | 0.5 | 2.4 | 2.9 | 1.0 |
| total | 58.0 | 37.1 | 38.4 | 133.5 | 146.5 | |

Peer frames are compressed only between machines, which would add 3.6 µs on the leader and 1 µs on each follower.

The total is above 97 µs, the best peer's figure, and six stages are above twice their limit: Raft, JSON, items, the log,
SigV4 and the ledger. So this work is not finished. Those six would give back 20 µs at their limits, which is not enough
either. The largest remaining costs:

1. The four stages that are paid per loop iteration (wake-up, both kinds of sockets, the log) sum to 34 µs. Longer
   iterations shrink them, but they also lengthen marks, and hot merchants are what fails first.
2. The commit protocol takes 18 µs on the leader.
3. 80,000/s held without a compaction, and failed during one. Rows that are rewritten in every checkpoint could stay dirty for longer, at
   the price of a longer log.
