# L32: valid items made a backup or its restore impossible

**Found by.** A model tester of the operator's tools: `operator/backup_long_attribute_name`,
`operator/restore_refuses_expanded_numbers` and `operator/restore_exceeds_heap`.

**Symptom.** A stack trace for a name of 50,001 bytes, a refused item of 130,000 numbers, and an `OutOfMemoryError`.

**Cause.** Jackson's default limits; numbers that print with 126 digits; and 128 threads that each read a batch before taking its
memory permits.

**Fix.** Items are parsed without those limits and without a symbol table. The restore sends long numbers with an exponent, and at
most eight batches wait for permits. The backup had the same fault with 32 pages of up to 18 MB: it now asks for pages of at most
2 MiB, and reads three larger ones at a time.

**Test.** `BackupValidityTest.restoresAnItemAtTheServersLimits` (names and numbers) and
`restoresManyFilesOfEscapedTextWithHalfOfItsHeap` fail with the old tool.

**Cost.** A page above 2 MiB is read twice.
