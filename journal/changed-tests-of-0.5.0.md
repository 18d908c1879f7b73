# Second reading of the changed tests of 0.5.0

Two models that had written none of the changes read b4b46fe8 to d891120b, one up to 63fafe15 and one from there: the diffs of all changed or deleted tests, checkers, models, simulator classes, scripts and mutation lists,
and six adapted reproduction scripts. A seventh was not kept. All 114 mutations that then named a test were run on 672318cd. Tests in new files were reviewed only where they replace another. A verdict without a named run comes from reading.

## Weaker

| test | change | verdict |
| --- | --- | --- |
| `SeedRunner`, `OutageRestartFault` | Clients start no write during either probe, after two seeds failed | **Was weaker:** no new client write raced the recovery of the rebooted node. Repaired in e21055b6: the probe first commits on its own key in each shard while the clients write |
| `LostHistoryTest.rebuildsAGlobalIndex...` | None, but it now runs at cluster version 5 | **Was weaker:** `RECOVERY_DROPS_OLD_INDEXES` survived. Repaired in b2c42cd0: it also runs at version 4, where it detects the mutation |
| `ReplayClusterTest` | Both expected failures of L35 now demand a refusal | **Was weaker:** nothing showed L35 in a table without `IdempotencyRequired`. Repaired in b2c42cd0: `appliesResendWithoutInvocationIdOnce` is an expected failure again |
| `QuorumPinTest.installsASnapshotFromALeader...(true)` | None, but its replica no longer pinned | **Was weaker:** it passes without `unlistedLeaderExpiryNanos`, since the partners refuse a second pin. Repaired: `pinsNoSecondTimeBeforeTheNextAppendOfAnUnlistedLeader` fails without it |
| `QuorumPinTest.releasesThePinForAVoter...` | Lets `PIN_QUERY` through, and waits 1 s | **Was weaker:** it passed without `hasOutsideRequest`. Repaired: `releasesThePinForAnUnlistedLeaderOfTheKnownTerm` fails without it |
| `StreamTest` | Three `DeleteTable` calls bypassed the retrying client | **Was weaker:** it hid a resend that got `ResourceNotFoundException` after status 200. Repaired: the file is as on b4b46fe8 |
| Copy of `signal_truncates_stream_line` | Reads at once after SIGTERM | **Weaker:** passes on b4b46fe8, 2 of 2. Strict: first wait up to 3 s for the exit. That copy fails on b4b46fe8 and passes on 2350bd2b |
| Copy of `reader_ends_early_at_split` | Releases the request at any shard's handover | **Weaker:** passes on b4b46fe8, 5 of 5, where the original fails 2 of 4. Strict: wait for shard 0's handover. That copy fails 1 of 4 there, and passes 6 of 6 on 2350bd2b |
| `DeploymentTest.refusesSwappedColumnsWithUnqualifiedNames` | N22's expected failure became a call of the check with a supplied resolver | **Was weaker:** it passed with the lookup removed from `deploy`, and the original input is still accepted. Repaired: `refusesSwappedColumnsWhoseHostsResolve` runs the command and detects that mutation, and `...DoNotResolve` is an expected failure |
| `ArchiveTest.restoresTheSettingsBetweenTwoUpdates`, `...AfterAnUpdateWithoutEvents` | Both expected failures now demand a refusal | **Was weaker:** the wrong settings are gone, but a covered time still has no exact restore. Repaired: the first is an expected failure again, beside the refusals |
| `SparseScanTest` | H53's expected failure passes unchanged, and left the README | **Was weaker:** with iterations of up to 300 ms, 6 of 25 pages time out, and no `GetItem` does. Repaired: an expected failure at 400 ms |
| `StreamClockTest.findsAWallTimeWhileAClockIsBehind` | Its expected failure passes, and left the README | **Was weaker:** records from before `finalize` are still skipped after it. Repaired: an expected failure in `WallTimeSearchTest`, which passes without the clock's step |
| `AccessLogCrashTest` | N4's expected failure passes for a kill, and remains for a power loss | **Was weaker** only in that it no longer checked the reads' status. Repaired |
| `RestoreInterruptionTest.interruptReplacement` | Expects status 0 | **Was weaker** only in that nothing showed the injected failure. Repaired: it requires the warning |
| The same, in 025cc463; read by a third model | Expects status 1 and no result line if the completion is not recorded | Follows the product's change, and fails without it (run). **Was weaker** only in that any failure passed, and nothing showed that the caller's repetition is safe. Repaired: it requires the injected error, and `revertsNoWriteWhenItRepeatsARunThatCouldNotRecordItsCompletion` shows that |

