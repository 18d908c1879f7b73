# Checks of 0.4.0

## Speed beside 0.3.0

Three alternating runs of f33c1e6 and of a build that still had the [reverted leader moves](slow-leaders.md), on an otherwise idle 32-core virtual machine. Every audit passed.

    CLIENT_CORES=12-31 scripts/benchmark-one-machine.sh data --members 2000000 --rate 140000 --warmup-seconds 25 --seconds 30 --threads 10

| one node per site, 140,000/s | 0.3.0 | 0.4.0 |
| --- | --- | --- |
| CPU µs per transaction | 67.8, 75.5, 70.6 | 71.1, 72.1, 73.5 |
| % within 1 s | 99.998, 99.979, 99.996 | 99.995, 99.996, **99.317** |
| p50 ms | 77, 85, 78 | 80, 81, 84 |
| p99 ms | 196, 295, 212 | 216, 212, 882 |

The cause of the miss is unknown. One run with [commit timestamps](commit-timestamps.md) and three with [slow leaders](slow-leaders.md) also had late purchases without a fault, so a regression is likely.

    CLUSTER_OPTIONS='--nodes-per-site 4 --loops 2 --memory 6144 --tls' SERVER_CORES=0-23 CLIENT_CORES=24-31 \
      scripts/benchmark-one-machine.sh data --members 2000000 --rate 100000 --warmup-seconds 40 --seconds 30 --threads 6

| four nodes per site with TLS, 100,000/s | 0.3.0 | 0.4.0 |
| --- | --- | --- |
| CPU µs per transaction | 123.8, 121.5, 118.0 | 128.7, 116.0, 115.2 |
| % within 1 s | 99.999, 99.998, 99.999 | 99.999 each |
| p50 ms | 81, 84, 83 | 83, 81, 81 |

### With two paths, one sync and encryption

The same commands, in three alternating runs. Every audit passed. **The targets of 33 and 55 µs are missed.**

| one node per site, 140,000/s | 0.3.0 | 5c3dc1f8 |
| --- | --- | --- |
| CPU µs per transaction | 88.3, 71.0, 76.0 | 69.5, 69.7, 64.1 |
| % within 1 s | **86.543**, 99.997, 99.987 | 99.990, **99.432**, 99.997 |
| p50 ms | 135, 78, 86 | 98, 103, 87 |
| p99 ms | 5,001, 202, 258 | 273, 695, 238 |

The host withheld 87 CPU seconds in the first run of 0.3.0. It withheld under 1 s in the missed run of 5c3dc1f8, which had 65,409 refusals.

| four nodes per site with TLS, 100,000/s | 0.3.0 | c1e0d269 |
| --- | --- | --- |
| CPU µs per transaction | 139.4, 114.5, 117.2 | 113.5, 106.9, 96.7 |
| % within 1 s | **90.479**, 99.964, 99.980 | **99.085**, **99.896**, 99.982 |
| % of hot purchases | 83.9, 98.2, 99.0 | 76.9, 94.8, 99.1 |
| p50 ms | 90, 83, 85 | 134, 112, 107 |
| p99 ms | 5,001, 259, 253 | 948, 359, 284 |

The host withheld 33 CPU seconds in the first run of 0.3.0. In both tables, the medians of CPU differ by less than the range of 0.3.0, and the latency is higher.

## Reproduction scripts

Of the 126 scripts that reproduce bugs of 0.2.0 on real processes, 121 passed on 467d5c4. The Java driver of twelve ran as a copy that derives the old tokens itself, since `deriveToken` is gone.

| other script | result |
| --- | --- |
| `operator/upgrade_replay_refused` | A regression, from deleting the lenient expression rules. It passes since 2bd0b00 |
| `leads/deleted_rows_block_reads` | Queries timed out at a load average of over 100. It passed on a later build, with the machine less busy |
| `operator/upgrade_after_rollback` | It follows the old procedure, after which no shard serves. A copy that adds `cluster rollback` passes |
| `clients/known_l6_replayed_plain_write` | Its proxy returns the answer to the second copy, which is now `DuplicateRequestException`. Copies that expect that error, or return the first answer, pass |
| `replication/known_l2_old_copy_and_empty_disk` | It still loses commits, and is outside the [fault model](fault-model.md) |

## Independent model testers

Two models that had written none of the code read the changes, and tried them on real processes. The recorded histories have about 370,000 requests, at a few hundred per second, and no violation.

