# L25: conflicts without an overlapping writer, and false size errors

Found by the model testers of the commit protocol, of the leads and of the clients. There were four causes.

**A write after the client's own commit** (`commit/self_conflict`: up to 12% conflicts at site b).
- **Cause.** The reply, above all one from a notice, does not wait for `Resolve`, which the next write can overtake.
- **Fix.** `ResolutionWaits` delays a write whose only conflicts are with votes that may have been reported.
- **Rejected.** Replying after `Resolve` costs every commit a round trip. A gateway that remembers its notices misses a client that changes nodes.
- **Failed attempt.** Waiting for any tentatively reported vote let truly overlapping writers of a hot item wait (`LastAgentTest`). `Prepare` now says whether a notice is possible.
- **Cost.** A loser that arrives in the second half of a hold can be answered up to 100 ms later, and may then commit in sequence.
- **Still open.** If `Resolve` is over 100 ms late, as after its loss or a failover, the write conflicts. So it does on a hot item for which other writers hold retry slots.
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
Writers no longer wait while two sites have leaders (`FalseConflictTest.rejectsWriterAtOnceWhileTwoSitesHaveLeaders`), so the first cause stays open there.
