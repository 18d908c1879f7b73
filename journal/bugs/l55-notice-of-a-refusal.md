# L55: an applied write was reported as throttled

**Found by** the simulator, with seed 2,406,440, as a violation of strict serializability.

**Cause.** A gateway resent a write whose result still awaited its commit. The leader lacked the memory to repeat that result, and sent its refusal also as a notice.
[The check](l16-refused-write-applies.md) for an earlier transmission covered only replies, so the client was told that nothing had applied.

**Fix.** A gateway ignores the notice of a refusal.

**Test.** `RefusedReplayTest` fails without the fix.

**Cost.** Such a refusal reaches a client in another site with the reply, up to a round trip later.
