# H73: table updates that change nothing starved other changes of the map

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

## One writer (0.4.0)

**Fix.** Each change is a typed `MapCommand`, which the metadata group's leader evaluates. All waiting commands share one write, so no loops compete, and the recording windows are deleted.
The write stays conditional on the version, which makes a deposed leader harmless. That also saves the read before it, unless the commands change nothing.

A gateway retransmits a command across failovers. The map records each client request's id and result for 10 s, which exceeds the age at which a write is stale.
A reply has only the sections that its gateway lacks. The executed calls and the deletions have their own sections, so a recorded call does not send the tables again.

`MapContentionTest`, in simulated time, for 8 s with one key creation per second at the distant site:

| loops | calls per second | status 500, before and after | p50 in ms | slowest call in ms | slowest creation in ms |
| --- | --- | --- | --- | --- | --- |
| 10 | 3 | 0, 0 | 171, 167 | 338, 232 | 341, 105 |
| 10 | 100 | 0, 0 | 921, 179 | 2,362, 274 | 698, 139 |
| 33 | 50 | 45 of 400, 0 | 1,524, 194 | 4,392, 278 | 773, 137 |

The gains of the single writer and of the saved read were not measured separately.

**Rejected on paper.** A control message to the leader has no fallback route or redirect. Sending a command at most once would answer every change during a failover with status 500.
The ledger cannot deduplicate the commands, because a batch has one record.

**A wrong guess.** The read seemed redundant, but its round trip had also placed a table's activation after the stamps of simultaneous requests.
Three cases of `DelayedTableRequestTest` failed without it. The activation is now stamped 50 ms ahead.

**Tests.** `answersFrequentCallsAtEveryLoopOfALargerCluster` passes. `MapCommandTest` retransmits a command to a new leader, and after a later change.

**Limits.** The leader still logs the whole map for each batch, and a strong read such as that of `DescribeTable` still transfers all of it.
The leader's loop compresses the map once more for each command that can enlarge it.
