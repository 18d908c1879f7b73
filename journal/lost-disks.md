# Lost disks on several sites

## Problem

Stop c, commit 30 transactions, restart a and b on empty directories, start c: 7f39cdd served without the 30. A unanimous
election was meant for a new cluster and for a reboot of all machines, and could not tell them from this case. Separately, a
marker that was copied back with its disk made an old disk current.

## Where the rule belongs

| option | result |
| --- | --- |
| Count empty voters in the election | The first plan. It misses a deposed leader that has not noticed: two empty disks catch up with it and hold no election (`emptyDisksDoNotCatchUpWithADeposedLeader`) |
| Refuse to adopt a term while a quorum is incomplete | Chosen. Voting and catching up both follow the adoption, so `Election` is unchanged |

The cost: a live leader that holds everything also waits when both followers are wiped, because it cannot prove that.

## Three empty disks

They equal a new cluster unless something outside the data directories remembers.

| option | why not |
| --- | --- |
| An explicit `init` command | The only complete answer, but every existing deployment script would hang |
| The marker | A reboot empties it, and a reboot is when volumes fail to mount |
| A file that says "started before" | Cannot tell the real disk from an old copy |
| One log position per node | After a run on an empty directory, the real disk is old for the shards that caught up and complete for the others |
| One committed position per shard (the witness) | Chosen. It is a lower bound, so it is written off the loops and may be stale |

The witness records a position only once it is synced locally. A follower can learn of a commit before its own sync, and an
honest crash would otherwise look like a lost disk.

## The marker

A boot id alone misses a copy within one boot, and an inode misses `cp`, which overwrites in place. `ctime` catches both: no
program can set it, and stores through a tmpfs mapping leave it unchanged.

A memory snapshot restores all of that. Comparing the wall clock with the monotonic one was rejected, because an NTP step
during a site outage would stop the cluster. Peers' monotonic clocks raise a false alarm only for a suspension, which is
indistinguishable from a restore. Echoing only the latest stamp was not enough: the restored process usually sends first, and
overwrites the evidence, so a peer also echoes the stamp before the last silence.

## Recovery with data loss

A rolled-back log reuses terms and indexes, which other shards have stored in fences and watermarks. Restarting every node
would clear the watermarks but not the fences. So the term jumps to a new generation, and watermarks and the map version are
qualified with it. In generation 0 every number is unchanged, so a cluster that never recovered pays no byte. Afterwards a term
takes five bytes instead of one.

Letting the old voters elect the longest log fails if that log names voters that have since been removed, so the order carries
the voters. Other survivors are erased, because they may have applied entries that the longest log lacks.

## Checks

`ReplicaModel` erases any number of disks, and fails without `INCOMPLETE_QUORUM_WAITS`. It does not model founding or resets.
The simulator's `UNMOUNTED_DISKS` restarts two or three sites on empty disks and then on their own. It cannot copy a running
process, so a memory snapshot is tested on Raft alone, and by `SUSPEND`.
`ShardResetTest` resets half of the shards under load; 400 seeds ended without a stuck request, mark or vote. On six real
processes with five replicas, killed under load, `cluster recover` restarted 121 small shards in 11 s.
