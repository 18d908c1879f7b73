# Journal

Each entry has one decision's problem, options, measurements and wrong guesses. It describes the commits that it names;
[the manual](../docs/README.md) describes the current code. [experiments/](experiments) has the programs and plots.

## Goals and method

- [production-systems](production-systems.md): What other stores do, and which rules follow from their published bugs.
- [roofline](roofline.md): Unit costs set the target of 48 CPU µs per transaction.
- [peers](peers/README.md): The same workload on PostgreSQL, MongoDB and etcd.
- [benchmark](benchmark.md): An open-loop generator, and an audit by checksums that covers every transaction.
- [baseline](baseline.md): Commit d662eea, the first working version, sustains 30,000/s at 181 µs.

## API

- [public-api](public-api.md): The only API is DynamoDB's JSON protocol.
- [api-compatibility](api-compatibility.md): Consumed capacity, table sizes and legacy parameters add no work to a purchase. Errors follow DynamoDB's order and wording.
- [gateway](gateway.md): Our own HTTP/2 streams, JSON reader and learned request patterns.
- [page-ends](page-ends.md): A page ends only at its limits, and a busy shard is read last.
- [access-rights](access-rights.md): Rights are checked by operation, table and compiled program; the map holds a coarse time of last use.
- [secondary-indexes](secondary-indexes.md): Local entries are further changes of their item's vote.
- [global-indexes](global-indexes.md): The coordinator predicts the entries, and a backfill marks nothing. It missed its target under load.
- [table-arns-and-tags](table-arns-and-tags.md): A cluster has an account, and tags have a budget in the cluster map.
- [half-closed-connections](half-closed-connections.md): A connection closes after its last response, not at the end of its input.
- [item-encoding](item-encoding.md): Items stay encoded, and expressions are compiled to programs.

## Transactions

- [commit-protocol](commit-protocol.md): `Begin` and the votes replicate at the same time, and durable votes fix the outcome.
- [record-first](record-first.md): A deterministic rewrite saved a third of the CPU, and was rejected.
- [commit-latency](commit-latency.md): The steps from three round trips to one, each with its gain.
- [streams](streams.md): Votes capture changes, replicas append them to files that expire whole, and the client merges transactions.
- [point-in-time-restore](point-in-time-restore.md): One stream of all tables, an ordinary backup as the base, and an offline merge.
- [cluster-backups](cluster-backups.md): A child process of one node runs the backups, with an access key for each epoch and conditional writes.
- [commit-timestamps](commit-timestamps.md): A transaction commits at the highest timestamp of its votes, and idle shards log a clock.
- [protocol-models](protocol-models.md): Executable models check each rule of the protocols.
- [multi-shard-reads](multi-shard-reads.md): Atomic reads take two passes, and use no clock.
- [token-ledger](token-ledger.md): The ledger has its own index outside the heap.
- [replay-identity](replay-identity.md): How a resend is recognized, and why large outcomes are on disk.
- [fault-model](fault-model.md): Which wrong answers no implementation can avoid, with the executions that look alike.
- [stale-requests](stale-requests.md): Cluster time refuses a request that has outlived its token.
- [backup](backup.md): A snapshot is a cut in every shard's log, with before-images.
- [encryption-at-rest](encryption-at-rest.md): Authenticated encryption of each stored record, with keys that rotate.
- [flat-commit-path](flat-commit-path.md): Rings addressed by log index gained nothing, and the aim of 14 µs was missed.
- [leader-saturation](leader-saturation.md): Refusals without a fault come from the leader's saturated loops; eight loops, the collector, and where the CPU time goes.
- [tracing](tracing.md): Every node records its share of every transaction, and slow records live longest.
- [access-log](access-log.md): Loops format lines in batches, and drop them instead of waiting.
- [development-cluster](development-cluster.md): Three nodes in one JVM.
- [undelete](undelete.md): A deleted table is hidden, and its retention is counted down instead of compared with a clock.

## Hot items

- [record-then-prepare](record-then-prepare.md): A hot item's operations are logged first, so that no mark lasts a round trip. It replaces the slots, deferrals and priority path below.
- [leader-site](leader-site.md): All leaders are in one site, so that a mark lasts one round trip.
- [site-entries](site-entries.md): Each site's slot, leader priority and capacity are in the map.
- [retry-slots](retry-slots.md): A rejected writer is told when to retry.
- [retry-jitter](retry-jitter.md): On a network with jitter, deferrals are longer and urgent writers skip them.
- [priority-path](priority-path.md): The vote on an item with a backlog waits for no loop period or frame budget.
- [pipelined-mode](pipelined-mode.md): In a pipelined table, a hot item's participant votes last and takes no mark.

## Replication and failures

- [raft-core](raft-core.md): Our own Raft core for all shards of a node.
- [pinned-quorums](pinned-quorums.md): The survivors of an outage vouch for each other, so a reboot no longer waits for the absent site.
- [rolling-upgrades](rolling-upgrades.md): A cluster version that is finalized in two phases, and settings in the cluster map.
- [control-plane-codecs](control-plane-codecs.md): Why Protocol Buffers do not replace the codecs of the cluster map.
- [upgrade-rollback](upgrade-rollback.md): A rollback assigns a new cluster id, which replaces the inference of rollbacks.
- [background-work](background-work.md): Large pages, backups and catch-up yield to writes.
- [catch-up](catch-up.md): Log entries for an absent replica spill to a ring file.
- [lost-disks](lost-disks.md): A quorum of empty or old disks cannot elect a leader.
- [failure-detection](failure-detection.md): One failure detector, whose timeout falls again after a stall.
- [failover](failover.md): A warm-up compiles the code of a failover before it is needed.
- [site-loss-at-peak](site-loss-at-peak.md): Followers cache the working set, and a backlog waits at the gateways during an election.
- [leader-changes](leader-changes.md): A failover's backlog may drain, and one failed node of four moves only its own leaders.
- [node-return](node-return.md): A returning node takes clients only when it can serve them, and leaders slowly.
- [stable-leadership](stable-leadership.md): Timeouts and the site order adapt to slow machines.
- [dead-node](dead-node.md): One dead leader node moves all leaders to the second site.
- [leader-shedding](leader-shedding.md): A saturated node sheds leaders, and a lasting imbalance lowers its weight.
- [leader-selection](leader-selection.md): Each leader compares its delay with what another voter would give. This replaces shedding, weights and the swap of sites.
- [slow-leaders](slow-leaders.md): Any two sites commit, so a slow disk leaves the quorum.
- [placement](placement.md): The cluster map is one item, and one controller repairs and rebalances.
- [operation-speed](operation-speed.md): Why small scans, large writes and `DescribeTable` were slow.
- [operations](operations.md): Certificate renewal, read-only keys, a load balancer and repeated deployments.

## Storage

- [write-ahead-log](write-ahead-log.md): One log per node, which tells a torn tail from damage and detects an old disk.
- [storage-engine](storage-engine.md): A partitioned LSM engine in Java replaces RocksDB.
- [item-store](item-store.md): Write buffers, row cache and key filter, and the tuning of RocksDB before its replacement.
- [cache-misses](cache-misses.md): The row cache gets the memory that ledger and buffers do not need, and disk reads start in batches.

## Overload

- [load-control](load-control.md): One queue at each leader, and one admission level by which gateways refuse.
- [checkpoint-pacing](checkpoint-pacing.md): Why large items stopped all writes for seconds, and the pace that replaced that limit.
- [restart](restart.md): The compiler, the warm-up and the audit after a restart of all nodes.
- [aot-cache](aot-cache.md): JDK 25's AOT cache saves 3 s of about 29, and does not replace the shadow cluster.
- [rolling-restarts](rolling-restarts.md): Which errors a rolling restart gave under load, and why.
- [admission-policy](admission-policy.md): One class decides every refusal, for one enumeration of reasons.
- [overload](overload.md): The concurrency limits and the first retry schedule, both since replaced.
- [memory-budgets](memory-budgets.md): Requests are charged in bytes to node-wide budgets.

## CPU

- [cpu-per-transaction](cpu-per-transaction.md): The cost of each stage against its roofline.
- [commit-path-cpu](commit-path-cpu.md): Watermarks, batching and prefetching on the commit path.
- [in-flight-state](in-flight-state.md): A leader indexes its marks without references, and leaves their items in the log.
- [libraries](libraries.md): The HPACK decoder, JSON reader, hash table and timer wheel against Netty, Jackson and Agrona.
- [raft-cache-misses](raft-cache-misses.md): Fewer cache misses for each visit to a Raft group.
- [replica-cpu](replica-cpu.md): Cheaper checkpoints, and the changes and JVM options that gained nothing.
- [event-loop](event-loop.md): Paced event loops, and their peer connections.
- [one-cycle](one-cycle.md): One sync and one frame per link in each cycle, whose period follows one rule.
- [two-paths](two-paths.md): Periods followed the load, and hot votes had iterations of their own. One cycle replaced this and the next entry.
- [loop-period](loop-period.md): The loop period grows while the cores are busy.
- [transport-cpu](transport-cpu.md): epoll and BoringSSL stay; io_uring, other allocators and faster LZ4 settings gain nothing.
- [packed-entries](packed-entries.md): Rows and programs travel as differences from recent ones, which takes a purchase from 2,470 to 1,026 bytes between sites.
- [packet-loss](packet-loss.md): Links between sites stripe frames over several connections, with parity.
- [link-threads](link-threads.md): Separate threads compress, encrypt and send the loops' frames.
- [loop-cycle](loop-cycle.md): A busy node reads its links, runs its loops, sends and syncs in one cycle.
- [shard-count](shard-count.md): A new cluster has 120 shards for every four nodes of a site.
- [range-table](range-table.md): The map stores the ranges, each shard checks ownership, and a design for splits.
- [splits](splits.md): A child gets its half through its own log, a drain hands it over, and a stalled split is abandoned.
- [compiler-cost](compiler-cost.md): Less inlining halves the optimizing compiler's work.

