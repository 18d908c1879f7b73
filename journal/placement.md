# Placement and the control plane

## Problem

Up to 3,000 nodes must agree on where 1,024 shards are, repair and rebalance by themselves, and keep all leaders in one
site, without a cost on the data path and without traffic that grows with the square of the cluster.

## The map

| option | verdict |
| --- | --- |
| A second state machine with its own commands | Not built: it needs its own snapshots, deduplication and reads |
| One item of an ordinary shard, written on condition of its version | Chosen. Writers race, so each loop puts all its waiting changes into one write |
| Deltas instead of whole maps | Not needed: 3,000 nodes with random host names gzip to 51,297 bytes, and decode in 2.2 ms |

Version 0 is a function of the founders, so there is no bootstrap step, and a healthy cluster never writes its topology.
Node ids come from the configuration, because the transport cannot answer a node that has none.

Gossip between replica peers alone fails: with aligned ranges they form disconnected triples. Random partners would open
a connection per exchange. So the overlay is fixed: a ring per site with distances -1, 1, 4, 16..., and one node of each
other site. Heartbeats go to all replicas of the metadata group, and their interval grows with the cluster. Measured with
the real control plane over a fake data plane (`ControlPlaneCluster`):

| nodes | messages per node and second | in the 10 s after losing a site | message delays until every node has a new map |
| --- | --- | --- | --- |
| 6 | 11.0 | 11.5 | 5 |
| 96 | 11.0 | 11.8 | 17 |
| 1,002 | 8.0 | 8.9 | 25 |

## One dead node in the leader site

Simulator, parallel commit with site replies and retry slots, round trips of 40, 60 and 80 ms, two nodes per site, 31
shards, 500 two-item transactions/s from all sites, 8 hot items with 10/s each, no CPU cost. One node of site a is killed
and stays down for 30 s. Ranges are over three seeds; latencies are of transactions without a hot item.

| design | healthy p50 / p99 ms | from 7 s after the kill: p50 / p99 ms | hot within 1 s |
| --- | --- | --- | --- |
| 3 replicas, only the dead node's shards lead from b | 43 / 64 | 124 / 127 | 34 to 37% |
| 3 replicas, all leaders gather in b (chosen) | 43 / 64 | 84 / 127 | 49 to 55% |
| 5 replicas | 84 / 106 | 84 / 106 | 99.9 to 100% |

Gathering costs a second disturbance: p99 is 265 to 291 ms in the five seconds in which the leaders move, against 127 ms.
On real processes, on a machine with a load average of 43 to 51, one run each gave a steady p50 of 126 ms split and 96 ms
gathered; the repetitions were starved of CPU and are void.

Wrong guess: a hold of 82 ms allows 12 commits/s, so gathering was expected to rescue an item with 10/s. It rescues half.
Only five replicas do. Three stay the default, because five lose the reply from the client's site, which doubles the
median at all times, and do five thirds of the replication and storage work (derived, not measured).

On real processes: 15,000 purchases/s, six nodes on 12 cores, two clusters side by side on an otherwise idle 32-vCPU KVM
guest, one run each. One node of site a is isolated, and the figures cover 10 to 19 s after that. Percentiles include the
hot merchants, and are medians over 100 ms intervals.

| design | healthy p50 / p99 ms | one node down: p50 / p99 ms | within 1 s: all, hot | healthy CPU µs per transaction |
| --- | --- | --- | --- | --- |
| 3 replicas | 50 / 101 | 87 / 651 | 99.44%, 72.1% | 474 |
| 3 replicas, `--deadline-ms 1000` | 48 / 97 | 87 / 314 | 99.82%, 90.9% | |
| 5 replicas | 88 / 174 | 87 / 176 | 100%, 100% | 478 |

The CPU figures come from 10 s after a 20 s warm-up. At this rate they are twice those at 36,000/s, so fixed costs hide
the cost of the two further replicas.

## Bugs that shaped it

- **A state that only a reply could end.** A shard counted as leaderless while its presumed leader was suspected, and a
  coordinator sends nothing to a leaderless shard. With two loops, transactions stayed in progress for good after a
  failover. The state now expires after 150 ms unless a local replica confirms it, and loops share what they know.
- **Two replicas in a site cannot always be balanced by moves.** The node that lacks leaders may hold the second replica
  of every shard that it could take. A random test found shares that differed by 4. The two slots are now swapped.
- **Overload looks like distance.** With the lowest round trip of 5 s, a starved node changed the site order twice in
  10 s. Nodes now report the lowest of 5 to 10 minutes.
- **Each controller term restarted the replacement delay.** On a starved cluster a killed node was still not replaced
  after 60 s. Every replica of the metadata group now accumulates the silence.
- **A swap of one voter passes through four voters**, two of them in one site, whose loss stalled the shard. Raft now uses
  a joint quorum for that step.

## Elasticity on real processes

One 32-core machine shared with other jobs, 1,024 shards, 100,000 accounts, injected delays, 3,000 transactions/s,
sequential commit, one run:

| step | duration | p50 in 6 s windows, before: 177 ms |
| --- | --- | --- |
| 3 to 6 nodes, 1,536 moves | 28 s, of which 17 s to start the three processes in turn | 177 to 203 ms |
| A killed node's 513 replicas rebuilt | 15 s after the 30 s delay | 257 to 293 ms while it was dead (before gathering) |
| Draining a node of 513 replicas | 10 s | 196 ms |

That run has no audit, because the generator did not yet follow new nodes. Two more at 1,000/s, with load averages of 97
and 146, passed the audit through the doubling and the loss of a node; the second replaced the node 31 s after the kill.
In both, goodput fell to almost nothing for 25 s or more once the first new node took over leaders. The suspected cause is
code that is not yet compiled on a starved CPU, with client retries on top; that is not confirmed. [scaling.md](scaling.md)
measures these steps on separate machines.

## Five against three replicas on 6f17da2

[docs/contributors/placement.md](../docs/contributors/placement.md#leaders) has the run on separate machines; the dead node's column covers 6 to 28 s after the kill.
In the first 6 s, three replicas had 63% of the hot purchases within 1 s, and five had 99.6%. The simulator had given 98 and 99.9% for the
steady state, with medians of 43 and 84 ms when healthy. Three stay the default: they are 35 ms faster in the median at all other times,
and a dead node is replaced after 30 s. Five are the better choice where hot items must stay within 1 s during a failure.

On one machine and commit 89e1cd1, with the same load and one run each, three replicas had a median of 43 ms when healthy. With the node dead they had
83 ms, and 99.96% of all transactions and 98.2% of the hot ones within 1 s. Five had 83 ms and 100% in both states. Both audits passed.
