# The Raft core

## Problem

A transaction appends about 9 small entries to some of 1,024 groups, and replication may use about 8 of its 48 CPU µs
over three replicas. Every group must serve again within 1 s of a site failure, and a replica with a restored disk must
not vote.

## Libraries

Method and all figures: [experiments/replication](experiments/replication/). At 60,000 batched operations/s, 16 groups
and a 40 ms round trip:

| Implementation | CPU µs per operation | Commit p50 | Why not |
| --- | --- | --- | --- |
| Bare log shipper | 7.3 | 40.6 ms | The floor at that rate; no elections |
| Ratis | 240 | saturates at 15,288/s | Threads and a log per group |
| SOFAJRaft with a shared WAL | 54.1 | 46.4 ms | 311 threads |
| MicroRaft | 4.4 | 62.4 ms | One request in flight; timeouts in whole seconds |

None of them keeps a replica with an old disk from voting, so Wold has its own core.

## Decisions

- **The leader's sync overlaps with the followers'.** See [below](#overlapping-the-syncs). A batch costs two appends and
  two acknowledgements per shard, with no commit message.
- **One byte array per log,** with terms stored per run. An append message and a WAL record share one encoding.
- **Followers keep what the leader says that some member lacks.** The first plan kept a few seconds of log on every
  replica, which at about 140 MB/s is hundreds of MB and still no guarantee against snapshots after a failover.
- **A retransmission is an empty append.** A follower that lacks entries rejects it, so a slow one gets no duplicates.
- **Failover takes three round trips whichever voter is ahead.** A pre-vote request from a shorter log counts as a
  granted pre-vote, and votes carry the voter's last position, so the new leader does not probe. In simulation, at 80 ms
  round trips, shards serve within 560 ms with suspicion after 300 ms, and within 620 ms if one voter needs 350 ms.
- **A transfer freezes the log instead of ending service.** Later entries stay in memory, so the target cannot fall
  behind, earlier entries still get their replies, and a failed transfer simply resumes.
- **A new learner recovers like any replica, with a shortcut.** The first design exempted a learner that was added under
  its node's current disk identity. But a replica that is removed and added again has the same identity and an empty
  log, and could vote for a member of an old configuration. Now the leader, confirmed by a quorum after the learner's
  query, stands in for the answers of the other members. A removed replica also remembers the position of its removal,
  and supports no candidate whose log ends before it.

## Overlapping the syncs

At first the leader sent only what it had synced, so every append proved that the leader had the entry. The two syncs
were in series, about 1.2 ms each with the wait for the group commit, and p50 was 46.7/45.8/65.8 ms against a target of
45/45/65. The leader now sends when it writes. A report of the synced index per shard would add a message and a cache
miss per entry, so all bookkeeping uses the WAL batch numbers of the leader's loop:

- An append names the batch that makes it durable on the leader, with the loop's random nonce, or 0 if that is synced.
  The nonce keeps a report of an earlier process, whose batch numbers were higher, from matching.
- After a sync the loop sends one cumulative report to each peer loop that waits for one. Acknowledgements state the
  peer's loop count. A follower whose own sync finishes first queues its inference until the report arrives.
- The acknowledgement returns the batch number, and the leader compares it with its synced batch. It queues the shard
  only if the acknowledgement came first, so a sync no longer visits the shards that the loop leads.

| Rule that relied on the old order | Now |
| --- | --- |
| A leader has every entry that it sent | A crash can lose them. It never leads that term again, so they are ordinary uncommitted entries |
| Every quorum includes the leader | Dropped later ([slow-leaders.md](slow-leaders.md)). No checkpoint or snapshot holds an entry that the leader has not synced |
| A leader with a stalled disk goes silent | It stops sending entries with its heartbeats, after 2 s; otherwise its followers would never time out |
| A recovering replica that wins an election is current on disk before its first entry is sent | Before it applies that entry, which precedes any service |
| A read's round travels with entries that are being synced | With entries written in the same iteration, or else with a heartbeat |
| A transfer's order follows the last append | Unchanged; it also still waits for the leader's sync |

Not chosen: holding the acknowledgement until the report arrives. It would save the follower's second visit, but the
leader's commit would wait for the slower of the two syncs and depend on the delivery of reports.

The simulator passed 8,000 seeds. It caught inference without the report (`INFERENCE_WAITS_FOR_REPORT`) at seed 214, and
a leader that counts itself before its sync (`LEADER_WAITS_FOR_SYNC`) at seed 280.

## What went wrong

- **A move could stall a shard for good.** With voters {a0, a1, b, c} and plain majorities, losing site a leaves two of
  four. The cluster simulator found it. That configuration is now joint: a0 and a1 have half a vote each.
- **Slow disks caused repeated elections.** With 600 ms syncs, exponential backoff alone needed three terms, and some
  groups were not serving after 8 s. The timeout now grows by the measured sync time of the replica's own vote.
- **A removed replica stayed forever** in 1 of 6,000 random schedules: its uncommitted configuration had a higher index
  than the whole committed log. Removal now compares term and index.

## Checked transitions

Four classes assigned `RaftGroup`'s fields, and 24 of 34 classes formed one cycle. The fields are now private, each transition
checks its precondition, and the sub-packages have an enforced order. The roles still refer to `RaftGroup` and `RaftLoop`, which
own them. Removing that last cycle would need a state object and a listener per group, and so one more cache miss per message
([raft-cache-misses.md](raft-cache-misses.md)); it was not built.

## How strong the tests are

Fifteen rules were disabled one at a time. Four of these mutations passed every test at first: inference for an earlier
term, a read that reuses a sent round, the term query's nonce, and the shortcut for learners without confirmation. Each
now fails a scenario. The default 100 random schedules alone catch only 6 of the 15, so the scenarios matter.

## CPU

These figures predate the current benchmark; [raft-cache-misses.md](raft-cache-misses.md) has the later ones.

`RaftCpuBenchmark` runs three hosts on one thread, without sockets, disks or state machines. CPU µs per transaction of
nine entries, after warm-up, on a shared 32-core EPYC guest at a load average of 17 to 24:

| Groups per host | Transactions/s | Lowest interval | Highest interval |
| --- | --- | --- | --- |
| 256, as on one of four loops | 35,000 | 3.9 | 11.9 |
| 1,024 | 140,000 | 6.6 | 32 |

The same build varied fourfold between intervals. The profile is spread over first accesses to each object, which
suggests misses in the L3 cache that all cores share. Transparent huge pages made no visible difference. Not tried:
replacing the array of entry offsets with cursors, which would save two cache lines per visit.
