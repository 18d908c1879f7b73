# H10: one starved node collapses goodput

**Found by** benchmarks on real machines ([stable-leadership.md](../stable-leadership.md)). **Partly fixed.**

**Reproduced** in the simulator, with two nodes per site at 8% of full load. The starved node is also the gateway of a sixth of the clients.
The cells are the shares within 1 s, by second, from 5 s after the fault.

| starved node | longest loop iteration | all sites up | leader site lost |
| --- | --- | --- | --- |
| none | | 100% | 100% |
| a follower in the second site | 200 ms | 91 to 95% | 73 to 88% |
| the same | 800 ms | 82 to 89% | 0.2 to 8% |
| a leader | 400 ms | 25 to 55% in the sixth second, and about 86% from the ninth (12 seeds) | |

**Cause.** With a site lost, the starved node is in every quorum of its shards, so its long iterations delay each of their commits, wherever the leaders are. A starved
leader does shed its shards, but takes 7 to 8 s where the target is 5 s. Why it takes that long was not traced.

**Tests.** `RecoveryUnderLoadTest.holdsGoodputWithAStarvedFollowerAndALostSite` is expected to fail.
Its control starves a follower while all sites are up, and passes.

**The starved leader was fixed later.** It shed in two steps, and the pacer allowed only 25 ms worth of transfers in each of its long ticks, so they took 4 s instead of 0.5 s.
It now sheds all leaders at once, and an urgent handover keeps its credit. `holdsGoodputWithAStarvedLeader` passes on 80 of 80 seeds.

**Failed attempts for the lost site,** with iterations of up to 400 ms and one run each. The starved node's 13 of 24 shards had no serving leader for over 3 s, and then all moved to the third site.

| attempt | within 1 s, by second, from 5 to 12 s after the fault | refusals per second |
| --- | --- | --- |
| none | 13 to 65% | 1,101 to 2,389 |
| A vote timeout of 2 s instead of 700 ms | 27 to 78% | 1,161 to 3,198 |
| The same, and resends after 1 s instead of 400 ms | 28 to 75% | 1,106 to 3,021 |
| None, after [the change for starved voters](h11-slow-first-failover.md) | 10 to 45% | 1,194 to 2,454 |
| Then a minimum window of 4,096 unfinished writes instead of 256 | 25 to 61% | 1,050 to 1,187 |
| The same, a vote timeout of 1.75 s, and resends after 1 s | 23 to 79% | 974 to 1,245 |

So the window of `AdmissionQueue`, which closes at a latency of a third of a second, and the timeouts each explain a part. The healthy leaders do not lag, so their timeouts
do not grow. No attempt reached 75% in every second, and none was kept.

The remaining refusals came from the starved gateway, which has a quarter of the clients once a site is lost. A later attempt let it answer 503, with clients that then avoid it for a second:

| attempt | within 1 s, by second, from 5 to 20 s after the fault | refusals by the other nodes |
| --- | --- | --- |
| 503 from a follower whose iterations are very late | 10 to 83% | About 13,000 in all |
| The same, and the window of 4,096 | 27 to 81% | None |
| The same, a vote timeout of 1.75 s, and resends after 1 s | 12 to 95% | None |

So transactions stay late without any refusal: each commit of that node's shards waits for its iterations. Only moving its replicas would help, which copies their data during the outage. None was kept.

**Reproduced on real processes,** which showed one more cause. Six nodes had one core each, and stock clients sent 1,500/s. One node of the second site shared its core with six busy
processes, which made 0% late. The first site was then paused. The starved node kept its 61 leaders, because leaders were only shed to the other of the first two sites.

**Fix.** A shed shard prefers the third site to its home, and the controller judges the third site's node if the alternate one is down.

| starvation, with the first site paused; one run each | within 1 s before | with the fix |
| --- | --- | --- |
| Six busy processes | 39 to 43%, for as long as it lasted | 98 to 99% from the tenth second |
| Stopped for up to 400 ms after every 40 ms | 23 to 35% | 77 to 84% from the eighth second |

Both builds recovered within 4 s of the end of the starvation. The second row remains open, as does the expected failure above.

**Cost.** If the alternate site fails while shards are shed, they lead from the third site, with a longer round trip, until their node has headroom.

**Test.** `RecoveryUnderLoadTest.holdsGoodputWithALostSiteAndANodeThatIsTooSlowToLead` had 85% on time without the fix, and requires 99%.

## Regression: a substitute at the third site lost replicas

**Found by** a review. `WeightBalancer` ignores the load of a node that leads shed shards, but looked for that node only at the alternate site.
With that site down, it lowered the weight of the third site's healthy node, which moves replicas during the outage.

**Fix.** It and `LeaderShedder` both use `Topology.getSubstituteId`.

**Test.** `LoadBalancingTest.substituteAtTheThirdSiteKeepsItsWeight` saw the weight fall from 1,000 to 765 without the fix. Its load model now charges a shard's
leadership to the first running candidate. The case was not run on real nodes.

**Cost.** None.
