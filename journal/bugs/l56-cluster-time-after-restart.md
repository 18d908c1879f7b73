# L56: a request from before a restart of all running nodes looked fresh, and applied twice

**Found by** the simulator, with seed 2,528,524 on commit 93ae4ee. **Fixed.**

**Cause.** Cluster time survives such a restart only as far as a shard has logged it, and an idle data shard logs none. While the metadata group cannot commit, the restarted
nodes therefore count from an earlier time, and their ledgers age. A suspended gateway that resumes brings its old time, by which its request is new.
With real settings, the metadata group must be down for about a whole retention period.

**Fix.**

- For an outage after the restart, a leader treats as stale each stamp from before its own synchronization, and, until then, each stamp that is over 4 s ahead of it.
- For an outage before it, as in that seed, the metadata group's first leader skips 2^40 ms. It commits the skip before it uses it, or two restarts could arrive at the same time.
  A table's age is taken modulo the skip, so that L17's check survives a restart.
- A second machine that was suspended at the start of the outage, and resumes first, gives the restarted nodes its old time, so that no leader skips. A leader
  therefore treats each advance of over 4 s as a new synchronization, and always refuses a stamp that is over 4 s ahead.

Rejected on paper: idle data shards could log their offset during the outage, but they can be down as well.

**Test.** Both cases of `SuspensionTest.appliesRequestOnceIfTheRestartedNodesLackTheMetadataGroup` and `appliesRequestOnceIfTheMetadataGroupWasDownBeforeTheRestart` fail
without their fix, as does `appliesRequestOnceIfAnotherSuspendedMachineSynchronizesTheRestartedNodes`. `RequestTimeTest` covers the age.

**Cost.** A node that leads within 4 s of its synchronization, or of such an advance, refuses, with 503, the writes that arrived before it. After a restart of all nodes, they are ready
one commit later, and a request between nodes is 1 to 3 bytes longer.

**Equal suspensions.** The last fix fails if both suspensions are equally long, because all clocks then agree.
The [date floor](l34-delayed-resend.md#the-date-floor) refuses such a request by its own date. The
requests of `appliesRequestOnceIfBothSuspensionsAreEquallyLong` had no date, unlike any client's. They now have one, and the suspensions last 22 minutes instead of 12, since a signed record
would otherwise answer. In that form the test fails without the floor. Two further fixes were designed and not built. A lease on cluster time
would stop all writes during a long outage of that group. A lower bound on the stamps of each peer needs a ping between every gateway and leader, which large clusters omit.
