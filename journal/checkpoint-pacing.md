# Pacing writes by the checkpoint

## Problem

With 2 KB items, one recovery from an overload had 27% on time, and one run at a constant 30,000/s had 63%. We traced each loop's
lag, queue and level four times a second, together with the checkpoint's phase and each thread's CPU time. Three 6 GiB nodes shared six
cores of one virtual machine, with 150,000 members. Each cluster had three runs of 30,000/s for 10 s and then 12,000/s.

- The leader's write buffers reached 90% early in a checkpoint. Space returns only when a checkpoint ends, so **every write was refused until
  then**: goodput per half second fell from 21,000/s to 2/s. A larger node has longer checkpoints, so such a gap can outlast an overload by seconds.
- The refusal bypassed the admission queue. The queue was empty, the level rose to its maximum, and the next checkpoint began with the full load.
- It happened only in a cluster's later runs. Merges start after 16 checkpoints, and share the checkpoint's thread, which waited for the disk or
  a core for three quarters of the time. This fits the run with 63%, which followed others on its cluster, while three new clusters had 100%.

## Options

| option | result |
| --- | --- |
| Refuse at 90% (before) | 26,300, 21,400 and 18,400/s in the three runs |
| Queue instead of refusing at 90% | Not built. The gap is as long |
| Lower the level as the buffers fill | Not built. A fill of 80% is harmless at the end of a checkpoint, and too much at its start |
| **Release the free space in step with the checkpoint; writes wait in the queue** | 21,700, 25,600 and 21,900/s on the same machine, and 20,800, 23,600 and 21,200/s on another. The worst half second of the first machine's third run had 11,200/s |

The mean is the same, as it must be while the disk is the limit; the gain is the absence of gaps. All nine runs had recovered 2 s after the burst, so
these small nodes did not reproduce the 27% itself.

An eighth of the space is released at once. With more than a fifth, writes at 80% of the checkpoint's speed would still wait after a burst had
used that part. Progress counts bytes and not shards, because one shard can hold nearly all rows. A checkpoint now starts at 45% instead of 50%, so
that the next one can start when it ends.

## Pauses below the disk's capacity

`OverloadTest.holdsTheRateThatASlowDiskSustainsUnderOverloadWithLargeItems` failed after unrelated changes, and for a quarter of other seeds before them. Its recovery runs at 87% of
the capacity. A trace showed writes passing in bursts, with pauses of up to 160 ms until the checkpoint released more space. The admission level took each pause for a standing queue and fell
below the ranks of retries, so a request that was refused once could be refused for its whole second. All rows are simulated, and the test is unchanged.

| change, each alone | seeds that miss 99.9% | seeds with refusals in the recovery | goodput under overload, per second |
| --- | --- | --- | --- |
| None | 3 of 16 | 15 | 646 to 737 |
| A quarter of the space at once | 5 of 16 | 14 | 656 to 799 |
| The pace counts log bytes that are not yet written | 4 of 16 | 16 | 639 to 761 |
| A step continues across shards until it has 256 KiB | 16 of 16 | 16 | 1,490 to 1,740 |
| The first 50 ms of a pause are no queueing delay | 5 of 24 | 19 | 642 to 845 |
| The first 100 ms are none. A lasting backlog then lowers the level too late for `LoadControlTest` | 1 of 24 | 4 | 646 to 885 |
| **A pause counts, in full, only from 160 ms on** | 1 of 24 | 4 | 660 to 851 |

The larger steps ended in a stall of all writes for over a second, in 10 of the 16 seeds. The likely cause is that checkpoints stop altogether at a compaction backlog, which nothing paces. That was not traced.

## Left

The leader allocates about 60 KB for such a transaction, in a dozen copies of its items. Its collector took 0.4 to 1 core in these bursts,
with full collections of 90 ms on a heap of 1.2 GiB.
