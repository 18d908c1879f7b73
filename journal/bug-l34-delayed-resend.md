# L34: a resend within ten minutes applied twice if the node read it late

**Found by** the model tester for the core (`core/delayed_resend_applies_twice`). **Partly fixed.**

| trigger | cause | state |
| --- | --- | --- |
| The resend waits in a socket under backpressure | It was stamped when it was read | Fixed by the [connection stamps](bug-l15-stale-stamps.md) |
| Its body follows its headers by 19 s | The retention margin of 15 s was below the transfer timeout of 20 s | Fixed: outcomes are kept for 635 s |
| The network delays it | Its signature is valid for 300 s | Open if it arrives over 635 s after the outcome |

**Tests.** `ArrivalStampTest.refusesRequestThatWaitedInSocket`, and `DelayedResendTest`, whose first case failed with 615 s. Its second
case is expected to fail.

**Script.** None of 24 writes applies twice. Its packet loss passes only because it lasts 22 s.

**The open case.** Only `X-Amz-Date` shows a delay before arrival. Refusing a signature older than the margin would refuse clients whose
clocks lag within the documented five minutes. A retention of 915 s would fix it for synchronized clocks. That was not attempted, for lack
of time: it needs 44% more ledger memory, new sizing, and longer waits in every test that relies on an expiry after 11 or 12 minutes.

**Cost.** The ledger needs 3.3% more memory at the same rate.
