# A former voter erased the last rows of a lost child

**Found by** a review, and shown in the simulator. Not run on real processes.

**Symptom.** A child had lost every disk, and its parent all but one. A former voter of the parent returned with the child's rows, and erased them before `cluster recover` could copy them.

**Cause.** Recovering voters keep a leader in its role without a quorum. That leader answered the former voter's query with its removal.

**Fix.** A leader answers so only while a quorum has caught up. The former voter repeats its query, and a reset erases its replica after the copy.

**Failed attempt.** Waiting for a quorum's confirmation after each query added a round trip to these removals, which exceeded the limit of `CatchUpLivenessTest.erasesAReplicaThatADelayedAppendCreatesAfterItsRemoval`.

**Test.** `SplitLossTest.copiesTheRowsOfALostChildFromAFormerVoterOfItsParent` was an expected failure.

**Limit.** [An intact parent](intact-parent-discards-child-rows.md) still has the replica erased, as does one whose leader does not yet suspect its lost voters.

**Cost.** A node that has missed its removal keeps that replica until the shard can commit again. It serves nothing from it. No format has changed.
