# Invalid requests that named a logged table left no line

**Found by** a model tester of the operator's tools (`invalid_requests_unlogged`). 0.4.0 has it too.

**Symptom.** A `GetItem` without a key, or a request with an unknown member, was neither logged nor counted.

**Cause.** A table was recorded when it was resolved, and these errors precede that.

**Fix.** After any error of a request's preparation, `NamedTables` finds its names without validating anything else. The first version had no bound, so a tester of the fix ended a node with 1.3 million names; it now stops after 200 (`NamedTablesTest`).

**Test.** `AccessLogTest.logsInvalidRequestsThatNameTheTable` failed before.

**Cost.** An invalid request is parsed twice.
