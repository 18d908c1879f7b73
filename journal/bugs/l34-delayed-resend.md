# L34: a resend within ten minutes applied twice if the node read it late

**Found by** the model tester for the core (`core/delayed_resend_applies_twice`). **Fixed, except where both a client's and a node's clock are wrong.** The last two sections replace the rule and the check of release 0.3.0, which come first.

| trigger | cause | state |
| --- | --- | --- |
| The resend waits in a socket under backpressure | It was stamped when it was read | Fixed by the [connection stamps](l15-stale-stamps.md) |
| Its body follows its headers by 19 s | The retention margin of 15 s was below the transfer timeout of 20 s | Fixed: outcomes are kept for 635 s |
| The network delays it | Its signature is valid for 300 s | Fixed: an expired record answers a request that left in time |

**The rule.** A record stores its request's `X-Amz-Date`, and stays for a second 635 s. It then answers a request that is dated under 635 s after
the first, or whose connection shows a delay (`DelayEstimator`). Any other request reuses the token, as before. No node's wall clock is compared.
Records of earlier releases have no date, and answer every client for both periods.

**Rejected on paper.**

- A longer retention alone replays a token that is really reused. Refusing old signatures refuses clients whose clocks lag.
- A compact record cannot replay the outcome, and an SDK answers a refusal with a newly dated request, which would apply.
- Refusing every date near that of a discarded record needs no wall clock at all, but one clock jump would stop all writes for its length.
- A connection's highest clock offset misjudges every lagging client that shares a proxy's connection.

**What no node can decide.** Host A sends a token at 0 s with the date 0. In one execution host B, whose clock is 100 s ahead, resends it at 599 s,
and a proxy holds that for 100 s. In the other, A reuses the token at 699 s through that proxy. The node gets the same bytes at the same time, and
must replay the first and apply the second.

**A lagging node.** Once a record is discarded, its resend is identical to a new token from a client whose clock lags as much as the node's. The node now
refuses both with 503: probes carry their sender's wall time, and a write may be dated at most 360 s before both other sites' clocks. One wrong clock
therefore stops no correct client, and a lost site's last reading stays in use. The case remains while a node has had no probe from one site since its
start, for about a second after a suspension, or if a second site's clock lags too. A refusal by one reading was rejected, since one wrong clock
would then stop correct clients during a site outage. The first attempt polled the clocks from every loop. At 10 s that exceeded the control traffic bound of
`LargeClusterTest`, and at 30 s its messages changed the schedules of five seeded tests, which then failed.

`appliesOnceIfALaggingNodeAcceptsAResendAfterItsRecordWasDiscarded` had no lagging clock and bypassed the signature check. It now sends signed requests to a
node whose clock is set back, with the same delay, and applied them twice without the fix. `acceptsWritesWhileTheClockOfOneOtherSiteIsAhead` covers the
availability. Both are simulated; no real node's clock was changed.

