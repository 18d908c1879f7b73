# X16: a key that 0.2.0 had revoked worked after the upgrade

**Found by** the model tester of the operator's tools (`operator/key_revoked_before_upgrade`).

**Symptom.** The key read and wrote through a node that had been down during the revocation, until that node received the map.

**Cause.** Shards refuse requests of old maps only after a revocation has told them to (X2), which earlier releases did not do.

**Fix.** A node whose map an earlier release wrote reads the map from the metadata group before its first request for items.
It passes that map to peers in its stored format, so that they do the same.

**Rejected.** One fence by the controller after the upgrade. Requests could precede it.

**Tests.** `Http1Test.refusesKeyThatAnEarlierReleaseRevoked` and `RevokedKeyTest.distrustsMapOfAnEarlierReleaseUntilItIsRefreshed`.

**Cost.** Until the map first changes after the upgrade, a restarted node serves items only once it has reached the metadata group.
