# 150,000 transactions/s on 48 real cores

## Problem

7f39cdd needed 144 cores. The changes are in [link-threads.md](link-threads.md), [shard-count.md](shard-count.md),
[retry-jitter.md](retry-jitter.md), [priority-path.md](priority-path.md), [compiler-cost.md](compiler-cost.md) and
[storage-engine.md](storage-engine.md). This page has the layouts. Each figure is one run on KVM guests, and each audit passed.

## Layouts

Four-core machines at a, b and c:

| layout, cores | mode | offered/s, seconds | within 1 s: all, hot | p50 ms |
| --- | --- | --- | --- | --- |
| 6, 3, 3: 48 | pipelined | 150,000, 180 | 99.996%, 99.997% | 125 |
| 6, 3, 3: 48 | exclusive, with traced experiments | 150,000, 120, twice | 99.1%, 81% and 97.8%, 73% | 135 and 156 |
| 9, 4, 3: 64 | exclusive | 150,000, 120 | 99.74%, 89% | 133 |
| 5, 4, 3: 48, `leader_sites = 2` | exclusive | 140,000, 20 | 98.5%, 56% | 206 |
| 5, 4, 3: 48, `leader_sites = 2` | pipelined | 150,000, 20 | 99.3%, 99.0% | 209 |

**One leader site stays the default.** Spread leaders added 50 to 90 ms and lost in both modes. They ran on other machines than the first rows.

On the 64 cores, settings alternated every 8 s, four times each. Hot purchases on time, in two runs:

| loop period, frames/s | percent |
| --- | --- |
| **3 ms, 2,000** | 95, 92, 87, 92 and 95, 95, 94, 95 |
| 1.5 ms, 2,000 | 94, 86, 89, 92 |
| 1.5 ms, 3,600 | 70, 81, 82, 88 |
| 0.8 ms, 3,600 | 81, 77, 85, 81 |
| 4.5 ms, 2,000 (second run) | 94, 94, 91, 91 |
| 3 ms, 1,300 (second run) | 94, 90, 94, 90 |

The first version of node weights reacted within 20 s. It followed the hosts' noise, put 25 to 48 leaders on equal machines, and saturated the heaviest
([leader-shedding.md](leader-shedding.md)).

## The 20-minute runs

