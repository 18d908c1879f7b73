# One memory budget, and cheaper cache misses

## Problem

The row cache had a fixed fifth of `memory_mib`: about 9 GiB in a site of 16 cores, for 60 million accounts that take 12 GiB. Meanwhile the ledger used less than half of its 30%.
And a miss that reached the disk cost about 50 µs, so a leader with a cold cache fell to a third of its rate.

## The budget

| option | verdict |
| --- | --- |
| Larger fixed shares | Any split fails one workload: the ledger follows the rate, and the cache the data |
| A cache of pages from a shared pool | Could grow again, but needs a new eviction order, and wastes the end of each page on large rows |
| **A ring that starts at its largest size and shrinks** | The ledger and the write buffers keep their highest size anyway, so the cache never needs to grow |

The cache evicts the entries at the ring's end, 256 KB per tick, and a background thread returns that memory. It finds them backwards without further state: an offset starts an entry
exactly if a slot has it. The cache has 60% of `memory_mib` at first, and 20% beside a full ledger and full buffers, as before.

On four four-core machines per site, with 16 GiB each, 60 million accounts then had no cache misses at 150,000/s. That run was too short to fill the ledger. With a full one, a node has about 4.1 GiB of cache
for 3.0 GiB of rows, by arithmetic. With three such machines per site it would have 3.6 GiB for 4.0.

## Batched reads

[`batch_reads.c`](experiments/cache-misses/batch_reads.c) reads 32 random blocks of 4 KiB at a time from a virtual disk. CPU µs per read, in three rounds:

| method | from the disk | elapsed µs | from the page cache |
| --- | --- | --- | --- |
| `pread`, one after another | 33.7, 33.9, 33.8 | 98 | 3.1, 3.2, 3.2 |
| **`posix_fadvise` for all, then `pread`** | 10.4, 9.4, 10.6 | 13 | 3.1, 3.6, 3.3 |
| io_uring | 11.8, 10.3, 11.6 | 21 | 2.5 each |

Most of a read was its own wake-up and interrupt. io_uring was expected to win; it gains nothing from the disk, and containers often forbid it.

A cluster with 4 million accounts and 768 MiB per node ran at 6,000/s after a start, while its files were evicted from the page cache every 200 ms. It had about 1.1 misses per purchase.
The leader's read threads took **62 µs per purchase before, and 40 µs after,** in one profile each on a busy machine. That is less than the program above suggests, probably because a batch had only the misses of one iteration.

## What remains

**The target, two thirds of the rate with data of three times the caches, is not shown.** In that profile the misses still added 70% to the loop's 57 µs, and the highest rate was not searched for.
A warm cache of a third of the data holds the 20% of the members that make 80% of the purchases, but learning them takes one miss each.

| part of the 40 µs | µs |
| --- | --- |
| The kernel. A block is not aligned, so it takes two pages | 22 |
| Filters and index pages of the partition's files | 7 |
| Decryption | 2 |

A row is still copied into a write buffer, the cache and a checkpoint. In one profile at 25,000/s, over three sites, the cache took 3.1 µs, buffers and their sort 2.6, the rest of a checkpoint about 3, and a running merge 4. The
largest items are memory stalls and not the copies, so none was removed. Storing a row without its names and key attributes would shorten all of them, but needs a new file format.
