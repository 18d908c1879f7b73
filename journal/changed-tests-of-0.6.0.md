# Second reading of the changed tests of 0.6.0

A model that had written none of the changes read aca76f2c to ed2a1a80: the diffs of all changed or deleted tests, checkers, models, simulator classes, scripts and mutation lists.
It ran the 0.5.0 form of ten test classes, or of their changed cases, on 05a8a258. Any other verdict comes from reading.

**Not read:** new test files, except `LeaderSelectionTest`, `Arrivals` and the later edits of `LeaderChecker`. Of `RecordTest` and `PeerRecordTest` it read only the names. It ran no mutation and no search of seeds.

## Still weaker

| test | change | what it no longer catches |
| --- | --- | --- |
| `LeaderSheddingTest.generalOverloadMovesNoLeader` | Deleted with shedding | Leaders that move in a general overload. **The old promise is gone:** 25 leaders have 13 elections in 5 s. A new test allows one election per leader |
| `SlowNodeTest` | Backoffs end at 32 s, not 320 s. "Equally slow" is 1.25 times, not 6. Leaders leave a slow site | Exchanges that never end. Between two sites that are slow only while they lead, **each leader has about 7 elections a minute,** still after 6 minutes. A new test bounds that |
| `LeaderSelectionTest.movesEachLeaderOncePerChange`, opt-in sizes | 200/s per node instead of 450, 6 s instead of 2, and 13% more elections | Needless elections in large clusters. With 999 machines it [fails even so](leader-selection.md#stability-by-size) |
| `LargeItemTest.refusesNoReadForTheSizesOfPendingValues` | The two stalled transactions get no second attempt | Sizes beside a second attempt. **The old form fails:** the read reports `CONFLICT` on 12 items, as it may after 600 ms |
| `WallTimeSearchTest` | Four cases over unindexed records are deleted | A lagging clock and empty pages in a search of records from 0.4.0. That code remains, and `UpgradeTest` covers only its plain case |
| `LostHistoryTest`, mutation `RECOVERY_DROPS_OLD_INDEXES` | Deleted with cluster version 4 | The loss of `IndexMaintenance.dropOldIndexes`, which remains. It is either redundant or untested |
| `UpgradeTest.upgradesRestoredCopiesOnlyAfterARollback` | Deleted with `cluster rollback` | Its first half needed no rollback: restored copies of formats 1 to 3 must not serve beside newer witnesses |
| `SimulatedNetwork` | Copies no call, reply, retry or envelope | A repeated Prepare or Raft message that is forwarded. Direct ones still repeat, and three exemptions of the checkers are gone |
| `SimulatedFile` | A log tears only at 64-byte sectors | A whole cluster's recovery from a tear inside a sector. The storage now assumes atomic sectors |
| `LeaderChecker` (471a0cf3) | Skips the reasons of a rejected record | Wrong reasons in such a rejection. The checker is new since 0.5.0 |
| `CommitTimestampTest` | Cancels the clocks' drift | Timestamps after drift in an outage. The old form passes on 05a8a258, but depends on the schedule |

## Was weaker, and is repaired

| test | what had been lost |
| --- | --- |
| `CoreMeterTest` | All three tests of `CoreMeter` went with `BasePeriodTest` |
| `DelayedClaimTest` | The lost disk of a leader |
| `ContentionTrackerTest` | The only assertions on `listContendedKeys` |
| `TransactionModel` | Six rounds to quiescence had become 12, also without records |
| `PlainWriteRetryTest` | The retries at 10 checks/s. Only 39 of 400 writes are now rejected, so that case requires 5% instead of 25% |
| `LeaderSelectionTest.movesEachLeaderOncePerChange`, default sizes | Exact election counts within 2 s |

## As strict, or obsolete

| tests | verdict |
| --- | --- |
| `Replies.decodeScanPage` | As strict. It claims nothing about keys after the end key, and still refuses an item there |
| `LeaderChecker` (eecb3d90), `Arrivals` (752493ef) | As strict, except for a Prepare whose table turns pipelined while it is pending |
| `SeedRunner`'s wait for removals | As strict as its other waits: an overrun is replayed with production limits |
| `RandomWorkload`, the protocol models, `SeededSimulationTest` | More cases. Hot items take 30% of the simulator's seeds and two thirds of `TransactionModel`'s |
| `RecoveryTest`, `SlowLogTransferTest`, `SparseScanTest`, `SplitLedgerTest`, `BackfillTest` | As strict: only the setup changed. The old forms of the first three no longer reach the state that they test |
| `LastAgentTest`, `VoteTimeoutTest` | As strict for the new protocol. Their old forms fail, because a hot item is no longer marked at its first Prepare |
| `HotItemLoadTest`, `FalseConflictTest`, `DrainUnderLoadTest`, `OperationFenceTest`, `RecoveryAuthorizationTest`, `AccessLogFilesTest` | Stricter. No `@ExpectedToFail` was added to an existing test |
| `ExamplesClusterTest`, `ArchiveModelTest`, `ArchiveTest`, `AccessKeyClusterTest`, `EncryptionClusterTest`, `ElectionTest`, `ControllerTest`, `ReorderedMessagesTest`, `ItemExpiryTest`, `StreamSplitTest` | Follow changed behavior, or have moved |
| `ConditionalCommitTest` with its mutations, `PriorityPathTest`, the cases of retry slots | Obsolete. `RecordTest` has four of the six cases |
| `EligibilityMeterTest`, `SwapBackoffTest`, most of `LoadBalancingTest`, `LoopCycleTest`, `LoopPacerTest`, the cases of frame budgets, `MemoryPrefaulterTest`, `StreamIdleTimeTest` | Obsolete with their classes. The simulator does not model the cycle that replaced the pacing |
| `RollbackCommandTest`, `UnfinalizedResendTest`, the other cases at cluster version 4 | Obsolete |
