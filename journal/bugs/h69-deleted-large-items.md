# H69: deleting large items freed no space beside small items

**Found by** a model tester (storage): `deleted_large_items_free_no_space`. A full cluster kept 480 MiB for 2 MiB of live rows, and refused writes until a restart.

**Cause.** The compaction policy gives each deletion the mean row size. The sampler would have corrected that, but ran only after a partition had grown.

**Fix.** A deletion counts as 400 KB of that growth if at least a tenth of its file's rows are deletions. A full disk samples after any growth, which also covers
updates that shrink items. With free space, those and sparse deletions still wait for growth.

**Test.** `LowSpaceTest.freesLargeRowsBesideManySmallOnes`, whose three cases were seen failing. The script passes: writes had resumed, and one store had halved, 46 s after the deletions.

**Cost.** Up to one more sample of 128 rows per partition and new file, while items are deleted or the disk is full.

**A partial deletion.** The model tester of this fix deleted 40% of the large items, which freed nothing (`partial_deletion_frees_no_space`). The sample now tells deleted rows from overwritten ones, and their size counts towards the limit of 25% for deletions.
`freesTwoFifthsOfTheLargeRowsBesideManySmallOnes` was an expected failure before.
