# H55: a snapshot never completed on a slow link

**Found by** a model tester (replication): `check_slow_catch_up`.

**Symptom.** At 16 Mbit/s, an empty node had not received 60 MB after 100 s, although the link had carried 200 MB.

| cause | fix |
| --- | --- |
| After about 0.5 s without an acknowledgement, the sender repeated its whole window. The copies delayed the next chunks until the transfer timed out, and it started again | The sender asks which chunks have arrived, on their connection, and repeats only the missing ones |
| The timeouts of 10 s included the time in the link's queue | They start when the receiver answers that query. Without an answer, the limit is 120 s |
| Each suspicion of the receiver restarted the transfer | Only one of 10 s does, or a restart |
| Clock stamps queued behind chunks and old entries. The follower took that for a silence, and dropped the window | Those messages count as contact |

**Result.** The same snapshots take 30.9 s and 62 MB. At 4 Mbit/s, 24 MB take 52 s as snapshots and 50 s as entries. The entries took 96 s before the last fix.

**Tests.** In `SlowLinkTest`, `sendsEachChunkOnce`, `continuesAfterAShortSuspicionOfTheReceiver` and `sendsALogBacklogOnce` failed before.

**Cost.** A transfer whose messages are all lost, to a node that still answers pings, holds its window for 120 s instead of 10 s.

**Messages that take over 2 s.** The stamps behind such a message still looked like a silence, and the follower dropped it. That rule guards against a restored leader (L3),
so it stays. Each periodic stamp now also travels on the probe connection, which carries no data.
`completesIfEachChunkTakesThreeSeconds` and `completesALogBacklogIfEachAppendTakesThreeSeconds` were expected to fail. Their link model now lets that connection's
messages pass the queue, and `TransportTest.sendsContactMessageOfAnyLoopOnTheProbeConnection` checks that the transport does so.
Inside a site with shared links, probes join the data frames, so the fix does not apply there.

**Failed attempt.** The follower stored an unverified leader's chunks, and demanded the echo only for the last one, which installs the snapshot. The snapshot then
completed, and `MemorySnapshotTest` passed, but a log backlog still had not arrived after 600 s. Appends cannot be exempted, because a restored leader's entries are what the rule refuses.
The change was dropped: it fixed only one of the two ways to catch up, and let such a leader replace a running transfer.
