# Review of the safety fixes of 0.2.0

## Problem

The new store, the lost-disk rules, cluster time and the memory budgets had been tested only together with their own code. This
review read that code, and then tried each suspicion in a test or on three real nodes of 1 GiB.

## Defects found and fixed

| defect | found by | test |
| --- | --- | --- |
| A load ends at 4 MB, and cached the rows after that as empty values. After one `BatchGetItem` of cold 390 KB items, `GetItem` returned 500; in the simulator, an update ended the node | The test of the next row. Reading had missed it, and so had a test that counted only the nonempty values | `RowLoaderTest` |
| A vote loaded the items of a dropped table. Above 4 MB it never reached its other items, and loaded again indefinitely | Reading | `LargeItemTest` |
| A node that was suspended before it had the metadata group's time applied a token twice | An existing test, once its schedule had shifted. The test is unchanged | `SuspensionTest` |
| `ResetShards` with a null voter ended the node | 9,700 mutated requests; 29,000 more after the fix found nothing | `DisasterRecoveryTest` |
| A device error in two successive starts replaced the quarantined data with the newly formatted state | Reading | `FileDiskTest` |
| When the ring refused a span, the earlier spans of that spill stayed, before a gap. With three replicas the catch-up still ended in a snapshot | Reading | `SpilledLogTest` |

Two suspicions were wrong. LZ4's extracted library does not accumulate in the temporary directory, because the next start deletes
copies older than an hour. Conversion does not change a program's digest, so no retry applies twice across the upgrade.

Reading found no defect in the store's order of syncs, range deletions, merges or key filter, in the lost-disk rules, the last
agent or the snapshot epochs.

## Limits that remain

`docs/applications/guarantees.md` now states them. The first two were observed, and the others follow from the code.

- A token of 0.1.0 gets a mismatch once its table is deleted. Its digest covers the table's id.
- A retry of a 0.1.0 write with `UPDATED_OLD` or `UPDATED_NEW` returns the whole item. The entry does not say whether it is projected.
- A suspension before a node has heard from any peer is undetected.
- A time daemon's slew changes the monotonic clock's rate, and a forward jump of one node's clock makes its peers recover.

## The reported cases, on real nodes

| case | 7f39cdd | now |
| --- | --- | --- |
| Two empty disks, 32 rows committed | Serves 2 rows, also after the disks return | No service, and says why; 32 rows after they return. The same with three empty disks |
| `cluster recover`, then the old disks | | Serves 2 rows; refuses the old disks |
| A disk restored with its marker | Serves 2 rows | No service; 32 rows once the third site returns |
| Two first attempts with one id; a PHP retry | Applied once; twice | Twice; once |
| A token after `DeleteTable`; after `CreateTable` | Not found; mismatch | Committed; committed |
| `transaction cancel` of a paid key; of a token 11 minutes old | `CANCELLED`; `CANCELLED` | `COMMITTED`; `UNKNOWN` |
| The Python example with a reused order id, after 11 minutes | Committed | Refused |
| `REMOVE` of a missing item; a page over recent writes | Creates an item; exceeds 1 MB | Neither |

## Other runs on real nodes

| run | result |
| --- | --- |
| Six kills during the conversion of 133 MB, then 85 requests of 0.1.0 resent | The same items, and nothing applied twice |
| Conditional transactions and range queries against a model, with 0.7 to 1.1 GB per node on tmpfs: full disks at a leader, on all nodes, during a snapshot and at a start; kills, a wiped disk, damaged files, a pause | Two runs, over 49,000 commits and 20,000 queries, no wrong answer. A wiped node took about a minute to catch up under this load; in the second run, on an overloaded machine, the damaged node had not finished after 2 minutes and one more kill |
| 390 KB items in a pipelined table, with batch reads, backups and leader kills, for 150 s | Sums unchanged, nothing left pending |
| `./wold check --nodes-per-site 1 --seconds 150 --seed 13` | Passed, 21,085 commits |

tmpfs and a killed process lose no unsynced write, so power loss was checked only by reading and by the simulator.

## Changes to existing tests since 7f39cdd

The four tests that had been weakened are restored, or replaced by stricter ones.

| change | assessment |
| --- | --- |
| With any pipelined table, the simulator allowed conflicts for 700 ms instead of 200 ms on every table | Weaker for exclusive tables. It is now per table, and 600 seeds pass |
| `siteOrderStaysWhileLeadingMakesTheMachinesSlow` allows five map changes per round instead of none | A looser bound that leader shedding requires. The site order is now asserted every second |
| `dropsMessagesThatWaitedAtStalledHop` deleted | Its mechanism was replaced by cluster time, which `SuspensionTest` covers |
| `failed-seeds.csv` deleted | Replaced by scripts with mutations |

A second reading covered the later edits, up to 388258d. It found no test that was weakened to pass.

