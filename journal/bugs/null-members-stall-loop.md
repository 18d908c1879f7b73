# Millions of null members stalled a loop

**Found by** a model tester of the fixes (`null_members_stall_loop`). 0.4.0 has it too.

**Symptom.** A 16 MB request with 1.6 million escaped names of null members blocked a loop for 2.2 s.

**Cause.** Null members were skipped without a limit, and twice in an invalid request.

**Fix.** A request may have 4,000 of them.

**Test.** The case `NULL_MEMBERS` of `ExpandingRequestTest` failed before.

**Cost.** None.
