# Can an existing Java consensus library carry the replication layer?

**No. Write a sans-IO multi-group Raft core over one shared WAL and one socket per peer.** SOFAJRaft with a custom log is
the closest library: it uses 4.7 to 7.4 times the floor's CPU at 60,000 batched operations/s and fails needs 6 and 9.
**The floor also misses the CPU budget:** 73 µs per 10-operation transaction at 60,000 operations/s, against a first budget of 20 µs.

## Needs by library (from source reading; "measured" refers to the next table)

| Need | Ratis 3.3.0 | SOFAJRaft 1.4.1 | MicroRaft 0.9 | Aeron Cluster 1.53 snapshot | x-raft-lib 0.1.0 snapshot (etcd port) |
| --- | --- | --- | --- | --- | --- |
| 1. 4-32 groups, 1-2 cores | Poor: threads per group (`LogAppenderDaemon`, `StateMachineUpdater`) | Poor: 4 Disruptor threads per group (`NodeImpl`, `LogManagerImpl`, `FSMCallerImpl`, `ReadOnlyServiceImpl`) | Yes: `RaftNodeExecutor` | Poor: one `ConsensusModule` per group | Yes: `RawNode` has no thread |
| 2. Pipelined | Yes: `GrpcLogAppender`; saturates (measured) | Yes: `Replicator`; +5 to +17 ms at 16 groups (measured) | **No**: one request in flight (`FollowerState.isRequestBackoffSet`) | Yes: `LogPublisher` | Yes: `Inflights` |
| 3. 2 µs per operation | No (measured) | No (measured) | No (measured) | Not measured | Not measured |
| 4. Shared fsync | No: `ServerState.initRaftLog` hard-codes a log per group | Custom `LogStorage` (built here) | Custom `RaftStore` (built here) | No: one `Archive` recording per group; fsync is off by default | Yes: the caller persists `Ready` |
| 5. Durability hook | No: `DataApi.flush` precedes the fsync; `RaftLog.getFlushIndex` can be polled | In a custom `LogStorage.appendEntries` | In a custom `RaftStore.flush` | No callback; `ConsensusModuleAgent` polls `appendPosition` | Yes: `Ready`, `MsgStorageAppendResp` |
| 6. Empty or rolled-back disk | Partial: `LeaderElection.nonEmptyLog` discards votes of empty logs only | No: `NodeImpl.handleRequestVoteRequest` has no check | None found | None found (`ClusterMember.willVoteFor`) | None found; the caller can filter messages |
| 7. Features | All: `LeaderElection`, `TransferLeadership`, listeners, `RaftConfigurationImpl`, `SnapshotInstallationHandler`, `ReadIndexHeartbeats` | All: `NodeImpl.preVote`, `ElectionPriority`, `addLearners`, `ConfigurationCtx`, `SnapshotCopier`, `ReadOnlySafe` | No priority, no joint change (`MembershipChangeMode`); snapshots in heap (`StateMachine.installSnapshot`) | Static membership (dynamic join removed, #1519); no leader transfer (`ClusterControl`), no read index | No priority; `Changer`, `JointConfig`, `ReadOnly`; the caller streams snapshots |
| 8. 500 ms failover (not measured) | Configurable: `RaftServerConfigKeys.Rpc` | Configurable: `NodeOptions`, `maxElectionDelayMs` | **No**: `RaftConfig` heartbeat timeout is in whole seconds | Configurable: `ConsensusModule.Context` | Configurable: `Config` ticks |
| 9. Deterministic simulator | No: own threads (`FollowerState`, `Daemon`) | No: own threads, static `Utils.monotonicMs` | Yes: `RaftNodeBuilder.setClock`, `setRandom`, `Transport` | No: `ClusterClock` is injectable, the media driver's I/O is not | Almost: `Raft` calls `ThreadLocalRandom` |
| Maintenance (commits in the last year of the history read) | 204, to 2026-07 | 26, to 2026-04; released 2026-06 | 6, to 2025-06; 0.9 is newer | 1,056, to 2026-08 | 103 since its start in 2026-05; release candidate |
| Safety record | No Jepsen report found; data loss after a reformat fixed in 2025 (RATIS-1995) | Maintainers run Jepsen for releases; two vote persistence bugs fixed in 2026 (#1243, #1245) | Antithesis reported bugs in 2026-07 (read second-hand) | Same Antithesis report; commit position fixes in 1.50.0 (#1898) | Its README says that it lacks production use |

x-raft-lib has the right design, but its documented artifact (`io.github.x-infra-lab:raft-core:0.1.0-RC1`) did not
resolve. Also rejected: Dongting 0.8 (one author, lease reads in `RaftGroup`) and junwen12221/Raft-java (last commit 2018).
The issue search was not exhaustive. The three measured libraries run on JDK 25; Ratis and SOFAJRaft print `sun.misc.Unsafe` warnings.

## Measurements

Cells are **commit p50/p99 in ms, CPU µs per operation over three replicas**; the ideal latency is 40 ms. A bold rate is the
throughput of a saturated run. Threads and RSS are the leader's at 60,000 batched. Idle CPU is the sum of three replicas.

| Implementation | Groups | Batched 2,000/s | Batched 20,000/s | Batched 60,000/s | Single 2,000/s | Single 20,000/s | Single 60,000/s | Threads | RSS MB | Idle % of a core |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Log shipper (floor) | 4 | 41.0/93, 189 | 40.9/70, 18.9 | 40.7/55, 7.3 | 40.7/56, 177 | 40.7/61, 17.9 | 40.7/55, 7.0 | 17 | 344 | 0.2 |
| Log shipper (floor) | 16 | 40.7/54, 208 | 40.8/58, 24.2 | 40.7/52, 7.3 | 40.7/46, 195 | 40.7/51, 20.5 | 40.6/53, 7.3 | 17 | 354 | 0.1 |
| Ratis | 4 | 40.9/56, 755 | 42.7/60, 107 | 42.6/68, 35.5 | 41.5/137, 1068 | **11,748/s**, 2045/3119, 286 | **9,921/s**, 3741/6226, 347 | 66 | 847 | 5.9 |
| Ratis | 16 | 41.0/50, 909 | **7,514/s**, 2943/4755, 453 | **15,288/s**, 3225/5501, 240 | 42.2/92, 1481 | **3,830/s**, 4283/6168, 895 | **4,017/s**, 4381/6963, 861 | 174 | 809 | 6.7 |
| SOFAJRaft, RocksDB | 4 | 41.3/62, 849 | 41.8/67, 143 | 42.0/61, 49.2 | 41.3/61, 878 | 41.9/47, 145 | 42.0/111, 51.4 | 124 | 835 | 4.7 |
| SOFAJRaft, RocksDB | 16 | 41.5/45, 1061 | 56.7/139, 161 | 52.6/180, 52.5 | 41.1/83, 814 | 45.5/63, 180 | 48.9/99, 61.0 | 334 | 1369 | 13.0 |
| SOFAJRaft, shared WAL | 4 | 41.2/61, 764 | 41.6/202, 102 | 41.3/52, 34.4 | 41.2/57, 780 | 41.5/56, 109 | 41.5/57, 38.0 | 120 | 491 | 5.2 |
| SOFAJRaft, shared WAL | 16 | 41.2/57, 880 | 46.2/68, 161 | 46.4/72, 54.1 | 41.2/77, 892 | 45.4/55, 177 | 45.9/59, 57.6 | 311 | 620 | 12.9 |
| MicroRaft | 4 | 65.6/96, 94.6 | 64.9/95, 10.7 | 64.6/107, 4.9 | 62.2/84, 73.7 | 63.8/89, 8.8 | 64.2/91, 3.6 | 17 | 471 | 0.4 |
| MicroRaft | 16 | 61.7/82, 72.4 | 62.2/87, 9.0 | 62.4/88, 4.4 | 62.2/83, 96.4 | 62.8/83, 11.5 | 65.2/170, 6.2 | 17 | 439 | 0.3 |

- The floor costs 0.35 to 0.48 cores at every rate, so the 1 ms tick sets its cost. At 60,000/s and 16 groups, ticks of
  2, 5 and 10 ms cost 5.0, 3.3 and 2.1 µs per operation. A 2 µs budget and a 2 ms latency allowance conflict on this machine.
- MicroRaft is below the floor because it sends one batch per round trip, which adds over 20 ms at p50.
- Variants at 16 groups and 60,000 batched: SOFAJRaft (shared WAL) with 8 requests in flight, 45.4 ms and 34.2 µs; the same with
  1,024 in flight on 1-core replicas, 50.5 ms and 32.7 µs (floor: 40.8 ms, 7.1 µs). Ratis with 8 in flight still saturates.

## Method

- Temurin 25.0.3, Parallel GC, AMD EPYC KVM guest, ext4. Three processes on loopback; site 0 leads all groups. Sites 0 and 1 have 2 cores
  each, site 2 has 1, and `DelayProxy` has 1 (not counted). Round trips are 40 and 60 ms; the 80 ms link carries no replication.
- Open-loop load of 200-byte operations at each 1 ms tick, as one entry per operation (single) or per group and tick (batched).
  Latency starts at the tick, so it excludes the wait for the tick. No-op state machines; every replica syncs before it acknowledges.
- 12 to 50 s of warm-up, then one 6 s window per cell (5 s for variants). CPU is user plus system time, including GC and the load
  generator, excluding JIT threads. Library settings are in `RatisReplica`, `JRaftReplica` and `MicroRaftReplica`.
- Reproduce: `mvn compile dependency:copy-dependencies`, then `./run_matrix.sh DATA_DIRECTORY 16-17,18-19,20,21`. Raw rows: `results.csv`.

## Limits

- Other jobs shared the machine and the disk (load average up to 84 on 32 cores). **p99 is noisy:** the floor's own ranged from 42 to
  373 ms. CPU ratios are more reliable than absolute values; the floor's three runs at 16 groups and 60,000/s gave 7.1 to 7.9 µs.
- The floor and the shared WAL have no recovery or retransmission, and the floor has no elections: a complete core will cost more.
- Not tested: 32 groups, leaders spread over sites, failover, and SOFAJRaft with a custom transport (`RaftRpcFactory`), which could lower its CPU.