## Follows an intended change of the product

| test | change | verdict: the product's change |
| --- | --- | --- |
| `CollidingCalls`, `SeededSimulationTest`, `ReplayClusterTest.appliesEachPayload...`, five mutations of nonces | Equal calls with one id apply once instead of four times; two new mutations | A second first attempt is refused (806517f8) |
| `DelayedTableRequestTest.keepsNewerTable...` | The expectation is reversed | The same for table changes (672318cd) |
| `DelayedTableRequestTest.evictsNoOtherCall...` | Replaces "writes no map" | A refused creation is recorded (adc852f1) |
| `SimulatedApi`, `CheckRun`, `LargeItemClusterTest`, `HaproxyClusterTest`, `BenchCommandTest` | `IdempotencyRequired` is off | Its default (806517f8); the workloads are unchanged |
| `UndeleteTest.rejectsNoWrite...` | Count 0 instead of 1; still status 500 | A write from before an undeletion is rejected (941573ce) |
| `UndeleteTest.keepsDeletedTables...` | The expectation is reversed | No purge for lack of space (a59a325d) |
| Three cases of `BackupValidityTest`, one of `RestoreInterruptionTest` | The exact state of the cut instead of a failure | Tables come from the cut (c38b0c32) |
| `TableArnTest`, `GatewayFixture`, ARNs in three tests | Another account is always refused | The default account (8a3909a4) |
| `RollbackCommandTest` | Newer keys are commented out; still exact | 1d891b77 |
| `AccessRightsTest`, `AccessKeyClusterTest`, `alerts-test.yml` | Other texts; still exact | `LimitedByAccessKey`, the audit line, an alert's summary |
| `RecordingClient.convertPage`, `IndexModel` | An empty page with an end key is valid; the keys that it passes must be absent | 7d6d2ea7, 0a81532e |
| `GlobalIndexModel` | A duplicate also counts if it existed when the entry was marked; projected values are checked | 00d98eac |
| `ReplicaModel`, vouching | The invariant reads logs in memory; five more rules | Vouching is volatile, and `answerTermQuery` syncs first (a742afdd) |
| `BACKFILL_REFUSES_BELOW_HORIZON` | Names a new test, which detects it | 00d98eac |
| `RollingUpgradeTest`, `releases.txt`, `DiskFaultTest`, `ClusterVersionsTest`, `TableDeletionsTest`, `ShardRangesTest` | Versions and formats | Cluster version 5 |
| `FalseConflictTest` | Two tests that demanded the false conflict are replaced by ones that demand no outcome, and then the write. L25's expected failure passes, also for a transaction. `Resolve` is 150 ms late again | No conflict without proof (0b990436). The writer's delay is N19, which keeps its expected failure |
| `PublishedBugsTest.neitherWritesNorReadsPastTheMark...` | A refusal instead of a conflict | The same. The write still must not apply, and the faults and the read are unchanged |
| `StreamTest.readsSeveralIteratorsUpToTheSizeOfAResponse` | A record on each page, instead of nine empty pages | 664c9d40. It now passes without the limit of a response, but `StreamMemoryTest.limitsThePagesOfALargeResponseToOneRecord` detects that mutation |
| `CloseNotifyDelayerTest` | Deleted with its class | 4a588722. `TlsHalfCloseTest` sends N21's padded alert over real TLS. No test of it uses TLS 1.2 |
| `ArchiveTest`, other cases | A new table without events needs `--allow-inexact-tables`. N5's expected failure is the case `append` of `ArchiveAuthenticationTest` | e0688ef4, 2a6ac21a |
| `ReplicaModel`, `ProtocolModelsTest` | A recovering replica prepares to vouch; a voter skips learners. Three more rules and scenarios, and an invariant | 32aaae55 |
| `RestoreInterruptionTest` | A failed deletion of the state gives status 0 and a warning. The proxy matches the state's new keys | A repeated command would revert later writes (fe45761a); e23f53c9 |
| `ResetDriver` | Plans again after it has restored splits | As the command does (f46f422b) |
| Mutations `AGREEMENT_OUTLASTS_MAINTENANCE`, `VOUCH_AFTER_RECOVERY` | Deleted | A later rule covers each. Run: `PinAgreementTest` and `QuorumPinTest.doesNotVouchWhileItRecovers` fail once those rules are removed too |