## Many machines

- [scaling](scaling.md): What more nodes and membership changes cost under load.
- [forwarding](forwarding.md): Messages take indirect paths, so that a node has few links.
- [thousand-machines](thousand-machines.md): Relays, collectors and small nodes for 1,000 one-core machines.
- [one-slow-node](one-slow-node.md): A slow node closed every coordinator's window, and stayed an entry node.
- [rehearsals-of-0.4.0](rehearsals-of-0.4.0.md): The fault schedule, power losses, growth and the large targets on separate machines.
- [site-grid](site-grid.md): A grid of machines replaces dedicated relays; the packet roofline.
- [four-billion-items](four-billion-items.md): The limits that the full data size showed, and the runs on 96 machines.
- [forty-eight-cores](forty-eight-cores.md): The layouts and settings that were tried for 150,000/s on 48 cores.
- [scale-runs](scale-runs.md): The runs of 0.1.0 on 6 to 1,000 machines, and its sizing figures.

## Runs and checks

- [checks-of-0.6.0](checks-of-0.6.0.md): A model tester's recorded histories of hot items under faults, with splits, indexes, streams, restores and keys.
- [checks-of-0.5.0](checks-of-0.5.0.md): The cost of the fixes, the upgrade, and what model testers found in the fixes.
- [time-breakdown](time-breakdown.md): Latency, CPU time and waits of each site at 100,000/s on one machine, beside their limits.
- [time-breakdown-of-0.5.0](time-breakdown-of-0.5.0.md): The main job at full size on 80 cores, and on 300 small machines, beside its limits.
- [time-breakdown-of-0.6.0](time-breakdown-of-0.6.0.md): 48 cores carry the main job at 131 µs, but not through a site's loss.
- [changed-tests-of-0.5.0](changed-tests-of-0.5.0.md): A second model's reading of every changed test.
- [changed-tests-of-0.6.0](changed-tests-of-0.6.0.md): The same for 0.6.0, with the tests that are still weaker.
- [promises-of-0.5.0](promises-of-0.5.0.md): The weak or contradictory statements of 0.4.0, and what became of each.
- [checks-of-0.4.0](checks-of-0.4.0.md): The comparison with 0.3.0, the reproduction scripts, and what independent model testers found.
- [stream-and-rights-checks](stream-and-rights-checks.md): A model tester's checks of streams under faults, limited keys and the access log.
- [manual-trial](manual-trial.md): A model deployed, restored and upgraded a cluster by the manual alone.
- [simulator](simulator.md): A deterministic simulator runs the production classes, and a checker reads its histories.
- [measurements](measurements.md): Runs on one machine.
- [failover-runs](failover-runs.md): Runs of faults under load on one machine.
- [peak-on-real-machines](peak-on-real-machines.md): Runs at 150,000/s on separate machines.
- [faults-on-real-machines](faults-on-real-machines.md): Power loss, one-way partitions and clock steps on separate machines.
- [promise-check](promise-check.md): The guarantees against recorded histories.
- [leads-backup](leads-backup.md): Verdicts on the leads about backups and restores.
- [leads-storage-and-scale](leads-storage-and-scale.md): Verdicts on a review's leads about threads and very many shards.
- [safety-review](safety-review.md): Defects found in the safety fixes of 0.2.0, and how their tests fail on 0.1.0.
- [cost-of-correctness](cost-of-correctness.md): Latency and CPU time before and after the fixes of 0.3.0.
- [promise-review](promise-review.md): The documents against the brief.

## Bugs

Each entry has who found the bug, its symptom, cause, fix and test. The [known issues](../docs/known-issues.md) list those that are open.

### Lost data and wrong answers

- [L1](bugs/l1-second-founding.md): Empty founders founded the cluster again.
- [L2](bugs/l2-old-copy.md): An old copy and an empty disk outvote the third site (partly fixed).
- [L3](bugs/l3-memory-snapshot.md): A resumed memory snapshot applies replaced entries or votes (partly fixed).
- [L4](bugs/l4-slewed-clock.md): A slewed clock expired tokens early.
- [L5](bugs/l5-suspended-start.md): A node suspended before its first peer message stamped old requests as new.
- [L6](bugs/l6-repeated-first-attempt.md): A repeated first attempt of a plain write applied twice.
- [L7](bugs/l7-incomplete-table-answers.md): A table answered clients during its restore.
- [L8](bugs/l8-token-wait-wall-clocks.md): Two wall clocks decided whether a resend applied twice after a restore.
- [L9](bugs/l9-backup-reorders-writes.md): A backup had a client's later write without its earlier one.
- [L10](bugs/l10-cancelled-status.md): CANCELLED for a paid transaction, and a token that applied after CANCELLED.
- [L11](bugs/l11-upgrade-replay.md): Outcomes of 0.1.0 replayed differently.
- [L12](bugs/l12-trusted-old-disk.md): `--trust-disk` and `cluster recover` lose data (partly fixed).
- [L13](bugs/l13-estimates.md): Inexact sizes, capacity and expiry (partly fixed).
- [L14](bugs/l14-unexplained-api-case.md): One API case failed once in 15 runs.
- [L15](bugs/l15-stale-stamps.md): Requests that waited in a paused node were stamped as new.
- [L16](bugs/l16-refused-write-applies.md): Writes reported as throttled or unprocessed had applied.
- [L17](bugs/l17-stale-map-changes.md): A DeleteTable that waited in a paused node deleted a newer table.
- [L18](bugs/l18-item-expiry.md): Item expiry deleted live items.
- [L19](bugs/l19-duplicate-id.md): A node with a duplicate id voted.
- [L20](bugs/l20-replaced-disk.md): A disk that a spare machine had replaced voted at once.
- [L21](bugs/l21-foreign-directory.md): Another cluster's data directory was accepted.
- [L22](bugs/l22-joint-quorum.md): Two empty disks outvoted the third site during a move.
- [L23](bugs/l23-recover-discards-disks.md): `cluster recover` discarded intact disks and reused a generation.
- [L24](bugs/l24-schema-overrides-ledger.md): The gateway answered from a table's schema.
- [L25](bugs/l25-false-conflicts.md): Conflicts without an overlapping writer, and false size errors.
- [L26](bugs/l26-valid-requests-refused.md): Valid requests were refused.
- [L27](bugs/l27-key-outcome.md): A paid key was declined, and a declined or cancelled key was charged.
- [L28](bugs/l28-paid-order-refused.md): A paid order was reported as reused, invalid or declined.
- [L29](bugs/l29-ambiguous-id.md): `describe` and `cancel` answered for another transaction.
- [L30](bugs/l30-superseded-restore.md): A superseded restore undid confirmed deletions.
- [L31](bugs/l31-invalid-backup-succeeds.md): A backup succeeded although it was stale or incomplete.
- [L32](bugs/l32-valid-items-break-backups.md): Valid items made a backup or its restore impossible.
- [L33](bugs/l33-stop-through-link.md): `cluster stop` through a symbolic link stopped nothing.
- [L34](bugs/l34-delayed-resend.md): A resend within ten minutes applied twice if the node read it late.
- [L35](bugs/l35-resend-without-id.md): The retry of a client without invocation ids applies a plain write twice.
- [L36](bugs/l36-later-time-to-live-setting.md): A backup had a later expiry setting.
- [L37](bugs/l37-backup-cancels-blind-writes.md): A running backup cancelled valid transactions.
- [L38](bugs/l38-replaced-witness.md): A replaced witness file stopped recording.
- [L39](bugs/l39-transient-device-error.md): A transient device error discarded intact data.
- [L41](bugs/l41-snapshot-epoch-after-recovery.md): A snapshot epoch was reused after `cluster recover`.
- [L42](bugs/l42-forked-invocation-ids.md): Forked workers of the C++ SDK lose confirmed plain writes.
- [L43](bugs/l43-in-progress-after-outcome.md): A finished token was reported as in progress.
- [L40](bugs/l40-truncated-headers.md): The Java client reported an existing item as absent.
- [L44](bugs/l44-cancel-during-restore.md): `transaction cancel` wrote into a table that was being restored.
- [L45](bugs/l45-table-id-reuse.md): After a recovery, a request for a lost table deleted another table's item.
- [L46](bugs/l46-copy-from-before-upgrade.md): A copy from before the upgrade overrode an intact witness and marker.
- [L47](bugs/l47-aborted-snapshot-epoch.md): A snapshot held part of a transaction.
- [L48](bugs/l48-recreated-staging-table.md): A restore published a recreated staging table.
- [L50](bugs/l50-concurrent-table-changes.md): `UpdateTimeToLive` confirmed a change that it had skipped.
- [L51](bugs/l51-write-to-lost-table.md): A write succeeded on a table that a recovery had lost.
- [L49](bugs/l49-lagging-client-clock.md): A Java client with a lagging wall clock applied one key several times.
- [L52](bugs/l52-late-mount.md): A node overwrote a volume that was mounted after its start.
- [L53](bugs/l53-stat-error.md): An I/O error of `stat` made a file count as missing.
- [L54](bugs/l54-delayed-call-outlasts-key.md): A repeated call that was delayed past its key's expiry paid twice.
- [L55](bugs/l55-notice-of-a-refusal.md): An applied write was reported as throttled.
- [L56](bugs/l56-cluster-time-after-restart.md): A request from before a restart of all running nodes looked fresh.
- [L59](bugs/l59-demoted-voter-confirms-read.md): A replaced voter could confirm a deposed leader's read.
- [L57](bugs/l57-first-call-key-expiry.md): A lagging Java client's first key expired before the documented 20 minutes.
- [L58](bugs/l58-binary-bounds-in-message.md): The error for reversed binary `BETWEEN` bounds quoted an array's identity.
- [L60](bugs/l60-recover-before-delayed-resend.md): `cluster recover` did not wait for a delayed resend.
- [L61](bugs/l61-snapshot-epoch-after-rollback.md): After a rollback and a restore, a resend was confirmed although the backup lacked its write.
- [L62](bugs/l62-examples-refuse-paid-order.md): The examples refused an order that their version of 0.1.0 had paid.
- [L63](bugs/l63-lagging-node-repeats-change.md): A lagging node executed a change of a table or key a second time.
- [L64](bugs/l64-restarts-age-tables.md): Quick restarts of all nodes let a delayed request delete a newer table.
- [L65](bugs/l65-conflict-without-writer.md): A conflict without an overlapping writer.
- [L66](bugs/l66-recover-stale-plan.md): `cluster recover` executed a plan from before its wait.
- [L67](bugs/l67-backup-across-rollback.md): A backup that ran through a rollback of all disks had partial transactions.
- [L68](bugs/l68-leading-clock-evicts-calls.md): One call from a clock that was ahead erased the record of executed calls.
- [L72](bugs/l72-request-spans-table-deletion.md): A request that spanned a table's deletion showed part of a transaction.
- [L74](bugs/l74-missing-table-still-written.md): A table that was reported as missing could still be written.
- [L69](bugs/l69-lagging-site-expires-key.md): A key applied twice while one site's wall clock lagged and another site was down.
- [L70](bugs/l70-node-of-abandoned-upgrade.md): A node that was added before a rollback brought the abandoned map back.
- [L71](bugs/l71-interrupted-founding.md): An interrupted `cluster found` could found the cluster again.
- [L73](bugs/l73-invalid-key-declined.md): The Java client recorded an invalid item key as a decline.

