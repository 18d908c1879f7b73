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

The larger steps ended in a stall of all writes for over a second, in 10 of the 16 seeds.

## The stall at a compaction backlog

The stall needs no larger steps. With that test's nodes, disk operations of up to 10 ms and 3,500/s, no write committed from 5 to 20 s. A trace showed two nodes with the maximum of files in a partition,
their checkpoints at 0% and their logs paused. Those simulated nodes have far smaller pages than a real one, which is the likely reason why their merges are so slow.

The commit "Give merges more turns than checkpoints as their backlog grows" gave merges a growing share of the turns before that limit, and was reverted. Pauses in proportion to a step's duration had had no effect, because simulated time stands still within a step.

| nodes, all simulated | without | with |
| --- | --- | --- |
| Small pages, 10 ms, a cubic share | gaps of up to 15 s | gaps of up to 1.5 s, but under 100 writes/s after 20 s |
| 4 KiB pages, a starved checkpoint thread, 70 s | 59,505 writes; the worst second had 455 | 59,427; 436 |
| The same with half the speed and a fan-in of 3, 260 s | 87,748; 171 | 87,268; 147 |

With real pages, merges and checkpoints settle below the limit, because they take turns. A disk on which one merge lasts as long as dozens of checkpoints would still stall writes.

## Left

The leader allocates about 60 KB for such a transaction, in a dozen copies of its items. Its collector took 0.4 to 1 core in these bursts,
with full collections of 90 ms on a heap of 1.2 GiB.
