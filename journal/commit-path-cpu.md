# CPU of the commit path

## Problem

The commit protocol, Raft and the ledger took 50 of [146 µs per transaction](cpu-per-transaction.md). A purchase sent
about 20 protocol messages and appended 10 log entries, and the leader's profile was flat: no method had more than 2.4 µs.
The aim was half. The result is 27% less, so the aim was missed.

## Method

Three nodes with one loop each on four cores, 192 shards, 150,000 members and 12,000 transactions/s, which is the load of
one loop in the full benchmark. async-profiler sampled 12 s, and a sample counts for the package of its innermost frame.
Runs of one build differ by up to 20% with the host's load, so a single run says little about a gain below 1 µs.

## Result

Two alternating runs of each build, with the leader's loop alone on its core. µs per transaction:

| package | leader, 24ef6e9 | leader, b843a88 | one follower, 24ef6e9 | one follower, b843a88 |
| --- | --- | --- | --- | --- |
| `transaction` | 20.1, 21.7 | 14.3, 14.1 | 4.5, 5.1 | 3.5, 3.2 |
| `raft` | 4.4, 5.3 | 4.9, 3.9 | 3.4, 3.8 | 2.7, 2.9 |
| `ledger` | 1.1, 1.1 | 1.0, 1.1 | 0.7, 0.7 | 0.4, 0.4 |

With two followers that is 42.8 and 47.3 µs before, and 33.4 and 32.1 after.

| step | commit | the three packages, leader / follower | evidence |
| --- | --- | --- | --- |
| Watermarks instead of `Finalize`; sweeps per shard; a vote in one object; operations forwarded encoded | 8b7b456 | 31.0 / 9.5 to 25.4 / 8.6 | One run each, unpinned |
| Prefetching in short passes; followers apply every 300 ms; ledger indexed per batch | 8e95b22 | 21.6 / 8.7 to 22.1 / 7.0 | One run each. No gain on the leader |
| No prefetch of the log's tail; an apply batch reads its span first; sparser tables | 42af262 | 19.9 / 6.2 to 16.4 / 5.0 | One run each, but unchanged packages were 8 to 11% faster too, so the gain is about 1.5 / 0.6 |

The changes within a row were not measured apart. The first row was also measured as a whole system, on 12 cores at
60,000/s, alternating with its parent: 175.5, 157.6 and 165.5 µs before (the first run was overloaded), and 154.5, 162.5
and 155.5 after. The leader's median fell from 78.7 to 70.4 µs; the followers' did not change measurably.

## Watermarks

A participant keeps a resolved vote only until the `Decision` has committed, and a coordinator keeps an attempt only until
every vote's resolution has committed. `Finalize` and its acknowledgement carried those two facts for each vote, with a log
entry, a commit callback and several timer visits to cold objects. Both facts are monotonic in a log index, so two numbers
per shard say the same. They describe committed state, so no rule about terms or deposed leaders applies to them. A
purchase now has about 15 messages and 6.6 entries, and no mark is held longer.

| question | chosen | rejected, by reasoning |
| --- | --- | --- |
| What to batch | Watermarks | `Finalize` per pair of shards: 1,024 shards have a million pairs, so each batch has one element |
| A stuck attempt stops its shard's watermark | After 2 s the waiting side falls back on `Finalize` or an orphan query | Watermarks alone: one unavailable shard would make all others keep every vote |
| How they travel | Pushed to the nodes that wait, at most 400 reports/s per loop. Loops share one array, so three nodes need no report | Asking every 100 ms: with 333 leader nodes, more packets than `Finalize` sent |
| Who drops a vote | The leader, with one entry per sweep | Each replica by itself: their states would differ, and followers would need reports too |

The [model](protocol-models.md) got three rules, and fails without each. The simulator catches the four new
mutations within 40 seeds.

## Compression

On real machines the leaders' network was the limit at 150,000/s. A purchase's votes are mostly attribute names, and key
values that appear in the key and again in the item. Packing Raft's headers and sharing key prefixes was estimated at 6% of the
bytes, and not built. LZ4 on the same bytes:

| block | 1.5 KB | 4 KB | 13 KB | 40 KB |
| --- | --- | --- | --- | --- |
| compressed size | 62% | 54% | 50% | 49% |

It costs 1.4 to 1.7 ns per byte, and 0.3 to decompress; the library's pure Java version took 6 ns or more. Forced on over
loopback (c089dd4), the leader sent 1,037 bytes per transaction instead of 2,055, for 3.6 µs there and 1.0 µs on a follower.
It is off within one machine, so **the one-machine CPU figures do not include it**.

## Wrong guesses and failures

A C loop on this machine, over 64 MiB and 1 GiB, in ns per line: a dependent load 172 to 251, independent loads 21 to 30,
stores 5 to 7.

- **Shorter prefetch loops** were expected to save 3 µs on the leader and saved nothing. An overlapped miss still costs
  30 ns, a visit to a shard reads over ten lines, and an iteration has only a dozen transactions to overlap.
- **Prefetching the log's tail**, a gain in [an earlier benchmark](raft-cache-misses.md), was a loss on a cluster: it turned
  cheap store misses into loads. Only the arrays' lengths need it.
- **G1's write barrier** was suspected, because the in-flight tables are old and their entries young. With the parallel
  collector these packages fell by 13%, and the gateway, which has no such tables, by 12%.
- **Smaller compiled code** (less inlining, no loop unrolling) gained nothing. From 5,000/s to 12,000/s the leader's cost fell
  only from 26.4 to 21.2 µs, so cold code in each iteration is not the main cost.
- **Applying a vote from the log's array** without a copy (42af262, reverted in b843a88) saved about 0.1 µs per site.