### Security

- [X1](bugs/x1-admin-reads-items.md): An admin key read items through snapshots.
- [X2](bugs/x2-removed-node.md): A removed node received new secrets.
- [X2](bugs/x2-revoked-keys.md): A revoked key wrote through a resumed node.
- [X3](bugs/x3-first-key-on-empty-disk.md): A node with an empty disk or an old map accepted the revoked first key.
- [X4](bugs/x4-reset-without-proof.md): One ResetShards stopped healthy shards.
- [X5](bugs/x5-revoked-key-changes-map.md): A revoked key's waiting request created a permanent key.
- [X6](bugs/x6-proxy-certificate.md): A load balancer's certificate was accepted as a peer's.
- [X7](bugs/x7-audit-log.md): The audit log named the wrong table or omitted requests, and `key add` created two keys.
- [X8](bugs/x8-backup-permissions.md): Other local users could read a backup.
- [X8](bugs/x8-marker-owner.md): Another local user could end a node through its marker.
- [X9](bugs/x9-edited-secret.md): An edited `secret_access_key` was ignored.
- [X10](bugs/x10-expired-authority.md): A node starts with an expired authority.
- [X11](bugs/x11-haproxy-host-name.md): The HAProxy example checks no host name.
- [X12](bugs/x12-device-error-selects-old-map.md): A device error at a start selected an older cluster map.
- [X13](bugs/x13-revoked-key-resets-shards.md): A revoked key could reset shards.
- [X15](bugs/x15-removed-node-joins.md): A node that was removed before it joined could join later.
- [X16](bugs/x16-key-revoked-before-upgrade.md): A key that 0.2.0 had revoked worked after the upgrade.
- [X17](bugs/x17-admin-reads-item-keys.md): An admin key read the item keys of recent transactions.

### Hangs, refusals and delays

