# A restart stopped a node whose new address was in use

**Found by** a model tester of the fixes (`restart_accepts_used_port`). 0.4.0 has it too.

**Symptom.** The endpoint moved to another local address on which its port was in use, or to the peer port. The node stopped, and could not start.

**Cause.** The check took each of the node's own port numbers for free on every address, and did not compare the two new addresses.

**Fix.** Only an address that overlaps a running one counts as free, and the two must not overlap.

**Test.** `UnsafeRestartTest.keepsANodeRunningWhoseTwoAddressesAreEqual`. Only the script covers the other address.

**Cost.** None.
