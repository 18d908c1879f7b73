# H56: a disk from before a recovery stopped the recovered shards

**Found by** a rerun of `leads/recovery_reuses_generation`, in which reads failed after one node returned with such a disk.

**Symptom.** A second node could not prove that its disk was current, and waited for the first, which was obsolete.

**Cause.** A reset continues from the disk epochs that survive. The returning disk knew higher ones, and reported them before it learned of the new generation.

**Fix.** `EpochNotice` carries the sender's term, and a replica ignores the epochs of an earlier generation. A copy of the script that adds `--skip-token-wait`
and requires all 60 reads passes.

**Limit.** By reading, an old disk whose replica is empty joins the new generation, and can still report such epochs. That stops a shard at worst.

**Test.** `LostDisksTest.epochsOfADiskFromBeforeAResetDoNotOutdateTheOtherMembers` failed before.

**Cost.** A few bytes per notice.
