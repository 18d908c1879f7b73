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

## Where the time goes

Sampled for 36 s at 70,000/s on one machine (commit d4fc8ff), and grouped by
[`summarize_stages.py`](experiments/summarize_stages.py). The limit is the warm unit cost from the roofline, or from the
stage's own microbenchmark, where there is one.

| stage | site a | site b | site c | total µs | warm limit |
| --- | --- | --- | --- | --- | --- |
| commit protocol | 23.4 | 4.6 | 4.5 | 32.5 | not measured |
| checkpoint and compaction | 6.8 | 4.1 | 6.7 | 17.5 | 17 to 23 with RocksDB ([item-store.md](item-store.md)) |
| Raft | 7.2 | 3.8 | 4.0 | 15.0 | 3.9 ([raft-core.md](raft-core.md)) |
| loop wake-up, poll and socket reads | 4.2 | 5.3 | 5.2 | 14.8 | falls with the batch size |
| JSON and validation | 2.6 | 2.9 | 3.0 | 8.5 | 2.9 |
| client sockets | 2.5 | 3.0 | 2.8 | 8.3 | falls with the batch size |
| peer frames | 3.1 | 2.5 | 2.4 | 8.0 | not measured |
| items and expressions | 3.7 | 1.7 | 1.9 | 7.3 | 1.0 ([item-encoding.md](item-encoding.md)) |
| peer sockets | 3.3 | 1.9 | 1.9 | 7.1 | falls with the batch size |
| row cache and write buffer | 3.1 | 1.9 | 1.8 | 6.8 | not measured |
| log write and sync | 1.9 | 1.9 | 1.9 | 5.8 | 2.1 at one sync per millisecond |
| HTTP/2 framing | 2.0 | 1.9 | 1.8 | 5.8 | not measured |
| SigV4 | 1.2 | 1.2 | 1.1 | 3.6 | 2.1 |
| ledger | 1.4 | 0.8 | 0.7 | 2.9 | 1.0 |
| collector and compiler | 1.9 | 0.3 | 0.4 | 2.6 | |
| total | 68.4 | 37.8 | 40.3 | 146.5 | |

Several stages are above twice their limit, so this work is not finished. The next designs, largest first:

1. The four stages that are paid per loop iteration sum to 36 µs. A period that grows with the load would shrink them at
   the sustained rate and keep the latency at half of it. Longer iterations also lengthen marks, and hot merchants are
   what fails first.
2. The commit protocol sends about 20 messages per transaction as records, and copies each operation twice. Flyweights,
   and one acknowledgement per node instead of a Finalize and its acknowledgement per participant, would remove many.
   [commit-path-cpu.md](commit-path-cpu.md) has what came of it.
3. Every loop that a frame addresses scans the whole frame. The receiving loop could hand each one its offsets.
4. Rows that are rewritten in every checkpoint could stay dirty for longer, at the price of a longer log.
