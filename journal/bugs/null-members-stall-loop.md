# Millions of null members stalled a loop

**Found by** a model tester of the fixes (`null_members_stall_loop`). 0.4.0 has it too.

**Symptom.** A 16 MB request with 1.6 million escaped names of null members blocked a loop for 2.2 s.

**Cause.** Each such name started a Jackson parser, twice in an invalid request, and no size limit counts null members.

**Fix.** The name of a null member must be ASCII without escape sequences, as that of every parameter is. Skipping it allocates nothing.

**Failed attempts.**
- A limit of 4,000 null members [refused valid requests](null-limit-refuses-resend.md).
- Skipping the names without decoding them accepted invalid JSON, which `JsonFuzzTest` reported.

**Test.** The case `NULL_MEMBERS` of `ExpandingRequestTest` failed before.

**Cost.** A client that escapes the letters of a parameter's name cannot send that parameter as null.
