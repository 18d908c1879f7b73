# A rebuilt node with a low open-file limit ran out of descriptors for its row files

**Found by** a rerun of `disks/rebuild_exhausts_descriptors` on 9d77fb3b. The script had passed since [the stream files were closed](rebuild-exhausts-descriptors.md), on slower or busier cores.

**Symptom.** With 2,100 shards and the lowest accepted limit, 4,096, the node exited after about 1,850 snapshots.

**Cause.** Each snapshot also adds a row file, which stayed open with two descriptors until a merge. The 3,072 row files that the engine allows need more descriptors than that limit has.

**Fix.** Below a limit of 16,384, row files go through an `OpenFileCache` too, and all idle files take at most half of the descriptors.

**Rejected.** A higher minimum would keep nodes from starting after the upgrade. A cache at every limit would add a lock to each disk read.

**Test.** `SeriesDescriptorTest.readsMoreRowFilesThanALowLimitLetsItKeepOpen` failed before.

**Cost.** With such a limit, a disk read takes a lock, and can reopen its file. Higher limits are unaffected.
