# L25: conflicts without an overlapping writer, and false size errors

Found by the model testers of the commit protocol, of the leads and of the clients. There were four causes.

**A write after the client's own commit** (`commit/self_conflict`: up to 12% conflicts at site b).
- **Cause.** The reply, above all one from a notice, does not wait for `Resolve`, which the next write can overtake.
- **First fix,** [since replaced](#asking-the-coordinator). `ResolutionWaits` delayed a write whose only conflicts are with votes that may have been reported.
- **Rejected.** Replying after `Resolve` costs every commit a round trip. A gateway that remembers its notices misses a client that changes nodes.
- **Failed attempt.** Waiting for any tentatively reported vote let truly overlapping writers of a hot item wait (`LastAgentTest`). `Prepare` now says whether a notice is possible.
- **Cost.** A loser that arrives in the second half of a hold can be answered up to 100 ms later, and may then commit in sequence.
- **Left open.** If `Resolve` is over 100 ms late, as after its loss or a failover, the write conflicts. So it does on a hot item for which other writers hold retry slots.
  A participant cannot tell a late `Resolve` from a coordinator that has crashed before its decision, for which writers must not wait.

**A resend against its own attempt** (`clients/resend_conflicts_with_own_attempt`: 32 of 83,359 tokens under pauses).
- **Cause.** `Prepare` names only the last abandoned attempt, and none if the failover lost `Begin`.
- **Fix.** The participant casts no vote while a conflicting mark has the same coordinator shard, an earlier term or attempt, and the same `writerId`.
  An inherited vote has no `writerId`, and matches any. Releasing the mark would be unsafe, because equal payloads can have different tokens.
- **Cost.** One resend interval for such a token.

**A burst of reads** (`leads/read_burst_reports_conflict`).
- **Cause.** An evicted first pass failed like a written one, and its next round evicted another. A refused second pass or a new leader also counted as a write.
- **Fix.** Eviction is throttling, a refusal is passed on, and a new leader causes another round.
- **Cost.** Such a burst is mostly refused: on three shared cores, the script had 9,204 results, 48,240 throttled reads and 14,556 with 503.

**The read limit** (`commit/read_limit_counts_pending`).
- **Cause.** It summed the larger version of each item.
- **Fix.** A round may collect 8 MB, the states before and after the pending writes, and the limit applies to the validated result.
- **Cost.** A read of 4 to 8 MB is refused only after its items were collected.

**Tests.** `FalseConflictTest`, `NodeLimitTest.throttlesReadsBeyondTheLimitOfFirstPassesWithoutAConflict` and
`LargeItemTest.excludesReplacedValuesFromTheReadLimit` fail on the old code.

The model tester of this fix found that with `leader_sites = 2` writers waited for undecided transactions, in 52 of 81 pairs, which the no-wait rule forbids.
The wait was then disabled while two sites had leaders.

## Asking the coordinator

A timer cannot tell a late `Resolve` from an undecided transaction, but the coordinator can, or the gateway after a notice.
`OutcomeQueries` [asks them](../../docs/contributors/protocol.md#marks-that-outlast-the-reply), and has no exception for hot items or two leader sites.
The answers that resolve a vote are those of an orphan query and of an early release, so no safety rule changed. It also fixes T5.

**Failed attempt.** The first version asked whenever the holder could have been reported by the write's *arrival*. A query between sites takes as long as the
holder needs to finish, so both committed in 45 of the 100 pairs of `check-history/overlapping_writer_waits`. The bound now uses the latest time at which the write can have been *sent*.

**Scripts.** `commit/self_conflict` passes. `check-history/overlapping_writer_waits` allows 10% of pairs to commit both, but in one of eight the second transaction reaches
the item by way of the other site, after the first has ended. It reported 12 of 100 and 45 of 399 pairs; release 0.2.0, which never waits, had 6 of 100 and 54 of 400.
A copy whose second write is an `UpdateItem`, which has no such detour, had 0 of 100.

**Tests.** In `FalseConflictTest`, these failed with the first fix: the writes after a lost `Commit`, of a hot item, and behind a `Commit` from another site; and
the rejections before a notice or a vote can have arrived, and while a notice cannot be confirmed.

**Cost.** Two or three small messages for a conflict with an old mark. The loser is answered a round trip later: within the site, or to the holder's gateway if that is
waiting for replication. While a coordinator is silent but not suspected, or is recovering, it is up to 700 ms. In `HotItemLoad` (one seed, 20 s), the share within 1 s
stayed at 100%, rose from 99.2 to 99.9% with slow in-site messages, and fell from 98.1 to 97.8% with a dead leader.

A delayed copy of a finished attempt's `Prepare` marks its items again. The decided watermark shows that, so such a mark is queried too (`appliesWriteAfterADelayedCopyOfThePreviousPrepare`).

## One query

The brief rejects a loser immediately, but release 0.3.0 repeated the query every 50 ms for 700 ms. A writer now gets one round of queries, which time out after 100 ms plus the round trip
to the coordinator. That covers a coordinator's round trip to a gateway in any site. After a timeout, the vote's later writers are rejected without a query.

**Test.** In `FalseConflictTest.rejectsWriterAfterOneUnansweredQuery`, which a later fix replaced, the cancellation took 820 ms for a transaction and 750 ms for a plain write. Both now take under 160 ms, including their replication.

**Cost.** A new coordinator's recovery takes longer than the timeout. In `HandoverConflictTest`, with 300 writers and round trips of 116 to 156 ms, 24 writes conflicted while the leaders returned, against none.

**Failed attempt.** A deposed leader that forwards `Resolve` to its successor left 21 of those 24. A trace showed that most queries had met an attempt in recovery, so the forwarding was not kept.
A transfer that first waits for its attempts would avoid them, but would delay every request of the shard by another round trip.

**Replaced tests.** These asserted the wait:

- `HandoverConflictTest` allowed no conflict. It now allows one only across a leader change, for a write sent within 600 ms of its key's last commit. Stable leaders still allow none.
- In `FalseConflictTest`, two tests delay `Resolve` by 90 ms instead of 150, and two lose only the first `Resolve` instead of all for 250 or 300 ms.

## No conflict without proof

With one query, a write conflicted with a reported transaction at each failover or leader transfer of its coordinator. The simulator found the transfer with seed 1,685 on 672318cd.

**Cause.** A timeout, a suspected coordinator and a lack of memory each counted as proof that the holder was pending. So did the answer to another writer's later query,
although that write could have been sent earlier, from a farther site.

**Fix.** A conflict needs a bound or an answer which shows that no client had the holder's outcome when the write was sent. Without one, a transaction gets a no vote that abandons its attempt, and a plain write is
resent and finally refused. That vote has the reason of a foreign key, which 0.4.0 knows, so no format changes. A participant of 0.4.0 still reports the conflict.

**Rejected.** Waiting at the mark would hold the writer's other items for a whole failover. Two attempts with notices cannot time out, and could then wait for each other.

**Tests.** These failed before. In `FalseConflictTest`: both `appliesWriteAfterAReportedCommit*`, `givesAWriterNoOutcomeUntilAReportedHolderIsResolved`, `takesTheAnswerForAnEarlierWriteAsNoProofOfAConflict`,
and the two tests that again delay `Resolve` by 150 ms. `HandoverConflictTest` again allows no conflict. Two tests that asserted the false conflict are removed, and
`PublishedBugsTest.neitherWritesNorReadsPastTheMarkOfAReportedCommit` expects the refusal.

**Real processes.** Sixty keys had one sequential writer each, on two nodes per site, through two kills, a pause and a planned restart of leaders. Release 0.4.0 reported 40 conflicts in 67,453 writes, and the fix none in 60,928.
The machine was busy, so those totals do not compare speed.

**Cost.** N19 below. Such a writer starts an attempt about every 200 ms until the holder is resolved.

**A delayed copy without a watermark.** The `Prepare` of an abandoned attempt marked its items after the token's next attempt was reported, and counted as a new attempt while the watermarks were lost.
Each loop now remembers the highest attempt of each shard that a `Finalize`, an orphan's release or a later `Prepare` has shown to be finished, and queries the marks up to it. `appliesWriteAfterADelayedPrepareOfAnAbandonedAttemptWithoutAWatermark` failed before.

**A delayed copy across leader changes.** Those messages go only to the leader of the time, so a later leader took such a copy for a new attempt. Each loop now also records, by coordinator shard, the highest attempt
whose vote any of its replicas has applied. When a replica starts to lead, the marks up to those attempts need a query. This only adds queries, and changes no vote, message or format.
`appliesWriteAfterAPrepareThatWasDelayedAcrossTwoLeaderChanges`, with a delay of 15 s, failed before.

**Cost.** One hash table update for each applied vote. The attempts that are in progress at a leader's start are queried at every leader of that loop.

**Limit.** The record is in memory, and a checkpoint or snapshot has no trace of a dropped vote. A node that loads one, and then sees neither a later attempt nor a watermark of that coordinator shard, still takes the copy for a new attempt, for one replication.
`appliesWriteAfterAPrepareThatWasDelayedAcrossACheckpointAndARestart` shows it with a delay of 90 s, and is expected to fail. The seeds delay no frame by over 2 s. Two fixes were not built:

- Storing the record changes the format of the shard's state and snapshots, and adds an entry for each pair of shards.
- A query for every conflict is the failed attempt of [asking the coordinator](#asking-the-coordinator): overlapping writers wait instead of being rejected.

## N19 cannot be fixed together with L25

Take two executions in which a participant has sent its durable yes, and then hears nothing from the coordinator. In one, the coordinator has replied to the client, its `Commit` is lost, and that client sends its next write.
In the other, another vote is missing, and another client sends the same write. The participant has the same messages in both. The other participants and the gateway may be unreachable too, and asking them is a wait.
A conflict is false in the first execution, and "rejected immediately" demands it in the second. Applying the write is unsafe in the second.

So one of the two promises must yield. A false cancellation is recorded as the token's outcome, while a delay ends with the recovery, so the writer is delayed.
`FalseConflictTest.rejectsWriterAtOnceWhileTheCoordinatorOfAnUndecidedHolderIsSilent` is the second execution, and is expected to fail.

Replying only after every participant has acknowledged `Commit` would make each conflict certain. That doubles the round trips of every commit, and lets a participant's failover delay transactions that are already durable.
