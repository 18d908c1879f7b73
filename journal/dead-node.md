# One dead node in the leader site

## Problem

While one of two leader nodes was down, as few as 46% of the hot purchases were final within 1 s, against a target of 98%.
The dead node's shards lead from site b, and their only quorum is b with c, at 80 ms. The ordinary transactions that were
late in those runs had another cause, [admission control](failover.md#throttling-after-a-failover-and-during-a-return).

## Options

[The experiment](experiments/dead-node/DeadNodeExperiment.java) runs the production classes in the simulator, without CPU
cost: six nodes, 64 shards, 20 hot items with 10 two-item transactions/s each, and three seeds. The variants were patches of
one constant or branch. Cells are the hot transactions that were final within 1 s, by arrival time after the kill (cbb1b5e).

| design | 1.5 to 3 s | 3 to 7 s | 7 to 15 s | 15 to 25 s | ordinary p50 / p99 ms at the end |
| --- | --- | --- | --- | --- | --- |
| Only the dead node's shards move | 72% | 72% | 72.7% | 72.5% | 123 / 127 |
| All leaders gather in c | 67% | 79% | 96.5% | 98.4% | 84 / 148 |
| All gather in b, with transfers over 2 s, as before | 71% | 86% | 97.9% | 98.2% | 84 / 127 |
| **All gather in b, with transfers over 0.5 s** | 71% | 92% | 98.1% | 97.8% | 84 / 127 |
| The same, without the controller's delay of 2 s | 94% | 98% | 98.0% | 98.2% | 84 / 127 |
| The same as the default, with a repair after 5 s instead of 30 | 71% | 92% | 99.8% | 100% | 43 / 64 |
| For comparison: the whole site is dead | 98% | 99% | 98.6% | 98.7% | 84 / 86 |

[placement.md](placement.md#one-dead-node-in-the-leader-site) has five replicas, which double the median at all times.

## Decision

Leaders gather in b. Its worst quorum equals c's, and the other half of the shards commit in 40 ms instead of 60.

- **Transfers take 0.5 s.** Leaders in two sites cost more than the transfers do. Pacing had been introduced against
  throttling, whose causes are now removed. A lagging target still gets its leaders over 8 s.
- **The delay stays.** Without it, each stall of 300 ms of a node with over 5% of the shards would move every leader twice,
  which is what [stable leadership](stable-leadership.md) ended. The price is about 2 s of split leaders per failure.
- **The repair delay stays at 30 s.** The simulated shards are almost empty, so their repair is instant; a real one lasts as
  long as copying the node. A restart under load was silent for up to 9 s, so it would copy everything twice, and with two nodes
  per site the survivor's load doubles. A node that joins as the successor already starts the repair after 5 s.

## Shorter holds were worse

With [the hot item prepared last](../docs/contributors/protocol.md#hot-items), gathered leaders first reached 95.0%, and a dead site
98.8%, although no hold is longer with one dead node. The holds were 40 or 80 ms, by whether any shard of the attempt had lost
its replica, and retry slots were planned from their mean.

| remedy | 7 to 15 s |
| --- | --- |
| None | 94.0% |
| The coordinator delays the hot `Prepare` by the difference of the shards' measured commit times | 99.2% |
| **The hold is estimated from its median** | 98.0% |
| Both | 98.1% |

The delay was a throwaway patch. It adds a measurement to every vote and did not help split leaders (70%), so it was dropped.

## Real processes

Six one-loop nodes on four busy cores at 12,000/s, one run each (d89fdaa). From 5 to 14 s after an isolation, 99.68% of all
and 84% of the hot transactions were in time with one node down, and 99.77% and 88% with the site down. **That misses both
targets.** A hold of 80 ms keeps an item 80% busy, so each millisecond of queueing on the way counts, and the writers that
were late while the leaders were split take seconds to drain. A later run (aefb213) had a median of 96 ms instead of 85,
presumably from the longer period of busy loops, and 69% from 5 to 9 s. From 1.5 to 3 s after
a node's failure, with leaders still in two sites, the hot share was 37 to 69% at 11,000 to 15,000/s.

## Membership changes

A move ends with a transfer that the leader cannot refuse, so it bypassed the wait for the target's warm-up. And a joining
node admitted clients at once, because it judged the cluster's load by its own replicas, and had none. Now a busy shard
promotes a learner only after its warm-up, unless a voter is missing, and clients wait too.

A third node joined site a at 6,000/s, on the four cores of the other six. One run each, of the same build; the two
changes were not measured apart. Percentiles are medians over the 100 ms intervals of 6 s, and the usual p99 was 126 to 135 ms.

| | worst p50 / p99 ms | seconds with p99 over 190 ms | later than 1 s | errors |
| --- | --- | --- | --- | --- |
| Without the waits | 71 / 236 | 18 | 52 | 169 |
| With them | 63 / 170 | 0 | 10 | 0 |

The moves start 13 s later. In the simulator, a replacement is back at its usual latency within 15 s, and a rebuild of the third
site only costs its clients the way to another site. None of this was repeated on separate machines.
