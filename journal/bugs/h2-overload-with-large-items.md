# H2: goodput falls under overload with 2 KB items

**Found by** `scripts/benchmark-overload` on three machines, where it fell to 39% of the base rate. **Partly fixed.**
Those machines were not available again, so it is not proven that they had this cause.

**Reproduced** on real processes: one node per site with TLS and 1 GiB, each pinned to a core that it shared with a busy process. The rate was 1,500/s, then 6,000/s
for 32 s. In three periods goodput fell, to as little as 45% of the base rate over 4 s. The leader then had no unfinished write and no lag, and refused nearly everything.

**Cause.** Writes are [paced by the running checkpoint](../checkpoint-pacing.md), which shares its thread with compaction. Whenever the store has grown by half, compaction samples
its garbage, with 128 random lookups in each of up to 16 partitions. The partitions grow together, and all were sampled in one step. The checkpoint, and so every write, waited for it.
Large items grow the store fastest. This was read from the metrics and the code, and then tested by the fix.

**Fix.** A step that has taken 20 ms samples no further partition, and leaves the thread to the checkpoint for four times its duration, at most 1 s.

| build | commits/s, for each 4 s within the overload |
| --- | --- |
| before | **678**, 2,125, 2,513, **1,052**, 2,040, 3,254, 2,737 |
| **Failed attempt:** urgent checkpoints at normal priority | **1,085**, **1,414**, 2,617, 2,224, **1,526**, 3,209, 3,204, 2,598 |
| the fix, two runs | 2,126, 2,041, 2,961, 2,902, 2,154, 982, 961; and 2,226, 2,386, 2,843, 2,142, 2,399, 875, 546 |
| the fix, with the final form of [H1's](h1-restart-under-load.md); two runs | 1,735, 2,414, 2,061, 1,698, 1,940, 2,412, 2,278; and 1,596, 1,768, 2,292, 1,468, 1,708, 2,258, 1,862 |

The last two figures of the third row's runs have another cause: the leader shed its shards to an equally starved node that had not compiled the leader's code.

**Still open.** As the overload ended, the last two runs fell to 976 and 388/s for 4 s, and in the second 30% were still late in the next 4 s. The run before the fix had 632/s there.
The failed attempt above, which used a second thread, had one such period of 906/s, and was not tried together with the fix.

The cause is the merges, which start after 16 checkpoints, and share the checkpoint's thread and its niceness of 12. A JFR profile showed that, in runs without TLS, with the `wold` client
and with an overload of 72 or 80 s. Goodput fell when the first merges appeared, and they then had about 60% of that thread's samples. Each row is one run, in commits/s for each 4 s.

| the busy process | niceness | before the merges | with them | after the overload, at 1,500/s |
| --- | --- | --- | --- | --- |
| is in the node's scheduler group | 12 | 2,064 to 2,729 | 1,082 to 2,135 | 80% on time over 20 s, and not rising |
| the same; **attempt, not kept** | 5 | 2,170 to 3,075 | 1,546 to 4,078 | 98% on time |
| is in another group, where niceness does not count | 12 | 3,110 to 4,762 | 3,409 to 4,920 | 99.8% on time |

A lower niceness only raises the rate at which this happens, and takes CPU from the loops of every node with few cores. That cost was not measured.
Deferring merges was not tried: at four times the widest merge, checkpoints stop altogether.

**Other runs,** before the fix, and once each:

| setup | result |
| --- | --- |
| Two cores per node; 8,000, 12,000 and 24,000/s | 11,700 to 13,900/s from the third second of the highest rate |
| A disk limited to 20 MB/s; 1,600 and 4,800/s in turn, for 16 s each | 901, 1,325, 1,307, 1,211 and 1,304/s |
| The same with 0.2.0 | 884, 870, 1,225, 1,222 and 1,355/s |

Such a transaction writes 7 KB of log. A slow disk thus bounds the rate, but a higher offered rate does not lower it.

**Cost.** A compaction can start up to 1 s later for each partition that is sampled first. One partition's sample still delays the checkpoint.

**Tests.** `GarbageSamplingTest` had 1,024 reads in one step without the fix. `OverloadTest.holdsTheRateThatASlowDiskSustainsUnderOverloadWithLargeItems`
guards the rate on a slow disk, and passed before the fix too.
`recoversOnAStarvedCheckpointThreadDuringMerges` had 75% on time before the later change. It charges the leader's checkpoint thread for each byte that it writes.
Its control ends the overload before the first merges, and passes. Goodput also recovers in that model if merges run on an executor that is not charged.

**Later change.** Merges without a backlog now yield to an urgent checkpoint ([slow-leaders.md](../slow-leaders.md)), and that test passes. In one more run with 2 KB items and an overload of 76 s, all purchases were on time again 4 s after its end.

**Open.** In that run, goodput still fell from 2,600 to 3,300/s to 1,160 to 1,590/s at the 32nd checkpoint, when merges have a backlog and no longer yield. The checkpoint thread then had the 4% of the core that its niceness allows, and the loop 20%.
`holdsGoodputOnAStarvedCheckpointThreadWhileMergesHaveABacklog` is expected to fail, with a quarter of its earlier goodput.