## Corrects an error of the test

| test | change | verdict |
| --- | --- | --- |
| `SimulatedNetwork` | A frame for a suspended process reaches its successor only within 2 s | Valid: sockets end with their process |
| `UndeleteWorkload` | Creates its table through the API | Valid: the direct call had no invocation id |
| `ReplicaModel`, faults | No second lost disk after a vouched recovery; generations are compared later | Valid: the first disk is then an old copy, which is L2 |
| `RecoveryUnderLoadTest.staysOnTimeWhileTheReturningSite...`, `OpenLoad` | H3's expected failure passes. Clients now avoid a node until its `Readiness` admits them | Valid: a real node refuses them until then, also in 0.4.0. The rate, the slow code and the 99.9% are unchanged, and no transaction may be late before that. Run: 99.7% without the new wait, which fails. The old setup still gives 99.0%. The refusal itself costs the simulated client nothing |
| `SeededSimulationTest` | Up to 3,000 seeds instead of 300 may supply the rare events | Valid: the events are the same, each must still occur, and seeds 1 to 300 and all further ones must pass. It no longer notices that an event has become rarer |
| `ExamplesClusterTest`, `UpgradeTest` | A disabled stream ends the reader, instead of 5 s without a record | Valid: the signal still meets a blocked line, and the stored records and position are still compared |
| `OutageRestartFault`, `SimulatedProcess` | The shutdown waits until no other process is stopping | Valid: a real process ends; see seed 1134 below |
| `FakeDatabase`, `TestNode` | An invalid write is reported as such; the wall clock advances | Valid: both now behave as the product's classes do |

## As strict or stricter

