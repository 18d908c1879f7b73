# H73: table updates that change nothing starved other changes of the map (partly fixed)

**Found by** the model tester of [L17's repairs](l17-stale-map-changes.md) (`noop_time_to_live_calls_starve_changes`).

**Symptom.** At 50 identical `UpdateTimeToLive` calls per second, 139 of 288 calls at the distant site got status 500, and a key revocation took 14.7 s.

**Cause.** L17's fix records each call in the map. A loop batches its own calls, but the loops compete for the conditional write, and those near the leader win.
Without the record, a delayed attempt could enable expiry after it was disabled, which loses items.

**Fix.** While over 20 recorded calls are dated within 2 s, a write that only records calls starts in the first 200 ms of a second of cluster time, or in
the first 700 ms once it has waited for 1.5 s. The rest is left to changes. What is recorded, and when a call is answered relative to that, is unchanged.

Simulated for 20 s at 50 calls per second, with ten key creations at the distant site:

| loops | failed creations | slowest creation | calls with status 500, of 1,000 |
| --- | --- | --- | --- |
| 10, before | 8 | 4.5 s | 121 |
| 10, after | 0 | 0.4 s | 0 |
| 33, before | 7 | 4.3 s | 266 |
| 33, after | 0 | 0.7 s | 117 |

Six real nodes answered all of 750 such calls at that rate, and created each of seven keys within 0.9 s.

**Failed attempts.** One window for all recording writes made calls fail at 20 per second. No limit for overdue writes starved the changes again at 33 loops.
So did a threshold of 40 calls, at 20 per second.

**Rejected on paper.** Adding the records to a set in the map's item would need no new version, and so no competition. But each write of the map would then be an
update expression, whose result is limited to 400 KB, and a large cluster's map exceeds that. Changes are functions, so they cannot be sent to one loop.

**Tests.** `MapContentionTest.changesTheMapDuringFrequentCalls` fails without the fix. `answersFrequentCallsAtEveryLoopOfALargerCluster` is expected to fail. It replaces
`writesNoMapForAnUpdateThatChangesNothing`, which demanded one particular fix.

**Cost.** Frequent calls that change nothing wait. At 10 per second the slowest took 3.5 s instead of 1.1 s. At 20 per second and 33 loops, 17 of 400 failed instead of 13.

**Limits,** found by the model tester of the fix (`map_call_rates`). The rate is measured by the clients' dates. With 12 clocks 5 s apart, 165 and 161 of 750 calls failed at
50 per second, against none with one clock and 102 before the fix. With the profile `far`, 3 of 120 failed at 8 per second, and none before the fix. The fix stays, because
no key change of 30 failed there, against 7 of 16.
