# H3: a returning node causes errors

**Found by** `scripts/benchmark-failover`, with up to 540,641 errors at 80% of full load, and 1.2 million on shared cores. **Open.** No fix was attempted.

**Reproduced** in the simulator, with two nodes per site and transactions of 25 items. The leader site is killed, and restarted after 5 s.

| load | seeds | within 1 s while the site is down | after its restart |
| --- | --- | --- | --- |
| 30% | 4 | 100% | 99.3 to 99.6% over 10 s |
| 40% | 4 | 100% | 97.9 to 98.7% over 10 s |
| 80% | 1 | 84 to 93% | 48 to 59% for five seconds, with 7,400 refusals |

**Cause,** in part. At 30 and 40% there were at most three refusals, and every late transaction had lost two to ten conflicts. The likely reason is the
handover: it takes 4 s, each transfer stalls its shard, and with leaders in two sites marks last a round trip longer. The retries then add load.
The real runs were not profiled.

**Test.** `RecoveryUnderLoadTest.staysOnTimeWhileTheLeaderSiteReturns` is expected to fail. Its control leaves the site down, and passes.
