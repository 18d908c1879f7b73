# H35: a `noexec` temporary directory prevents a start

**Found by** the model tester of the operator's tools (`operator/noexec_tmp_prevents_start`).

**Symptom.** The node exits with `UnsatisfiedLinkError`.

**Cause.** lz4-java and Netty extract their native libraries to `java.io.tmpdir`.

**Fix.** The build unpacks the four libraries into `dist/lib`, and `./wold` adds that to `LD_LIBRARY_PATH`. The code that deleted extracted copies is gone.

**Test.** `TemporaryDirectoryTest.startsWithNoexecMount`.

**Cost.** The unpacked release is 20 MB larger.