| test | change | verdict |
| --- | --- | --- |
| `./wold check`, `CheckCommandTest`, `MutationTest`, seed selection, history checkers, `PointInTimeRestoreTest` | More required evidence | Stricter. `--seconds=1` affects only the random schedule |
| `ItemExpiryTest` | L69's expected failure passes | Stricter |
| 17 new `@ExpectedToFail` | All are on new tests | No existing test got one |
| `LargeMapTest`, `ResetDriver`, `TransactionReaderTest`, `BackupRollbackTest`, `DeposedLeaderTest`, fakes, other mutations | Signatures, fixtures, moved source | As strict |
| Copies of `backup_misses_short_lived_table`, `child_shard_id_sorts_too_low`, `latest_replays_split_parent`, `empty_page_after_has_more` | Another way to await the trigger | As strict: each fails on b4b46fe8 |
| Copy of `stale_prediction_starves` | Turns `IdempotencyRequired` off | As strict; the original has become vacuous |
| Copy of `migration_loop_token_too_long` | The constant 34 | Not kept, so not read. 34 is the original's value |
| `AbsentMemberTest`, `PinAvailabilityTest`, `SplitTest` (N10), `StreamSplitTest` | An expected failure passes with the same faults | Stricter. An operator's split before `finalize`, and two other reboots, have new ones |
| `HandoverConflictTest` | Allows no conflict again | Stricter |
| `Simulation`, `SeedRunner`, `ItemModel`, `ClusterInspector` | Scenarios have the plain 60 s, and a slow seed must meet it in a replay. The probe writes keys of its own. An unused method is deleted | Stricter |
| `DeposedLeaderTest`, `RestoredLeaderTest`, `SuspensionTest`, `PlannedTransferTest`, `CatchUpRateTest`, `LargeItemTest`, mutation `STALE_CONNECTION_STAYS_STALE` | They detect [ten mutations](bugs/ten-mutations-survived-their-tests.md) that had survived | Stricter. The 10 s of `PlannedTransferTest` apply only to its new cases |
| `ArchiveModelTest` | It accepts a refusal only where its model shows two changes without a checkpoint, and the items must then be exact with the option | Stricter |
| `ShardSplitter` | Every split must end, and one must be published | Stricter |
| `AccessKeyClusterTest`, `ArchiveAuthenticationTest`, `BackupRestoreTest`, `BackupValidityTest`, `BusyScanTest`, `ChangeReplayTest`, `ElectionTest`, `FalseDeclineTest`, `FileDiskTest`, `Http2Test`, `IndexProgressTest`, `ItemApiTest`, `ItemExpiryTest`, `JvmTimeAccountTest`, `LostDisksTest`, `LostHistoryTest`, `NodeCommandsTest`, `NodeConfigTest`, `PointInTimeRestoreTest`, `QuorumPinTest`, `ReplacedDiskTest`, `ReplayClusterTest`, `ResetPlanTest`, `RetainedTimestampTest`, `RollbackCommandTest`, `SlowNodeTest`, `SplitLedgerTest`, `StaleReplicaTest`, `StreamMemoryTest`, `TransactionReaderTest`, `UnsafeRestartTest`, `WoldClientClusterTest` | After 63fafe15, only added cases and assertions, and moved helpers | Stricter |
| `AccessLogFilesTest`, `CommitCpuBenchmark`, `CompilerModel`, `GatewayFixture`, `InMemoryCatalog`, `InMemoryDatabase`, `MapCommandCodecTest`, `MemberTable`, `RestoredImageTest`, `Scenario`, `SimulatedCluster`, `SimulatedGateway`, `SimulatedMachine`, `SplitPlannerTest`, `TestServer`, `create-archive.sh`, `create-backup.sh` | Signatures, helpers, and the data of 0.4.0 | As strict |

## The ten weakened tests of 0.4.0

| item | strict again? |
| --- | --- |
| 1. `waitUntilQuiescent` | Yes, except for the time that a seed's own transfer limits force, for which [the plain 60 s are wrong](bugs/simulator-errors-and-weak-checks.md#the-timeout-of-quiescence). A third model found that the allowance still excused a sender that used a fraction of its window, and corrected that |
| 2. `BusyRangeReadTest` | Yes |
| 3. `StatusPageTest` | Yes, as on f33c1e6 |
| 4. `MonitoringClusterTest` | Yes |
| 5. Rejections for an index | Yes. A refusal, or a send beside duplicated frames, stays unknown, but also needs a newer index |
| 6. Duplicate errors | Yes |
| 7. Clocks | Yes. Only refusals for a date floor are checked, not those for a date that is ahead |
| 8. `NodeLimitTest` | Yes |
| 9. `SplitTest` | Yes; `SPLIT_RECHECKS_PLAIN_WRITE` is detected |
| 10. Regression seeds | Yes; both mutations are detected. The second bug's code is gone, so its scenario tests the current rule |

A third model confirmed items 2 to 4 and 8 in the diffs, and that the mutations of items 6, 7, 9 and 10 are listed. It also read the tests of the gaps in coverage, for which the table above has the verdict *stricter*:

| gap | test |
| --- | --- |
| A key rotation never met an ordered split, nor an index unequal ranges | `SeededSimulationTest` requires an ordered split with a rotation, and each pair of wrong ranges, split, rotation, index read and stream, in one seed |
| The seeds required no event of those features | The same |
| `./wold check` passed without a split, a global index read or the end of a backfill, and CI ran no random schedule | `CheckCommandTest.splitsAShardAndReadsAGlobalIndexInOneRandomEpisode`. The command fails without them |
| CI ran no mutation of 0.4.0 | `MutationTest` runs five: timestamps, an index, two of splits, and a stream |

