# T3 to T8: fault tests that had been loosened

**Found by** a review of the history. The stricter forms were run again, except where noted.

## T3: slower shedding and weights (03c03de). Restored

Restored in `LoadBalancingTest`: no node is overloaded for 180 s after shedding, the map is stable after the weights have changed, and a site's
only node sheds within 3 s and gets its leaders back. The old count of half of the leaders was not restored, since a starved node now sheds all.

Five stricter forms failed, and now pass:

- `SlowNodeTest`: a slow node that refuses nothing sheds within 6 s.
- `LoadBalancingTest`: a node with half of its CPU sheds within 3 s, and its leaders return to their site within three minutes. Weights even out
  unequal CPUs, and a small disk, within two minutes.

That commit slowed both mechanisms on purpose, because they followed the noise of shared hosts. The fixes keep those reasons:

- Queueing is tolerated for 15 s only on a loop that runs for over half of the time, as in a load step. Any other slow node sheds all leaders after 2.5 s, and a starved one after 1.75 s.
- Weights need one minute of evidence, which is twice the observed noise, and then go to their final values in one step. The moves are paced instead of the weights, so the
  rebalancer sees the whole change and adds few peers.
- Weights compared busy time, which includes the time that the host withholds, and so never falls for a starved node. They now compare utilization, and such a node takes back the leaders that fit.

**Cost.** An imbalance that lasts between one and five minutes now moves replicas. Nothing was measured on real machines.

## T4: map changes under starvation, and the 9 s isolation (88a7727). Fixed, with a replaced test

`SlowNodeTest.mapStaysWhileLeadingMakesTheMachinesSlow` allowed no map change. Of 20 other schedules, 17 changed the map, and one the site order. There were two causes in the server:

- A node shed its leaders when it was just above the threshold of saturation and the others just below, as with iterations of up to 44 and 20 ms. It must now lag four times as much.
- A sudden stall caused a failover before any shedding, and the lagging follower then counted as missing, which swapped the sites. Nodes that send heartbeats but lag no longer count.
  `siteOrderStaysAfterTheFailoverOfAStarvedNode` failed on 20 of 20 seeds without that, and on none with it. `siteOrderStaysWhileLeadingMakesTheMachinesSlow` failed on 4 of 210, and now on 0 of 300.
  The cost is that leaders stay in two sites while such a node lags, as after shedding.

The strict test itself predates shedding. It drew rounds in which one leader is 20 times slower than the other, where [keeping its leaders](h10-starved-node.md) makes most transactions late.
Two tests replace it. `mapStaysWhileLeadingMakesTheMachinesAboutEquallySlow` allows no change while the leaders differ twofold, over the same range, and failed on the old code.
`leadersLeaveANodeThatIsFarSlowerThanOtherSlowNodes` requires the shedding.

Three attempts to pass the strict form were not kept. Without them, 5 of 20 schedules leave the map unchanged.

- With a factor of 16 instead of 4, 12 of 20 do.
- If leaders move only while the other nodes lag by at most 4 ms, all 20 do, but `leadersLeaveANodeThatIsFarSlowerThanOtherSlowNodes` fails. Its iterations of up to 300 and 15 ms are within the range
  that the strict form draws, so the two tests demand opposite results. Under a load of 1,000/s in that case, 27% were on time instead of 69%.
- If, in addition, an overloaded loop hands over its leaders by itself, both tests pass, since the map does not record that. The leaders still leave, and four other tests of `SlowNodeTest` fail:
  elections start when a whole site or every machine is slow, and returns lose their backoff.

`scripts/benchmark-failover` again isolates for 9 s in the last run of each kind. One run of each, with six nodes on three shared cores at 300/s, passed
the audit. The leaders were back after 9.3 and 7.3 s, without errors at the return. It was not run at full load.

## T5: a conflict up to 600 ms after its writer (5763475). Restored

