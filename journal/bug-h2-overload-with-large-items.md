# H2: goodput falls under overload with 2 KB items

**Found by** `scripts/benchmark-overload` on three machines, where it fell to 39% of the base rate. A later run by a tester did not show it.
**Open, and not reproduced.** Nothing was changed.

**Tried,** in the simulator only, once each: one node per site, and transactions that put two of 50,000 items. The rate was 5,000/s for 2 s, 15,000/s for
3 s and 4,000/s for 3 s. The CPU model allows about 6,000/s, whatever the item size.

| item | storage | goodput in the overload's last second | within 1 s in the third second after it |
| --- | --- | --- | --- |
| 2 KB | production settings, with 32 or 256 MiB | 6,000/s | 100% |
| 2 KB | the same with 64 MiB, and up to 20 ms for each disk task | 1,600/s | 43% |
| 2 KB | the simulator's settings: a checkpoint per MiB of log | 1,900/s | 56% |
| 20 bytes | the same | 6,100/s | 100% |

Goodput fell only where the experiment itself made storage the bottleneck. Whether the three machines were limited in that way is not known, so this is
a lead and no reproduction, and there is no test. The next step is to record checkpoint times and disk utilization in the real run.
