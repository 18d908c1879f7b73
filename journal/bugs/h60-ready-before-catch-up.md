# H60: `/ready` was 200 on a node that lacked most of its log

**Found by** a model tester of the operator's tools (`operator/ready_before_catch_up`).

**Symptom.** A node that had missed 640 MB was ready 2 s after its start. The next step of a rolling restart then stopped all writes for 10 s.

**Cause.** Only a replica with a possibly old disk compared its log with the leader's.

**Fix.** After its start, a follower reports `CATCH_UP` until it has reached the commit index of an append. `/ready` and `cluster status` show that. A later backlog does not
fail `/ready`, since a load balancer would then remove serving nodes under overload. Neither does that of a full node, which reports its disk.

**Test.** `CatchUpStatusTest` fails without the fix. The script passes.

**Cost.** A returning node gets a load balancer's clients only after its catch-up.