Still, no random seed has an archive or striped links, and `./wold check` checks no streams, timestamps or undeletions. Scripted tests cover those.

## Promises and known issues

Each line of the README's known issues has an expected failure, except the undiagnosed one, and each expected failure has a line. The manual's changes since 4dcc7bbd were read for weaker promises.

| promise or line | finding | now |
| --- | --- | --- |
| `HasMoreRecords` | Gained an exception for a search of over 1.5 s, without a line or test | `WallTimeSearchTest.returnsNoEmptyPageAfterASlowSearchOfUnindexedRecords`, with a control |
| A lost child gets the rows that survive on its parent | Narrowed to the parent's longest log, without a line or test | `SplitLossTest.copiesTheRowsOfALostChildFromAShorterLogOfItsParent`, with a control. The unused partial copy has no test |
| A loser is cancelled without waiting | Its delay is now up to 2 s per request | N19 has the line and the test |
| H5, "while a partner restarts" | Only a passing test showed the wait | `PinAvailabilityTest.commitsAfterBothPartnersRebootLateInAnOutage` |
| Rolling restart | Its expected failures model the compilation, but not a peer's catch-up | Unchanged |
| An old copy of an archive's `head.json` is not recognized; a restore that ended at its last line makes the next one fail once | The first is a limit of a new promise, and the second a refusal that `RestoreInterruptionTest` demands | No line |
| H2, backfills, slow disks, packet loss and hot items in a failover | Only [the manual](../docs/known-issues.md) lists them, as measured costs, as it did on 4dcc7bbd | Each has a line and an expected failure |

## Changes after 42ea9a84

A further model that had written none of them read the changed tests through 34d629c1, and the manual's changes after f3989ddd.

| test | change | verdict |
| --- | --- | --- |
| `FailureDetectorTest` | Expects an offset of 0 instead of the link's delay | **Was weaker:** it passed if a reading was the receiver's own clock. Repaired: `readsTheWallClockOfThePeer` detects that mutation |
| `CatchUpTimer`, `QuiescenceCheck`, `SimulatedNetwork`, `SimulatedProcess` | One round trip per full window instead of per message | Stricter, but **was weaker** in that simultaneous transfers added their allowances up. Repaired: only the bytes for one receiver do. `excludesOneRoundTripForConcurrentSnapshots` failed before |
| `ArchiveTest.restoresTheSettingsBetweenTwoUpdates` | Its expected failure passes with stored definitions, and left the README | **Was weaker:** the refusal remains beyond 64 KiB. Repaired: a line, and an expected failure in `PreviousDefinitionsTest` |
| `AccessLogCrashTest` | N4's expected failure demands a `gap` line instead of a count, and left the README | **Was weaker:** the lines are still uncounted. Repaired: both are back, beside the new cases |
| Copy of `concurrent_restore_keeps_state` | Repeats the slow run if that fails | As strict for the bug, since a run with status 0 meets the original check. **Weaker** in that any failure passes. A copy that requires the cause, no `Restored`, a repetition that keeps a later write, and status 0 at the end passes |
| `unrecorded_completion_skips_replace` | Stops at its assertion | Outdated: it needs the first run to print `Restored`, which was the bug, and the manual calls the next run a resumption. A copy in which that run keeps a later write, and a third one must replace the table, passes |
| `ChangeReplayTest` | The resend of a key's creation gets `ResourceInUseException` instead of status 500 | Follows 3c133e9b and the manual; still exact. Its other cases are stricter |
| `ResetDriver`, `SnapshotTransfer`, `RollbackCommandTest` | Stages and copies; `canCommit`; a deployment of 0.3.0 | Each follows the product. No assertion is lost |
| `ReplicaModel`, `SynchronousSchedule`, `ProtocolModelsTest` | A sixth node, three rules, two scenarios | Follows c8a9a426, with the same invariants. Only with six nodes does the liveness check spread a term, as a real pre-vote does |
| `ArchiveModelTest`, `RandomSplitLossTest`, `RestoreInterruptionTest`, `OperationFenceTest` | No refusal; more keys and seeds; the injected error; more operations, of which only the new ones may get 503 | Stricter |
| `AbsentMemberTest`, `LowSpaceTest`, `SparseScanTest`, `SplitLossTest`, `WallTimeSearchTest` | An expected failure passes with the same body | Stricter. With iterations of 500 ms, 1 of 60 pages times out, and so does 1 of 60 `GetItem` calls |
| `AccessLogFilesTest`, `AccessLogTest`, `BackupDirectoryTest`, `BackupValidityTest`, `BusyBackfillTest`, `CatchUpTimerTest`, `ClusterKeysTest`, `CodecTest`, `DelayedResendTest`, `DisasterRecoveryTest`, `DiskFaultTest`, `DrainUnderLoadTest`, `HalfCloseTest`, `HotItemLoadTest`, `ItemApiTest`, `ItemExpiryTest`, `LargeItemTest`, `LostHistoryTest`, `MapFenceTest`, `OverloadTest`, `PinAvailabilityTest`, `RecoveryAuthorizationTest`, `RestoredTableResendTest`, `SlowLeaderTest`, `StreamStatusTest`, `StripeSenderTest`, `TransactionReaderTest`, `UnsafeRestartTest`, `mutations.txt` | Added cases and mutations; one mutation follows moved source | Stricter |
| `ArchiveAuthenticationTest`, `FakeDatabase`, `GatewayFixture`, `MapCommandCodecTest`, `QuiescenceCheckTest`, `ReadinessTest`, `ResetPlanTest`, `SimulatedApi`, `SimulatedGateway`, `SimulatedMachine`, `TestNode` | Signatures, helpers and optional behavior | As strict |

