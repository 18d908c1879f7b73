# H50: idle gateways never became ready after `cluster found`

**Found by** a model tester of the core (`core/gateways_never_ready`).

**Symptom.** With a gateway in each site and a founding over 5 s after the start, every gateway stayed at "synchronizing with cluster time".

**Cause.** Only pings carry cluster time, and an idle gateway pinged only other gateways.

**Fix.** Since the fixes of [H31](h31-failed-link.md) and [H26](h26-readiness.md), a node that sends heartbeats to its site's replica of the
metadata group also pings it, and a gateway pings the first hops to a sample of the leaders.

**Test.** `ReadinessTest.idleNodesGetClusterTimeAfterALateFounding`, seen failing with both disabled.

**Cost.** The pings of those two fixes, which were not measured separately.