| change | assessment |
| --- | --- |
| 8ba77f7 records a request that was never sent as refused | Stricter than an unknown result: it must not apply. It is no evidence of an isolated site's refusals |
| cd9761f reconnects after five idle minutes, and waits for the key filter | Both were races of the tests. The assertions are unchanged |
| c541ea4 turns three exact counts of buffered bytes into lower bounds, and doubles an oversized body | Headers are now charged, and that test's budget is four times as large |
| 1879634 no longer nests `list_append` directly, and changes expected messages | The API changed; the changelog has the upgrade step |
| 7e129de no longer expects a proxy's copy of a first attempt to apply once | A guarantee was given up, because such a copy equals a second call. The manual and the changelog say so |
| 5721c18 deletes `AdmissionTest` | Its class was replaced; `LoadControlTest` and `OverloadTest` cover the successor |
| The TLS, monitoring and HAProxy tests | No assertion was removed. e448e10 raises the HAProxy test's load |

## The regression tests on 7f39cdd

    journal/experiments/first-release/run-tests BUILT_CHECKOUT_OF_7f39cdd

The script compiles each test of this table against the release's unchanged jars. It lists its adapters, such as a renamed class, or a
fault that the release's fixtures could not inject. Every test fails there, and passes now. The adapters fit the tests as of the script's last commit.

| case | test | failure on 7f39cdd |
| --- | --- | --- |
| Two empty disks, on real nodes | `DisasterRecoveryTest.waitsForUnmountedDisksAndLosesNothing` | Every shard serves |
| The same, with a reboot of the third node | `LostDisksTest.twoEmptyDisksWaitForOneOriginalDisk` | A leader without the commits is elected |
| Three empty disks | `LostDisksTest.threeEmptyDisksDoNotFoundTheShardAgainWhileOneWitnessSurvives` | A leader is elected |
| Three empty disks of five | `LostDisksTest.threeEmptyDisksOfFiveWait` | A leader without the commits is elected |
| `cluster recover`, then the older disks | `DisasterRecoveryTest.servesTheSurvivingDataAfterARecoveryAndRefusesOlderDisks` | The command does not exist |
| A disk restored with its marker | `DisasterRecoveryTest.distrustsADiskThatWasRestoredWithItsMarker` | Every shard serves |
| A marker of an earlier boot | `MarkerSealTest.clearsAMarkerOfAnEarlierBoot` | The marker is trusted |
| A marker outside tmpfs | `MarkerSealTest.clearsAMarkerOutsideTmpfs` | The marker is trusted |
| A restored memory snapshot | `LostDisksTest.restoredMemorySnapshotDoesNotVote` | A leader without the commits is elected |
| A suspended gateway | `SuspensionTest.appliesRequestOfSuspendedGatewayOnce` | A transaction and a plain write each apply twice |
| Two first attempts with one id; the PHP SDK's header | `ReplayClusterTest.appliesCallsWithOneInvocationIdOnceEach` | Two calls apply once; a retry applies twice |
| A token after `DeleteTable` and `CreateTable` | `ReplayClusterTest.replaysCommitAfterItsTableIsDeletedAndCreatedAgain` | `ResourceNotFoundException` |
| `transaction cancel` of a token that the ledger lacks | `ReplayClusterTest.revokesUnrecordedIdWithoutClaimingThatItNeverApplied` | `CANCELLED` |
| `transaction cancel` of a paid idempotency key | `ReplayClusterTest.reportsPaidIdempotencyKeyWhoseTokenIsNotInTheLedger` | `CANCELLED` |
| The Python example with a reused order id | `ReplayClusterTest.exampleRefusesReusedOrderIdWhoseTokenIsNotInTheLedger` | "committed" |
| `REMOVE` on a missing item | `ReplayClusterTest.createsNoItemForUpdateThatOnlyRemoves` | Creates the item |
| A page over recent writes | `LargeItemTest.endsPageWithItemThatReachesOneMegabyteDirectlyAfterCommit` | Ten items of 400 KB instead of three |
| An unknown data format | `DiskFaultTest.refusesUnknownDataFormatWithoutChangingTheDisk` | Refused, but without the release's name; see below |
| A peer of another version | `TcpNetworkTest.answersAnotherProtocolVersionWithItsOwnAndCloses` | The connection closes without naming a version; see below |
| `--version` | `MainTest.printsReleaseDataFormatAndPeerProtocol` | Unknown option |
| The changelog and the upgrade procedure | `MainTest.changelogHasThisReleaseAndLinksToTheUpgradeProcedure` | No such file |
| Unread HTTP/2 responses; headers of unfinished requests | `HttpMemoryTest.evictsStalledConnectionsAndServesOthers` | Times out while it waits for the evictions, in all six cases |
| Small updates of 400 KB items | `LargeItemClusterTest.survivesConcurrentUpdates` | `OutOfMemoryError` ends the leader |
| Batch reads of 400 KB items | `LargeItemClusterTest.survivesConcurrentBatchReads` | `OutOfMemoryError` ends the leader |
| A transaction over 4 MB of stored items | `LargeItemTest.cancelsTransactionAboveFourMegabytesOfStoredItems` | Commits |
| Returned items fill the ledger | `LargeOutcomeTest.throttlesOnlyRequestsThatReturnLargeItemsUntilThoseExpire` | An `UPDATED_NEW` increment is throttled |
| A full disk at a leader | `FullDiskTest.commitsOnTheOtherSitesWhileALeadersDiskIsFull` | Writes are refused with `DISK_FULL` |
| EIO at a start | `DiskFaultTest.quarantinesDiskWithDeviceErrorAtStart` | The start throws, and quarantines nothing |
| ENOSPC in German | `FileDiskTest.recognizesTheMessageOfARealFullDevice` | Classified as `FAILED` |
| `shards = 65535` | `TopologyTest.rejectsInvalidCreationSettingsByName` | Accepted |
| `remove-node` of a restarted node | `LocalClusterTest.stopsNodeThatWasRestartedDuringItsRemoval` | The process still runs |
| A node with a skewed clock | `WoldClientTest.failsOverFromNodesWithSkewedClocks` | Throws "Signature expired" |
| Three dead entry nodes | `LargeClusterTest.commitsThroughANodeThatHasLostItsThreeEntryNodesOfBothOtherSites` | Commits after 34.6 s instead of within 5 s |
| The restarting replacement delay | `ControllerTest.newReplicaOfMetadataGroupContinuesReplacementDelay` | The node is not replaced in time |
| The snapshot livelock | `ReplicationTest.finishesASnapshotWhoseChunksAreFurtherApartThanItsTimeout` | The replica still waits for its snapshot |
| A slow node | `SlowNodeTest.leadersLeaveASlowNodeAndReturnOnceItRecovers` | It still leads after 25 s |
| A node that is slow only while it leads | `SlowNodeTest.leadersReturnEverLaterToANodeThatIsSlowOnlyWhileItLeads` | It still leads after 8 s |
| Invariants in production code | `ReplicationTest.stopsAtAnAcknowledgementOfEntriesThatWereNeverSent` | An acknowledgement of unsent entries is accepted |

