# H74: two temporary clusters could get the same port

**Found by** a CI run, in which `HaproxyClusterTest` could not bind its proxy's port. The other user of the port was not identified.

**Cause.** `FreePorts` checked only that nothing listened yet, and a test binds some ports many seconds later.

**Fix.** It holds a UDP socket with each port's number until the process ends, which excludes every other caller.

**Test.** `FreePortsTest` fails without the fix.

**Cost.** One file descriptor per port in `demo`, `check` and the tests.
