# `cluster rollback` changed a deployment that had no copy to return to

**Found by** a review.

**Symptom.** Run by mistake to undo an upgrade from 0.4.0, the command asked for a stop of all nodes. It then replaced `cluster_id`, and commented out `master_key_file` and other settings, in the operator's directory.

**Cause.** The command is for copies of 0.3.0 or earlier, and cannot see the data of a deployment.

**Fix.** Before anything else, it refuses a deployment whose `cluster.toml` has `access_key_creation_time`, which only the creation of a cluster by 0.4.0 or later writes. That error, the one for running nodes and the help name the procedure for 0.4.0.

**Limit.** A cluster that an earlier release has created may have copies of that release, whichever releases it has run since. The operator's directory is then the same for the mistake and for a valid rollback, so no check of it can tell them apart.
The command names each key that it comments out. It changes no host, and `wold rollback` there refuses data of 0.4.0 without a change.

**That limit on real processes.** Three nodes of 0.3.0 were deployed, and the command ran by mistake in three states:

| state | result |
| --- | --- |
| The nodes run | Refused |
| Stopped, never upgraded | The hosts served with their own files. After the printed steps, 0.3.0 served its item under the new id |
| Upgraded, encrypted, finalized and stopped, without copies | `wold rollback` and both releases refused every node, and changed no file of its state. With the previous `cluster.toml`, every item was served |

No command changed data that it had not verified. But in the last state, the output told the operator to empty every data directory that was not restored, which meant all of them.
It now asks for that only after `wold rollback` has bound a copy, and otherwise says to undo the edits.
The manual at first gave that remedy for a local cluster too, whose data the command has bound to the new id. A model tester of the fixes showed that (`rollback_remedy_stops_local_cluster`).

**Tests.** `RollbackCommandTest.refusesADeploymentThatNoEarlierReleaseHasCreated` failed before. `asksToEmptyDataDirectoriesOnlyAfterACopyIsBound` checks the output.

**Cost.** An operator who has added that key by hand must remove it, as the earlier release requires anyway.
