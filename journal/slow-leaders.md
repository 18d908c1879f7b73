# Slow disks and starved leaders

## Problem

On f33c1e6 every quorum included the leader's own sync. With syncs that took 300 ms longer, 0.3% of the purchases were on time. Two followers now commit without the leader (6d1cceb).

## What depends on the leader's sync

| user | rule | check |
| --- | --- | --- |
| The commit index | The leader counts only with what it has synced | `LEADER_COUNTS_AFTER_SYNC` in `ReplicaModel`; mutation `LEADER_WAITS_FOR_SYNC` |
| A recovering winner | It serves only once its first entry is synced. Otherwise its crash and one more lost disk stop the shard | `SERVE_AFTER_SYNC`, in the model and as a mutation |
| Applied state | The leader applies, and so snapshots, only what it has synced | Mutation `LEADER_APPLIES_AFTER_SYNC` |
| Followers' inference, notices, reads from another site | Unchanged: they need the leader's sync report. Otherwise the commit index arrives with the next append, and the leader's own reply answers the client | `INFERENCE_WAITS_FOR_REPORT` |
| Log compaction | Followers keep what the leader's disk lacks, or its crash would need a snapshot | `RETAIN_FOR_UNSYNCED_LEADER` |
| The witness | It already waited for the local sync, so such a crash does not make the replica incomplete | `SyncOverlapTest.leaderThatCrashesBeforeItsSyncStillVotes` |
| A transfer | The order waits for the leader's sync or for the commit, whichever comes first | `PlannedTransferTest` |

The simulator's fault `CRASH_WITH_UNSYNCED_LOG` slows a disk, kills the process or cuts the power, and then isolates one follower.

## Results

With one two-core node per site, single runs had 82% on time at 20,000/s and 76% at 25,000/s; the target is 99.9%. Both builds also had a prototype that moved the leaders during the fault. Three bottlenecks remain:

- A group commit has at most 8 MiB and takes two syncs, so the log writes 14 MB/s of the 20 that arrive. The queue fills the heap, and collections take 30% of a core.
- Marks, attempts and their budgets live until the leader applies them, for about a second.
- A checkpoint takes two syncs for each of 16 files, and shares its thread with merges. Writes are paced by it.