[The manual](../docs/operators/scale.md#the-peak) has them. The three clusters ran at the same time, at the first attempt, on new machines. No layout between 64 and 80 cores was tried.

| five minutes, within 1 s | 1 | 2 | 3 | 4 |
| --- | --- | --- | --- | --- |
| 80 cores, exclusive | 99.978 | 99.979 | 99.936 | 99.979 |
| 48 cores, exclusive | 98.215 | 99.373 | 99.028 | 99.323 |
| 48 cores, pipelined | 99.971 | 99.999 | 99.965 | 99.972 |

A leader of the pipelined cluster had 7,241 MiB resident after 10 minutes and 7,339 after 18; a follower with twice the data had 8,028 and 8,412. So memory was
not flat yet. Four minutes after the load, a killed leader with 55 million items and 9.7 million tokens was ready again in 8.5 s.

## Where a leader's four cores go

Means of the six leaders over two minutes, at 25,000 transactions/s each:

| use | exclusive | pipelined |
| --- | --- | --- |
| Three event loops | 1.30 | 1.10 |
| The tunnel and other processes | 1.04 | 0.82 |
| Link thread | 0.39 | 0.36 |
| Log, checkpoints and merges | 0.15 | 0.15 |
| Withheld by the host | 0.13 | under 0.05 |
| Idle | 0.91 | 1.31 |
| The loops' wait for a core, which overlaps the above | 0.81 | 0.48 |

**Throughput is not the limit; latency is.** At 77% utilization the loops wait for a core for over half as long as they run. In traced runs of this layout, holds then had a median of 55 to 80 ms and
a p90 of 95 to 150, and a hot item is busy for 10 holds a second. At 60% utilization, on 80 cores, the same code had 98.8%. The loops' profile is flat: no method has over 3%.

After the site cut, three new leaders were offered twice their capacity while they compiled the leader's code. Two of the pipelined cluster's logged over 90 stalls each, and goodput was
about half of what their cores should give. [site-loss-at-peak.md](site-loss-at-peak.md) has the causes.

## Relays

96 two-core machines, 20 s per cell: percent within 1 s, and p50 in ms.

| offered/s | relays from 17 nodes per site | **direct links up to 32** |
| --- | --- | --- |
| 60,000, exclusive | 99.88, 157 | 99.94, 133 |
| 120,000, pipelined | 99.69, 244 | 99.99, 155 |
| 180,000 and 170,000, pipelined | 91.4, 362 | 99.60, 168 |

The cost per transaction was still 265 µs at best, against 119 on six machines, because each node pays for its iterations and its 2,000 frames/s at a quarter of the load.

## Smaller clusters of two-core machines

| machines | offered/s, mode | goodput/s | within 1 s: all, hot |
| --- | --- | --- | --- |
| 6 | 15,000, exclusive | 14,973 | 99.99%, 99.6% |
| | 24,000, exclusive | 22,482 | 93.6%, 71% |
| | 32,000 and 42,000, pipelined | 30,647 and 36,480 | 95.8% and 86.8% |
| 24 | 30,000 and 42,000, exclusive | 30,052 and 41,984 | 99.98%, 99.0% and 99.98%, 98.7% |
| | 65,000, pipelined | 64,997 | 99.97%, 99.97% |
| 24, other machines | 55,000, exclusive | 54,763 | 99.65%, 83% |
| | 85,000, 128,000 and 200,000, pipelined | 78,763, 88,671 and 93,010 | 92.8%, 69.3% and 46.5% |

Goodput no longer collapses in overload: on 24 such machines, 7f39cdd gave 30,200/s when 110,000/s were offered, in exclusive mode.

## Power loss

Commit 8efdfd4 on 5, 4 and 3 four-core machines, with `./wold check --cluster cluster.json --rate 400 --seconds 200 --conflict-mode mixed` and stock clients at 9,000/s. All
servers lost power twice, one leader once more, and another paused for 3 s; markers were deleted before each restart. There was no violation in 112,340 replies, and the
benchmark's audit passed. After the two full losses, commits stopped for about 20 s, and goodput was back 10 and 4 s later.

On 24a63c8, the same layout lost all power twice more, with stock clients at 6,000/s. There was no violation in 123,335 replies, the audit passed, and the longest gap was 21 s.

## After the loop cycle

These runs have [the loop cycle](loop-cycle.md) or its prototypes, [the fixed deferral](retry-jitter.md#a-deferral-of-fixed-length) and [less garbage](in-flight-state.md). All offered 150,000/s.
Other test clusters, of up to 600 cores, ran at the same time, possibly on the same hosts. **No run compared them with 0f5cdb6 on the same machines,** so differences from the tables above may be the hosts'.

| layout, cores | mode | accounts, seconds | within 1 s: all, hot | note |
| --- | --- | --- | --- | --- |
| 7, 3, 2: 48 | exclusive | 6 million, 72 to 240 | 99.93, 99.84, 99.88, 99.90 and 99.88%; hot 93 to 97% | With settings that alternated. Two machines of the third site cannot hold the data of 20 minutes |
| 6, 3, 3: 48 | exclusive | 6 million, 120 | 99.82%, 91.6% | |
| 7, 3, and four two-core machines: 48 | exclusive | 60 million, stopped after about 300 | One generator had 87 to 99% of its goodput | Three of the two-core machines logged 282 to 793 stalls, and one of the second site 241. Not audited |
| 6, 3, 3: 48 | exclusive | 60 million, stopped after about 400 | One generator had given up on 1.2% | The slowest leader saturated and shed shards. Not audited. The first-numbered machines of the next row |
| 8, 4, 3: 60 | exclusive | 60 million, 1,200 | 99.87%, 95.5% | By five minutes: 99.87, 99.90, 99.79 and 99.92% |
| 6, 3, 3: 48 | pipelined | 60 million, void | One generator had given up on 0.14% after 18 minutes | Another generator's machine was lost. Most failures fell in one minute, when a leader shed its shards |
| The same machines again | pipelined | 60 million, 1,200 | 99.78%, 99.72% | By five minutes: 99.65, 100, 100 and 99.47%. One leader caused both bursts; in the second its host withheld 1.4 cores, and it shed nothing |

Four further runs, with as little as 86% on time, are left out: one generator timed out for tens of seconds while the others did not. Two of those generators were seen losing CPU to their hosts; the other causes were not isolated.

Cores of the 60-core run, as means over 19 minutes, with the range of the machines:

| use | a leader, 18,750 transactions/s | a follower of the second site, 37,500/s |
| --- | --- | --- |
| Event loops | 0.90 to 1.19 | 0.74 to 0.80 |
| The tunnel and other processes | 0.47 to 0.75 | 0.79 to 0.88 |
| Link thread | 0.32 to 0.37 | 0.21 |
| Log, checkpoints and merges | 0.15 to 0.19 | 0.29 |
| Withheld by the host | 0.05 to 0.33 | 0.08 to 0.32 |
| Idle | 1.09 to 1.66 | 1.35 to 1.55 |
| The loops' wait for a core, which overlaps the above | 0.36 to 0.78 | 0.54 to 0.72 |

A third of each machine is idle, yet its loops wait for a core for half as long as they run, or more. In-site round trips therefore stay at 15 to 20 ms, where the model needs about 14 for 97% of
the hot purchases. In one sample, four followers with equal work used 0.37 to 0.80 core, and the slowest machine sets the result. On 48 cores that machine also saturates.

Next: move shards from a slow leader to its own site within seconds, since only 69 to 76% of the hot purchases were on time while one had shed them to the second site.

### The leader site's loss, with a full second site

6, 6 and 3 machines, pipelined, 60 million accounts, commit a496760:

| period | within 1 s: all, hot |
| --- | --- |
| 20 s before, in which one leader stalled | 99.09%, 98.62% |
| The first 3 s after the cut | 74.4%, 64.8% |
| The next 27 s | 99.975%, 99.96% |
| 50 s from the site's return | 95.2%, 93.9% |
| 3 to 25 s after a leader was killed, while the leaders changed sites | 99.12%, 98.35% |

The return and the change of sites were not profiled.