- [H1](bugs/h1-restart-under-load.md): No recovery after a restart of all nodes under load.
- [H2](bugs/h2-overload-with-large-items.md): Goodput falls under overload with 2 KB items.
- [H3](bugs/h3-errors-at-a-return.md): A returning node causes errors.
- [H4](bugs/h4-slow-prepare.md): A slow Prepare never ended its token.
- [H5](bugs/h5-reboot-during-site-outage.md): A reboot or suspension during a site outage stops shards.
- [H6](bugs/h6-unsigned-requests-end-node.md): Unsigned HTTP/2 requests ended a node.
- [H7](bugs/h7-unbounded-iteration.md): An iteration's work had no bound.
- [H8](bugs/h8-reads-starve.md): Reads starved when leaders were in two sites.
- [H9](bugs/h9-absent-founder.md): An absent founder left shards down and items pending.
- [H10](bugs/h10-starved-node.md): One starved node collapses goodput.
- [H11](bugs/h11-slow-first-failover.md): Transactions take 10 to 21 s in a run's first fault.
- [H12](bugs/h12-conflict-chain.md): A key with many conflicts could not be resolved.
- [H13](bugs/h13-log-exceeds-heap.md): The log exceeded the heap, at a start or during a catch-up.
- [H14](bugs/h14-client-failover.md): No failover or retry where it was promised.
- [H15](bugs/h15-restore-cannot-resume.md): An interrupted restore could not resume.
- [H16](bugs/h16-backup-hangs-or-fails.md): A backup hung or failed.
- [H17](bugs/h17-upgrade-after-rollback.md): A rollback, or the upgrade after it, served no shard.
- [H18](bugs/h18-commands-fail.md): Three commands failed.
- [H19](bugs/h19-busy-partition-reads.md): Pages of a busy partition starved, and a Scan never ended.
- [H20](bugs/h20-json-expansion.md): Limits counted stored bytes, not JSON.
- [H21](bugs/h21-uncounted-request-memory.md): Valid requests exhausted the heap.
- [H22](bugs/h22-large-snapshot-row.md): A snapshot with over 64 MiB of pending votes stopped each leader.
- [H23](bugs/h23-full-disks.md): A disk filled and never recovered, and two full sites stopped reads (partly fixed).
- [H24](bugs/h24-deleted-tables-and-rows.md): Deleted tables stalled checkpoints, and deleted rows stalled reads.
- [H25](bugs/h25-hung-reads-and-stderr.md): A hung disk read or a blocked standard error caused no failover.
- [H26](bugs/h26-readiness.md): `/ready` and the majority check were wrong.
- [H27](bugs/h27-ledger-per-loop.md): One hot item filled a loop's ledger.
- [H28](bugs/h28-retry-hints-and-pipelined-writers.md): Retry hints of minutes, and starving writers of pipelined items.
- [H29](bugs/h29-descriptors-directories-library.md): Exhausted descriptors, unsynced directories and a leaked library.
- [H30](bugs/h30-reconnection.md): Nodes never reconnected.
- [H31](bugs/h31-failed-link.md): One failed link inside the leader site stopped most transactions.
- [H32](bugs/h32-move-waits-for-other-site.md): With five replicas, `remove-node` waited for another site.
- [H33](bugs/h33-sighup.md): SIGHUP ended a node with status 0.
- [H34](bugs/h34-start-ends-conversion.md): `cluster start` ends a long conversion.
- [H35](bugs/h35-noexec-temporary-directory.md): A `noexec` temporary directory prevents a start.
- [H36](bugs/h36-slow-reader.md): A slow reader loses its response.
- [H37](bugs/h37-trust-disk-ignored.md): The first `--trust-disk` after a start on an empty directory had no effect.
- [H38](bugs/h38-recover-needs-removed-node.md): `cluster recover` needed a removed node.
- [H39](bugs/h39-unreadable-cluster-id.md): An unreadable `cluster-id` file prevented a start.
- [H40](bugs/h40-leaders-do-not-return.md): Leaders do not return while messages are reordered.
- [H41](bugs/h41-log-offsets-overflow.md): The offsets of a replayed log overflowed at 2 GiB.
- [H42](bugs/h42-late-open-file-check.md): A refused start had already upgraded the data directory.
- [H43](bugs/h43-swapped-marker.md): Swapping invalidated the marker.
- [H44](bugs/h44-trust-disk-under-systemd.md): The systemd unit had no way to pass `--trust-disk` once.
- [H45](bugs/h45-large-outcome-copies.md): Copies of one large outcome exhausted the heap.
- [H46](bugs/h46-full-ledger-under-failovers.md): A full ledger did not drain under failovers.
- [H47](bugs/h47-late-lease-renewal.md): A backup renewed its lease only after DescribeSnapshot.
- [H48](bugs/h48-lost-configuration.md): A recovery waited for a configuration that no disk held.
- [H50](bugs/h50-idle-nodes-lack-cluster-time.md): Idle gateways never became ready after `cluster found`.
- [H51](bugs/h51-replies-take-no-detour.md): Replies took no detour.
- [H52](bugs/h52-cut-off-follower.md): One failed link between two leaders stopped most transactions.
- [H53](bugs/h53-scan-with-many-shards.md): A Scan of a small table times out with 65,534 shards (partly fixed).
- [H49](bugs/h49-broadcast-burst.md): A burst of table changes exhausted the heap.
- [H54](bugs/h54-budget-stays-charged.md): A memory budget stays charged.
- [H55](bugs/h55-catch-up-on-a-slow-link.md): A snapshot never completed on a slow link.
- [H56](bugs/h56-obsolete-disk-epochs.md): A disk from before a recovery stopped the recovered shards.
- [H57](bugs/h57-unfinished-recovery.md): `cluster recover` reported success before it had finished.
- [H59](bugs/h59-forgotten-deletions.md): A full follower never got the deletions that would have freed its disk.
- [H65](bugs/h65-full-follower-keeps-outcomes.md): A full follower never freed expired outcomes.
- [H66](bugs/h66-ledger-index-keeps-peak-size.md): A ledger's index kept its peak size.
- [H67](bugs/h67-snapshots-copy-write-buffers.md): Snapshots copied write buffers to the heap without a limit.
- [H68](bugs/h68-full-marker-directory.md): A full marker directory stopped a start with `InternalError`.
- [H69](bugs/h69-deleted-large-items.md): Deleting large items freed no space beside small items.
- [H58](bugs/h58-small-details-exceed-outcome-budget.md): Cancellations with many small items ignored the outcome budget.
- [H60](bugs/h60-ready-before-catch-up.md): `/ready` was 200 on a node that lacked most of its log.
- [H61](bugs/h61-status-without-quorum.md): `cluster status` said that every shard served while every read failed.
- [H62](bugs/h62-certificates-expire-together.md): After hosts were replaced site by site, all certificates expired on one day.
- [H63](bugs/h63-status-after-removal.md): `cluster status` reported a removed node as degraded.
- [H64](bugs/h64-read-overrides.md): `WoldClient.getItem` discarded a request's override configuration.
- [H70](bugs/h70-liveness-check-conflicts.md): The simulator's last writes conflicted with each other.
- [H71](bugs/h71-attempt-throttles-itself.md): A transaction was throttled by its own memory, at every resend.
- [H72](bugs/h72-transfer-loses-answers.md): A planned transfer answered applied writes with status 500.
- [H73](bugs/h73-unchanged-updates.md): Table updates that change nothing starved other changes of the map.
- [H74](bugs/h74-port-collision.md): Two temporary clusters could get the same port.
- [H75](bugs/h75-replay-without-outcome.md): A gateway ignored the leader's answer to the replay of a token whose table was deleted.
- [H76](bugs/h76-recover-under-writes.md): `cluster recover` failed while clients kept writing.
- [H77](bugs/h77-large-decline.md): A decline whose returned items exceeded one request never got an outcome.
- [H78](bugs/h78-drain-truncates-responses.md): SIGTERM truncated responses that were still being sent.
- [H80](bugs/h80-drain-drops-uploads.md): SIGTERM dropped requests that were still being uploaded.
- [H81](bugs/h81-decline-upload.md): A large decline stayed `Unresolved` on a slow link or behind a proxy.
- [H82](bugs/h82-slow-http2-reader.md): A healthy node reset the HTTP/2 connection of a slow reader.
- [H83](bugs/h83-signed-authority.md): The JavaScript SDK could make no call over HTTP/2.
- [H87](bugs/h87-leader-change-fails-readiness.md): A leader change failed `/ready` on all nodes.
- [H84](bugs/h84-recover-stale-cluster-file.md): `cluster recover` ignored nodes that were added or removed during its wait.
- [H85](bugs/h85-commands-stop-at-wrong-clock.md): One node with a wrong clock made the operator's commands fail.
- [H86](bugs/h86-witness-of-added-node.md): The witnesses of added nodes stopped the upgrade after a rollback.
- [H88](bugs/h88-start-node-wrong-clock.md): `cluster start-node` waited five minutes for a node with a wrong clock.
- [H91](bugs/h91-stalled-response-body.md): The Java client exceeded its deadline with `UrlConnectionHttpClient`.
- [H92](bugs/h92-base-port-after-removal.md): `deploy` shifted the base port after a removal.
- [H93](bugs/h93-concurrent-recoveries.md): Two concurrent recoveries blocked each other.
- [H94](bugs/h94-copy-refuses-added-nodes.md): A copy from before the upgrade refuses the nodes that were added since.

### Tests

- [T3 to T8](bugs/t3-t8-loosened-fault-tests.md): Fault tests that had been loosened.
- [T6](bugs/t6-catch-up-timeouts.md): A catch-up after a memory snapshot never ended, or was paced while commits waited.
- [pin-loop-aborts-snapshot](bugs/pin-loop-aborts-snapshot.md): A replica with an outdated configuration never caught up.
- [rotation-repeats-snapshot](bugs/rotation-repeats-snapshot.md): A key rotation made a repair repeat its snapshot.
- [split-discards-state-rows](bugs/split-discards-state-rows.md): A split during a backup discarded state rows of its parent.
- [leader-reads-spilled-offset](bugs/leader-reads-spilled-offset.md): A leader with a slow disk stopped.
- [crash-forgets-rollback](bugs/crash-forgets-rollback.md): A crash during a start forgot that the log was rolled back.

### Since 0.4.0

