# Faults on real machines

## Problem

Killing a local process loses no unsynced write, and the simulator runs neither TCP, TLS nor RocksDB. Neither shows that
the [guarantees](../docs/applications/guarantees.md) hold after a power loss, a one-way partition or a step of the system clock.

## Setup

Six virtual machines (2 AMD EPYC cores, 8 GiB), two per site, ran `wold deploy`'s defaults: TLS, 1,024 shards and three
replicas. Round trips were 40 ms (a-b), 60 ms (a-c) and 80 ms (b-c), and site a led. The network was tunnelled on the same
cores and the servers ran at 75 to 100% CPU, so the times describe small, busy machines. Each is a single observation.

A seventh machine (4 cores, no added delay, clock unchanged) ran both of these during every fault:

    ./wold check --cluster cluster.json --rate 400 --seconds N
    ./wold bench --cluster cluster.json --rate 2000 --members 100000 --seconds N --timeline timeline.csv

A power loss killed the processes and dropped unsynced writes. The marker was deleted before every restart.

## Results

There was no violation, every audit passed, and no node exited by itself.

| run | commit | replies checked | commits | reads | benchmark commits audited |
| --- | --- | --- | --- | --- | --- |
| Power loss | 0dfb43d | 148,929 | 22,767 | 37,488 | 310,543 |
| One-way partitions | 0dfb43d | 117,176 | 26,035 | 42,409 | 396,115 |
| Clocks | 0dfb43d | 125,500 | 29,985 | 53,094 | 452,227 |
| Token replay, alongside those three | 0dfb43d | 62,177 | 11,119 | 16,378 | |
| Site destroyed | 0dfb43d | 24,518 | 6,161 | 10,166 | 78,856 |
| Site rebuilt | 0dfb43d | 49,101 | 12,920 | 18,462 | 177,589 |
| Combined, on a new cluster | 7264186 | 107,558 | 14,001 | 22,139 | 193,637 |

Times come from the benchmark's timeline, in steps of 100 ms. A gap is a time without a commit on any shard.

| run | fault | commits resumed |
| --- | --- | --- |
| Power loss | Site a, for 12 s | after 1.1 s |
| | Sites a and b, for 10 s | 12 s after the restart; full rate after 22 s |
| | All sites, for 8 s | 14 s after the restart; full rate after 19 s |
| | All sites, with disks capped at 300 operations/s beforehand to delay syncs | 12 s after the restart; full rate after 18 s |
| One-way partitions, 20 s each | Packets from a to b and c lost | after 0.5 s |
| | Packets from b and c to a lost | after 0.8 s |
| | From a to b; from b to a; from a to the client | no gap |
| Clocks | Site a, then all sites: one hour ahead, one hour behind, correct | no gap; each step refused 10 to 40 signatures until the client adopted the node's time |
| | Power loss on site a, with all clocks an hour ahead | after 0.5 s |
| Site destroyed | Site a's machines cut off and deleted under load; b and c served the audit | after 0.5 s |
| Site rebuilt | Two new machines joined site a, and `remove-node` removed the old ones | no gap; all 1,025 replicas rebuilt 54 s after the start, with about 2 million items |
| Combined | Packets from a to b and c lost | after 0.9 s |
| | Site c cut off for 10 s, power loss on a and b, b restarted, a restarted 21 s later | 8 s after a's restart. Until then b and c elected no leader, and `cluster status` named a's nodes as the cause |
| | Site a destroyed | after 0.6 s |

The replay run (`--rate 200 --seconds 200 --replay-age 570`) resent 1,503 tokens at 9.5 minutes, and each got its first
outcome. The tokens were sent during the power losses and had been through two more failovers since. The resends spanned
clock steps and a further failover. Restarts lengthen retention, so this run does not test the window's exact end.

The only warnings in the logs were the missing marker and, on 7264186, event loop stalls of up to 674 ms and four slow
log syncs at a restart. Site a's logs were last read shortly before each destruction, the second time only in part.

## Findings