| find | fix |
| --- | --- |
| A lost commit: `--trust-disk` discarded a pin for which the partner still vouched | ed92bce |
| A pause of 2 s during another node's shutdown stopped all shards | ed92bce. A pause of 6 s still does |
| A loss of 8 to 15% on all links cut every site off | 078dc85 |
| With one site down and one site's clock lagging, a restarted node refused current tokens | df046cf |
| The JavaScript SDK on a host whose clock is ahead cannot delete a table that it has just created, as on 0.3.0 | None; docs/applications/api.md has a remedy |

Not tried on real processes: power loss, unequal ranges, the order of timestamps, and pins with five replicas or with `cluster recover`. Local clusters have one host address, so `./wold check` never stripes a link.

On 58adcd6, the simulator passed 4,000 seeds from 8,000,000, and so did a history of 18,168 requests in which a leader with slow syncs was killed, paused and wiped.

## Tests of the upgrade fixes on f33c1e6

- L11: `UpgradeTest.reportsNoMismatchForATokenWhoseTableLeftNoDefinition` gets the mismatch there.
- H86: `UpgradeTest.movesShardsToTheSameNodeAgainAfterARollbackAndAReboot` times out there, run without the rollback command, which that release lacks. No test rolls back across a recovery.
- L70 and H17: their new tests need that command, so they cannot run on f33c1e6. The expected failures that they replace failed there.

## One sync, encryption, indexes and deferred Prepares

A model tester that had written none of these changes read them, and recorded histories on real processes. The host was overloaded, so the runs say nothing about speed.
Except in `./wold check`, key rotations and purges ran throughout. Except there and in the upgrade, every table had three local indexes, whose queries were part of the history. Tables were exclusive, pipelined or switching.
No history has a violation. The request counts include attempts that found their node down.

| commit | cluster | requests | faults |
| --- | --- | --- | --- |
| 86b92c0 | 3 nodes, TLS | 147,628 | 25: kills, pauses, partitions, packet loss, reboots of all nodes |
| 86b92c0 | 3 nodes of 0.3.0, killed, upgraded and then encrypted under load | 105,114 | 9: a damaged last frame in a restart of all nodes, an old disk, pauses, stops |
| 86b92c0 | 3 nodes of one loop, beside 13,000 offered purchases/s; 1.1 million commits audited | 41,726 | 6: restarts, isolations |
| c96af3e | The same, beside 14,000/s; 2.3 million commits audited | 58,109 | 7: kills, pauses |
| c96af3e | 6 nodes | 162,088 | 29: kills, pauses, partitions, an old and an empty disk, a damaged frame |
| c96af3e | `./wold check --seed 4201 --seconds 180 --loops 1 --shards 24` | 184,185 replies | its random schedule |
| 38e9642 | 3 nodes, TLS, streams | 114,264 | 15: kills, pauses, an isolation, old and empty disks |
| 38e9642 | 6 nodes, five replicas, streams | 65,704 | 18: kills, pauses, partitions |
| 3ff3f25 | 3 nodes, TLS, streams | 51,440 | 6: kills, isolations |
| 3ff3f25 | 6 nodes, streams | 46,456 | 10: kills, pauses, isolations, empty disks |

After each run with streams, every old image equalled the item's previous new image, the last image equalled the item, and each `RecordCount` equalled its transaction's records.

- A wrong, empty or missing master key stops the node with a clear message, and changes no file. A disk copy from before a rotation starts only with the old key. A node with a damaged keyring catches up from its peers.
- Counters stayed exact through those faults and `cluster restart`. No file held the counters' marker string in plaintext.
- 1,440 random queries of tables and indexes, over all nine pairs of key types, matched a model.
- Not tried: power loss, encrypted backups, and the rings of attempts, which were reverted.

### What one sync can lose

With c down, a and b commit a write and are killed. Then b reboots with its last frame damaged, and starts beside c. Later a reboots. One run each:

| damage in b | b's option | a's disk | without a | the write |
| --- | --- | --- | --- | --- |
| first 512 bytes, or the whole frame | none | intact | waits | kept |
| first 512 bytes | `--trust-disk` | intact | waits | kept |
| the whole frame | `--trust-disk` | intact | serves | **lost**; 0.3.0 waits and keeps it |
| first 512 bytes | none | empty | waits | **lost**, without an operator's consent |

So one damaged site loses nothing under default settings: its vote counts only if every voter agrees, and another site has the commit.
At low load a frame was one block of 4 KiB, so both copies of its header were lost together.

