# Consistent backups

## Problem

Nothing undid a deleted table, and reconciling 2,000 accounts by `Scan` under traffic showed about 100 false mismatches.
A backup needs one snapshot of all shards, without a clock, a pause, or a cost to purchases while none runs.
[docs/operators/backup.md](../docs/operators/backup.md) has the rule. The options that lost below were rejected on paper, not built.

## Which transactions a snapshot contains

| option | verdict |
| --- | --- |
| Those whose `Begin` precedes the coordinator's cut. No message changes | Atomic, but a slow `Prepare` lets an included transaction read an excluded one's write |
| Those whose votes all precede their cuts, worked out afterwards | The same fault: an excluded transaction installs on a shard that has not cut, and its successor is included |
| An epoch on every message, which gives a consistent cut of the logs | Watermarks would need it too, and votes pending at the cut need a second recovery protocol |
| An inconsistent scan plus a redo log | The export's files would have to be rewritten |
| **An epoch on votes and on whatever installs them** | One byte in five messages, and nothing in the log without a snapshot |

The snapshot is serializable, but not strictly so while it is being created: of two successive writes on unrelated items,
it can hold only the second. Avoiding that needs a pause, a clock, or an epoch that clients carry. The history checker
therefore treats that period as one instant (`SnapshotHistory`).

## Where the old values are

| option | verdict |
| --- | --- |
| Each replica pins a view of its store at the cut | No cost per write, but a restart or a move loses the view, and all write buffers would be copied at once on every node |
| Each replica saves the old value when it applies a write | A follower may need a disk read for it, and applying cannot wait |
| **The leader logs a before-image as an ordinary internal row** | Checkpoints, moves and recovery need no change. Costs one entry and one row per written item during a backup |

A before-image's key ends with its log index, so the leader never has to read whether one exists. A cache of 64 keys per shard
spares a hot item most of its images; its gain was not measured. Each shard is released as soon as it has been read.

## Restore

Transactions of 100 conditional puts, not `BatchWriteItem`: a file's neighbouring items share a shard, so they are one vote and
one ledger entry, and a delayed or repeated request cannot overwrite a later purchase. Skipping existing items alone would
silently drop rows of a DynamoDB export that is loaded without its sort key, so an existing item must be equal.

Copying the ledger would need its records in the cut too, and they matter for only ten minutes. The restore waits that long instead.

## Checks

- `java SnapshotModel.java 100000` finds no violation. Without any one of its nine rules it finds one within 900 schedules.
- 300 simulator seeds completed 576 snapshots, but logged only 16 exclusions, because all shards cut at nearly the same time.
  `SnapshotTest` therefore holds one shard's cut back. Of eight mutations, random seeds catch four (by seed 119) and
  that test the other four: the epoch in recovery, `Decision`, `ConditionalCommit` and the last agent's `Prepare`.
- Three of six real nodes were removed during one backup at 1,000 purchases/s. It reconciled with a later one, without a mismatch.

## Measurements

Unless noted, three nodes on 12 cores at 55,000 purchases/s, half the sustained rate of 7f39cdd.

| run | purchases within 1 s |
| --- | --- |
| e116d6a, a first backup of 3.1 million items, three runs | 99.994%, 99.996%, 99.998% |
| e116d6a, 4.5 million items, started 2 s after a new generator's ramp of 5 s, on the generator's cores | 98.5% |
| The same script with the usual ramp of 20 s and a later build, 5.3 million items | 99.987% |
| Leader killed during the backup, in those two runs | 98.5%, 96.7%; both restores passed the audit |

The cold generator is the likely cause of the 98.5%, but no run without a backup confirmed it. The runs with a killed leader have no
control either. CPU per purchase during a backup was 130 to 154 µs, against 110 and 153 µs without; the adaptive loop
period makes that figure too noisy to compare.

**Cost without a backup.** `CommitCpuBenchmark`, 4f9f7c3 against its parent, six runs each in turn: a median of 11.5 µs
(10.1 to 14.7) against 12.3 µs (11.6 to 13.6), and 0.6% more CPU time for the whole process. So no cost is measurable; 2% of a
purchase would be 1.6 µs. That benchmark does not include the warm-up's effect on compiled code.

**Recompilation.** Exploratory, on five cores at 12,000/s without the warm-up: the first backup caused 12,000 to 38,000
refusals in three runs, and a second backup none. The JVM's log showed 166 optimized methods discarded on the leader, among them
`evaluateOperation` and `handleMessage`. The warm-up now takes a snapshot in each round. With it, on six cores at 15,000/s,
the first backup caused no refusal. A warm-up without those snapshots was not measured, so their own gain is unknown.
Nodes that are too small for the warm-up still have the fault.

**Memory.** A restore of 7 million items grew to 8.2 GB, which looked like a leak. A histogram of a smaller run showed about 50 MB live:
batches outlive young collections, and the collector enlarged the heap instead of collecting them. With a heap limit of
768 MiB, 8.5 million items take 931 MiB at the same speed.
With that limit, 128 concurrent items of 400 KB ran out of memory, so the requests in flight are also limited to 16 MiB.
2,000 such items then restored and backed up at about 85 items/s each, on a busy machine.