- [account-id-invalidates-positions](bugs/account-id-invalidates-positions.md): Setting account_id invalidated stream positions and broke an archive.
- [applied-table-change-refused](bugs/applied-table-change-refused.md): The resend of an applied table change got a final error.
- [archive-resumes-with-other-key](bugs/archive-resumes-with-other-key.md): The archiver resumed with a key that could not read its base.
- [archive-stream-reads-unlogged](bugs/archive-stream-reads-unlogged.md): Reads of the continuous backup's stream left no log line.
- [archive-windows-need-cluster](bugs/archive-windows-need-cluster.md): Listing an archive's windows needed a reachable cluster.
- [archiver-stalls-without-exit](bugs/archiver-stalls-without-exit.md): An archiver that could not advance kept running.
- [arn-batch-drops-writes](bugs/arn-batch-drops-writes.md): A batch writer lost writes to a table that it named by ARN.
- [at-timestamp-skips-after-restart](bugs/at-timestamp-skips-after-restart.md): AT_TIMESTAMP skipped records after a site had returned.
- [at-timestamp-skips-while-clock-is-behind](bugs/at-timestamp-skips-while-clock-is-behind.md): AT_TIMESTAMP skipped records while a clock was behind.
- [attempt-waits-for-unknown-child](bugs/attempt-waits-for-unknown-child.md): An attempt never ended while its coordinator's range table lacked a participant.
- [audit-omits-new-changes](bugs/audit-omits-new-changes.md): The audit log omitted padded settings and the continuous backup.
- [backup-misses-short-lived-table](bugs/backup-misses-short-lived-table.md): A backup lacked a table that existed only around its snapshot.
- [backup-omits-replacing-table](bugs/backup-omits-replacing-table.md): A backup omitted the tables of an interrupted replacement.
- [backup-reads-replacement-table](bugs/backup-reads-replacement-table.md): A backup read the table that had taken the name.
- [backup-refuses-table-arn](bugs/backup-refuses-table-arn.md): backup --table refused an ARN.
- [base-writer-error-is-silent](bugs/base-writer-error-is-silent.md): An error in the writer of a base did not end the archiver.
- [batch-resend-confirms-other-deletion](bugs/batch-resend-confirms-other-deletion.md): A batch's resend confirmed a deletion by its sibling's record.
- [both-restarted-partners-stay-unpinned](bugs/both-restarted-partners-stay-unpinned.md): A crash stopped the shards if both remaining processes had restarted early in an outage.
- [cancel-confirms-reverted-commit](bugs/cancel-confirms-reverted-commit.md): CancelTransaction confirmed a large commit that a restore had reverted.
- [cancel-ignores-deleted-table](bugs/cancel-ignores-deleted-table.md): `transaction cancel` ignored a deleted idempotency table.
- [cancel-misses-idempotency-tables](bugs/cancel-misses-idempotency-tables.md): `transaction cancel` missed idempotency tables.
- [catalog-responses-oom](bugs/catalog-responses-oom.md): Concurrent ListAccessKeys requests made a node run out of memory.
- [catch-up-loses-archive](bugs/catch-up-loses-archive.md): An archiver that resumed in time lost its pause during the catch-up.
- [catch-up-reads-one-span](bugs/catch-up-reads-one-span.md): A catch-up from the disk sent one span for each period of the loop.
- [checked-item-never-expires](bugs/checked-item-never-expires.md): An expired item that was checked continuously was never deleted.
- [child-shard-id-sorts-too-low](bugs/child-shard-id-sorts-too-low.md): Flink never found the child of a second split.
- [clock-step-restores-old-state](bugs/clock-step-restores-old-state.md): After a brief clock error, restores returned an old state.
- [closed-ledger-completes-read](bugs/closed-ledger-completes-read.md): A node ended when a replica closed while it exported its ledger.
- [closed-shard-end-skips-records](bugs/closed-shard-end-skips-records.md): Two rules for a shard's end lost its records.
- [closed-streams-exhaust-heap](bugs/closed-streams-exhaust-heap.md): Disabled streams stayed in the heap until no node could start.
- [completed-restore-rewinds-latest](bugs/completed-restore-rewinds-latest.md): A restore of `latest` repeated an earlier, complete restore.
- [completion-exceeds-item](bugs/completion-exceeds-item.md): A restore of many tables failed after their publication.
- [concurrent-restarts](bugs/concurrent-restarts.md): Two `cluster restart` commands stopped two sites at once.
- [concurrent-restore-erases-publication](bugs/concurrent-restore-erases-publication.md): A failing restore deleted another run's record of publication.
- [concurrent-restore-skips-replace](bugs/concurrent-restore-skips-replace.md): After two overlapping restores, the next `--replace` restored nothing.
- [conflict-reports-false-violation](bugs/conflict-reports-false-violation.md): A valid move of a unique key was cancelled with UniqueIndexViolation.
- [crash-after-partners-reboot](bugs/crash-after-partners-reboot.md): A crash just after a partner's reboot stopped shards during an outage.
- [crash-during-move-in-outage](bugs/crash-during-move-in-outage.md): A crash during a move between the remaining nodes waits for the absent site.
- [curl-resend-deletes-new-table](bugs/curl-resend-deletes-new-table.md): curl's resend of DeleteTable deleted a newer table.
- [damage-resets-last-purge](bugs/damage-resets-last-purge.md): After damage, a node reported a purge that had not removed its deleted items.
- [dead-learner-blocks-reboots](bugs/dead-learner-blocks-reboots.md): An absent member kept rebooted voters out of every quorum.
- [deferred-half-close-loses-response](bugs/deferred-half-close-loses-response.md): In a burst, half-closed clients got no response.
- [delayed-claim-stops-shard](bugs/delayed-claim-stops-shard.md): A delayed message of a lost disk stops a shard during an outage.
- [duplicates-weaken-checks](bugs/duplicates-weaken-checks.md): The network's contract permitted duplicates that the protocol excludes.
- [delayed-start-breaks-archive](bugs/delayed-start-breaks-archive.md): A delayed copy of an archiver's START left a gap.
- [delayed-update-deletes-new-index](bugs/delayed-update-deletes-new-index.md): A delayed attempt of a refused call deleted a newer index.
- [deleted-table-blocks-backfill](bugs/deleted-table-blocks-backfill.md): The backfills of a deleted table stalled those of other tables.
- [deleted-tables-overflow-map](bugs/deleted-tables-overflow-map.md): Deleted tables grew the cluster map until no node could read it.
- [deploy-refuses-numeric-sites](bugs/deploy-refuses-numeric-sites.md): `deploy` refused sites that are numbers.
- [deploy-trailing-dot](bugs/deploy-trailing-dot.md): `deploy` kept the trailing dot of a DNS name.
- [deposed-leader-reports-old-sizes](bugs/deposed-leader-reports-old-sizes.md): A deposed leader's sizes declined small items as "larger than 4 MB".
- [drain-keeps-leaders](bugs/drain-keeps-leaders.md): A draining node kept its leaders while its followers lacked CPU.
- [drain-overloads-busy-successor](bugs/drain-overloads-busy-successor.md): A drain under heavy load overloaded a warm successor.
- [drain-overloads-uncompiled-successor](bugs/drain-overloads-uncompiled-successor.md): A drain overloaded a successor that had not warmed up.
- [dropped-ids-prevent-restart](bugs/dropped-ids-prevent-restart.md): After tables with indexes were purged, no node could start.
- [dropped-index-counts-toward-size](bugs/dropped-index-counts-toward-size.md): A deleted index declined a write as "larger than 4 MB".
- [earlier-restore-replaces-again](bugs/earlier-restore-replaces-again.md): An earlier restore replaced a table again after its repetition had completed.
- [empty-index-key-declines](bugs/empty-index-key-declines.md): The Java client declined an empty index key.
- [empty-page-after-has-more](bugs/empty-page-after-has-more.md): An empty page followed HasMoreRecords.
- [empty-page-in-search-or-batch](bugs/empty-page-in-search-or-batch.md): An empty page followed HasMoreRecords after AT_TIMESTAMP, or in a large batch.
- [empty-page-omits-confirmed-write](bugs/empty-page-omits-confirmed-write.md): After AT_TIMESTAMP, an empty page omitted a confirmed transaction.
- [encrypted-table-unrestorable](bugs/encrypted-table-unrestorable.md): A table with `SSESpecification` could not be restored without a master key.
- [entry-waits-deadlock](bugs/entry-waits-deadlock.md): Two transactions waited for each other's index entries until the vote timeout.
- [example-skips-unwritten-output](bugs/example-skips-unwritten-output.md): A stream position was saved beyond the stored output.
- [excess-connections-exhaust-descriptors](bugs/excess-connections-exhaust-descriptors.md): Connections beyond the limit used up the descriptors of a node with many loops.
- [export-errors-omit-cause](bugs/export-errors-omit-cause.md): Irregular exports were refused without their cause.
- [f13-purge-omits-outdated-replicas](bugs/f13-purge-omits-outdated-replicas.md): F13: a purge did not name the copies that it cannot reach.
- [failed-index-counts-capacity](bugs/failed-index-counts-capacity.md): `ConsumedCapacity` counted a failed index.
- [flink-abandons-expired-shard](bugs/flink-abandons-expired-shard.md): Flink stopped reading a shard whose position had expired.
- [former-voter-erases-last-rows](bugs/former-voter-erases-last-rows.md): A former voter erased the last rows of a lost child.
- [full-access-log-leaks-descriptors](bugs/full-access-log-leaks-descriptors.md): A full disk under the access log leaked file descriptors.
- [full-disk-corrupts-stream-line](bugs/full-disk-corrupts-stream-line.md): `stream read` wrote a corrupt line after a full disk.
- [full-disk-restart-drops-stream-records](bugs/full-disk-restart-drops-stream-records.md): New stream records expired at once after full disks and a restart.
- [full-disk-stalls-stream-reader](bugs/full-disk-stalls-stream-reader.md): A full cluster delivered no transaction, although it committed deletions.
- [goaway-lost-after-early-half-close](bugs/goaway-lost-after-early-half-close.md): An HTTP/2 client that half-closes at once gets no GOAWAY.
- [growing-item-starves-transaction](bugs/growing-item-starves-transaction.md): A transaction on a growing item never got an outcome.
- [hot-duplicate-blocks-backfill](bugs/hot-duplicate-blocks-backfill.md): The backfill of a unique index never ended while a duplicate was updated.
- [hot-item-blocks-backfill](bugs/hot-item-blocks-backfill.md): A backfill never ended while one item's index key kept changing.
- [idle-resolved-timestamp-lags](bugs/idle-resolved-timestamp-lags.md): With many shards on a loop, idle streams lagged.
- [idle-stripe-loses-piece](bugs/idle-stripe-loses-piece.md): A stripe that closed as idle lost a piece, and its link stalled.
- [idle-stripe-test-precedes-link](bugs/idle-stripe-test-precedes-link.md): `IdleStripeTest` once failed in its setup.
- [indexed-item-cannot-be-deleted](bugs/indexed-item-cannot-be-deleted.md): A backfill left an item that could be neither deleted nor made smaller.
- [intact-parent-discards-child-rows](bugs/intact-parent-discards-child-rows.md): An intact parent discards the last rows of a lost child (open).
- [invalid-requests-unlogged](bugs/invalid-requests-unlogged.md): Invalid requests that named a logged table left no line.
- [isolated-stream-read-unlogged](bugs/isolated-stream-read-unlogged.md): A node that was cut off served a logged table's stream without logging.
- [key-add-leaves-key-active](bugs/key-add-leaves-key-active.md): After a lost response, key add left its key active.
- [key-rotation-repeats-write](bugs/key-rotation-repeats-write.md): A retry under a rotated access key applied twice.
- [known-l35-cli-retry](bugs/known-l35-cli-retry.md): L35: the AWS CLI's retry of a debit applied twice.
- [known-l35-curl-resend](bugs/known-l35-curl-resend.md): L35: curl signed its resend again, and the write applied twice.
- [known-n1-batch-resend-refused](bugs/known-n1-batch-resend-refused.md): N1: an applied batch got ValidationException when it was resent.
- [known-n15-change-fails-backup](bugs/known-n15-change-fails-backup.md): A change of a tag, setting or index failed a backup.
- [known-pinned-quorum](bugs/known-pinned-quorum.md): Two overlapping planned stops kept every shard down.
- [known-stuck-snapshot](bugs/known-stuck-snapshot.md): A killed backup's snapshot stayed open while leaders changed.
- [lagging-clock-refuses-at-timestamp](bugs/lagging-clock-refuses-at-timestamp.md): A node whose clock lagged refused `AT_TIMESTAMP`.
- [lagging-clock-restores-empty-table](bugs/lagging-clock-restores-empty-table.md): A lagging clock made a restore return a later, empty table.
- [large-records-exhaust-reader](bugs/large-records-exhaust-reader.md): Large records exhausted the heap of stream readers and the archiver.
- [large-refused-body-fills-log](bugs/large-refused-body-fills-log.md): A refused table change of 15 MB filled the log and delayed its loop.
- [late-probes-override-correct-clock](bugs/late-probes-override-correct-clock.md): Late probes could override a correct clock.
- [late-resend-gets-other-refusal](bugs/late-resend-gets-other-refusal.md): A late resend of a refused table change got another error.
- [latest-consumer-skips-children](bugs/latest-consumer-skips-children.md): Flink skipped the records between a split and its next discovery.
- [latest-replays-split-parent](bugs/latest-replays-split-parent.md): A LATEST iterator of a split shard returned all old records.
- [leaders-leave-idle-node](bugs/leaders-leave-idle-node.md): Leaders left an idle node that had just started.
- [legacy-put-resend-refused](bugs/legacy-put-resend-refused.md): An applied PutItem with a long legacy condition got ValidationException when it was resent.
- [limited-key-cancel-at-old-node](bugs/limited-key-cancel-at-old-node.md): With a limited key, a node of 0.4.0 let `transaction cancel` revoke a committed order.
- [limited-key-lists-other-tables](bugs/limited-key-lists-other-tables.md): A key that was limited to one table saw other tables' names.
- [limited-key-token-lookup-fails](bugs/limited-key-token-lookup-fails.md): A limited key could not look up a token that a unique index had cancelled.
- [limited-worker-drops-tables](bugs/limited-worker-drops-tables.md): A worker with a limited key removed tables from a backup.
- [local-restart-ignores-timeout](bugs/local-restart-ignores-timeout.md): A local `cluster restart` waited beyond its timeout.
- [long-compilation-counts-as-starvation](bugs/long-compilation-counts-as-starvation.md): A long compilation counted as starvation.
- [long-name-stops-reader](bugs/long-name-stops-reader.md): A long attribute name stopped stream readers and the archiver.
- [longer-retention-blocks-reader](bugs/longer-retention-blocks-reader.md): A reader without a position failed after the retention was raised.
- [lossy-link-pins-quorum](bugs/lossy-link-pins-quorum.md): One lossy link pinned the quorums of both its ends.
- [lost-disk-purges-deleted-tables](bugs/lost-disk-purges-deleted-tables.md): One node's lost data directory purged every deleted table.
- [many-tables-stop-archiver](bugs/many-tables-stop-archiver.md): The archiver exited at every start beyond about 6,240 tables.
- [map-change-burst-watchdog-exit](bugs/map-change-burst-watchdog-exit.md): Concurrent table creations made the watchdog end two sites.
- [migration-loop-token-too-long](bugs/migration-loop-token-too-long.md): The manual's retry loops built a token of 37 characters.
- [mismatch-before-freed-token](bugs/mismatch-before-freed-token.md): A payload ran after it had got a mismatch.
- [mismatch-reported-as-deleted-table](bugs/mismatch-reported-as-deleted-table.md): A token's second payload was told that a table was deleted.
- [mistaken-rollback-edits-deployment](bugs/mistaken-rollback-edits-deployment.md): `cluster rollback` changed a deployment that had no copy to return to.
- [mistyped-index-key-declines](bugs/mistyped-index-key-declines.md): The Java client declined an order with a mistyped index key.
- [mixed-encryption-backup-unrestorable](bugs/mixed-encryption-backup-unrestorable.md): A backup of which only some workers had a key completed.
- [mixed-workers-backup-unrestorable](bugs/mixed-workers-backup-unrestorable.md): A backup with workers of two releases was complete, but could not be restored.
- [move-target-pins-late](bugs/move-target-pins-late.md): The target of a move in an outage pinned only after 30 s.
- [moved-log-files-hide-gap](bugs/moved-log-files-hide-gap.md): Moving the access log's files suppressed its `gap` line.
- [moves-deadlock](bugs/moves-deadlock.md): Moves that waited for a repair kept that repair from starting.
- [moves-restart-the-outage-timer](bugs/moves-restart-the-outage-timer.md): Moves of both remaining replicas restarted the 30 s before a pin.
- [moving-items-refuse-read](bugs/moving-items-refuse-read.md): A read was refused for sizes of different moments.
- [n10-split-waits-for-metadata](bugs/n10-split-waits-for-metadata.md): N10: half of a shard was unavailable if the metadata group failed during a split.
- [n13-leaders-stay-on-slow-substitute](bugs/n13-leaders-stay-on-slow-substitute.md): N13: shed leaders stayed on a substitute that had become slow.
- [n2-foreign-arn-acts-on-local-table](bugs/n2-foreign-arn-acts-on-local-table.md): N2: in an upgraded cluster, another account's ARN acted on the local table.
- [n20-client-cannot-change-new-table](bugs/n20-client-cannot-change-new-table.md): N20: the JavaScript SDK could not change a table that it had just created.
- [n21-padded-close-notify](bugs/n21-padded-close-notify.md): N21: a write applied without a response after a padded `close_notify`.
- [n22-swapped-host-columns](bugs/n22-swapped-host-columns.md): N22: `deploy` accepted swapped columns with DNS names.
- [n3-directories-not-synced](bugs/n3-directories-not-synced.md): N3: new directories and renamed files were not synced.
- [n4-kill-loses-access-log-lines](bugs/n4-kill-loses-access-log-lines.md): N4: a kill loses lines of the access log without counting them.
- [n5-archive-index-not-authenticated](bugs/n5-archive-index-not-authenticated.md): N5: the index of an encrypted archive was not authenticated.
- [n5-manifests-not-authenticated](bugs/n5-manifests-not-authenticated.md): N5: the manifests of an encrypted backup were not authenticated.
- [new-index-stops-expiry](bugs/new-index-stops-expiry.md): A new index stopped item expiry until the pass ended.
- [null-limit-refuses-resend](bugs/null-limit-refuses-resend.md): The resend of a committed transaction was refused for its null members.
- [null-members-stall-loop](bugs/null-members-stall-loop.md): Millions of null members stalled a loop.
- [old-archiver-damages-signed-period](bugs/old-archiver-damages-signed-period.md): An archiver of 0.4.0 made a signed period unrestorable.
- [old-index-blocks-archive](bugs/old-index-blocks-archive.md): One damaged byte in an old period blocked every restore and the archiver.
- [old-recover-command-fails](bugs/old-recover-command-fails.md): `cluster recover` of 0.4.0 says that a node of 0.5.0 does not answer.
- [old-stamp-after-cluster-time-reset](bugs/old-stamp-after-cluster-time-reset.md): A suspended gateway's write applied again after cluster time was set back.
- [one-clock-stops-ledger-expiry](bugs/one-clock-stops-ledger-expiry.md): One node's brief clock error stopped the ledger's expiry for weeks.
- [orderly-stop-loses-log-lines](bugs/orderly-stop-loses-log-lines.md): An orderly stop lost access log lines behind a slow sync.
- [other-staged-restore-rewinds-latest](bugs/other-staged-restore-rewinds-latest.md): A staged restore of other tables made `latest` an old time.
- [outage-applies-later-deletion](bugs/outage-applies-later-deletion.md): After an outage, a restore applied a later deletion of a table.
- [outdated-prediction-declines-transaction](bugs/outdated-prediction-declines-transaction.md): A deposed leader's prediction declined a transaction as too large.
- [overload-returns-500](bugs/overload-returns-500.md): A sudden overload ended in status 500 instead of refusals.
- [oversized-reads-delay-writes](bugs/oversized-reads-delay-writes.md): An oversized read that also named an absent item copied all its items.
- [partial-vouching-blocks-recovery](bugs/partial-vouching-blocks-recovery.md): With five replicas, a voter that stopped during an outage waited for an absent one.
- [paused-node-checkpoint-lacks-table](bugs/paused-node-checkpoint-lacks-table.md): A pause of a node gave a checkpoint a new timestamp with old tables.
- [paused-restore-leaves-staging-table](bugs/paused-restore-leaves-staging-table.md): A superseded restore left an empty staging table.
- [pending-vote-exhausts-reader](bugs/pending-vote-exhausts-reader.md): The stream reader ran out of memory after an outage of some shards.
- [pending-write-refuses-read](bugs/pending-write-refuses-read.md): Pending writes refused a small read as too large.
- [pin-agreement-expires](bugs/pin-agreement-expires.md): A shard never pinned its quorum under short heartbeats.
- [plain-resend-after-table-change](bugs/plain-resend-after-table-change.md): An applied plain write got "not applied" when it was resent to a deleted or recreated table.
- [position-expires-with-own-record](bugs/position-expires-with-own-record.md): A reader could not resume once its last transaction had expired.
- [proxy-timeout-stops-reader](bugs/proxy-timeout-stops-reader.md): A proxy's status 408 stopped a stream reader.
- [purge-ends-before-quarantine-sync](bugs/purge-ends-before-quarantine-sync.md): A purge ended before the deletion of a `damaged` directory was synced.
- [purge-keeps-backfill-cursor](bugs/purge-keeps-backfill-cursor.md): A deleted item's key survived every purge after a split during a backfill.
- [purge-misses-emptied-disk](bugs/purge-misses-emptied-disk.md): `purge` missed a disk that was emptied before its node's first rotation.
- [purge-names-finished-backup](bugs/purge-names-finished-backup.md): `purge` named the snapshot of a backup that had ended.
- [purge-waits-for-removed-node](bugs/purge-waits-for-removed-node.md): purge kept waiting for a node that was removed.
- [purged-table-blocks-restore](bugs/purged-table-blocks-restore.md): A restore refused the lifetime of a table that was purged during a pause of the archiver.
- [read-ahead-stalls-archiver](bugs/read-ahead-stalls-archiver.md): After an outage, the archiver exited as stalled at every start.
- [reader-ends-early-at-split](bugs/reader-ends-early-at-split.md): A reader of a disabled stream ended without its transactions.
- [ready-before-compilation](bugs/ready-before-compilation.md): H3: a node without a warm-up was ready while it still compiled.
- [reboot-during-replacement](bugs/reboot-during-replacement.md): A reboot during the rebuild of a lost node stopped shards.
- [rebuild-exhausts-descriptors](bugs/rebuild-exhausts-descriptors.md): A node that was rebuilt with a stream ran out of descriptors.
- [recovered-commit-changes-capacity](bugs/recovered-commit-changes-capacity.md): After a leader's crash, a replay reported other capacity units.
- [recovery-admits-duplicate-keys](bugs/recovery-admits-duplicate-keys.md): After a recovery, a unique index accepted duplicates and failed.
- [recovery-child-waits](bugs/recovery-child-waits.md): A child waited for ever for its range, or lost rows that its parent had.
- [recovery-deletes-surviving-rows](bugs/recovery-deletes-surviving-rows.md): A recovery deleted the rows that survived on the parent of a split.
- [recovery-during-move](bugs/recovery-during-move.md): A recovery missed or stalled a shard that had moved.
- [recovery-empties-grandchild](bugs/recovery-empties-grandchild.md): A recovery restarted a shard empty, although its grandparent had the rows.
- [recovery-ignores-older-replica](bugs/recovery-ignores-older-replica.md): A recovery restarted a child empty, and erased an older replica that had its rows.
- [recovery-ignores-quarantine](bugs/recovery-ignores-quarantine.md): `cluster recover` reads no quarantined state (open).
- [recovery-keeps-purged-table](bugs/recovery-keeps-purged-table.md): A recovery brought the rows of a purged table back.
- [recovery-lacks-split](bugs/recovery-lacks-split.md): After a recovery, half of a range had no shard.
- [recovery-misses-added-node](bugs/recovery-misses-added-node.md): `cluster recover` failed if a node was added meanwhile.
- [recovery-omits-time](bugs/recovery-omits-time.md): A recovery printed no time to reconcile from, although one was known.
- [recovery-reuses-child-shard-id](bugs/recovery-reuses-child-shard-id.md): After a recovery, the child of a lost split overwrote confirmed writes.
- [recovery-revokes-last-admin-key](bugs/recovery-revokes-last-admin-key.md): A recovery revoked the last admin key.
- [recovery-skips-obsolete-voter](bugs/recovery-skips-obsolete-voter.md): `cluster recover` skipped a shard with one intact, one empty and one obsolete disk.
- [recovery-uses-stale-map-file](bugs/recovery-uses-stale-map-file.md): A recovery replaced the surviving metadata replica by an older map file.
- [recovery-waits-for-obsolete-voter](bugs/recovery-waits-for-obsolete-voter.md): `cluster recover` waited silently for an obsolete replica.
- [refused-batch-applies-after-undeletion](bugs/refused-batch-applies-after-undeletion.md): A batch was refused although a delayed transmission could still apply.
- [refused-batch-applies-writes](bugs/refused-batch-applies-writes.md): A batch that got ValidationException applied its other writes.
- [refused-change-resend-gets-500](bugs/refused-change-resend-gets-500.md): The resend of an invalid table update got status 500.
- [refused-request-claims-token](bugs/refused-request-claims-token.md): A transaction that was refused during a table's deletion claimed its token.
- [refused-stamp-outlives-item](bugs/refused-stamp-outlives-item.md): An identical new idempotency item expired without its retention.
- [rejected-write-declines-transaction](bugs/rejected-write-declines-transaction.md): Another client's rejected write declined a small transaction as too large.
- [removal-exceeds-simulated-timeout](bugs/removal-exceeds-simulated-timeout.md): A simulated removal of three nodes exceeds the liveness timeout.
- [remove-node-invalid-address](bugs/remove-node-invalid-address.md): A malformed address in RemoveNode stopped the cluster.
- [remove-node-null-name](bugs/remove-node-null-name.md): RemoveNode with a null name ended the node.
- [removed-index-refuses-writes](bugs/removed-index-refuses-writes.md): A removed or failed index still refused writes.
- [repeated-decline-throws](bugs/repeated-decline-throws.md): Clients threw when a proxy repeated the record of a decline.
- [repeated-recovery-reports-late-time](bugs/repeated-recovery-reports-late-time.md): A repeated recovery printed a time that followed the lost commits.
- [replace-completes-table-by-table](bugs/replace-completes-table-by-table.md): After a crash, a replacement activated one table every 5 s.
- [replace-disables-safeguards](bugs/replace-disables-safeguards.md): A replacement silently turned off a table's safeguards.
- [replace-drops-uniqueness-silently](bugs/replace-drops-uniqueness-silently.md): `--replace` removed a unique constraint without naming it.
- [replay-omits-index-capacity](bugs/replay-omits-index-capacity.md): A replay omitted the capacity units of a deleted index.
- [requests-naming-table-unlogged](bugs/requests-naming-table-unlogged.md): Some requests that named a logged table left no line.
- [restart-accepts-changed-directories](bugs/restart-accepts-changed-directories.md): A restart stopped a node with a dangling link or another data directory.
- [restart-accepts-changed-secret](bugs/restart-accepts-changed-secret.md): `cluster restart` stopped a node whose first secret was edited.
- [restart-accepts-lowered-memory](bugs/restart-accepts-lowered-memory.md): `cluster restart` stopped a node whose lowered memory could not replay its log.
- [restart-accepts-unusable-config](bugs/restart-accepts-unusable-config.md): `cluster restart` stopped a node whose directories were unusable.
- [restart-accepts-used-port](bugs/restart-accepts-used-port.md): A restart stopped a node whose new address was in use.
- [restart-accepts-used-wildcard](bugs/restart-accepts-used-wildcard.md): A restart stopped a node whose new wildcard address was partly in use.
- [restart-with-full-disk](bugs/restart-with-full-disk.md): `cluster restart` stopped all writes while a disk was full.
- [restart-with-invalid-tls-files](bugs/restart-with-invalid-tls-files.md): `cluster restart` stopped a node that could not start again.
- [restarted-isolated-node-stalls-reader](bugs/restarted-isolated-node-stalls-reader.md): A node that restarted while cut off reported no new records.
- [restarted-partner-stays-unpinned](bugs/restarted-partner-stays-unpinned.md): A node that restarted during an outage stayed unpinned.
- [restore-enables-disabled-ttl](bugs/restore-enables-disabled-ttl.md): A restore turned on a time to live that was off.
- [restore-guesses-settings](bugs/restore-guesses-settings.md): A restore gave a table the settings of a later time.
- [restore-guesses-tables-without-events](bugs/restore-guesses-tables-without-events.md): Without table events, a restore took a checkpoint's tables.
- [restore-resume-with-skipped-item](bugs/restore-resume-with-skipped-item.md): A restore could not resume if an index had skipped an item.
- [restore-resumes-other-backup](bugs/restore-resumes-other-backup.md): A restore published the indexes and settings of another backup.
- [restore-states-purge-replaced-tables](bugs/restore-states-purge-replaced-tables.md): The state tables of a large restore purged the tables that it had replaced.
- [resumed-restore-ignores-recovery](bugs/resumed-restore-ignores-recovery.md): A resumed restore reported success for a table that `cluster recover` had partly emptied.
- [reverted-transaction-confirmed](bugs/reverted-transaction-confirmed.md): The resend of a transaction that a restore had reverted was confirmed.
- [revoked-key-commits-transaction](bugs/revoked-key-commits-transaction.md): A revoked key's transaction committed after the revocation.
- [revoked-key-reads-stream](bugs/revoked-key-reads-stream.md): A revoked key read records at a node that was cut off.
- [revoked-key-rotates-data-key](bugs/revoked-key-rotates-data-key.md): A revoked key changed a lagging node.
- [rollback-ignores-running-nodes](bugs/rollback-ignores-running-nodes.md): `cluster rollback` took nodes that refused its key for stopped.
- [rollback-refuses-new-settings](bugs/rollback-refuses-new-settings.md): After a rollback, the earlier release refused the settings of the upgrade.
- [rollback-resumes-abandoned-history](bugs/rollback-resumes-abandoned-history.md): After a rollback of all disks, the archive continued the abandoned history.
- [row-files-exhaust-descriptors](bugs/row-files-exhaust-descriptors.md): A rebuilt node with a low open-file limit ran out of descriptors for its row files.
- [scan-end-key-breaks-boto3](bugs/scan-end-key-breaks-boto3.md): The key that ends a partition made boto3's `Table.scan` throw.
- [scan-never-leaves-partition](bugs/scan-never-leaves-partition.md): A Scan never left a growing partition.
- [scan-starves-on-empty-shards](bugs/scan-starves-on-empty-shards.md): A Scan returned no page while two empty shards had pending writes.
- [scan-stops-before-hot-item](bugs/scan-stops-before-hot-item.md): A Scan with slow rounds never passed a hot item.
- [sequential-writer-conflicts](bugs/sequential-writer-conflicts.md): A transaction conflicted with its own client's previous, reported transaction.
- [signal-truncates-stream-line](bugs/signal-truncates-stream-line.md): SIGTERM ended stream read inside a line.
- [simulator-errors-and-weak-checks](bugs/simulator-errors-and-weak-checks.md): Errors of the simulator, and checks that had become weaker.
- [simultaneous-reboots-wait-for-dead-learner](bugs/simultaneous-reboots-wait-for-dead-learner.md): Voters that rebooted at once waited for the dead target of a move.
- [site-change-resend-fails](bugs/site-change-resend-fails.md): Every resend of a successful `UpdateSite` got status 500.
- [site-list-stale](bugs/site-list-stale.md): `site list` printed the outdated map of a cut-off node.
- [site-priority-change-delayed](bugs/site-priority-change-delayed.md): A second `site set` was ignored for a minute or more.
- [size-confirmation-outlasts-hold](bugs/size-confirmation-outlasts-hold.md): A copy of a busy counter in a large indexed item had no outcome.
- [size-confirmation-starves-transactions](bugs/size-confirmation-starves-transactions.md): One writer of a large indexed item starved its transactions.
- [size-margins-decline-transaction](bugs/size-margins-decline-transaction.md): A transaction that enlarged its items had no outcome, or was declined as too large.
- [skipped-item-update-refused](bugs/skipped-item-update-refused.md): An update of a skipped item was refused if it changed another attribute of the index key.
- [slow-clock-hides-earlier-records](bugs/slow-clock-hides-earlier-records.md): AT_TIMESTAMP skipped records that preceded a wrong clock.
- [slow-consumer-ends-stream-read](bugs/slow-consumer-ends-stream-read.md): `stream read` exited as idle while its consumer was slow.
- [slow-link-stops-reader](bugs/slow-link-stops-reader.md): A slow link stopped stream readers.
- [slow-tls-link-stops-reader](bugs/slow-tls-link-stops-reader.md): `stream read` delivered nothing over a TLS link of 1 Mbit/s.
- [split-before-finalize-closes-shard](bugs/split-before-finalize-closes-shard.md): A split before the finalization closed a stream's shard.
- [split-sends-large-outcomes](bugs/split-sends-large-outcomes.md): A split put all recent large outcomes into one batch.
- [splits-fill-ledger](bugs/splits-fill-ledger.md): Each split doubled the ledger of plain writes.
- [stage-only-latest-cannot-publish](bugs/stage-only-latest-cannot-publish.md): A restore of `latest` could be neither resumed nor published.
- [stale-item-sizes-after-split](bugs/stale-item-sizes-after-split.md): After a split, small items were declined as "larger than 4 MB".
- [stale-prediction-starves](bugs/stale-prediction-starves.md): A transaction that derived an index key from a hot attribute stayed "in progress".
- [stale-predictions-alternate](bugs/stale-predictions-alternate.md): A transaction that copied several busy counters into an index had no outcome.
- [stale-requests-stop-map-changes](bugs/stale-requests-stop-map-changes.md): Stale requests stopped all changes of the cluster map.
- [static-consumer-misses-children](bugs/static-consumer-misses-children.md): Camel never read the children of a split.
- [status-throws-at-revocation](bugs/status-throws-at-revocation.md): `cluster status` printed no report if its key was revoked during the command.
- [stored-outage-starts-late](bugs/stored-outage-starts-late.md): The stored start of an outage was late if a partner was down when it began.
- [stream-batch-reads-oom](bugs/stream-batch-reads-oom.md): GetRecords with several iterators exhausted a node's heap.
- [stream-files-exhaust-descriptors](bugs/stream-files-exhaust-descriptors.md): Stream files used up the limit on open files.
- [stream-readers-starve-writes](bugs/stream-readers-starve-writes.md): Consumers of a backlog made purchases fail.
- [stream-records-prevent-delta](bugs/stream-records-prevent-delta.md): A full follower never tried a delta if most of its shard was stream records.
- [suspended-leader-refuses-dates](bugs/suspended-leader-refuses-dates.md): During a site outage, a leader that had been suspended refused current dates.
- [table-active-before-stream-records](bugs/table-active-before-stream-records.md): A table was ACTIVE before its stream recorded.
- [table-change-burst-returns-500](bugs/table-change-burst-returns-500.md): The excess of a burst of table changes got status 500.
- [table-changes-exhaust-archive-heap](bugs/table-changes-exhaust-archive-heap.md): Changes of tables made an archive unreadable.
- [tags-block-replace](bugs/tags-block-replace.md): Tags within the limit made a replacement impossible.
- [ten-mutations-survived-their-tests](bugs/ten-mutations-survived-their-tests.md): Ten mutations survived the tests that name them.
- [tests-depended-on-schedules](bugs/tests-depended-on-schedules.md): Three tests depended on timing or on lucky seeds.
- [throttled-batch-confirmed-after-replace](bugs/throttled-batch-confirmed-after-replace.md): The resend of a throttled batch was confirmed after a restore had reverted its write.
- [unfinalized-cluster-refuses-backup](bugs/unfinalized-cluster-refuses-backup.md): A cluster refused backups of 0.5.0 until its upgrade was finalized.
- [unfinalized-outage-drops-table](bugs/unfinalized-outage-drops-table.md): Before finalize, a restore to a time after an outage lacked a table.
- [unfinalized-restore-enables-ttl](bugs/unfinalized-restore-enables-ttl.md): Before finalize, a restore turned on a disabled time to live.
- [unreadable-parent-is-not-synced](bugs/unreadable-parent-is-not-synced.md): A repeated backup succeeded in a directory whose parent was never synced.
- [unrelated-restore-discards-completion](bugs/unrelated-restore-discards-completion.md): A restore of other tables deleted an interrupted restore's completion.
- [updating-table-counts-as-absent](bugs/updating-table-counts-as-absent.md): Backups and restores took an UPDATING table for absent.
- [waiting-pages-exhaust-heap](bugs/waiting-pages-exhaust-heap.md): Pages that waited for a silent shard exhausted a node's heap.
- [write-conflicts-with-reported-checks](bugs/write-conflicts-with-reported-checks.md): A write conflicted with condition checks that had all been reported.
- [write-repeats-in-rekeyed-table](bugs/write-repeats-in-rekeyed-table.md): A plain write applied twice in a table that was recreated with another key.
- [wrong-leader-clock-moves-cut](bugs/wrong-leader-clock-moves-cut.md): One leader's wrong clock moved an archive's cut.
- [wrong-node-clock-stops-reader](bugs/wrong-node-clock-stops-reader.md): One node's wrong clock stopped stream readers and the archiver.