**Fixed** by a return to [two syncs](write-ahead-log.md#one-sync-per-frame). `DiskFaultTest.reportsAZeroedLastFrameAsLostAfterAReboot` and the two
`OldCopyTest.diskThatLostItsLastFrame` tests cover both rows.

### A confirmed deletion that a reset undid

Two of 299 seeds of `ShardResetTest` failed. A reset committed a table's deletion from a deposed leader's log, and then replaced the map by the cached one. The resend of that
write was replayed, so the caller got OK for a table that stayed active. 38e9642 read the map only after a resend by `MapWriter`. But the router also resends, so a reset 200 to 600 ms after the deletion still gave OK; and a failed read counted as a confirmation.
`MapWriter` now reads after every write, and neither caches nor confirms the map until a read succeeds in the write's generation. That costs one strong read per change.

Afterwards seed 99 of 299 fails on 38e9642, by a rule that does not apply. Its token had committed only on the lost disks, and the test skips the token wait, so the resend is evaluated again and is cancelled.

### Review of the changed tests

| test | verdict |
| --- | --- |
| `DiskFaultTest` expects `UNCERTAIN_END` | Weaker, as the guarantee is. With `OldCopyTest`, it still proves that `--trust-disk` accepts no partial frame |
| `TimestampChecker` after a reset | It exempted old commits even from bounds of the new generation. Restored: only bounds from before the reset are exempt |
| `SeedRunner` synchronizes wrong clocks | It did so for any offset, even 1 ms. Restored for offsets up to half a token window; seeds 3,000 to 4,499 pass |
| `VoteTimeoutTest` | A test of a hot write with slow messages was deleted with the Deferral message. Restored, and it passes |
| `ClusterInspector` ignores clock entries | As strict: every other entry must be applied everywhere, and each replica's resolved timestamp must still advance |
| `NodeLimitTest` sums three seeds | Accepted. It adds no tolerance, although one seed can now be negative |
| `SnapshotTest`, `ConditionalCommitTest`, `LargeItemTest` | They reach their states in another way, and assert the same results |
| `ClusterMapTest`, `StripeSenderTest` | Stricter |

Another model tester reviewed the later changes. Its verdicts are model-labelled.

| test | verdict |
| --- | --- |
| `StreamTest` (no random timeout for `CreateTable`), `NodeIdentityClusterTest` (no witness on the new machine), `LargeItemTest` (no burst allowance), `DiskFaultTest.runNode`, `ArrivalStampTest`, `LogHeapTest`, `AccessLogTest` | As strict: only the setup changed |
| `ClusterMapTest.rejectsDamagedEncoding` | Stricter: it flips every byte, and each flip must be rejected or give the identical map |
| `StatusPageTest` accepts either remaining node as the leader | Weaker: it would no longer notice leaders that leave a healthy a0. Why they once did is unknown |
| `Simulation.compareReplicas` | It first ignored all foreign rows after a split. Restored: only a descendant's rows may remain, and `SplitTest` checks their deletion |
| `RecordingClient` in seeds that add indexes | A plain write that lacks an index counts as refused. Such a transaction counts as unknown, which is weaker than "applied nothing" |
| `ClusterInspector` exempts moves and learners inside a destroyed site | Accepted: such a move has no target |
| `BackupRestoreTest` and `BackupValidityTest` take a second backup before they expect the token wait | Accepted: they follow the documented exception for the cluster's latest snapshot |
| `SyncOverlapTest` lost its test of a bound on spilled entries | Accepted: that bound was removed, and the remaining one has a test of the same fault |
| `StreamTest.keepsAllRecordsWhenEveryDiskIsReplaced` | Stricter: it requires stream files |
| `SplitTest` lost its scenario of a plain write whose item loads during a drain, and its mutation | The scenario never reached a load. No scenario covers that second check of ownership now |
| `TransactionReaderTest`, `LocalIndexTest`, and the gateway's tests of messages | As strict: they follow changed messages and members |

## Splits, global indexes and restores to a time

A model tester that had written none of them read the three features, and tried them on real processes. It also read the two syncs per frame, the confirmation of map
changes, the pin under an unlisted leader, version negotiation, cluster settings and the access log's fence, and found no fault in those.

| find | by | state |
| --- | --- | --- |
| With global indexes merged, a split would have omitted half of the plain writes' records, so that a retry applied twice | Reading | Fixed before the merge |
| An index that was added while the archiver ran would have been missing from every restore to a time | Reading | Fixed before the merge |
| `--replace` did not hide the replaced table's global indexes | Reading | Fixed before the merge |
| An `UpdateTable` that enabled the access log and changed an index skipped the fence | Reading | Fixed before the merge |
| Every backup failed, permanently, once two splits had been published out of id order | A run without faults | 5a7cbff5 |
| `cluster recover` failed while a split was copying, and the cluster stayed down | A run | 144f17d5 |
| After `cluster recover`, `stream read` without a position silently skipped all earlier records | A run | a4d2759b |
| A restore to a time inside an outage of all nodes lacked writes that were confirmed just before it | A history | 128635a9 |
| A failed index keeps its `DuplicateKey` after the items are purged | A run | `wold purge` names it as a retention |

A later run confirmed each fix. The histories missed the two safety faults of splits that the simulator found: [discarded state rows](bugs/split-discards-state-rows.md), and two leaders of a new child.

### Promises and their checks

The recorder and the checker are Python programs outside this repository. Every item holds the ids of its writers, and its index keys are functions of the last one. That gives each item's version order,
and each index's content at every version. Clients send about 500 requests/s to exclusive, pipelined and switching tables, and resend tokens and invocation ids for up to 597 s.

| promise | check |
| --- | --- |
| Commits are durable and whole | The final scan equals a replay of the applied writes, which include every confirmed one |
| Reads and backups are atomic and current | The dependency graph of all writes, reads, pages, index queries and backups has no cycle, and respects real time |
| A token or invocation id applies once | All final replies of a call are equal, and its id is in each item once. Another payload is refused |
| A rejected write never applies; a loser has a reason per item | No item holds its id, and the reasons match the actions |
| Conditions see committed state | Each held for the preceding version, or was false for a version that was current during the call |
| An isolated site refuses | Its nodes answer no read and commit no new write |
| No item stays pending | The final scan ends |
| An index equals its table, also after a backfill | A query lacks no entry that was current throughout. A scan of the index equals the items that did not change meanwhile |
| A unique key has one holder | No two holdings overlap in timestamp order, each violation had a holder, and no backfill without duplicates fails |
| A stream has each change once, in order | Both `GetRecords`, parents first, and `stream read`, across kills, deliver exactly the version order with both images. No record is below a resolved timestamp, and transactions are whole |
| Timestamps are a serial order | They rise along every dependency between writes |
| A restore to a time is one cut | It equals a timestamp prefix of the streams, within 1 s of that time, and has the indexes of that time |

The checker reported each of 26 corruptions of a valid history by the expected rule. It also caught both faults that were put into the server: the first find above, and a backfill that ignores recent changes.

### Histories

Faults are kills, reboots, pauses, slowdowns to a fifth, partitions, packet loss, connection resets, and old and empty disks, up to four at a time. Streams and splits ran in every history, and key rotations in all but the last run of each of the two last commits.
The counts include requests that found their node down. The host was overloaded, so they say nothing about speed.

| commit | cluster | requests | faults | splits | backfills | backups, restores | violations |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Indexes before their merge, two runs | 3 nodes | 151,602 | 32 | 21 | 24 | 1, 0 | None |
| The archive before its merge | 3 nodes | 65,347 | 17 | 6 | | 0, 0 | None; no base completed, since a setting changed every 2 s |
| 144f17d5 | 3 nodes | 90,984 | 15 | 6 | 16 | 1, 2 | None |
| e2760c80 | 6 nodes, five replicas, two leader sites, TLS | 104,820 | 26 | 9 | 19 | 1, 2 | **The restore inside an outage** |
| 1e7555cf | 6 nodes and 3 gateways | 107,394 | 29 | 9 | 23 | 1, 2 | None |
| 1e7555cf | 3 nodes, beside 13,000 offered purchases/s, of which 6,400/s committed | 49,538 | 12 | 8 | 9 | 1, 0 | None |
| 5c7242e2 | 3 nodes, 218 replays after 580 s | 320,304 | 60 | 5 | 46 | 3, 2 | None |
| 4be64c15, two runs | 3 nodes and the archiver, beside 13,000/s, of which 7,900 and 8,800/s committed | 53,334 | 5 | 8 | 5 | 0, 0 | None; no base completed |
| 4be64c15 | The same; 6,600/s committed | 17,972 | 6 | 2 | | 0, 1 | None; the restored time followed the load |
| **7ac02b59**, the release's code | 3 nodes for 620 s, beside 13,000/s, of which 7,400/s committed; 122 replays after 580 s | 169,877 | 29 | 16 | 31 | 0, 0 | None |
| **7ac02b59** | 3 nodes, no other load, no global index | 30,890 | 8 | 3 | | 1, 2 | None |

**The load.** The loaded cluster has three nodes with one core, one loop and 3 GiB each, and 8 shards. On 37c8cb4d, without faults or recorder, `bench --members 100000 --conflict-mode pipelined --seconds 20`
sustained 26,000/s after a ramp of lower rates, and failed at 30,000/s. Directly after its start, it failed at 18,000/s. No node had a warm-up.
With the recorder and the faults, that cluster was overloaded: in the long run on 7ac02b59, **54% of the purchases were on time**, and the audit of 6.6 million event rows passed. So half of the sustained rate was offered, and 28% of it committed.
Two recoveries in that run took 109 and 115 s until all nodes were ready; its timeout was 200 s, and 100 s in the runs before 4be64c15. All of its 11 backups failed: ten because the test changed a table's setting or index
while the snapshot was being created, and one because its 20 s lease ended.

### Scenarios

Each passed on real processes, after the fixes above:

- Splits of a deleted table and during its undeletion; expiry with indexes and a stream; resends across splits after 546, 661 and 1,190 s.
- Tokens and invocation ids of 0.3.0, resent after an upgrade, splits and two new indexes.
- `cluster recover` at twelve moments of running splits, with all or half of two sites' disks lost. The indexes equalled the table afterwards. Nine of these runs preceded the fix of `stream read`.
- Six swaps by `--replace` under load, with a killed command, and killed, paused or isolated nodes. No read saw a replaced table or a mixture.
- 36 unique backfills during which writers tried to create a duplicate: 29 refused a write, and 7 failed the index.
- 4,800 paged queries of indexes with up to five key attributes of all types matched a model.
- Ten keys with limited rights reached no index, `DuplicateKey` or archive operation beyond them. An encrypted archive had no plaintext.
- After splits and a purge, no file of a plaintext node held a deleted or overwritten item or entry.
- Readers and the archiver resumed after the records of split shards had expired.

**Not covered:** wrong clocks, full disks, splits by size or load, adding and removing nodes, backups by several workers, and a rolling upgrade between two releases.
Clients cannot see that a loser did not wait.

**Delays.** Each new leader restarts a snapshot's lease. So with a fault every 15 s, the snapshot of a killed archiver stayed open for six minutes, and blocked backups, bases and three splits.
A backup also fails if an index becomes active or is deleted while it creates its snapshot.

## Open findings

- On c7d92968, 121 of the 126 reproduction scripts passed. `known_l6_replayed_plain_write`, `upgrade_after_rollback` and `known_l2_old_copy_and_empty_disk` fail as explained above.
  `known_x1_admin_reads_items` opens a page of the manual that has moved, and passes with the new path. `created_directories_not_synced` found that the access log's directory is created without a sync of its parent; that is not fixed.
- `joint_move_two_empty_disks` killed b0 before any move, because it waits for two log entries and an idle shard now logs one a second. It passes with a trigger that first waits for the moves.
- [The curl program's resend](bugs/l35-resend-without-id.md) applied twice on a82a6c9, and passed in this run.
- `BusyRangeReadTest`'s scan out of a growing partition passed with plain writes on bd9d6324, and fails from 0e5a1f21 on. It was not diagnosed, and is marked as an expected failure with its limits unchanged.
- The SIGTERM step of `PointInTimeRestoreTest`, the later wait in `StatusPageTest`, and the second 60 s that `Simulation.waitUntilQuiescent` grants a follower that is catching up may lack a second reader.
- `MonitoringClusterTest` saw exit code 1 directly after the cluster had served, in one of four runs. A leader change is the presumed cause. It now polls for exit code 3, which is less strict, and has no second reader.
- d662eea was not timed beside this release, and the README's commands were not run from a fresh clone.
- Power loss of all 12 servers and of single ones lost nothing on 78af29d. On 9673eb38, power loss of all servers, of one site and of single ones on separate machines left no violation in this recorder's 126,711 requests.

Seeds 10,000,000 to 10,099,999 ran on 0e5a1f21, which precedes the last fixes. No safety check failed. These nine timed out 60 s after their last fault, and are not diagnosed. On c7d92968, where the schedules may differ, 10036851, 10077955 and 10085865 still fail:

| seed | state |
| --- | --- |
| 10026885 | shard=4 has not settled |
| 10033191 | shard=2 has not settled |
| 10036851 | nodes=[a1, a7] were not removed |
| 10043691 | marks, votes or attempts remain |
| 10046046 | no call returned Committed |
| 10061766 | no call returned Committed |
| 10077955 | no call returned Committed |
| 10085865 | marks, votes or attempts remain |
| 10094160 | shard=1 has not settled |

Of the earlier failures with such messages, 5014221 was a 1 MB snapshot that advanced by one chunk per round trip under the small limits, and 5024760 was a key rotation that made a snapshot repeat, which f2602968 fixes.
