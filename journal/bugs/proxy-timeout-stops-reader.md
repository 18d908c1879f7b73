# A proxy's status 408 stopped a stream reader

**Found by** a model tester of the clients, by reading, and shown with a mock.

**Symptom.** The reader failed, although another node was available.

**Cause.** Only Wold's own error code counted as a request timeout.

**Fix.** `NodeFailures` also counts the status.

**Test.** `TransactionReaderTest.usesAnotherSiteAfterAProxysRequestTimeout` failed before.

**Cost.** None.
