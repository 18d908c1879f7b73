# Journal

Each entry has one decision's problem, options, measurements and wrong guesses. It describes the commits that it names;
[the manual](../README.md#documentation) describes the current code. [experiments/](experiments) has the programs and plots.

## Goals and method

- [production-systems](production-systems.md): What other stores do, and which rules follow from their published bugs.
- [roofline](roofline.md): Unit costs set the target of 48 CPU µs per transaction.
- [peers](peers/README.md): The same workload on PostgreSQL, MongoDB and etcd.
- [benchmark](benchmark.md): An open-loop generator, and an audit by checksums that covers every transaction.
- [baseline](baseline.md): Commit d662eea, the first working version, sustains 30,000/s at 181 µs.

## API

- [public-api](public-api.md): The only API is DynamoDB's JSON protocol.
- [api-compatibility](api-compatibility.md): Consumed capacity, table sizes and legacy parameters add no work to a purchase.
- [gateway](gateway.md): Our own HTTP/2 streams, JSON reader and learned request patterns.
- [item-encoding](item-encoding.md): Items stay encoded, and expressions are compiled to programs.

## Transactions

- [commit-protocol](commit-protocol.md): `Begin` and the votes replicate at the same time, and durable votes fix the outcome.
- [commit-latency](commit-latency.md): The steps from three round trips to one, each with its gain.
- [protocol-models](protocol-models.md): Executable models check each rule of the protocols.
- [multi-shard-reads](multi-shard-reads.md): Atomic reads take two passes, and use no clock.
- [token-ledger](token-ledger.md): The ledger has its own index outside the heap.
- [replay-identity](replay-identity.md): How a resend is recognized, and why large outcomes are on disk.
- [stale-requests](stale-requests.md): Cluster time refuses a request that has outlived its token.
- [backup](backup.md): A snapshot is a cut in every shard's log, with before-images.

## Hot items

- [leader-site](leader-site.md): All leaders are in one site, so that a mark lasts one round trip.
- [retry-slots](retry-slots.md): A rejected writer is told when to retry.
- [retry-jitter](retry-jitter.md): On a network with jitter, deferrals are longer and urgent writers skip them.
- [priority-path](priority-path.md): The vote on an item with a backlog waits for no loop period or frame budget.
- [pipelined-mode](pipelined-mode.md): In a pipelined table, a hot item's participant votes last and takes no mark.

## Replication and failures

- [raft-core](raft-core.md): Our own Raft core for all shards of a node.
- [catch-up](catch-up.md): Log entries for an absent replica spill to a ring file.
- [lost-disks](lost-disks.md): A quorum of empty or old disks cannot elect a leader.
- [failure-detection](failure-detection.md): One failure detector, whose timeout falls again after a stall.
- [failover](failover.md): A warm-up compiles the code of a failover before it is needed.
- [site-loss-at-peak](site-loss-at-peak.md): Followers cache the working set, and a backlog waits at the gateways during an election.
- [node-return](node-return.md): A returning node takes clients only when it can serve them, and leaders slowly.
- [stable-leadership](stable-leadership.md): Timeouts and the site order adapt to slow machines.
- [dead-node](dead-node.md): One dead leader node moves all leaders to the second site.
- [leader-shedding](leader-shedding.md): A saturated node sheds leaders, and a lasting imbalance lowers its weight.
- [placement](placement.md): The cluster map is one item, and one controller repairs and rebalances.
- [operation-speed](operation-speed.md): Why small scans, large writes and `DescribeTable` were slow.
- [operations](operations.md): Certificate renewal, read-only keys, a load balancer and repeated deployments.

## Storage

- [write-ahead-log](write-ahead-log.md): One log per node, which tells a torn tail from damage and detects an old disk.
- [storage-engine](storage-engine.md): A partitioned LSM engine in Java replaces RocksDB.
- [item-store](item-store.md): Write buffers, row cache and key filter, and the tuning of RocksDB before its replacement.

## Overload

- [load-control](load-control.md): One queue at each leader, and one admission level by which gateways refuse.
- [checkpoint-pacing](checkpoint-pacing.md): Why large items stopped all writes for seconds, and the pace that replaced that limit.
- [restart](restart.md): The compiler, the warm-up and the audit after a restart of all nodes.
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
- [loop-period](loop-period.md): The loop period grows while the cores are busy.
- [link-threads](link-threads.md): Separate threads compress, encrypt and send the loops' frames.
- [loop-cycle](loop-cycle.md): A busy node reads its links, runs its loops, sends and syncs in one cycle.
- [shard-count](shard-count.md): A new cluster has 120 shards for every four nodes of a site.
- [compiler-cost](compiler-cost.md): Less inlining halves the optimizing compiler's work.

## Many machines

- [scaling](scaling.md): What more nodes and membership changes cost under load.
- [forwarding](forwarding.md): Messages take indirect paths, so that a node has few links.
- [thousand-machines](thousand-machines.md): Relays, collectors and small nodes for 1,000 one-core machines.
- [site-grid](site-grid.md): A grid of machines replaces dedicated relays; the packet roofline.
- [four-billion-items](four-billion-items.md): The limits that the full data size showed, and the runs on 96 machines.
- [forty-eight-cores](forty-eight-cores.md): The layouts and settings that were tried for 150,000/s on 48 cores.
- [scale-runs](scale-runs.md): The runs of 0.1.0 on 6 to 1,000 machines, and its sizing figures.

## Runs and checks

- [simulator](simulator.md): A deterministic simulator runs the production classes, and a checker reads its histories.
- [measurements](measurements.md): Runs on one machine.
- [failover-runs](failover-runs.md): Runs of faults under load on one machine.
- [peak-on-real-machines](peak-on-real-machines.md): Runs at 150,000/s on separate machines.
- [faults-on-real-machines](faults-on-real-machines.md): Power loss, one-way partitions and clock steps on separate machines.
- [promise-check](promise-check.md): The guarantees against recorded histories.
- [safety-review](safety-review.md): Defects found in the safety fixes of 0.2.0, and how their tests fail on 0.1.0.