All 17 new expected failures were run without their annotation. Only that of `RecoveryAuthorizationTest` uses real processes, and it needs a quorum whose nodes have exited. Three did not fail for their stated cause:

- `SplitLossTest.restartsAShardFromAQuarantinedState` failed in its setup, because the simulator forbids the quarantine of an undamaged disk. It now reaches its assertion.
- `BackfillUnderLoadTest` also fails without the index, and `DrainUnderLoadTest.givesNoErrorNearTheSustainedRateWhileAFollowerRestarts` without the restart; the restart alone passes.
  Both show only the effect of an injected cost that was measured on real nodes, so removing that cost would not make them pass. Their reasons now say that it is injected.

## Changes after 34d629c1

Another model that had written none of them read the changed tests and the manual's changes through 95e23716. No test that existed on 34d629c1 became weaker.

| test | change | verdict |
| --- | --- | --- |
| `FalseConflictTest`, delayed `Prepare` | A new expected failure. After its fix, a second one adds a checkpoint and a restart | **Could not pass** if a leader ignored the `Prepare`, since it waited for that vote. Repaired: the write also starts without a vote. It fails with the `Prepare`, and passes without |
| `RollingRestartTest.limitsTheWaitForALocalNodeToItsTimeout` | New | **Could fail under load:** its 15 s also covered the cluster's warm-up. Repaired: it first waits for a healthy cluster |
| `ExamplesClusterTest.excludesAPauseOfStreamReadFromItsIdleTime` | New | **Could fail under load:** about 5 s remained for a write and its delivery. Repaired: the idle time is 15 s, and the pause still 1 s longer |
| `RebootInReplacementTest`, `SplitLossTest`, `MapFenceTest`, `TransactionReaderTest` | An expected failure passes with the same faults | Stricter. The first has six cases instead of one, and further tests. What remains of the other three bugs has a new expected failure. The last one's mock now names the account in its denial, as the server does |
| `OpenSeedTest` | Added and deleted | Replaced by a case of `SuspensionTest`, which detects `LEDGER_AGES_BY_SYNCHRONIZED_TIME` |
| `AccessLogFilesTest` | A new log has no directory, instead of an empty one | Follows 1ca07297; a new case demands a gap for an empty directory |
| `AccessRightsTest` | `ListTables` has no `LimitedByAccessKey` | Follows 0de46807; still exact. `ExamplesClusterTest` still demands the refusal of a limited key |
| `ExamplesClusterTest`, `KeyOutcomeTest` | A deleted table is purged; the fake lists no deleted tables | Follows 47a36b41. No assertion is lost |
| `CatchUpTimer`, `CatchUpTimerTest`, `FailureDetectorTest`, `AccessLogCrashTest`, `PreviousDefinitionsTest`, the quarantine of `SplitLossTest` | The repairs of the previous section | Stricter |
| `SimulatedNetwork`, `SimulatedDisk`, `TransportPair`, the helpers of `TokenLedgerTest` and `ClusterKeysTest`, mutation `MOVE_TARGET_ACCEPTS_PARTNER_PIN`, the reasons in `BackfillUnderLoadTest` and `DrainUnderLoadTest` | Optional behavior with the same default; moved source; texts | As strict |
| `BackupValidityTest`, `CheckedItemExpiryTest`, `DisasterRecoveryTest`, `EncryptionApiTest`, `ExpandingRequestTest`, `FailStopOutputStreamTest`, `FalseDeclineTest`, `HalfCloseTest`, `MembershipChangesTest`, `PendingVoteBacklogTest`, `RestoreSchemaTest`, `RollbackCommandTest`, `SpilledCatchUpTest`, `StreamClockTest`, `SuspensionTest`, `TransactionCommandClusterTest`, `UnsafeRestartTest`, `mutations.txt` | Added cases and mutations | Stricter |

