# Point-in-time restore

## Problem

After a bad deployment, the only way back was the last full backup. [The manual](../docs/operators/point-in-time-restore.md) describes the result. Only the chosen options were built.

## Decisions

**One stream of all tables.** A table's own stream can lack new images, be disabled by its owner, and start after the first write. It also makes each write read its old item.
The archive needs only new items, which every replica has when it installs them.

**The base is an ordinary backup.** It is a cut of the logs, not of the timestamps. But records hold whole items, so changes from before the base through any timestamp above its last write give an exact cut.

**The restore merges offline.** Replaying the changes as writes would cost one write for each, and need its own resumption. A merge by key yields an export, which the existing restore loads.

**A swap is one change of the map.** The first version marked the live tables as deleting, hid them, and then published. After a crash between these steps, the controller finished plain deletions, which left no table under those names.
Now one change gives the restored tables their names in the state `REPLACING`, which refuses requests until the shards have hidden the old tables and refuse older maps. Any node can finish that.

**The catalog is sampled, and an uncertain time is refused.** Logging each change of the map with a commit timestamp would give exact times, but costs a fence of all shards for each. A checkpoint instead has the tables and the cluster's count of deletions.
If the count has grown by more than the tables that vanished, a table existed only between two checkpoints. The first version omitted such a table silently, and after a swap during a pause it restored the replaced table.

**Resends keep the count of deletions.** A commit timestamp in each ledger record would let the cluster confirm a resend whose write precedes the cut. It needs a fence at each deletion and snapshot, and a second layout of the record's origin, and was not built.
A restore to a time publishes epoch 0, so every earlier write counts as possibly reverted: its resend gets status 500 and never applies twice.

## Checks

Three runs on three one-loop nodes with six shards, under `bench --streams` at 300 purchases/s, had two splits, a killed leader, a paused follower and a killed archiver.
In each, restores with `--replace` to four times during those faults reconciled with each other and with the live tables, and `latest` equalled the live tables. So did a restore into another cluster after old periods were deleted.
In the last run, a global index that was added meanwhile equalled its table after each restore.

## Lag

The age of the newest checkpoint, sampled for 7 to 12 s. The target is 5 s.

| offered purchases/s | machine | median, s | maximum, s |
| --- | --- | --- | --- |
| 300, three runs | four busy cores | 1.0, 1.8, 1.1 | 1.7, 4.2, 2.7 |
| 20,000, of which 82% were on time | eight cores of a busy machine | 2.6 | 5.2 |
| 150,000, three runs | [as for the streams](streams.md#at-the-peak) | 12.5, 12.3, 11.9 | 16.3, 16.1, 15.7 |

At the peak no checkpoint was completed during the samples, and the overloaded cluster committed 66,000 to 143,000 a second. The archiver had used 62 to 66 CPU seconds, partly for the load of the tables. What limited it was not isolated.

One thread first compressed all changes. With four, a backlog of 2,987,377 records took 14.1 and 13.1 s instead of 20.0 and 16.7 s, in alternating runs on those eight cores. A record has 394 bytes of JSON, and 79 in the archive.

## Failures

In both runs under load, the archive stalled during its first base, and no time became restorable. `GetRecords` failed on a record with an empty value: a snapshot's
before-images are installed as item changes too. The stream now omits internal rows.

A restore to a time within an outage of all nodes lacked writes that were confirmed just before it. A vote that was pending is installed after the restart, so its record had the wall time of the outage's end, and ended the cut.
The archive's record of a vote from an earlier term now has no wall time. The first skip of the token wait also applied to a new name, although the ledger lacks the writes that a restored table had in another cluster.
