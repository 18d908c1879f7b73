# purge kept waiting for a node that was removed

**Found by** a model tester of the operator's tools (`purge_waits_for_removed_node`). 0.4.0 has it too.

**Symptom.** `purge` waited for a dead node until its timeout, although the operator had removed that node meanwhile.

**Cause.** It listed the members once, as did `encryption rotate`. So both also omitted a node that joined during the command.

**Fix.** Both compare the members while they wait and at their end, and start again after a change. So they do if a node's key version falls: the model tester for the core saw `purge` fail with `ValidationException` after a disk was emptied.

A tester of the fix found that a node which is cut off lists outdated members (`purge_waits_for_isolated_node`), and that `encryption status` could then omit a plaintext node (`stale_members_hide_plaintext`). All three commands now read the current map. Without it, the status lists the cached members and fails. That change also retried a refused key until the timeout (`refused_key_hangs_purge`); only a lack of answers is now retried (`failsAtOnceIfItsKeyIsRefused`).

**Test.** `ClusterKeysTest.startsAgainAfterANodeWasReplaced` fails without the comparison, and `startsAgainAfterANodeHasLostItsDisk` failed before.

**Cost.** A change of the members repeats the rotation on every node.
