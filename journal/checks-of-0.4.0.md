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

These later changes have no independent review:

- `StreamTest` creates its table without the simulated client's random timeout, after which the resend found the table.
- `NodeIdentityClusterTest` deletes the witness of the node that poses as a new machine. If a replica had arrived before the kill, that witness made the node refuse the configured key.
- `LargeItemTest.chargesAndBoundsLargeWritesInTheAdmissionQueue` disables the burst allowance in its setup.
- `ClusterMapTest.rejectsDamagedEncoding` flips every byte, and accepts an identical map as well as a rejection.
- `StatusPageTest` accepts either remaining node as the leader. It had failed once with no leader on a0 after c0's kill; why they moved is unknown.

## Open findings

- From reading only, and also in 0.3.0: `RecoveredDisk.recover` writes a frame and the synced sequence before the replicas store `INCOMPLETE`. A crash in between would forget that the log was rolled back, and leave them only `UNPROVEN`.
- The mutation `STREAM_ROWS_IN_SNAPSHOT` survives its test.
- On a82a6c9, 121 of the 126 reproduction scripts passed. Two failures are new: [the curl program's resend](bugs/l35-resend-without-id.md), and `replication/joint_move_two_empty_disks`, which ended with "a0 and c1 confirmed no write" on an overloaded host. That one is not diagnosed.
- On separate machines, one run of the 23-minute fault schedule at 150,000/s had **98.96% on time** (target 99.93%), at 164 µs. Its audit passed. With 48 server cores on hosts that withheld much CPU, goodput was **93,000/s**.
- Power loss of all 12 servers and of single ones lost nothing on 78af29d. It was not repeated after c4223b0.
