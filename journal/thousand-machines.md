# Preparing for 1,000 one-core machines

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