- **Leadership returns too early to a restarted site.** Site a became the leader site again within 2 s of opening its
  ports, before the JIT compiler had warmed up. Throughput fell to half for 8 to 10 s, and 7,400 and 3,300 purchases missed
  their 5 s deadline. The two power losses themselves had cost 2,300 and 20. A delay before leadership returns would
  probably avoid this; it was not tried.
- **The audit was slow with a dead site.** It sent a third of its requests to hosts that never answer, at 3 s each, which
  could also have exhausted the 30 s timeout for a pending item. It now prefers nodes that replied last time: 8,855 items
  took 98 s before, and 22,535 took under 75 s afterwards.

## Not covered

With `--cluster` the checker does not know when a site is isolated, so an isolated node's answers were checked only
against strict serializability. The power loss never tore a 4 KiB block. Five replicas were not tested.

## After the syncs were overlapped

Since f62e647 a leader replicates an entry while it syncs it, so the power losses were repeated. Each site had one server
(8 AMD EPYC vCPUs, `loops = 5`, `memory_mib = 12288`, TLS) and one client machine, with the same round trips. Each run
had a new cluster. The clients in sites a and c each ran the first command, and the one in site b the second:

    ./wold check --cluster cluster.json --rate 500 --seconds N
    ./wold bench --cluster cluster.json --rate 5000 --members 100000 --seconds N --timeline timeline.csv

A sync on these disks takes about 1 ms, far less than a round trip, so a reply would rarely overtake one. For several
seconds before each fault, a preloaded library therefore delayed every `fsync` and `fdatasync` by a random 0 to 200 ms: on
the leader before a and a + b lost power, on all nodes before the
last power loss of a run, and on both followers before site a was destroyed. The marker was deleted before every restart.

There was no violation, every audit passed, and no log that was searched had an error.

| commit | faults, in order, with the gap that each caused | replies checked | commits | reads | benchmark commits audited |
| --- | --- | --- | --- | --- | --- |
| 176273b | Power loss on a (0.4 s), a + b (9.8 s), all (8.9 s), all (8.6 s) | 360,086 | 57,172 | 98,230 | 873,953 |
| 559c30b | Power loss on a (1.0 s), a + b (9.1 s), all (10.9 s) | 239,108 | 38,114 | 66,286 | 578,228 |
| 28a7e2f | Power loss on a (0.5 s), a + b (10.5 s), all (8.5 s); site a destroyed while it led all shards under load (0.6 s) | 234,605 | 38,933 | 64,663 | 600,945 |

The longer gaps include the 1 to 4 s until the restart. Sites a and b lost power about half a second apart. In the last
run, b and c alone served the audits. No run used a deliberately broken build, so these runs do not show how likely they
were to detect an early acknowledgement. [commit-latency.md](commit-latency.md#bursts-and-failover) has failovers at 80%
of the sustained rate on the same machines.

## With direct I/O and watermarks

Commit 1b87b39 ran on one 8-vCPU server per site, with `wold check --cluster --rate 400` and the benchmark at 2,000/s. There was
no violation in 194,767 replies, and the audit of 598,811 commits passed. The marker was deleted before every restart.

| fault | gap without a commit |
| --- | --- |
| Power loss on site a, for 10 s | 0.4 s |
| Power loss on all sites, restarted after 6 s | 14.4 s |
| The same, with the disks capped at 300 operations/s beforehand | 15.5 s |
| Packets from a to b and c lost, for 15 s; then the other direction | 0.4 s; 0.5 s |
| Site a's clock an hour ahead; site b's an hour behind | none |

The two sites' joint power loss and the replay at 570 s were not repeated. The membership run of [scaling.md](scaling.md)
destroyed a node and a site, and replayed 2,415 tokens at 300 s.

## Failovers and bursts on 6f17da2

[failover-runs.md](failover-runs.md#on-separate-machines) and [scale-runs.md](scale-runs.md#latency-on-separate-machines) have the figures.

- Four seconds before the leader site was paused, one loop of a node that had just restarted and taken its leaders back stalled for 2 s. No
  collection explains it, and the cause was not isolated. That fault's gap of 2.7 s follows it.
- The first two burst runs are void. Three generators with four threads on four cores fell behind by 230 and 570 ms at p99, and one of them
  timed out on an idle node. Nine generators repeated both.
