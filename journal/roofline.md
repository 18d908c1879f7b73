# Roofline: what a transaction has to cost

## Problem

The figure that matters is goodput per server core, with 99.9% of transactions final within one second. A target needs
two bounds: what existing systems reach, and what the unavoidable steps cost.

## Existing systems

The purchase workload, durable on two of three sites, 12 cores for all sites, 30 s runs ([method and output](peers/)):

| system | sustained tx/s | CPU µs/tx at that rate |
| --- | --- | --- |
| PostgreSQL 18.6 | 22,000 | 315 |
| PostgreSQL 18.6, with a custom pipelining client | 70,000 (60,000 in a second run) | 97 (147) |
| MongoDB 8.3.7 | 3,000 | 3,417 |
| etcd 3.4.23 | 1,500 | 3,601 |

None of them shards, and no scale-out system could be installed. The target is twice the best: **140,000/s on 12 cores
and 48 µs per transaction**.

## Unit costs

Measured in isolation on a loaded machine, where differences under 30% are noise ([details](experiments/roofline/)).
The mean transaction has 2.23 overwrites, 1.46 inserts, 0.85 checks and 0.1 reads.

| term, µs per transaction over three sites | stock RocksDB | tuned |
| --- | --- | --- |
| HTTP/1.1, JSON and signature | 22 | 22 |
| reads at the leader | 26 | 26 |
| writes at three sites | 82 | 32 |
| token ledger at three sites | 24 | 1 |
| total, before replication and coordination | 155 | 82 |

By arithmetic, replication and coordination add about 1,600 µs unbatched and 50 µs in batches of 32. The obvious design
would therefore lose to pipelined PostgreSQL. Work had to be removed, not tuned.

## Options measured

| question | options, CPU µs | conclusion |
| --- | --- | --- |
| Overwrite of a row | leveled compaction 6.5; sorted batches 5.0; vector memtable 5.4; universal compaction with ingested files 3.0; LMDB 20.9 | Sort outside RocksDB and ingest. A write-back cache also merges repeated writes of one row |
| Read of a row | block cache hit 5.5; page cache hit 7.4; absent key 2.0; LMDB hit 2.8 | Even a hit is too expensive: keep the working set in our own cache, and filter absent keys in memory |
| Ledger entry | RocksDB with FIFO compaction 7.7-8.6; off-heap ring with a hash index 0.33, 53 bytes | Off-heap; the replicated log makes it durable |
| HTTP/1.1 exchange | epoll 15.2; io_uring 13.9 | Within noise, so epoll. Only multiplexing several requests per system call removes this cost |
| JSON | Jackson streaming 2.9; fastjson2 1.9 | Jackson; 1 µs did not justify the change |
| Log sync of 4 KB | zero-filled file 60; `O_DIRECT` 47; growing file 133 | Preallocate, and share one sync between all shards. 64 KB costs no more than 4 KB |
| Replicated operation at 60,000/s, 4 groups | bare log shipper 7.3; SOFAJRaft 34-49; Ratis 36; MicroRaft 4.9, but over 20 ms slower | Our own multi-group Raft ([comparison](experiments/replication/)) |

With the cache, the filters and HTTP/2, about 45 µs remain on paper.

## Wrong guesses

- Direct buffers, huge pages and LZ4 made no consistent difference to RocksDB's CPU, and mmap reads made writes dearer
  (4.6 against 3.0 µs).
- A bare log shipper was expected to cost 2 µs per operation. With a 1 ms flush it costs 7.3, and nearly the same number
  of cores at every rate: the flush interval sets the cost. At 2, 5 and 10 ms it costs 5.0, 3.3 and 2.1 µs. Against a
  40 ms round trip, a millisecond or two of batching is cheap.

## Limits of scaling out

Batches shrink with the square of the node count. At 150,000 transactions/s, ten in-site messages each and a 2 ms flush,
a batch among N leader nodes holds 3,000 / N² messages: 47 at 8 nodes, 3 at 32, 1 at 55. One node with several event
loops per machine is therefore cheaper than several nodes. Small virtual machines also charge more per packet: one probe,
with a Python client on a tunnelled network, saw 134 µs of machine CPU per small round trip.
