# H43: swapping invalidated the marker

**Found by** a review of the assumptions about Linux (lead 1). It was confirmed on the marker alone, since the test machine has no swap.

**Symptom.** A process restart counts as a reboot, which stops the node's shards while another site is away.

**Cause.** The seal includes the file's `ctime`. Once the kernel has unmapped the page, the next store is a write fault, which changes it.

**Fix.** The node locks the page with `mlock`.

**Test.** `MarkerSealTest.keepsTheMarkerIfTheKernelTriesToUnmapItsPage` unmaps it with `madvise`, and failed before.

**Cost.** One locked page.