`HandoverConflictTest` gives each key one writer, which waits 201 ms after each answer. With round trips of 116 to 156 ms and reordered messages, 10 to 40 writes were
cancelled while the leaders returned, in each of 12 schedules. With stable leaders none was, in six schedules.
Without reordering, one of 12 schedules had one conflict at twice the standard round trips, and none of six had any at the standard ones.
Since participants [ask the coordinator](l25-false-conflicts.md#asking-the-coordinator), none of 40 schedules has a conflict, and the random seeds again allow 200 ms.
Release 0.4.0 [shortened that wait](l25-false-conflicts.md#one-query), so these conflicts occur again.

A first version reordered messages before the return too. The leaders then often stayed in the second site for over 80 s, against 3 to 6 s without
reordering, and the test failed for that reason instead. That was not traced.

## T6: 240 s more after a memory snapshot (c25a41e). Restored

The extra time is deleted. Without it, 313 seeds of the exempted kind passed, each with a forced memory snapshot. The seed that first failed is not recorded.
A catch-up window of 1 to 3 KiB can still need over 60 s: seed 300555 did on an earlier commit, with round trips that the exemption never covered.
Three later seeds [failed too](t6-catch-up-timeouts.md).

## T7: easier mutations (24e8757). Restored

`MutationTest` again runs `NO_ABANDON_AFTER_NOTICE`, `SHARED_MARKS_EXCLUDE_WRITES` and `READ_WAITS_FOR_MARK`, which failed at seeds 8, 30 and 17.
`FOLLOWER_WAITS_FOR_SYNC` first survived 1,000 seeds, and got `SyncOverlapTest.commitsNowhereUntilAFollowerHasSynced`. With the new fault `QUORUM_SWITCH`
it failed at seeds 39 and 5 on two commits, so `MutationTest` runs it too.

## T8: handovers, the generator and the README. Restored

- A handover again takes 2 s, and `ElectionTest.transfersAllBusyShardsInUnderThreeSeconds` passes. The 4 s of 441ff9d came with slower resends and a slower pace under lag, which both stay.
  At the return of a site in the simulator, 97.2 to 98.5% of transactions were on time in eight seeds, against 96.8 to 97.9% with 4 s. It was not measured at full load.
- The two changes of the generator got a second reader, and stay. Their old forms were not run. d961d69 delays only the audit's own cancellations, and still settles
  every token. With 164417c, a failed connection no longer fails the requests that wait for others, and those keep their timeouts. Both lighten the load after
  a fault, so figures from before and after them are not comparable.
- The README's failover times now cover all 65 failover runs of 0.2.0. Two of the eleven that it had left out took over 1 s.

A second reader found the two tests that replaced T4's strict form justified, but less strict. That form therefore stays, as an expected failure.

## Changes after 0.2.0

A model that had made none of these changes read each one.

| change | verdict |
| --- | --- |
| `RecoveryTest.ignoresVotesThatWereRequestedBeforeTheDiskLoss` waits one more round trip (28c27a2) | As strict. The wait belongs to the setup, whose result is asserted, and the assertions about the delayed votes are unchanged |
| Three tests expect status 500 instead of "in progress", and the retry loops of `NodeTest` and `UpgradeTest` accept both ([L43](l43-in-progress-after-outcome.md)) | As strict: each expects one exact answer, or the exact final outcome, and `InProgressClusterTest` still requires "in progress". The promise is weaker, which docs/applications/guarantees.md did not say |
| `RecordingClient` records `TABLE_DELETED` as unknown ([H75](h75-replay-without-outcome.md)) | Too wide. Only a transaction's replay needs it, but it also excused an applied plain write or revocation. It now covers transactions alone |
| The last liveness check resends its token ([H70](h70-liveness-check-conflicts.md)) | As strict. The old client broke the documented retry rule. One timeout of 60 s still covers all tokens |
| `MemorySnapshotFault` postpones some snapshots ([L3](l3-memory-snapshot.md)) | As strict within the fault model. It excludes only the state in which the simulated crash loses an entry that the restored process commits |
| `HandoverConflictTest` and four cases of `FalseConflictTest` no longer expect a writer to outlast a lost or late `Resolve` ([L25](l25-false-conflicts.md)) | Weaker about harmless conflicts, because the wait that they asserted was removed on purpose. They now bound those conflicts to 600 ms around a leader change, and a loser's wait to 160 ms and one query |
| `SlowLinkTest` lets clock stamps bypass its queue ([H55](h55-catch-up-on-a-slow-link.md)) | Follows the product, which now sends them on the probe connection |
| `ProgressTest` tries its write at 44 offsets | Stricter |
| The quiescence check and `LargeOutcomeTest` ignore an entry that only advances the timestamp | As strict for every other entry. Idle logs now grow |
| `CounterWorkload` and `ExpiryWorkload` accept `DuplicateRequestException` | The outcome that it names is audited like a reply. `CounterWorkload` does not check that the error was due |
| `SeedRunner` advances the wall clocks by a day before it requires an empty ledger | Weaker: a record now stays until the wall clocks have passed its date |
| `TokenLedgerTest` allows 72 bytes for an unsigned token, a removal 10 s later and 20 steps for a resize | Weaker limits on cost, which now include the index. The retention checks are unchanged |
| `DelayedResendTest` loses three tests of clock readings | Their mechanism is gone. Resend tests replace two; the one with a suspension has no replacement |
| T4's expected failure runs five times as many rounds | Stricter |
| The simulator's operator starts a destroyed partner of a [pinned quorum](../pinned-quorums.md) on an empty disk | Weaker, as the product now is: those shards serve again only then |
