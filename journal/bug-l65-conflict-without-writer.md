# L65: a conflict without an overlapping writer

**Found by** the simulator, with seed 2,952,380 on 99e8153, one of 100,000. **Open.** No fix was attempted.

**Symptom.** Before any fault, a token that was sent to two nodes was cancelled with three conflicts and one failed condition. No other writer overlapped its first key. The cause is unknown.

**Test.** `SeededSimulationTest.reportsNoConflictWithoutAnOverlappingWriter` is expected to fail.

**Cost.** None.
