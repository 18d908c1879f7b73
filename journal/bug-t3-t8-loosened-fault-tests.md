# T3 to T8: fault tests that had been loosened

**Found by** a review of the history. The stricter forms were run again, except where noted. The server was not changed.

## T3: slower shedding and weights (03c03de). Partly restored

Restored in `LoadBalancingTest`: no node is overloaded for 180 s after shedding, the map is stable after the weights have changed, and a site's
only node sheds within 3 s and gets its leaders back. The old count of half of the leaders was not restored, since a starved node now sheds all.

Five stricter forms fail, and are expected failures:

- `SlowNodeTest`: a slow node that refuses nothing sheds within 6 s.
- `LoadBalancingTest`: a node with half of its CPU sheds within 3 s, and its leaders return to their site within three minutes. Weights even out
  unequal CPUs, and a small disk, within two minutes.

That commit slowed both mechanisms on purpose, because they followed the noise of shared hosts.

## T4: map changes under starvation, and the 9 s isolation (88a7727). Partly restored

`SlowNodeTest.mapStaysWhileLeadingMakesTheMachinesSlow` allows no map change, sees two, and is an expected failure. Of 20 other schedules, 17 changed the map,
at most three times in a round. One also changed the site order, so it fails the looser test too.

`scripts/benchmark-failover` again isolates for 9 s in the last run of each kind. One run of each, with six nodes on three shared cores at 300/s, passed
the audit. The leaders were back after 9.3 and 7.3 s, without errors at the return. It was not run at full load.

## T5: a conflict up to 600 ms after its writer (5763475). Open

`HandoverConflictTest` gives each key one writer, which waits 201 ms after each answer. With round trips of 116 to 156 ms and reordered messages, 10 to 40 writes were
cancelled while the leaders returned, in each of 12 schedules. That is an expected failure. With stable leaders none was, in six schedules.
Without reordering, one of 12 schedules had one conflict at twice the standard round trips, and none of six had any at the standard ones.
The random seeds keep their allowance.

A first version reordered messages before the return too. The leaders then often stayed in the second site for over 80 s, against 3 to 6 s without
reordering, and the test failed for that reason instead. That was not traced. The test now accepts only its count of conflicts as the expected failure.

## T6: 240 s more after a memory snapshot (c25a41e). Restored

The extra time is deleted. Without it, 313 seeds of the exempted kind passed, each with a forced memory snapshot. The seed that first failed is not recorded.
A catch-up window of 1 to 3 KiB can still need over 60 s: seed 300555 did on an earlier commit, with round trips that the exemption never covered.
Three later seeds [failed too](bug-t6-catch-up-timeouts.md).

## T7: easier mutations (24e8757). Three of four restored

`MutationTest` again runs `NO_ABANDON_AFTER_NOTICE`, `SHARED_MARKS_EXCLUDE_WRITES` and `READ_WAITS_FOR_MARK`, which failed at seeds 8, 30 and 17.
`FOLLOWER_WAITS_FOR_SYNC` survived 1,000 seeds. The new `SyncOverlapTest.commitsNowhereUntilAFollowerHasSynced` fails with that mutation, and passes without it.
There is no expected failure for the seeds, which take three minutes and could detect it by chance after any change.

## T8: handovers, the generator and the README. Partly open

- A handover does not end within the former 2.7 s (441ff9d). `ElectionTest.transfersAllBusyShardsInUnderThreeSeconds` is an expected failure.
- The two changes of the generator got a second reader, and stay. Their old forms were not run. d961d69 delays only the audit's own cancellations, and still settles
  every token. With 164417c, a failed connection no longer fails the requests that wait for others, and those keep their timeouts. Both lighten the load after
  a fault, so figures from before and after them are not comparable.
- The README's failover times now cover all 65 failover runs of 0.2.0. Two of the eleven that it had left out took over 1 s.
