# H94: a copy from before the upgrade refuses the nodes that were added since

**Fixed in 0.4.0** by [a new cluster id for each rollback](../upgrade-rollback.md). The mechanisms, tests and open cases below are those of 0.3.0.

`UpgradeTest.acceptsAnAddedNodeAfterARestoreFromACopyWithoutARollback` is the test of that fix. It fails on f33c1e6, where the restored node keeps the map of its copy.

**Found by** the model tester of the fix for L70 (`recover_refuses_replacement_node`, `old_copy_never_rejoins`).

**Symptom.** A restored node stays cut off if every node that its copy lists was replaced or restored too. `cluster recover` then does not finish. Emptying the restored nodes lost nothing.

**Cause.** The fix for L70. The node has an earlier release's map, a witness of an upgrade and an unlisted peer, exactly as after a rollback, where it must refuse that peer.

**Not fixed.** A timeout would bring L70 back, which loses data, so the fence stays. Its message named the wrong node to empty, and now names both cases.
The logs' proof of a rollback (H17) could tell the two apart, but it misses second rollbacks, and was not tried.

**Test.** `UpgradeFenceTest.acceptsAReplacementNodeAfterARestoreFromACopyWithoutARollback` is expected to fail.

**Cost.** None.
