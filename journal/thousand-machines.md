# Preparing for 1,000 one-core machines

The dedicated relays of this entry have been replaced by [a grid of machines](site-grid.md).

## Problem

The target is 900 servers with one core, 4 GiB and three nodes each, and 100 generators: 2,700 nodes for 1,024 shards. A run
is expensive, so whatever grows with the cluster had to be found first, by reading, in the simulator, and with real processes.
Unless a line says otherwise, figures are from single runs on four cores of a shared 32-vCPU KVM guest, where a "machine"
is three nodes pinned to one core, with TLS and injected round trips of 40, 60 and 80 ms.

## A small node

Before, an idle node took 0.06 core and 1.3 GiB on a two-core machine. Now a node that shares a core takes 0.035 core and
470 MiB, of which 348 are its heap, and three of them start in 14 s on one core.

| one leader machine, 550 transactions/s | cores, 15 to 45 s / 45 to 85 s after the load began | p99 ms |
| --- | --- | --- |
| First compiler tier only (chosen) | 0.76 / 0.77 | 148 / 146 |
| Both tiers | 0.99 / 0.87 | 679 / 315 |

The optimizing compiler has little to gain, because wake-ups, socket writes and log syncs are over half of the samples. The
first tier has no SHA-256 intrinsic, which costs 13% of a bulk load. Longer runs were not compared.

| `loop_period_micros`, same load | cores | p50 / p99 ms |
| --- | --- | --- |
| 400 | 0.87 | 71 / 232 |
| 2,000 | 0.73 | 64 / 177 |
| 4,000 | 0.56 | 70 / 186 |

- **Late ticks.** A wake-up costs about 200 µs here. Letting an idle loop sleep 20 ms instead of 5 took it from 0.045 to 0.037
  core. Wrong guess: ticks were expected to be most of the idle cost. 156 wake-ups per second remain, mostly the pings of replica peers.
- **The minimum heap of 192 MiB failed.** A leader ran out of memory in one bulk load of four. It was not reproduced. The
  likely cause is the log of a lagging follower: with one or two shards, each log is one large array that is copied as it
  grows. With 348 MiB and a log budget of a sixteenth, a paused and a killed follower left at most 134 MiB live.
- **The serial collector** ran full collections of 170 to 270 ms when class metadata and compiled code reached their default
  thresholds, which are now higher.
- State for unused shards and nodes was left alone: the whole live heap after loading is about 40 MiB.

## Deployment

| | before | after |
| --- | --- | --- |
| Output for 900 hosts | 308 MB | 430 kB as an archive; hosts have hard links to one founders file |
| Reading 2,700 founders | a JVM that only read them as TOML took 3.2 s, and each node starts two | a text file; the whole start takes under 5 s of CPU |

Ids are consecutive on a host, and so are shard ranges. Every machine therefore gets three or four shards, and has replica
peers on one machine of each other site. Interleaving the ids would balance no better.

## What grew with the cluster

- **Heartbeats.** Each replica of the metadata group had 2,700 connections and 1,000 messages per second. With collectors, the
  busiest node handles about 50 control messages per second. Choosing a collector by suspicion was rejected on paper: a
  rarely queried monitor takes two heartbeats to notice a failure, for each dead candidate. Three collectors in turn need no monitor.
- **Map versions.** Each cost every node 35 ms on its loop, mostly to decode members that had not changed. Reusing them leaves
  6 ms. The controller also writes at most once per 2.7 s at this size.
- **Three fallbacks on one machine.** A node's three entry nodes into another site had consecutive ids. With 54 real processes,
  killing one machine per site made 30% of the transactions late until the dead were marked, 30 s later. No test with one
  node per machine could show it. They are now a third of the site apart. The first victims of the large simulation were spaced
  exactly so, and stalled it again: three particular machines still cut three nodes off from a site until the repair.
- **Repairs** went to the lowest ids, so one machine would have received all the replicas of a dead one. Ties are now scattered.

## The simulator

