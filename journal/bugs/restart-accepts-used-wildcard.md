# A restart stopped a node whose new wildcard address was partly in use

**Found by** a model tester of the fixes (`restart_accepts_used_wildcard`). 0.4.0 checks no address.

**Symptom.** A node listened on 127.0.0.1, and another program on the same port of 127.0.0.2. With a new `listen_host = "0.0.0.0"`, `cluster restart` stopped the node, which could not start again.

**Cause.** The check took an address that overlapped the running one for its own.

**Fix.** For a new wildcard, it counts the port's addresses in the kernel's list of listening sockets. A trial bind would fail on the node's own socket.

**Test.** `UnsafeRestartTest.keepsANodeRunningWhoseNewWildcardAddressIsPartlyInUse` failed before.

**Cost.** One read of `/proc/net/tcp` and `tcp6` in such a restart.
