# H21: valid requests exhausted the heap

**Found by.** Model testers of the API and of overload: `api/projection_plans_oom`, `api/pattern_cache_oom`, `api/large_set_oom`,
`stress/wide_projection_oom` and `stress/large_put_overload_oom`. A review of the gateway found the rows marked *.

**Symptom.** Nodes exited with `OutOfMemoryError`, without a fault.

**Cause and fix.** Only a request's body was charged.

| memory | fix |
| --- | --- |
| A projection's tree, 100 times its text, in waiting reads and two caches | It is kept as a program, and the tree exists only while a response is written |
| Items, programs and strings of a waiting request | Four times the body, at most 12 MB, is reserved before parsing. A batch keeps one copy of each item |
| Patterns and templates | At most 32 KB of text for each kind of pattern, and 64 KB for templates |
| Oversized sets, strings* and placeholder maps* | Parsing stops at the size limit. Sorting uses two `int` arrays |
| Legacy parameters as objects*; the digest buffer of a large transaction* | Dropped after use |
| Writes in a leader's admission queue | A node-wide budget |
| Write buffer pages for rows above the page size | Pooled outside the heap |

**Test.** `ExpandingRequestTest` compares the live heap with the charge, and bounds the allocation for oversized input. Nine of its cases,
`PagePoolTest.takesOversizedPagesFromTheAllocatorAndReusesThem` and `LargeItemTest.chargesAndBoundsLargeWritesInTheAdmissionQueue` failed
without the fix. `ExpandingRequestClusterTest` sends expanding requests of every item operation to real nodes of 512 MiB; without this fix and that of H20, it timed out. All five scripts pass.

**Cost.** The HTTP budget holds a fifth as many large reads and plain writes; a transaction returns the reservation once it is
submitted. A read with a projection rebuilds its tree for each response. The template cache is a quarter of its size. Each size of oversized
page stays resident, up to the write buffers' budget. The rate was not measured.

The model tester of this fix found that a stream for each non-ASCII string tripled the time to parse many short ones. Only strings above 16 KB
are streamed now (`StringAllocationTest`).
