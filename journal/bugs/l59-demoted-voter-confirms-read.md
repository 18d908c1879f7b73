# L59: a replaced voter could confirm a deposed leader's read

**Found by** the model tester of the core, from the code. It was not reproduced on a cluster.

**Cause.** For a read from another site, that site's replica checked that it is one of three voters when the watch arrived, and answered once its log had caught up.
The entries in between can move the replica. It and the old leader are then no majority, and the new voters can have committed further writes.

**Fix.** The replica checks at every pass over its watches, so also when it answers.

**Test.** One case of `CommitWatchesTest` fails without the fix. It uses a stub of the replica.

**Cost.** A read that waits during a move or an election is answered by the leader's own reply, up to a round trip later.
