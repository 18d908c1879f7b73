# Write-ahead log

## Problem

About 100 MB/s per node, from several loops, with the sync on the commit path twice. Recovery must tell a torn tail from
damage, and notice an old disk or an old store.

## Design

- **One frame per group commit, with one checksum.** A frame is written only after its predecessor is synced, so a valid
  later header proves that an unreadable frame was once durable. With a checksum per record this fails, because the
  sectors of one write persist in any order. Damage to the very last frame looks torn; the marker tells them apart.
- **Headers start with a random lineage**, so a stored value cannot imitate one during the search for later frames.
- **A segment's first frame gives its order.** Recycling needs no rename and no directory sync on the commit path.
- **Segments double from 1 MiB to 64 MiB** and are zero-filled in the background. Without a spare, the current segment
  grows instead of waiting.
- **The disk identity and the count of snapshot installs are in every header.** Replacing the identity is one empty
  frame. A store that lacks a checkpoint is harmless while the log reaches back to its own, and is noticed otherwise; a
  store that lacks an install is noticed by the count.
- **A failed sync clears the marker**, since the page cache can show the next process a frame that the disk never got.
- **`trustDisk` applies only to a missing marker.** It spares a rebooted node the wait for all other replicas. It is off
  because it loses acknowledged writes on a restored disk; turn it on for one start when a site is gone for good and
  the disk is known to be current.

## Measurements

One loop, 140,000 records of 700 bytes a second, recycled segments, 7 to 10 s per run. A 32-core AMD EPYC guest with ext4
on virtio, shared with other jobs (load average 20 to 50). Single runs; differences under 30% are noise.

| option | log thread, CPU µs per record | syncs/s | mean write + sync |
| --- | --- | --- | --- |
| direct writes, syncs back to back | 2.02 | 2,200 | 415 µs |
| direct writes, at least 1 ms between starts | 1.38 | 850 | 523 µs |
| direct writes, 2 ms | 0.87 | 440 | 922 µs |
| **page cache, 1 ms** | 1.57 | 800 | 629 µs |

- A sync cost 130 to 280 µs of CPU with its bytes, not the 50 µs of the roofline. Doubling the interval to 2 ms would save
  about 1.5 µs per transaction over three sites, and add about 1 ms to a commit. An idle log syncs at once.
- Direct writes (commit 0a489ff) gained less than the noise and need an internal JDK option, so they were removed.
- Restart with 700 MB of log in the page cache: 1.6 s to open and verify, JVM warm-up included, and 0.17 s to replay to a
  listener that does nothing.

On a real full file system (a 400 MB tmpfs, filled and freed three times during writes, checkpoints and an install),
writes were refused and resumed each time, and all 429,800 rows were present afterwards.

## One sync per frame

0.3.0 synced each frame's sequence to a second file, so that `--trust-disk` could not accept a damaged last frame
([L12](bugs/l12-trusted-old-disk.md)). That doubled the log's syncs. With one sync, a node cannot tell such a frame from a torn one after a power loss.

| option | result |
| --- | --- |
| Write the sequence after the frame, and flush both together | A volatile cache can keep only the sequence. A power loss of two sites would then stop their shards |
| Acknowledge a frame once its successor is synced | Exact, but adds a sync interval to every commit |
| Tell by the pattern of bad sectors | Needs atomic sectors, and a zeroed sector still looks torn |
| Count every partial frame as lost entries | A power loss of all sites would need an operator |
| Ask the other replicas | Built in 4bd2f2ac, and reverted. A partial frame without a marker stored `UNCERTAIN_END` in each replica, which `--trust-disk` did not overrule |
| Two syncs | Chosen for 0.4.0 and 0.5.0 |

In 4bd2f2ac a frame ended with a copy of its header, so that a partial frame showed if either end survived. It [lost a commit in two ways](checks-of-0.4.0.md#what-one-sync-can-lose):
both copies shared one block at low load, and an uncertain replica beside an empty disk counted as complete.

Evidence that a write *began* cannot fix both. The blocks of one sync persist in any order, so evidence in another block proves only that a write began. A replica that counts such
a frame as lost stops its shard after an ordinary power loss of all sites with one failed disk, and one that does not can lose a commit. Evidence that is written after the frame's sync is exact.

### Sector stamps

A leader of 0.5.0 wrote up to 860 frames a second, each with two writes and two flushes in sequence on the commit path. The argument above misses one kind of
evidence: proof that a write did *not* end. Every sector of a segment now ends with a tag and a hash of that tag and its offset, in new, recycled and written
parts alike. A power loss leaves a sector old or new. Damage gives zeros, other bytes or a sector of another offset, and none of those is a valid old stamp. So
**a start drops an unreadable frame only if one of its sectors has a valid stamp with another tag,** and every other case counts as lost entries.

| option | result |
| --- | --- |
| Fill each segment with a known pattern before every use | Also works for tears inside a sector, but doubles the log's writes |
| Write each frame twice, with one sync | Repairs damage too, but doubles the bytes, and one zeroed range removes both copies silently |
| **Stamps** | 1.6% more bytes, and one pass over the frame |

- The cost is an assumption: 512-byte sectors are atomic, as the log of XFS also assumes. If they are not, a torn frame can count as lost. That is safe, but a power loss
  that does it at two sites needs an operator. The simulator tore the log at any byte, and now tears it at sectors. Other files still tear at any byte.
- A sector that returns to its exact old content after the sync looks unwritten. That is a disk that lies about a sync, which two syncs noticed unless it lost both writes.
- A frame that starts a segment, extends a file or overwrites frames without stamps has no old stamps where a start would look. It keeps the second sync, and so does the first
  frame of a process, which may overwrite a torn frame with the same tag.
- `LastFrameTest` tears or damages the last frame after random histories. In 3 of 300 seeds it found a wrong report of lost entries in the first version, which trusted
  the stamped size in the header of a torn first frame.

## Direct writes, again

[`file_io.c`](experiments/item-store/file_io.c) measured 78 to 81 µs of CPU for writing and syncing 64 KiB through the page
cache, 56 to 60 µs with direct I/O, and about 50 µs with `O_DSYNC` as well. A sync of 16 KiB costs nearly the same, so the
interval between syncs sets the log's CPU. Direct writes came back in 72da41d, and the log threads of three sites went
from 7.8 to 8.2 µs per transaction to 6.7 to 7.0 at 40,000/s ([item-store.md](item-store.md#cpu-of-checkpoints)). The price is
that a restart reads the log from the disk, at 1.1 to 2.1 GB/s in the same program.

After a restart under load, each of the small first checkpoints wrote the replayed, still unapplied Raft log again, and
stalled the loops for a second. Since bae68bc the log's size starts no checkpoint for 10 s after such a start, unless it
reaches 1.5 times its limit.