The release already compared format and protocol numbers, but earlier builds had the same numbers. No test can fail for that.
`UpgradeTest` opens the release's own data, and the scripted seeds, the models and the mutations concern faults that
the release did not have, so those are not in the table. The CLI and JavaScript examples have no test.

One burst of 1,000 updates or 160 batch reads, sent to the leader, did not end the release's node. Five requests per client, sent to a follower, do.

## Three more faults in the simulator

| fault | model | mutation: first failing seed |
| --- | --- | --- |
| A copied marker | Half of the old disks return with their marker and its seal. The production code compares the seal | `MARKER_SEAL`: 210 |
| A memory snapshot | A process cannot be copied. It is suspended while a new one runs on a copy of its disk, and resumes when that one's commits have only one other holder, which is isolated. About one seed in 20 | `ROLLBACK_DETECTION`: 91; `LEADER_ECHO_AFTER_SILENCE`: 211 |
| Nonces | Half of an item's updates share an id, and any one send may be the first attempt. In 30% of the seeds, groups of four calls share their payload too | Five mutations of `WriteId`: 1 each; `CLAIM_COMMITS_BEFORE_REPLAY`: 1,935 |

They found four defects.

**A restored leader lost commits.** It sent entries in its old term for one round trip, until a follower's clock stamp arrived. A stale
follower inferred that they were committed, and later stopped at "append conflicts with committed entries". The manual had listed this
as undetectable. A follower now ignores a leader that was silent for 2 s until that leader has echoed a new stamp, and so has had the
evidence. Both sides answer such stamps at once. The check runs only when the follower accepts a leader, so it adds nothing to an append.

**A restored follower voted,** in 2 of 2,500 snapshots. A delayed stamp of a peer's earlier process had replaced the bound of its current
one just before the snapshot. The detector now keeps the replaced bound.

**Two colliding calls applied once,** in 2 of 2,000 seeds. A first attempt claimed the retry that had overtaken it, and its resend was
answered before the claim had committed. A failover lost the claim, and another call claimed the same retry. The replay now waits for the claim.
Reading showed that a claim could also outlive its entry and meet another payload, so its key now includes the payload.

**A starved majority lost its leader.** The new stamps shifted the schedule of `slowMajorityElectsCommitsAndKeepsItsLeaders`, which then failed.
388258d fails it with 3 of 600 seeds. A pong that took two iterations of 1.2 s counted as an outage, which resets the extended timeout.