Each new expected failure fails at its last assertion without its annotation. Those of `FalseConflictTest`, `TransactionReaderTest` and the former voter in `SplitLossTest` pass without their trigger.
Each line of the README's known issues has an expected failure, except the undiagnosed ones, and each expected failure has a line.

On d3863010, all 55 mutations of changed files that name a test are detected, and so are 30 of related files. They ran as compiled overlays. The 19 of pins and `RaftGroup` are also detected on 95e23716.
Random seeds detect 27 of the 30 others. `EXPIRY_IS_FENCED`, `FINAL_AFTER_DURABLE_VOTES` and `COMMIT_IN_OWN_TERM` had no result after 70 s; the first and last have needed [about 300 seeds](simulator.md) before.
`READ_WAITS_FOR_COMMIT` fails seed 62 only in that the map stops changing, probably after a read of an uncommitted version. That seed passes without the mutation.

On 9d77fb3b, `FINAL_AFTER_DURABLE_VOTES` and `COMMIT_IN_OWN_TERM` **survived 1,500 seeds**. The default of 20,000 was not run, and `EXPIRY_IS_FENCED` has no result.

Another model read the tests that changed after 100f92c5, without running them. `ArchiveTest`, `BackupValidityTest`, `PendingVoteBacklogTest`, `RestoreInterruptionTest`, `SeriesDescriptorTest` and their fixtures are as strict as before.

## Other results

- Ten mutations survived their named tests on both b4b46fe8 and 672318cd: `READ_CONFIRMS_TERM`, `SITE_READ_CONFIRMS_TERM`, `RESTORED_LEADER_CONFIRMS_NO_READ`, `FINALIZE_ALWAYS_APPENDS`, `RESTART_SKIPS_CLUSTER_TIME`, `RESTORE_CLUSTER_TIME`, `STALE_CONNECTION_STAYS_STALE`, `FINAL_VOTES_HAVE_OWN_BUDGET`, `TRANSFER_WAITS_FOR_LEADER_SYNC` and `CATCH_UP_CONTINUES_AFTER_READ`. They ran as compiled overlays, not through `testing/mutate`. [Each is detected now](bugs/ten-mutations-survived-their-tests.md).
- Seed 1134 fails on 63fafe15. After an orderly reboot during an outage, b2 stays recovering on every shard. That was an error of the simulator, whose stopping process never ended. e21055b6 delays the fault until no other process is stopping; a model that had not written it read that change.
- Seed 1685 fails on 2350bd2b with a conflict that has no overlapping writer. It passes on 63fafe15, because its schedule differs. It is L25 under a planned transfer of leadership, which has [since been fixed](bugs/l25-false-conflicts.md#no-conflict-without-proof).