**After a restore.** A delayed resend could outlast the wait of 11 minutes, and apply again in the new cluster. A restored table first refused writes that were dated before its publication,
but that depended on two wall clocks. The [wait](l8-token-wait-wall-clocks.md#the-wait) now covers the delay.

**Tests.** `ArrivalStampTest`, `DelayEstimatorTest`, `TokenLedgerTest` and `DelayedResendTest`, whose cases with a delay in the network fail without the rule.
`appliesOnceIfAProxyDelaysTheResendOfAnotherHost` was expected to fail.

`SuspensionTest.refusesHttpRequestThatWasSentBeforeTheResume` now suspends for 22 minutes instead of 12, after which the record would answer the request.

The model tester of this fix found two more cases. A connection that health checks had kept open counted its whole age as delay, so a reuse was
replayed; that is fixed (`ArrivalStampTest.countsNoDelayBeforeAnUnsignedRequest`). A `CancelTransaction` after the expiry hid the commit's record, so a
delayed resend was cancelled. The ledger's index now keeps a record that had expired before its successor, and a submit that meets a revocation looks behind it.
No stored format changes. `replaysACommitToADelayedResendAfterALateCancellation` was an expected failure.

**Scripts.** `clients/delayed_resend_applies_twice` and `core/delayed_resend_applies_twice` pass.

**Cost.** A token takes 64 bytes for 1,270 s, instead of 56 bytes for 615 s in 0.2.0: 2.4 times the memory. Returned items occupy their disk budget twice as
long, and a full ledger throttles twice as long. A client whose clock lags two sites by over six minutes cannot write at the third, also if its SDK has
adopted that node's clock. A probe has 8 more bytes.

**A site's clock** was at first that of its last probe, so one wrong clock in each of two sites stopped half of the third's writes (`two_wrong_clocks_stop_healthy_nodes`, by the
model tester of that check). It then became the lower median. `followsNoMinorityOfASitesClocks` failed before, and the script passes. A stopped site's last readings still count.

## Two gaps of that check

**Found by** the model tester of those repairs.

| gap | fix | test, which failed before |
| --- | --- | --- |
| With two nodes per site, one lagging node was its site's median, so one in each of two sites let 16 of 16 resends apply twice | One lower median of both other sites' readings, with equal weight for each site | `appliesOnceIfOneNodeInEachOfTwoSitesLags` |
| After a pause of 20 s, the probes that had waited in the sockets lowered the readings, and a write dated 370 s back was accepted | A probe that is over 2 s old in cluster time replaces no reading | `FailureDetectorTest.keepsTheWallReadingDespiteProbesThatWaitedDuringOwnPause` |

On six real nodes, of which two in different sites lagged by 370 s, both refused writes with their own date, and the others accepted current ones.
One was then paused for 20 s, and refused all 212 writes of the next 5 s.

**Cost.** A site whose clocks are all ahead stops another site's writes together with one such clock in the third. Before, that took a majority there.

**Open in 0.3.0.** A lagging node beside a lagging site sees what a correct node sees beside one site that is ahead, and must serve (`appliesOnceIfANodeAndAnotherSiteLag`).
A node has no true reading of a site that has been down since its start or suspension (`readsTheClockOfASiteThatFailedDuringARestart` and `…ASuspension`).
All three were expected to fail.

## Never apply a token whose record exists

A refusal that names the outcome is true in both undecidable executions, whereas a replay would drop a real reuse. That deletes `DelayEstimator`. A cancellation now reports an
expired commit instead of hiding it, which deletes `findOldestEntry`. The cost is that a token is reusable after 22 minutes instead of 11.

`appliesOnceIfAProxyDelaysTheResendOfAnotherHost` passes, and includes the case that only the connection showed. The tests of a reuse after 650 s and of a late cancellation assert the new answers.

## The date floor

A shard discards a record only together with raising its floor to the record's date plus 635 s, and refuses unknown tokens below the floor. Safety then depends on no node's clock.
The sites' median clock only limits how far the floor may rise, so that it refuses no valid signature.

| question | options | choice and reason |
| --- | --- | --- |
| What is refused | all dates below the logged median less 300 s; only those that a discarded record requires | The second. A short jump of two sites' clocks then stops no write and needs no reset, unless it exceeds the 12 days that a record's date can represent |
| A record that is dated far ahead | keep it; move it to the tail; refuse its request | Refuse it beyond ten minutes. Records leave in order, so one client that adopts one node's wrong clock would fill the ledger |
| When the limit is logged | periodically; on demand | On demand, which is every few minutes in a busy shard |
| The source of wall times | polls, as for item expiry; probes | Probes, which cost no message. Item expiry now reads them too, and the polls are deleted |
| Lowering the floor | automatically; by the operator | By the operator. Clocks that were ahead and are corrected look like correct clocks that step back |

At first the lower median also bounded the dates. A node that restarted during a site outage then followed a lagging second site, and refused 16 of 20 correct transactions on real nodes.
The upper median now bounds them (`acceptsWritesIfOnlyALaggingSiteIsKnownAfterARestart`). Records stay while the two sites disagree.

None of the table's alternatives was built. Changes of tables, keys and nodes have no ledger record, so the gateway keeps the check of [L63](l63-lagging-node-repeats-change.md) for them, against the same median.

**Tests.** `appliesOnceIfANodeAndAnotherSiteLag` passes. The three tests of a node's readings are replaced by resends: after a pause, after a restart, and with all nodes lagging.
The suspension has no such test of its own, because a shard did not serve while one replica had been suspended and another site was down. Others cover a restart of all nodes, both outcomes of a reset and a date that is ahead.
The simulator's check that all ledgers become empty failed in 22 of 800 seeds, since its window of 7 s is far below the limit's lag. It now advances the wall clocks first; its timeout is unchanged.

**Open.** A resend from a clock that is ahead, at a node that lags, is identical to a new token with that date. No floor covers the records that a release before 0.4.0 has discarded.