### Since 0.5.0

- [export-replaces-definition](bugs/export-replaces-definition.md): `restore --replace` of an export dropped the table's definition.
- [read-key-stops-backup](bugs/read-key-stops-backup.md): A read-only key could stop the continuous backup.
- [access-log-rotation-erases-lines](bugs/access-log-rotation-erases-lines.md): A failed rotation erased confirmed lines of the access log.
- [cut-off-node-answers-revoked-key](bugs/cut-off-node-answers-revoked-key.md): A node that was cut off reported to a revoked key.
- [uncounted-resend-gets-400](bugs/uncounted-resend-gets-400.md): The resend of an applied write by .NET got status 400.
- [idle-reader-omits-transactions](bugs/idle-reader-omits-transactions.md): `stream read --idle-seconds` exited without confirmed transactions.
- [restored-flink-job-skips-quiet-shards](bugs/restored-flink-job-skips-quiet-shards.md): A restored Flink job skipped the records of quiet shards.
- [versioned-update-refused](bugs/versioned-update-refused.md): PynamoDB 5 could not update a versioned item in a new table.
- [missing-member-names-no-action](bugs/missing-member-names-no-action.md): The error for a transaction's missing member named no action.
- [tls-decrypts-one-record](bugs/tls-decrypts-one-record.md): Client connections decrypted one TLS record for each call.
- [checker-ignores-scan-end-key](bugs/checker-ignores-scan-end-key.md): The fault runner took a scan page with a synthetic end key for the last page.
- [false-lossy-link](bugs/false-lossy-link.md): `cluster status` reported a lossy link on loopback after a start.
