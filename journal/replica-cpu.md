# CPU of replication and storage

## Problem

At 388258d a transaction cost 60 to 65 µs, of which Raft, the log, the row cache, the write buffers, checkpoints, expressions, the
collector and the loops' own work took about half ([cpu-per-transaction.md](cpu-per-transaction.md)). The aim for these stages was 8 µs less.
**It was missed: the changes below gain about 1 µs.** [On 12 cores](measurements.md#46db879-against-388258d) the three checkpoint threads went from 6.0 to 4.9 µs,
and the loops showed no gain.

## Method

Runs in turn differ by 20% with the host's load, which hides such gains. So two or three clusters ran **at the same time** on six cores, one for each
build or option. Each had three one-loop nodes, 24 shards, 300,000 members, a fixed period of 3 ms, and 15,000 to 20,000 transactions/s for 24 s. The
loops of equal builds then agree within 2%. Each row is one exploratory run, in µs per transaction.

## Changes

| change | commit | before | after | result |
| --- | --- | --- | --- | --- |
| A checkpoint prefetches whole rows and dense lists of tied rows, and compares keys by words | 27f9b76 | Checkpoint threads 3.3, 3.0, 2.8 | 2.7, 2.5, 2.1 | Kept |
| An apply batch is prefetched in parts, not only its first 64 KB | 27f9b76 | A follower's apply 3.04 | 2.90 | Kept |
| The leader's queue of keys to prefetch holds a whole message batch | 27f9b76 | Cache lookups 0.63 | 0.36 | Kept |
| The row cache prefetches every line of an entry, not three | 27f9b76, reverted in 45ae0ed | Reads 1.79 | 1.94, with the row above | Loss |
| A write saves its first eight key bytes, and the sort is by radix | ce42399 | Sort 0.47, 0.52 | 0.23 to 0.32 | Kept |
| No reference store for each message and row; fast paths for one-byte varints and for names | e019999, reverted in 2fdd22f | Loops 25.8, 12.8, 11.8 | 26.1, 12.8, 11.8 | No gain |
| A period of 4 ms instead of 3 | configuration | Loops 24.7, 12.1, 11.1 | 24.0, 11.6, 10.7 | Not adopted: p50 rises by 3.6 ms |
| A busy Raft log keeps its array; 2 KB items on nodes of 1.4 GiB | cbc1fb1, reverted in 474038b | Array growth 0.14; 18 marking cycles | 0.05; 17 | No gain |

The sort matters more on a processor without AVX-512, where `Arrays.sort` took 0.4 µs on each node.

## JVM options

| option | loops at a, b, c | the default beside it |
| --- | --- | --- |
| `AllocatePrefetchInstr=0`, so that allocation evicts less | 31.2, 14.6, 13.5 | 31.7, 15.2, 13.4 |
| The parallel collector, which has no fence in its write barrier | 31.3, 15.0, 13.2 | the same |
| `ArrayOperationPartialInlineSize=64`, no safepoints in counted loops | 27.3, 14.0, 12.9 | 28.3, 14.1, 12.9 |
| `UseAVX=2` | 28.6, 14.3, 13.4 | the same |
| The JVM's default inlining limits | 25.7, 12.9, 11.8 | 26.0, 13.0, 11.9 |
| Allocation prefetch 512 bytes ahead, with more lines | 26.1, 13.1, 12.1 | the same |

None was adopted. The first two ran while the cores were overloaded. On 12 cores, a young generation of three quarters of the heap lowered the leader's
collector from 1.2 to 0.7 µs at 70,000/s, but not at 140,000/s (3.2 against 3.0). It would leave less room for a burst, and
[smaller in-flight state](commit-path-cpu.md) then took that cost to 1.1 µs. An AOT cache was not tried: in JDK 25 it holds no compiled code, and the compiler takes under 1 µs.

## Wrong guesses

- **That the followers' loops should share threads.** At 140,000/s a follower's loops took 11.5 to 12.3 µs with six, seven or eight of them, so
  the fixed cost of an iteration is small at the peak. It is large at half that rate, where [a longer period](loop-period.md#a-longer-period-for-followers) removes more of it.
- **That the write barrier's fence serializes store misses.** Profiles attribute 0.1 to 0.3 µs to each of several reference stores, but removing them gained nothing.
- **That Raft was still a gap.** With 120 shards it takes 3.3 µs, below the 3.9 µs that were measured as its warm limit.

## Not built

Estimates from profiles, over three sites:

- Reading the key filter before the cache's table for a table that is only inserted into: 0.2 µs.
- Resolving a checkpoint's tied keys while it writes them: 0.3 µs.
- `O_DSYNC` instead of a write and a sync: 0.2 µs.
- Followers that only invalidate cached rows: 0.5 µs, at the price of a cold cache after a failover.
