# H3: a returning node causes errors

**Found by** `scripts/benchmark-failover`, with up to 540,641 errors at 80% of full load, and 1.2 million on shared cores. **Open.**

**Reproduced** in the simulator, with two nodes per site and transactions of 25 items. The leader site is killed, and restarted after 5 s.

| load | seeds | within 1 s while the site is down | after its restart |
| --- | --- | --- | --- |
| 30% | 4 | 100% | 99.3 to 99.6% over 10 s |
| 40% | 4 | 100% | 97.9 to 98.7% over 10 s |
| 80% | 1 | 84 to 93% | 48 to 59% for five seconds, with 7,400 refusals |

**Cause,** in part. At 30 and 40% there were at most three refusals, and every late transaction had lost two to ten conflicts. The likely reason is the
handover: it takes 4 s, each transfer stalls its shard, and with leaders in two sites marks last a round trip longer. The retries then add load.
The real runs were not profiled.

**Attempts,** in the simulator. Every late transaction arrived during the handover, which now takes 2 s. A wide transaction nearly always needs a shard that is being
transferred, and holds its other marks meanwhile. Spacing the transfers thus prolongs the conflicts, as does the drain, in which the leader rejects each `Prepare`.
The cells count the late transactions in the 10 s after the restart, with one figure per run.

| handover | drain | 25 items, 400/s | 25 items, 800/s | 2 items, 10,000/s |
| --- | --- | --- | --- | --- |
| 2 s (current) | 100 ms | 107 | 882 | 2 |
| 2 s, and resends after 20 ms | 100 ms | 85 | | |
| 6 s | 100 ms | 37 | | |
| 1 s | 100 ms | 32, 22, 21 | | |
| 50 ms | 100 ms | 0, 0, 0 | 6 | 36, with 552 refusals |
| 2 s | none | 10 | 531 | |
| 1 s | none | 5, 8, 5 | 275 | |
| 0.5 s | none | 0, 0, 0, 0 | 42 | 0 |
| 50 ms | none | | 1 | 0 |

A handover of 0.5 s (`TransferPacer`) without a drain (`LeaderTransfer`) passed this bug's test, the tests of `wold.raft`, those of overload and slow nodes, and 300 simulator seeds.
It is not in the product: it came too late for the full test suite, and on real machines a faster handover
[seemed to cause errors](node-return.md#a-handover-accelerated-itself), so it needs `scripts/benchmark-failover` on an idle machine. The handover of 8 s under lag was not varied.

**Test.** `RecoveryUnderLoadTest.staysOnTimeWhileTheLeaderSiteReturns` is expected to fail. Its control leaves the site down, and passes.