`LargeClusterTest` with 2,700 nodes, 25 relays per site, 1,024 shards, no CPU cost and one seed; it takes 8 minutes. A probe is
one transaction on every shard. Rates are messages sent per node and second; the busiest node's count both directions.

| phase | control | busiest node | pings and answers | peers: mean, most | every shard has committed after |
| --- | --- | --- | --- | --- | --- |
| Starts spread over 10 s | 3.5 | 32 | 41 | 24, 117 | formed 0.5 s after the last start |
| Idle | 8.1 | 51 | 82 | 23, 120 | 87 ms |
| 9 machines lose power | 5.1 | 48 | 88 | 22, 78 | 1,345 ms |
| Their repair | 6.5 | 50 | 96 | 47, 167 | |
| Leader site cut off | 5.1 | 45 | 98 | 20, 77 | 1,027 ms |
| Everything returns | 7.5 | 57 | 89 | 34, 173 | |

Peers are the nodes with any message during the phase. With 144 nodes the control rate is 9 to 13, so nothing floods. The history
check passed. The victims included the metadata group's leader: its replacement takes over the lead with an empty
liveness tracker, so a node that was not yet marked waited a second replacement delay.

## The benchmark

| bulk load of one leader machine, four shards, 25 items per batch | items/s |
| --- | --- |
| Batches of one shard, sent to its leader | 30,000 |
| The same, sent to its followers (chosen) | 56,000 to 79,000 |

Parsing and signatures were half of the leader's work, while the followers were mostly idle. A slow follower now also slows its
shard's load, which keeps it from falling behind. The first row had 80 batches in flight per generator, and the second 100.

These were derived, not measured: 100 generators that all poll everyone's values would read 20 MB/s from one shard, so only
generator 0 does. Their timelines are about 3 MB each, so they are summed in a tree. Scraping 2,700 nodes every second would
load them more than idling does, so each host samples itself every 15 s.

## Real processes

54 nodes and 6 generators on four cores formed in 90 s, which was CPU time of the JVMs. They ran 200 transactions/s through
the loss of one machine per site and a frozen leader site, and the audit passed. Four cores idle no more than about 100 nodes.

81 nodes formed in 132 s, and idled on 3.3 of the four cores, with 315 MiB each at `memory_mib = 512` and a median of 27
connections. That left too little CPU: at 60 transactions/s, 78% were final within 1 s before any fault. With the entry nodes spread, the
loss of one machine per site failed 2 transactions, against 1,814 at 200/s in the earlier run. This run was stopped during its audit.

## Rehearsals on real machines

