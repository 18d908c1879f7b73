# H41: the offsets of a replayed log overflowed at 2 GiB

**Found by** a review of the fix of [H13](h13-log-exceeds-heap.md). Confirmed by a unit test, not on running nodes.

**Symptom.** Past 2 GiB of one shard's replayed entries, `RaftLog` returned negative sizes and offsets. A node with a heap of
3 GiB or more can write that much between two checkpoints, and would replay it at every start.

**Cause.** The offsets were `int`, which sufficed while all entries were in one array.

**Fix.** Offsets are `long`.

**Test.** `LogHeapTest.readsEntriesBeyondOffsetOfTwoGibibytes`, seen failing without the fix.

**Cost.** Four more bytes of heap for each entry in memory.
