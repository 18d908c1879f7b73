# Catching up after a short outage

## Problem

A follower was killed at 35,000 transactions/s and started 3 s later. With the JVM's start and its replay it was away for
about 8 s. A purchase adds about 800 bytes to the logs, and a 4 GiB node keeps 107 MB of them on its heap, which lasted 4 s.
The leader had sent 546 snapshots 25 s later, and was not finished.

## Options

| option | result |
| --- | --- |
| A larger share of the heap | Not built: 8 s would take over a quarter of the heap, and a reboot far more |
| Read the write-ahead log | Not built: it interleaves all shards, so each needs an index of its records on the commit path, and checkpoints recycle it |
| Write evicted entries to an unsynced ring file | Chosen. It does nothing while all members keep up, and reads spans of about 50 KB of one shard |

Followers spill too, because one of them may lead when the member returns. A damaged or overwritten span falls back on a
snapshot. The ring replaces the doubled memory budget during a catch-up, and also keeps the entries that follow a slow snapshot.

## Result

Exploratory, one run each: three nodes of two loops and 4 GiB on six cores of a shared machine, 300,000 members, 35,000/s
offered. That overloads the cluster, which answered 76% and 79% in time. Both audits passed.

| build | snapshots | caught up, after the kill |
| --- | --- | --- |
| Before | 546 and more | not within 36 s |
| With the ring | 0 | 24 s |

## The rate depended on the tick interval

On 6c7036f, six of 100,000 simulator seeds timed out with a node that was not removed or a shard that had not settled.
The suspects were the new lost-disk rules and placement changes, since 7f39cdd had no such failure. Both guesses were wrong.
In each seed a replica was still receiving entries or a snapshot, and its leader was waiting for send credit. The
failures were new because 003ecca had lowered the simulator's minimum `catchUpWindowBytes` from 8 KiB to 1 KiB.

| seed | `catchUpWindowBytes` | tick interval | rate limit | passes with |
| --- | --- | --- | --- | --- |
| 15985 | 1,234 | 20 ms | 3.9 KB/s | fix 1 |
| 36296 | 2,789 | 20 ms | 8.7 KB/s | fixes 1 and 2 |
| 36993 | 2,528 | 10 ms | 15.8 KB/s | fix 1 |
| 63663 | 1,648 | 20 ms | 5.2 KB/s | fix 1 |
| 78386 | 1,072 | 20 ms | 3.4 KB/s | fix 1 |
| 80543 | 2,043 | 20 ms | 6.4 KB/s | fix 1 |

1. The credit was a sixteenth of the window per tick. It is now one window per 80 ms of elapsed time (ae11a5f).
2. A shard read one spilled span per tick, whatever credit remained. A completed read now starts the next one. In seed
   36296 this raised the mean rate from 15 KB/s to the limit of 35 KB/s.

Any change moves a seed to another schedule, so the fixes were applied to 6c7036f and enabled only in the liveness phase.
The faults and the backlog were thus those of the failure. `CatchUpRateTest` covers both fixes. With both, and every
drawn window restricted to 1 to 1.5 KiB, seeds 1 to 2,000 pass.

A 1 KiB window still allows only 768 KB in the 60 s of a liveness step, and two of these seeds sent about 1.1 MB to one
peer. A rare seed can therefore still time out while it progresses at the configured rate. The simulator's ranges and
timeouts are unchanged. The production window of 4 MiB allows 52 MB/s per loop and peer.