One-core KVM guests on a tunnelled network, three nodes each, TLS, round trips of 40, 60 and 80 ms. Rates and shard counts
are scaled so that a machine has the load of the full run: 500 transactions/s per host of a site. Every figure is one run.
The first two did not carry their rates, which led to [the second design](#the-second-design).

### 30 machines

Each site had eight hosts with shards, one relay host and one generator. The offered rate was 4,500/s.

| state | within 1 s | finding |
| --- | --- | --- |
| Clients sent to the relay host's other two nodes | about 83% of one site's rate was answered | That host saturated. Generators now use the nodes that hold shards |
| Clients sent to those nodes | 75.5% | The site order swapped every 35 to 45 s, and in a later build every 3 to 10 s ([stable-leadership.md](stable-leadership.md)) |
| Both compiler tiers and the warm-up, which took 126 s | 95.8% | No cheaper than the first tier, but the order was still swapping |
| The swap disabled, period at most 4 ms | 48.4% | The machines were 90% busy at 2,000/s too: CPU follows the iterations, not the load ([event-loop.md](event-loop.md)) |
| Period up to 15 ms, `k` = 4; then 8 | 61%; then 96.2 and 98.5% | p50 246 ms. Hot merchants had 31%, since their marks last over 100 ms. The order of the two settings was not reversed |

### 135 machines

Each site had 37 hosts with shards, four relay hosts and four generators: 369 nodes and 138 shards. All nodes were ready
about 45 s after their start, and 67 million filler items loaded in 90 s. At that rate per machine, the full cluster would
load 4 billion in 13 minutes.

| build | offered/s | result |
| --- | --- | --- |
| 604655a | 20,500, and again 10,000 | Collapse at 6,000 to 10,000/s during the ramp, to 200 to 2,000/s for as long as the load lasted. The relays were saturated, and one ran full collections |
| With the two fixes below | 20,500 | Goodput 6,869/s and then 3,115/s; audit passed. Two of the leader site's four relays had no idle time and 25 to 28% steal; the other sampled hosts were 13 to 51% idle |
| The same | 4,000 | p50 about 320 ms. A relay host was still 65% busy, with 23% steal |

- **Admission could not fall far enough.** Its minimum of 256 requests per loop allowed 85,000 in flight, whose resends
  alone exceeded the relays' capacity. The minimum now shrinks with the node count, to 16. A tick without any answer had
  also counted as recovery, which on a small node was most ticks.
- **The inbox bound of 128 MiB** was over a third of a small heap. It is now an eighth, and such a node sends at most
  2,000 frames/s on its shared links.

In that last run a node with shards used 0.09 core, 560 MiB and 25 connections (medians). The metadata group's replicas
used no more CPU, with about 118 connections. A transaction cost 7,500 µs at 3,700/s, and 3,900 µs at 8,600/s.

**The fault run is void.** Three hosts had been absent when that cluster formed, so the controller had moved their shards, and
later gave them new ones. Destroying them again left shard 5 without a majority, and probably two or three more: 9% of the
transactions never finished, their marks stayed, and no audit was possible. Two wrong guesses cost ten minutes: a stale route, and the
generator's dead gateways. The site cut that followed halved goodput, which had not recovered 25 s after the repair; the
stuck attempts may explain that, but it was not isolated. A shard also waits for all three founders before its first election, so no
founder may be missing at the start.

### Why it was slow, and the plan

A transaction passes about 14 machines, each of which adds half of a 15 ms period and a wait for its one core. That is 300 ms,
close to the 400 ms after which messages are resent, and it makes a mark last longer than the 100 ms between purchases at a hot
merchant. With those 2% failing, about 98.6% is the most that this path can give.

A relay is limited by frames: 31 links cost it most of a core at a fifth of the rate, and the full cluster would need 57. In order:

1. Resend and vote timeouts that follow the measured answer time, so that a slow path is not a collapse.
2. Fewer links per relay: one connection per machine instead of three, and relays in a grid of 6 by 6.
3. Relays with the optimizing compiler, and without compression inside the site, which was 21% of a saturated relay's profile.
4. Shares by speed. One slow relay of four limited every transaction.
5. A direct path for the attempts on hot items, without which 99.9% is out of reach.

## The second design

Reading the code for what a transaction sends among 768 leader nodes found more than the plan had. Each pair of nodes then
exchanges a message every second or two, and three mechanisms that are free between busy pairs cost messages for each
transaction. The counts are derived, not measured.

| mechanism | messages per transaction | replacement (f947c0e) |
| --- | --- | --- |
| The protocol itself | 9 | |
| An end-to-end ping for a node not heard for 200 ms, repeated by every sweep until `End` | 10 to 40 | The last relay answers a message for a silent node with a report |
| Watermarks to each waiting node. At 400/s a round takes 2 s, so most attempts fell back on `Finalize` | about 6 | A tree of collectors: 10 messages per node and second |
| Notices: tentative votes, the notice, and a watch for each position | about 6 | None. At 35 ms per in-site message they also arrive later than the reply |

With them came timeouts that follow the measured round trip, a grid of relays, and the optimizing compiler on relays. These
six were not measured apart. Relays still compress: LZ4 is 23% of a relay's profile, but its process uses 0.13 core and the
tunnel 0.4. Other layouts were rejected by arithmetic, at 1,500 frames/s for a machine:

| layout | links per relay | mean wait per in-site message |
| --- | --- | --- |
| 25 relays, all connected | 57 | 56 ms |
| 60 relays, all connected | 71 | 53 ms |
| **A grid of 7 by 7 or 8 by 8** | 25 to 28 | about 31 ms |
| One process per machine that gathers for the other two, and 25 relays | 35 | 45 ms |
| Every machine relays, in a grid of 17 by 17 | 32 | 60 ms |

### Rehearsals

Each machine with shards had the full run's load: four shards and 586 transactions/s. Every row is one run, and every audit passed.

| machines, rate | build | undisturbed: within 1 s, hot, p50 | finding |
| --- | --- | --- | --- |
| 84, 12,300/s | f947c0e | 98.4%, 24%, 320 ms | The rate is carried. Leaders are the limit, and half of their core goes to the tunnel and its steal time |
| The same machines | 2b312a2 | 49 to 98.7% in periods of 30 s | One relay stalled for up to 2.5 s, and each time most transactions failed. Period limits of 25 and 10 ms were tried in this run, and that noise hid their effect |
| 183, 27,500/s | with the change 74aed5c | 98.7%, 37%, 295 ms | Goodput fell by two thirds for 3 s when dead nodes were marked, and once during the ramp |
| 84, 12,300/s | after ea47ce0 | 98.8%, 43%, 265 ms | No collapse in the ramp. Marking the dead cost a fifth of the goodput for 8 s |

- **A leader machine sent 1,250 packets/s,** of which 570 were peer data and 390 pings. A shared core now pings half as often, and
  each generator uses one node per machine; that left about 1,000. Admission there ignores 50 ms of lag, since long iterations only batch more.
- **A slow relay was never avoided,** because the suspicion timeout adapts to its stalls. Changing a relay is harmless, unlike changing a
  leader. So each node now leaves at a delay of its own, between 50 and 150 ms, and the substitutes are spread over the column.
- **One death gave every node 35 new connections.** Gossip neighbors and counterparts were chosen by rank among the active nodes, so all of them
  shifted, and cold TLS handshakes ran on the loops. Ranks now count all nodes, and handshakes have a thread (ea47ce0). Wrong guesses, in order:
  a swap of the site order, snapshots, and decoding the map. The sampled connection counts showed the cause.
- **The slow recovery after a site cut** was seen once more, with shards that had lost one replica 40 s earlier; most likely their repair was
  unfinished. With 80 s or more between the faults it did not recur.
- **Hot merchants** rose from 24 to 43% with [deferred votes](retry-slots.md). A direct path for them was not built: with 35 ms per in-site message,
  only two or three attempts fit in a second.

## The run on 1,000 machines

[scale-runs.md](scale-runs.md#1000-one-core-machines) has the figures. There was one run, of 89e1cd1. Starting the machines took 10.5 of the run's 26 minutes,
and copying the build 2.6, which left 15 s for filler rows.

- **The rehearsals predicted it.** Five successive minutes had 98.43, 98.69, 98.76, 98.78 and 98.76%, against 98.7% on 183 machines.
  Without the hot merchants that is about 99.87%. A transaction took 4.0 frames.
- **The repair cost more than the fault.** Goodput fell twice for 6 to 7 s, beginning when the dead nodes were marked. Relay machines of the leader
  site went from 62 to 82% busy, steal included, and the CPU of their two idle nodes doubled; machines with shards stayed at 68%. The likely cause
  is that three processes on a relay's core each decode, and compile the code for, eight maps of 2,745 nodes. It was not profiled. The next
  step is to give only the relaying node the optimizing compiler, and to send maps as differences.
- **The site cut** used blackhole routes that all of site a's servers added within 0.2 s. No goodput for 5 s is longer than the 3 s on 84 and 183 machines.
  The second site's nodes had never run the leader's code, and have no warm-up on a shared core.
- **To reach 99.9%,** hot merchants need 95%. That takes in-site messages of 15 ms or less ([retry-slots.md](retry-slots.md)), so fewer and larger leader machines.
