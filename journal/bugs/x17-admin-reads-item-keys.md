# X17: an admin key read the item keys of recent transactions

**Found by** a model tester of the operator's tools, as a lead. No release had the operation.

**Symptom.** `ScanAttempts` returned the keys that the transactions in a node's logs had written to an `admin` key, which may not read items.

**Cause.** The operation counted as a status report, but its caller chooses the transactions. The status itself names only the most contended keys, as documented.

**Fix.** Without the right to read items, the response names only the tables, so `cluster recover` still works with such a key. The operation
now needs admin rights and is audited, like the other operations of that command.

**Test.** `AccessKeyClusterTest.omitsItemKeysOfAttemptsForAKeyThatCannotReadItems` runs on real processes, and fails without the fix.

**Cost.** With an `admin` key, the list of partial transactions has no item keys.

**Limit.** The lead also named revoked keys. The operation must work without a majority, so it uses the cached keys: a node refuses a revoked key once it has learned of the revocation.