## A token that could starve

A token's later attempts were voided after 2.8 s. A vote that always replicates more slowly, such as 4 MB on a slow link,
therefore never committed for a client in the leaders' site; for other clients the notice already ended the timeout. Later
attempts now wait without limit once every vote is appended. A timeout that doubles was rejected, because it would also hold
the other participants' items for longer when one is unreachable. A `Prepare` that always takes over 2.8 s to arrive still
starves its token.

## Later changes

The stage stood at 27 µs and the ledger at 2.4, and the aim was half again. **It was missed:** the leader gained 7% in the
microbenchmark and about 14% on a cluster, relative to `item`; a follower gained about 25% in both.

Cluster runs cannot resolve such steps, so `CommitCpuBenchmark` runs three hosts on one thread with stand-ins for Raft, the
stores and the transport, and [`CompareBuilds`](experiments/CompareBuilds.java) alternates several builds of it in one JVM at every
step. One build then repeats within 1%, while the absolute times move by a third with the host's load. About a fifth
is the stand-ins and payload digests. Time relative to the code before these changes (about 10 µs on the leader, 4 on both followers):

| step | commit | leader | followers | remark |
| --- | --- | --- | --- | --- |
| Applied votes and attempts stay encoded, in one segment per apply batch | 42958ef | 1.02 | 1.03 | No gain by itself, though one cluster profile suggested 10%. It allocates no object per entry |
| One lookup per retained entry; a position in one word; sweeps prefetched across shards, and messages by kind; waiters behind one cached index | 01262f7, 04ceb86 | 0.94 to 0.95 | 0.92 to 0.97 | Not measured apart. The conditional commit's extra work is included from here on |
| A busy gateway polls its node's commit positions instead of sending `Watch` | 0c05b4e | 0.94 | 0.76 | Also six fewer local messages per transaction in the transport |
| One clock read per batch of messages | 7382812 | 0.93 | 0.77 | This benchmark's clock is free. On a cluster the reads took 0.4 µs |

Three nodes with one loop each at 13,000/s, alternating, µs per transaction. `item` shows the host's load:

| package | leader before | leader after | one follower before | one follower after |
| --- | --- | --- | --- | --- |
| `transaction` | 12.1, 12.0 | 9.3, 13.0 | 2.3, 2.5 | 1.6, 2.1 |
| `ledger` | 1.2, 0.9 | 0.7, 0.9 | 0.4, 0.5 | 0.4, 0.4 |
| `item` | 1.7, 1.8 | 1.6, 2.1 | 0.8, 0.7 | 0.7, 1.0 |

### The warm limit

With 16 shards, a few hundred transactions in flight and no eviction, the benchmark takes 7.1 µs over three sites at best
and 7.7 in a typical report. A profile gives 72% of that to the commit protocol and 9% to the ledger: **5.5 and 0.7 µs**.
That is this code's cost with warm caches, not a bound for every design. It is no lower because a purchase has about 15
messages and 9 log entries, and each entry is applied three times.

### What removing a part would save

Each row deletes code without regard to correctness, so it bounds any redesign of that part. Share of the benchmark's time at 04ceb86:

| removed | leader | followers |
| --- | --- | --- |
| Tentative reports, notices and watches | 7% | 40% |
| Applying entries, the ledger included | 13% | 29% |
| Insertion into the table of marked items | 5% | none |
| Adding ledger records | none | 5% |
| Prefetching for messages | costs 9% | |
| Prefetching for sweeps | costs 4% | |

Only the first row was large and avoidable. A follower publishes the term and index of its last committed entry in an array
that the node's loops share, and a later entry of the same term proves an earlier one. An idle loop still sends `Watch`,
because the answer wakes it; so do reads, which also confirm the term, and gateways whose site replica is on another node.
In the runs above, the median latency at sites b and c, relative to site a, did not change by more than 0.1 ms.

### Wrong guesses about these changes

- **Allocation is nearly free.** The leader allocates about 6 KB per transaction, and flyweight messages were planned. Adding
  3 KB of garbage cost 0 to 2%, so they were not built.
- **G1's write barrier, again.** Four reference stores show 1 µs in a profile. With the parallel collector those lines vanish,
  and the package's share stays the same: the barrier only waits for store misses that would stall later.
- **Stores as prefetches.** In a C loop, a batch of 64 stores costs 14 ns per line against 24 for loads, but at 16 they are equal.
- **Table density.** 4 and 64 slots per entry were both 6 to 7% slower than 16. Batches of 48, 96 and 128 messages were equal.
- **Huge pages for the ledger** (51edfd1, reverted in d26c3fe) removed 0.1 µs of page faults per site from the profile, but
  need a native call in a sans-IO package.
- **Computing the ledger's slot addresses before reading them** (b8e5afe, reverted) saved 0.2 µs over three sites.
- **No first check of attempts and requests, a trivial key hash with one lookup per item, direct encoders for the two
  commonest messages, and half as many sweeps** each saved 1% or less.
- **An insertion sort for the participants** instead of `Arrays.sort` saved nothing.

The control plane's priority queue of timers was replaced by the timer wheel. Raft's and the commit protocol's prefetchers
stay apart: they share only the technique, and a common loop would need an interface call per object, which lengthens the
loops whose misses must overlap.

[in-flight-state.md](in-flight-state.md) has the changes after these.

## Not tried

The estimates come from profiles. None exceeds 0.6 µs:

- Coordinators that poll the shared commit positions instead of receiving durable reports from their own node.
- Appending a `Resolve` only with the shard's next entry, which spares a visit to its Raft group.
- Dropping votes and attempts by prefix instead of by list.
- Recording the slower follower's acknowledgements without loading the group.
