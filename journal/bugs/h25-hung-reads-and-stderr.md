# H25: a hung disk read or a blocked standard error caused no failover

**Found by** a model tester (review).

| script | cause | fix |
| --- | --- | --- |
| `review/stalled_disk_reads_no_failover`, `review/stalled_read_stops_all_writes` | Only log syncs counted as a stall | `StallDetectingDisk` measures every running disk operation, and Raft treats one of over 2 s like a stalled sync |
| `review/stalled_read_unbounded_memory` | The read held the checkpoint in a phase that cannot pause the log | A follower drops entries in those phases while its write buffers are full |
| `review/blocked_stderr_disables_watchdog` | The halt and the shutdown logged first | `ExitLog` waits at most 2 s for each such line |

**Tests**, each seen failing with its fix disabled: `StalledReadTest`, `StorageStallTest`, `ProcessExitTest.haltsWhileStandardErrorBlocks`.

**Cost.** An insertion into a concurrent set for each disk operation (not measured). A checkpoint's sync of over 2 s now also suspends the node's leaders.
A blocked standard error still stops the node, through the watchdog.

**Regression**, found by a model tester who checked this fix (`stalled_operation_stops_cluster`). With one site down, one blocked read on the
leader stopped all requests. The leader sent nothing but kept appending, so it denied the other site its vote, and did not campaign either.
Now only a stalled log sync silences a node. After any other blocked operation it keeps replicating and campaigning, and transfers its leaders
as a full node does. It keeps them if no other member can lead, for example because those are full or stalled too.
`StorageStallTest.replacesALeaderThatKeepsAppendingWhileAnotherVoterIsDown` and `electsALeaderWhileEveryVoterIsStalled` were seen failing without the change.

**Full members.** A blocked leader now also transfers to a member whose disk is full, which serves reads and deletions
(`FullFollowerTest.transfersLeadershipFromABlockedDiskToAFullOne`). It keeps its leaders only while every other member is down, blocked, starved or behind.
