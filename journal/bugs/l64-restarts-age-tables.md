# L64: quick restarts of all nodes let a delayed request delete a newer table

**Found by** the model tester of L56's fix, by reading it. The tester of L8's fix saw a wait of 22 minutes end 21 s early after three restarts.

**Symptom.** In the simulator, after five restarts in 30 s, a `DeleteTable` that was dated before its table's creation deleted it.

**Cause.** Each restart added a margin of 14.6 s to cluster time, and so to every age. The creation's date then seemed to be from a clock that was ahead.

**Fix.** The margin is removed, since [L56's skip](l56-cluster-time-after-restart.md) keeps cluster time monotonic. An age across a restart counts only logged time, and at least 1.5 s.

**Test.** `DelayedTableRequestTest.keepsNewerTableAfterRestartsOfAllNodes` fails without the fix.

**Cost.** Each restart of all nodes lengthens the periods that depend on an age by its duration and up to 10 s.
