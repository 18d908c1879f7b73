# H20: limits counted stored bytes, not JSON

**Found by.** A model tester of overload: `stress/cancellation_response_oom` and `stress/read_throttled_forever`.

**Symptom.** A cancellation with ten old items took 175 MB of JSON and ended each node that replayed it. A `Query` or
`BatchGetItem` of three such items was throttled at every retry on an idle cluster.

**Cause.** A response was one array. A number of 3 stored bytes can have 135 bytes of JSON. A write's response was allocated before any
check, and a read's was refused as retryable even if it exceeded the whole budget.

**Fix.** Beyond 512 KB of text, a `JsonDocument` keeps its items encoded. HTTP/1.1 and HTTP/2 expand them in chunks of 32 KB, while
the connection has under 192 KB of unsent output. The charge is the encoded size, which the limits on stored bytes bound. This covers every
operation, `ReadSnapshot` included. Fewer items or a final error would not do for a cancellation, whose replay must have its items.

A body's buffer now grows from at most 8 MB to 16 MB, so that both fit the smallest budget. That follows from the report only: whether
the old growth failed depended on the sizes of the socket reads, and `ExpandingRequestTest.acceptsTheLargestBody` was not run without it.

**Test.** `ExpandingResponseTest.returnsEveryItemBeforeTheNextPipelinedResponse` and
`Http2Test.sendsResponsesWhoseJsonTogetherExceedsTheBuffers` failed without the fix. Both scripts pass.

**Cost.** JSON beyond 512 KB is generated twice, formerly beyond 3 MB, because the headers need its length and checksum. The first pass
still runs in one loop iteration: `stress/h7_control_character_reads` (H7) still stalled a loop for 848 ms. The rate was not measured.

**Refuted lead.** A review suspected that a body over 8 MB can never fit at `memory_mib = 512`, and is throttled forever. It is charged 28 of 28.8 MiB.
An idle real node accepted all 15 such requests, of up to 16 MiB. Beside 64 or 600 clients with small writes it accepted 21 of 30, and throttled the others.
A retry can succeed, so throttling is the right answer, and nothing was changed.
