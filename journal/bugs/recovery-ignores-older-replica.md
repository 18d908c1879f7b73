# A recovery restarted a child empty, and erased an older replica that had its rows

**Found by** a review, and shown in the simulator and on real processes (`recovery_ignores_older_parent`: 97 of 200 rows before, all after, also with the command and the donor killed during the copy).

**Symptom.** Every replica of a split's child was lost, and a replica of its parent survived from before the split. The command printed that no data survives, and replaced that replica.
So it did if the only survivor had the end of the split in its log, but had not applied it.

**Cause.** The plan read only each shard's longest log, and only a leader could send rows. A leader without a quorum also caught the old replica up before any recovery had started.

**Fix.** The plan searches every replica of every ancestor, nearest first, including former voters and obsolete replicas. That donor applies its log above a heap overlay, and sends the rows as the batches of a split (`DonorCopy`).
Its shard is reset only afterwards. The map marks such a split, so a repeated command resumes it. A disk that is known to be old accepts no entry before it has adopted a term.

The command names the donor, the shards that get only an unfinished copy, and the nodes with a quarantined state. It no longer says that a shard restarts from a partial copy which its parent replaces.

**Designs that were not built.** Restarting the parent from the older log loses its newer rows. Holding back every catch-up across a split until the child answers would stop a parent whose child is down.

**Tests.** Eight cases of `SplitLossTest` and seeds 39 and 47 of `RandomSplitLossTest` fail without donors. `copiesTheRowsOfALostChildFromAShorterLogOfItsParent`, formerly an expected failure, also fails if the old disk accepts entries.

**Open.** [An intact parent discards the rows](intact-parent-discards-child-rows.md) before a recovery starts, and [no quarantined state is read](recovery-ignores-quarantine.md).
[A former voter](former-voter-erases-last-rows.md) needed a further fix.

**Limits.** An ancestor's complete rows replace a child's partial copy, even a newer one: a union could leave index entries without their items. A disk that returns after its shard's reset is obsolete, as before.

**Cost.** It needs `finalize`. A copy holds a second ledger and the donor's unapplied writes in memory, one at a time for each loop. An old disk starts its catch-up one round trip later, or once an absent member has returned.
