# H35: a `noexec` temporary directory prevents a start

**Found by** the model tester of the operator's tools (`operator/noexec_tmp_prevents_start`). **Open.** No fix was attempted.

**Symptom.** The node exits with `UnsatisfiedLinkError`.

**Cause.** lz4-java and Netty extract their native libraries to `java.io.tmpdir`.

**Test.** `TemporaryDirectoryTest.startsWithNoexecMount` is expected to fail. It is skipped where user namespaces are not permitted.
