# Slow leaders, weights and two leader sites

## Problem

A purchase touches about four shards, so one slow leader limits the whole cluster. On 24 two-core machines, two leaders lost 10 to 20% of
their time to the host, and refused work while the others were a third idle. The only remedy, `avoid_slow_nodes`, moved every leader
to the second site, and [was off](stable-leadership.md#leaving-a-slow-node) because that oscillated.

## Shedding

The map has one bit per shard that exchanges its first two sites. The controller sets the bits, because only it can compare nodes: a loop
that decided by itself had already been tried and reverted. [docs/contributors/placement.md](../docs/contributors/replication.md#who-may-lead) has the rules. Each
came from a failure of a simpler one:

| simpler rule | what happened | now |
| --- | --- | --- |
| A node is an outlier if no other leader is saturated | Not built. Gateways refuse every transaction that needs the slowest node, which relieves the others, so one node is saturated under general overload too | The others must be under 85% busy |
| The others are under 85% busy | Refusals relieve them below that too. In the simulator, with two equal leaders, pauses and overloads of 25 items, 2 of 4 runs shed. Longer marks then cut goodput from 860 to 520-610/s, and it had not recovered 2 s after the overload | The limit is multiplied by the share that their gateways admit: 0 of 4. A leader that is a quarter slower still sheds just above its capacity, and that workload then loses a third of its goodput |
| Busy time is CPU time plus run-queue time | Not built. It omits steal time, so a starved node would appear to have headroom | All time outside voluntary waits. A node that was stopped half of the time showed 23% CPU and 80 to 85% busy as a follower |
| Shed after 1.5 s of queueing (88a7727) | On 14 real two-core machines at 120,000/s, it fired at each cold start and load step, and the split leaders made hot merchants late | 2.5 s of refusals, or 15 s of queueing, while two thirds of the others keep up |
| Return as many leaders as fit if a leader costs twice a follower | In the simulator, whose followers are almost free: a relapse, with 13,801 refusals in 10 s | All load is attributed to the remaining leaders |
| Return only below 85% busy (88a7727) | Near full load a healthy leader is at 88 to 94%. After 30 s, 221 of 513 leaders had not returned | Up to 95% if the others are as busy. Without that condition, the simulator had 5,397 refusals |
| Always shed in two halves (88a7727) | A node with half of its CPU needed the second step, which ended 5.4 s after the fault | A starved node sheds all at once |

On real processes, a leader was stopped for 5 ms of every 10:

| setup | leaders shed | within 1 s from 5 s on: ordinary, hot |
| --- | --- | --- |
| Six nodes on 12 idle cores, 60,000/s, 8b28b49; two runs | None. Its five loops were 30% busy before, and kept up | 100%, 99.5% |
| Exploratory: six one-loop nodes on five cores of a loaded machine, 17,000/s, 03c03de; one run | All, after 4.8 s. Until then up to 45% of a second's transactions were late. None returned before the fault ended | 99.98%, 61% |

Shedding does not help hot items: a transaction with leaders in two sites holds its marks for a further round trip. That is why
mere queueing is tolerated for so long.

`SlowNodeTest` has its three scenarios of slow nodes again. The first now expects only the slow node's leaders to move. The scenario
with randomly starved machines required an unchanged map, which shedding contradicts; it now requires an unchanged site order and at
most five versions in 20 s. With 20 other seeds on 88a7727's rules, the site order changed in one, and in none with a suspicion timeout that
decays twenty times more slowly.

## Weights

| design | result |
| --- | --- |
| **Reverted** (88a7727): every 20 s, the busiest node passes weight to the least busy one, in pairs | In a model of ten machines that differ twofold, the highest utilization fell from 96% to under 75% within two minutes, with at most 6 replica peers per node. On real machines (7, 3 and 4 per site, 120,000/s) the host's noise moved between machines every 10 to 30 s. Within 90 s the nodes led 25 to 48 shards, the heaviest were then the slowest, and each round of moves made 1 to 2% of the transactions late |
| **Default** (03c03de): five minutes of evidence, only lowered, one shard at a time | The same model falls below 85% within twelve minutes. The replicas go to all other nodes, so a node has 4.1 peers on average and up to 8, instead of 2. Noise that moves every 30 s changes nothing. Not measured on real machines |
| Weights from a CPU benchmark at the start | Not built. The machines differ by what their hosts take away later |
| Keep each node's range contiguous by shifting every boundary | Not built. It keeps 2 to 4 peers, but moves about n/4 times as many replicas in a site of n nodes |

The first disk check compared free space with the moves in flight. The measurement is seconds older than the map, so in the model one
node received 16 replicas where 8 fitted. The check now also counts the replicas that the map has assigned.

## Two leader sites

`leader_sites = 2` gives each shard a home site by a multiplicative hash, because the parity of the shard would put all leaders of a loop
in one site. It shares the rest with shedding. A node's failure then moves only that node's leaders, and the sites are never swapped.

## Map differences

The map is six separately compressed sections. A node announces their hashes with its version, and gets only those that differ. With
3,000 nodes the map has 51,031 bytes, of which the members take 45,680 and the replicas 5,192. Marking a node dead now sends 83 bytes of
sections. A byte-wise difference to the previous version would be smaller for a repair, but each node would have to compress the whole map
again to store and forward it, and a node that missed a version would need all of it.
