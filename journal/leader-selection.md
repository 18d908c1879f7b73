# One rule for who leads

## Problem

Four mechanisms moved leaders in 0.5.0: six eligibilities in Raft, and in the controller [shedding, weights](leader-shedding.md) and [a swap of the first two sites](dead-node.md).
The controller's decisions were stored in the map, with backoffs of up to 16 minutes. So they outlasted their cause, and [the run after an overload was worse](time-breakdown.md).
On 12 machines whose leaders were 53% busy, a burst of steal moved one node's leaders for about two minutes, and p50 rose from 129 to 176 ms. On 300 machines, 12 leaders shed without a fault.

## Decision

Each leader compares its own delay with the delay that every other voter would give, and the map holds only the order of the sites. [replication.md](../docs/contributors/replication.md#who-may-lead) has the rule.
A [first local rule](stable-leadership.md#leaving-a-slow-node) had failed because the node that leads is always the busier one. The comparison is therefore asymmetric: the leader counts the lowest of its recent samples,
and the other voter three times a prediction that includes the load on its way there.

The product lost about 850 lines. A node with a small disk still gives up replicas, by the disk budget that already limited its receipts, and without state.

## How the rule got its terms

*Simulated* figures come from [the experiment](experiments/leader-selection/LeaderSelectionExperiment.java): 4,000 purchases/s at 60 to 65% of the modelled capacity, 49 groups, faults of 10 s, one seed. Its followers cost almost nothing, unlike real ones.
*Real* ones are from three one-core nodes at 14,000/s on a shared machine, **one run each, not alternating**. Late purchases are in seconds of traffic. Each row adds to those above it. All of them precede short marks.

| version | result | why |
| --- | --- | --- |
| Measured delay, and half of the leader's load per shard as the prediction | Simulated, half a core: 173 elections instead of 49. Overload of four leaders: 244 elections, 8.6 s late against 5.9 in 0.5.0 | Measurements are 0.6 s behind a transfer, so all shards moved, saturated the receiver, and moved on |
| The receiver's spare CPU, less all load in transit; the leader's delay falls with each transfer | 17 elections; 40 elections and 0.03 s late | |
| The same with transactions of 25 items, at 1.5 times the sustained rate | Goodput 523/s instead of over 900 | Leaders in two sites hold ordinary marks longer. The delay of a loop's own load now counts less under conflicts |
| The same on real nodes, with two busy processes on the leader's core | 0.9 s late, against none in 0.5.0. Leaders returned twice in 15 s | A follower on a full core hardly waits, since the scheduler favors a thread that sleeps. Its spare CPU was overestimated |
| The idle time of the cores bounds the spare CPU | 0.08 s, no return | The first transfers emptied the queue, which interrupted the handover |
| A starved loop's delay decays slowly, and includes its predicted wait | 0.01 s | |
| Real overload at 36,000/s, while a loop's own load counted at once | Goodput 20,500/s, against 28,600/s in 0.5.0 | The backlog of 300 ms sent leaders to both other sites, and each purchase then crossed three queues |
| A loop's own load counts only after 1.5 s | 28,700/s. All leaders were back 3 s after the overload | Admission control has then lowered the delay, so few leaders move, and nearly all to the second site |
| A return assumes that all shards fill a core | A node whose steps cost 15 times as much had been given too many again: 93% on time, now over 99% | The sender's cost per shard says nothing about a slower machine |
| A factor of 3 instead of 2, and a report that is at most 150 ms old | No election while all machines' iterations grow to 800 ms; 5 before | The report of an idle shard was up to 1 s old |

**Wrong guess:** that spreading an overloaded node's leaders adds capacity, as it does in the simulator. With one real node per site, the leader stayed 95% busy after a third of its leaders had left,
because participants in its own process had become remote ones. Whether it helps where they are remote anyway was not measured.

## Results

Simulated, with one and with four nodes per site. 0.5.0 has long marks, so only the ordinary purchases are compared.

| event | 0.5.0: late; elections | now |
| --- | --- | --- |
| A leader has 35% of a core | 0, 0.002; 49, 13 | 0, 0.003; 49, 13 |
| A leader's iterations take up to 100 ms | 5.7, 0.30; 0, 8 | 0.30, 0.012; 49, 13 |
| All machines have 60% of a core | 0.94, 1.6; 49, 62 | 0.29, 0.99; none |
| A pause of 270 ms | None | None |
| The leader site is lost | 0.001, 0.008; 49 | 0.001, 0.015; 49 |
| 2.1 times the load | 5.1, 5.9; none | 0.56, 3.1; 38, 94 |

In each case all leaders were at their preferred node 5 s after the fault. With four nodes per site, 0.5.0 still had 9 elsewhere after the slow iterations.
The overload with four nodes is the least stable case: each node is then at its limit, and a leader moved twice on average.

## On separate machines

[The main job on nine machines](time-breakdown-of-0.6.0.md) **missed its limits by far** with this rule: 4.8 s for a starved leader, 4.5 s for the site's loss, and 7.2 s for its return.
The logs show that the starved node's leaders began to leave within a second. Three seconds later, the successor and both other leaders were saturated, with 80 to 90% CPU time, and transferred leaders too.
So leaders in two sites cost every node more CPU time than it had to spare, which neither the prediction nor the simulator includes. Whether that is the messages between sites or code that had never run was not profiled.

A loop's own load now counts only while no other node refuses requests. Waiting 2.5 s instead of 1.5 failed the test of a node that is too slow to lead. The change should limit the second wave of transfers, but not the saturation. **It was tested only in the simulator,** and the other tables here precede it.

## Stability by size

`LeaderSelectionTest.movesEachLeaderOncePerChange` gives a tenth of the leader site's machines half a core for 9 s, restores them, and then slows every machine to 80%. The larger sizes are an opt-in run, of up to 20 minutes:

    ./wold test -pl testing -am -Dtest='LeaderSelectionTest#movesEach*' -Dwold.siteSizes=33,333

| machines | elections: without a fault | in the first 6 s | in the next 3 s | at the recovery | while all are slower |
| --- | --- | --- | --- | --- | --- |
| 3 | 0 | 49 | 0 | 49 | 0 |
| 12 | 0 | 13 | 0 | 13 | 0 |
| 99 | 0 | 13 | 0 | 13 | 0 |
| 999 | 0 | **143** | | | |

Up to 99 machines, each leader of a starved node moved once in each direction. **The run with 999 fails the test's limit,** since the starved nodes led only about 105 shards.
A trace with 300 machines, 4 such extra elections, showed the likely cause: a successor with four shards instead of three needed over 1.5 s for the backlog that came with them, and passed two to the third site for a few seconds.

## The backlog of a failover

A write that could not start within 300 ms is refused, although its client may have time left. A variant let the writes of a burst wait until 300 ms before their clients' timeouts. Simulated loss of the leader site at 6,000/s times a factor,
in seconds of ordinary traffic, with one and with two nodes per site:

| share of the capacity | now | by deadline |
| --- | --- | --- |
| About 75% | 0.056, 0.033 | 0.011, 0.021 |
| About 87% | 0.22, 0.23 | 0.10, 0.29 |
| About 97% | 0.50, 0.60 | 0.52, 0.51 |

It helps only where the cost is small already, and [a similar queue](leader-changes.md#a-queue-by-deadline-reverted) was unstable on real nodes. The commit "Let a burst's writes wait until their clients' deadlines" has it, and was reverted without a run on real nodes.
