# X7: the audit log named the wrong table or omitted requests, and `key add` created two keys

- **Found by** the model tester of access control (`access/audit_names_wrong_table`, `access/audit_omits_refused_requests`,
  `access/key_add_creates_two_keys`).
- **Causes.** The log ignored its parser's errors, while the API's parser accepted the body. Rights were only in the truncated body.
  Refusals came before the log. `key add` resent a request that was not idempotent.
- **Fix.** A body that the log cannot parse is refused. Boolean members are logged after the body. An audited request is authenticated and logged
  before it is refused for load, draining or its encoding. `key add` chooses the id, so a resend finds the first key, revokes it and reports
  the loss. `key revoke` succeeds if its resend finds the key gone.
- **Tests.** Three cases of `AccessKeyClusterTest` fail without the parser check, the logged rights and the chosen id. The three scripts pass.
- **Cost.** An overloaded node verifies the signatures of administrative requests that it refuses.

**Stale requests,** found by a model tester who reran the script. `RequestDispatcher` refused a request that had waited in a starting or paused node before it
checked whether the operation is audited. It now logs that refusal like the others (`ArrivalStampTest.auditsAndRefusesStaleAdministrativeRequest`).
The test first captured nothing, because the server's tests had no SLF4J provider. `access/audit_omits_refused_requests` passes, and a `DeleteTable` that waits
in a node paused for 6 s is logged only with the fix.
