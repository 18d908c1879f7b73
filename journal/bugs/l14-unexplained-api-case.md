# L14: one API case failed once in 15 runs

**Found by.** The [promise check](../promise-check.md). Its output was truncated, so the original failure cannot be identified. The nodes had
loop stalls of up to 717 ms.

**Experiment.** The 21 current cases ran 15 times on three nodes. Every 0.1 to 1.5 s, one, two or all three nodes were stopped for 700 ms.
Nine of the 315 cases failed:

| count | response |
| --- | --- |
| 7 | 500, outcome unknown, for a plain write |
| 1 | 503, no majority, for `GetItem` |
| 1 | `TransactionInProgressException` |

No case got a wrong value or a wrong final error. With a stall every 2 to 4 s, 105 of 105 cases passed.

**Probable cause.** The cases never retry, and their plain writes have no invocation id, so a gateway cannot resend them after the election that a
stall causes. All three responses are documented, and SDKs retry them.

**Fix and test.** None, since no defect showed.
