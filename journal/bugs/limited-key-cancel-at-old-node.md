# With a limited key, a node of 0.4.0 let `transaction cancel` revoke a committed order

**Found by** a model tester of the fixes (`limited_key_cancel_at_old_node`).

**Symptom.** During an upgrade, the command printed `Revoked` for an idempotency key that had committed in a table outside the access key's list.

**Cause.** [The first fix](cancel-misses-idempotency-tables.md) relied on a new member of `ListTables`, which 0.4.0 does not send.

**Fix.** The command describes a table with a random name. Every release denies that to a limited key, and tells any other that the table does not exist. The member is deleted.

**Test.** The case of a limited key in `ExamplesClusterTest` fails against a node without the member, unless the command has this check.

**Cost.** One more request.
