# `cluster recover` of 0.4.0 says that a node of 0.5.0 does not answer

**Found by** a model tester of the fixes, with mixed releases.

**Symptom.** With the metadata group lost, the old command failed and changed nothing. That of 0.5.0 works with nodes of both releases.

**Cause.** The old command does not sign `ScanAttempts`, and without a quorum the node cannot verify that its access key is current.

**Fix.** None in the code: an answer without that proof would let a revoked key read transactions. An answer without records would let the old command proceed, and erase the only list of partial transactions.
The upgrade steps name the command to use.

**Test.** `RecoveryAuthorizationTest.answersTheScanAttemptsOfRelease040WithoutTheMetadataGroup` is expected to fail.

**Cost.** None.
