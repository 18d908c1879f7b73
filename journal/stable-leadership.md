# Leadership on slow machines

## Problem

[On real machines](peak-on-real-machines.md), a starved node left about 40 shards leaderless after a site loss, and one
stalled link moved all leaders between two sites several times. A bulk load on two cores caused hundreds of elections.

Two reproductions. The simulator's starved machine runs one iteration per random interval, and finishes only the tasks
that were queued when it began. On real processes (one vCPU per node of a shared 32-vCPU KVM guest, 129 groups, 5,000/s),
twelve busy loops share site b's core while site a is cut off. Unless noted, each such figure is one run.

## Why a slow majority had no leader

The second cause comes from reading the code; the others were also seen in the logs and metrics.

1. **Suspicion at every stall.** Site c suspected b about once a second. A leader in c then stepped down, and followers
   abandoned a leader in b. The timeout is now four times the peer's longest stall of the last 5 to 10 s, from 250 ms to
   2.1 s. Longer silences and lost pings do not count, so an outage does not slow the next failover.
2. **Pre-votes overtook votes.** A vote is sent after its sync, whose callback waits in the slow loop's queue; a pre-vote
   was granted at once. The candidate timed out, won its next pre-vote, and ended the term in which the vote was about to
   arrive. Now no pre-vote is granted while a vote is unsynced or the receiver's own campaign has not timed out.
3. **The starved node was slow to notice the failure**, because it discounted all but 25 ms of each of its own long
   iterations: 3.8 s. Consecutive long iterations now count up to 100 ms each.
4. **Leaders were transferred to the starved node.** Its shards committed nothing, so they looked idle, and idle shards
   bypassed the check for lag. A loop whose iterations average over 50 ms now gets no transfer, and campaigns last.

Simulated: the share of 60 s after the site loss in which a shard has a serving leader, and elections per shard; means of
four seeds with 16 groups. The last two columns still had the local handoff described below.

| longest iteration of b | before | with 1 and 3 | with 1 to 4 | and a step-down delay that doubles |
| --- | --- | --- | --- | --- |
| 400 ms | 92%, 2.1 | 94%, 2.5 | 95%, 1.0 | 95%, 1.0 |
| 800 ms | 79%, 4.4 | 86%, 3.3 | 89%, 1.0 | 89%, 1.0 |
| 1,600 ms | 45%, 5.7 | 61%, 5.5 | 76%, 1.3 | 80%, 1.0 |
| 3,200 ms | 27%, 2.6 | 31%, 4.3 | 15%, 3.1 | 39%, 2.0 |

With one election per shard, the rest of the time is that election. On real processes there were 291 elections before, and
1 to 6 groups without a leader in every later sample; afterwards 129 in both of two runs, and none from 4 and 8 s after the cut.
Goodput stayed at 100 to 200/s, because every commit needs a node that has a thirteenth of a core.

Wrong guess: election timeouts lacked a backoff. They had one, but every short-lived leader reset it. The 20 snapshots of
the original run were not reproduced. Snapshot chunks are now resent at growing intervals, which was not measured.

## The site order

The controller judged a site by the heartbeats that reached it. A stalled link to the controller made a serving node look
dead; the controller then moved to the second site, heard that node again, and moved the leaders back. A restarted node
counted from its first heartbeat. Now the leaders report which sites have a caught-up voter, and missing heartbeats can
only prevent a move to a site. `SlowNodeTest` has both cases, which fail on the old code.

## Leaving a slow node

| design | result |
| --- | --- |
| **Reverted** (f9ace3b): a loop that is starved for 10 s hands off its own leaders | A loop cannot tell a slow machine from its own overload. A bulk load on two cores had 737 needless elections, against 1,071 before. On 30 one-core machines, all 80 to 90% busy, the site order changed every 35 to 45 s |
| **Off by default** (c149dad, e8d4cf4): the controller swaps the sites for a node three times slower than its site's median | Helps with one slow machine (below). On the 30 machines, with 28 shards on 81 nodes, the order changed every 3 to 10 s, and in six simulated runs of 300 s with 30 randomly starved nodes 23 times |
| **Default:** only voters that are unreachable or not caught up are a reason to leave; slowness only delays a return. After a swap without an outage, the next waits 1 to 16 minutes | No swap in the same six runs |
| Moving the slow node's replicas within its site | Not built. It needs snapshots from that node, and a hot shard would make each new host look slow |

The general mistake was symmetry: the site that leads is the busier one, so any measure of load always favors the other.
The swaps of the second design predate the backoff, which now limits them too; the two were not measured together.

Six nodes at 1,500/s, with busy loops on the core of one of the two leaders:

| busy loops | leaders | goodput/s | p50 / p99 ms in 4 s windows |
| --- | --- | --- | --- |
| 0 | site a | 1,500 | 58 to 68 / 148 to 213 |
| 6 | old code: split over three sites by false suspicions, for 36 s | 1,480 | 106 to 170 / 1,159 to 2,815 |
| 6 | old code: then all back on the slow node | 1,480 | 100 / 321 to 477 |
| 6 | all in site b | 1,500 | 83 to 95 / 205 to 381 |
| 10 | on the slow node, or leaving it | 100 to 205 | over 5,000 |
| 10 | all in site b | 1,490 | 97 to 143 / 531 to 999 |

So leaving pays much only once the node cannot carry its load. Site b is slower than a healthy site a, because the slow
node is still a follower and a gateway.

## Two cores

Six nodes and the generator on two cores load 900,000 items, and then run 2,000/s, which overloads them. Elections after
the start fell from 1,071 to 0 in each of three runs. The first of them held 2,563 elections during the start instead of
1,025, probably because a starved loop campaigned last even in a new cluster. It now does so only if a leader was lost,
and the other two runs held 1,025. A first stall of over 300 ms without shorter ones before it still causes an
election, since it cannot be told from a pause.

## Repairs under load

Two waits were shortened. Leaders wait for a lagging target only in the 30 s after its start; before, any lag held them
back for 30 s, and a busy node always lags. And a node that joins a site after another fell silent is taken for its
successor, which cuts the replacement delay to a sixth. The delay itself stays at 30 s, because a restart must not cause a repair.

Six nodes, the generator and the starting processes shared three vCPUs, at 1,200/s with 1,024 shards and the C1 compiler.
New nodes were added right after the kill. Latencies are medians over 100 ms intervals, and both audits passed. The builds
differ by other changes too.

| step | before: duration, p99, later than 1 s | after |
| --- | --- | --- |
| Steady | 99 ms | 96 ms |
| Rebuild the third site | 40 s, 161 ms, 32 | 21 s, 239 ms, 43 |
| Replace a node of the leader site | 38 s, 837 ms, 518 | 20 s, 415 ms, 156 |
| Remove a node of the leader site | 144 s, 147 ms, 105 | 155 s; in its first 105 s, 129 ms and 0 |

Only the removal keeps p99 within twice its usual value. The rebuild's median rose because it now consists mostly of the
transfers; fewer than 64 at a time would prolong the time without a third copy, and was not tried. All late transactions
but one were hot purchases. While a replica of the leader site is missing, its shards' quorum takes 80 ms, which no
placement of three replicas can avoid ([placement.md](placement.md)).
