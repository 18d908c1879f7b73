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

## The consumer's cost

A CPU profile of `bench --streams` at 10,000 purchases/s, for 45 s with 240 stream shards, had 62 CPU seconds in the reader's and the HTTP client's threads. The JDK's HTTP client took 34, signing 9, and parsing the records 4.
So the cost is in the requests, not the records. From the request to the whole transaction, p50 was 261 ms and p99 331 ms, in that one run.

## Failures

In both runs under load, the archive stalled during its first base, and no time became restorable. `GetRecords` failed on a record with an empty value: a snapshot's
before-images are installed as item changes too. The stream now omits internal rows.
