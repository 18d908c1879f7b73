# Encryption at rest

## Problem

`grep` found card numbers in a node's files, and a deleted item could stay in a recycled segment or an old sorted file for ever. The budget was 3 µs
per purchase, which writes about 5,000 bytes over three sites.

## The cipher

AES-256-GCM in MB/s, on one thread of a busy AMD EPYC guest with JDK 25. Single runs of 2 s.

| calls | JDK, first 0.1 s | JDK, at the end | AWS-LC, first 0.1 s | AWS-LC, at the end |
| --- | --- | --- | --- | --- |
| 4 KiB | 21 to 24 | 950 to 2,600 | 135 | 4,000 |
| 64 KiB | 52 | 11,600 | 1,250 | 11,500 |
| 1 MB | 63 | **69** | 7,700 | 12,100 |
| 4 KiB, without C2 | 19 | **24** | 116 | 2,200 |

The JDK was the first plan. Its intrinsics exist only in C2's code, so few large calls did not reach them, a replay after a start would run at 60 MB/s, and nodes that share a core,
which run without C2, at 24 MB/s. The Amazon Corretto Crypto Provider has the same API. It allocates 88 bytes per call instead of 850, and costs 10 MB and about 0.7 s of a background thread at each start.

## Nonces

| option | why not |
| --- | --- |
| The file offset or the frame's sequence | Segments are recycled, a torn frame is overwritten, and a restored disk repeats both |
| A stored counter | A restored disk repeats it |
| 96 random bits | Limits a key to 2^32 records, and draws random bytes for each block |
| **A random salt per process, which derives the AES key, and a counter** | Chosen. It costs 40 bytes per record with the tag, or 1% of a block, and no caller can repeat a nonce |

The record's position is the rest of the nonce, which authenticates it without a further native call. A plaintext node writes the same records with a checksum, so there is one write path.
Plaintext is a key version like any other: once it is destroyed, a plaintext record counts as damage.

## One rewrite for three jobs

Rotating a data key, encrypting an old disk and purging deleted items all replace every file, so `KeyRotation` does all three. Each sorted file has a key version, below which it
has no record and no deleted row. The remaining work follows from those versions, so a restart needs no progress record. Selecting only the files with deleted rows would save little,
since every partition has expiring tokens, and an overwritten value must go too. The cost is one rewrite of the store every 13 to 19 hours, also on an idle node.

- Checkpoints write applied Raft entries again for lagging members, and the scratch file holds others. After a purge neither gets an earlier entry.
- The first version deleted the scratch file at once. With rotations more frequent than a snapshot's duration, a replica then never caught up (simulator seed 6087). A leader now keeps it while every member is reachable.
- The first version deleted whole segments, and the leader logged nine syncs of 50 to 150 ms during that step in one run. They now shrink by 4 MiB at a time, like sorted files.

## Measurements

One two-loop node per site, together on four cores of a busy machine with one disk; 500,000 members; 25,000 purchases/s. One follower was plaintext. CPU µs per purchase over 30 s:

| run | log and checkpoint threads: encrypted follower | plaintext follower | difference | the leader's samples in `RecordCipher` |
| --- | --- | --- | --- | --- |
| b plaintext | 5.18 | 4.71 | 0.47 | 0.59 |
| c plaintext | 4.75 | 4.06 | 0.69 | 0.44 |
| b plaintext | 5.98 | 5.53 | 0.45 | 0.66 |

That is 1.3 to 2.1 µs for three sites, without steady compaction, whose blocks are decrypted and encrypted once more. Of the leader's log thread (3.1 µs in the first profile), the write takes 0.9, the sync 0.8,
the executor's waits 0.5, the cipher 0.35 and two copies 0.3. The checkpoint thread's largest item is cache misses on the buffered rows. Neither was optimized further.

A forced rotation of all three nodes at once, with about 1 GB of files each, took 45 to 49 s at that rate. During it, 99.993, 99.994, 99.697, 99.938, 99.998 and 99.989% of purchases were on time, against at least 99.996% before it.
The late ones came in its first ten seconds. In the worst run the loops slowed at the first administrative request, before the rotation; the last three runs sent such a request earlier.
The rotation's four checkpoints in a row probably add to it; that was not isolated. Two of the three profiled runs fell to 97.8 and 98.6% when the profiler stopped and a rotation started.
