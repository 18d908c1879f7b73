# H73: table updates that change nothing starve other changes of the map

**Found by** the model tester of [L17's repairs](bug-l17-stale-map-changes.md) (`noop_time_to_live_calls_starve_changes`). **Open.**

**Symptom.** At 50 identical `UpdateTimeToLive` calls per second, 139 of 288 calls at the distant site got status 500, and a key revocation took 14.7 s.

**Cause.** L17's fix records each call in the map, so all loops compete for its conditional write.

**Not undone.** Without the record, a delayed attempt could enable expiry after it was disabled, which loses items. Sending all changes through one loop was not tried.

**Test.** `DelayedTableRequestTest.writesNoMapForAnUpdateThatChangesNothing` is expected to fail.