| attempt | failing seeds of 600 |
| --- | --- |
| No step-down within 1 s of a Raft reply (not kept) | 2 |
| An outage needs a silence, not only a late pong | 0 |

The first model failed in about one of 3,000 seeds, for a reason that no node can detect. Its new process equals a crash at the instant of the
snapshot, and lacked entries that the suspended one had received, but not written. The restored follower synced those and inferred their commit, before
any message. A real machine continues and syncs them, so the model now delivers nothing to it for 50 ms before the snapshot. The manual states the limit.
One of 3,400 further snapshots exceeded the liveness timeout while a catch-up progressed at the seed's 13 KB/s. Seeds with small limits and delays under 5 ms therefore get 240 s for that catch-up.

## An exiting process that seemed to run again

`stopsNodeThatWasRestartedDuringItsRemoval` failed once on a busy machine. `NodeProcess.isRunning` could return true after it had returned false: it did so
for 516 of 1,500 exiting shells. Ignoring truncated arguments left 61, and recognizing a process that is being reaped left none.

## Write skew in the fault runner

5% of its operations are now pairs of transactions that each create the item whose absence the other checks. These runs of
`./wold check --seconds 30 --loops 1 --shards 16 --rate 300` (one of 40 s) had the mutation `SHARED_MARKS_EXCLUDE_WRITES`. One run of each row without it passed.

| pairs | nodes | runs that report a violation |
| --- | --- | --- |
| 3%, through random nodes | 3 | 3 of 4 |
| 5%, both through one node | 6 | 4 of 4 |

## Review of the rewritten commit path, routing, storage and load control

The whole diff of the server from 388258d was read, with attention to what the simulator does not run. It had two defects.
Neither gave a wrong answer. Each test failed before its fix.

| defect | cause | test |
| --- | --- | --- |
| No row file of 388258d opened | A flag was appended to the footer within one data format. It is now optional. No test opened a file of an earlier build of this engine | `FileFooterTest` |
| With outcomes above about 60 bytes, the stepwise replacement of a token index never finished | The bound on unindexed records assumed empty outcomes. Each step discarded the new index and began again, until the old one was full and the loop stalled for a whole rebuild: 163 steps instead of at most 4 | `TokenLedgerTest.finishesReplacingTheIndexOfRecordsWithInlineOutcomes` |

| suspicion | check | result |
| --- | --- | --- |
| Marks, shared marks and votes now share one index, and the simulator's few keys never collide | 600 seeds with the hashes of items, attempts and tokens masked to two bits | Passed |
| Other stored data no longer opens | Three nodes of 7f39cdd, and of 388258d, took 87,000 items and stopped. The new build started on their disks, and 50 tokens were resent | Equal digests of all items, so nothing applied twice |
| A transaction that waits at its gateway during an election is reported as refused, although an earlier send may apply | Reading | `mayHaveStarted` is set before the wait |
| A sweep makes `tentativeMarkCount` skip a vote | Reading | The count can only be too high, which repeats a report |

The key of a claim changed, so the claims that 388258d recorded in its last ten minutes are not found. Release 0.1.0 has none.

### Changed tests

| change | assessment |
| --- | --- |
| The mutation `MARKER_SEAL` moved to the simulator | **Weaker:** nothing showed any more that a test notices a real node without the seal. Restored as `MARKER_SEAL_ON_REAL_FILES` |
| After a liveness timeout, seeds with small limits and short delays drew no memory snapshot | **Weaker:** that removed their safety checks too. They draw it again, and only the catch-up has a longer timeout. 1,261 forced snapshots in such seeds passed, 715 of them with the ordinary timeout. The seed that had timed out was not rerun |
| A machine receives nothing for 50 ms before its memory snapshot | It excludes a crash at that instant, which the [manual](../docs/applications/guarantees.md#undetectable-faults) lists as undetectable. 388258d simulated no memory snapshot |
| `PipelinedReadTest` no longer requires a delay of 160 ms | As strict. A delay now ends at a multiple of 100 ms, so a fault point proves it instead. The upper bound is unchanged, and the start times still cover each millisecond of a timer slot |
| `ElectionTest` allows 4.7 s instead of 2.7 s for a voluntary handover | Follows a deliberate halving of the pace. No fault is involved |
| After a leader transfer before the first fault, a conflict may follow its writer by 600 ms instead of 200 ms | Looser, but justified: a transfer delays a `Commit` like a fault, after which this rule is not checked at all. It is wider than necessary, because it covers every shard and the whole period before the first fault. It applies to 36 of 600 seeds |
| The simulator no longer draws `maxAttempts = 8` | The setting is gone. The same share of seeds gets the smallest write budget |
| `SpilledLogTest`, `ForwardingTableTest` | Follow the new designs. The bounds on hops and links are tighter, but the largest site has 250 nodes instead of 300 |
