# The peak on real machines

## Problem

The target is 150,000 transactions/s for 20 minutes with 60 million accounts, 99.9% within 1 s, on 48 server cores. The
first result was 95.0% on 164 cores, of which Wold's processes used 35 to 40; `experiments/peak/` has its samples and plot.
The [second series](#with-forwarding), whose best run is in [the manual](../docs/operators/scale.md), reached 99.89% on 148.

The machines are KVM guests (AMD EPYC, 4 GiB per core, 24 GB of free disk) on a tunnelled network with round trips of 40,
60 and 80 ms. TLS was on. Every figure is one run, and every audit passed. Fewer cores were not tried, because no
configuration met the latency target.

## Runs at 150,000/s

| nodes in a, b, c | loops, period | seconds | goodput/s | within 1 s: all, hot | p50 ms | Wold's cores |
| --- | --- | --- | --- | --- | --- | --- |
| 6, 6, 6 | 6, 400 µs | 50 | 19,873 | 13.2%, 1% | 5,001 | 61.5 |
| 6, 6, 6, caches empty after a restart | 5, 3,500 µs | 30 | 145,197 | 96.7%, 51% | 160 | 39.9 |
| 8, 8, 6, one slow machine with packet loss | 4, 3,500 µs | 50 | 142,404 | 95.0%, 31% | 134 | 43.5 |
| 8, 8, 6, that machine replaced | 4, 4,500 µs | 1,280, with the site loss | 139,644 | 93.1%, 48% | 132 | 39.9 |

The first two rows ran `d68e6e3`, the others `176273b`. The last row in detail:

| seconds | state | goodput/s | within 1 s: all, ordinary, hot | p50 / p99 ms |
| --- | --- | --- | --- | --- |
| 0 to 380 | undisturbed | 148,963 | 99.32%, 99.95%, 68% | 114 / 591 |
| 383 to 630 | retransmission storm on one link | 129,604 | 86.5%, 87.8%, 24% | 172 / 5,000 |
| 630 to 735 | two leader nodes killed and restarted | 145,379 | 96.8%, 97.8%, 46% | 148 / 3,775 |
| 735 to 908 | the hypervisor took up to 3.6 cores of one leader | 135,665 | 90.5%, 91.2%, 54% | 196 / 5,000 |
| 930 to 1,200 | before the site loss | 148,317 | 98.88%, 99.88%, 50% | 127 / 1,027 |
| 1,200 to 1,220 | **leader site cut off** | 57,490 | 38.4%, 39.0%, 7% | 5,000 / 5,000 |
| 1,220 to 1,250 | site back | 90,774 | 60.7%, 61.7%, 13% | 420 / 5,000 |
| 1,250 to 1,280 | 30 s later | 128,480 | 85.6%, 86.8%, 24% | 192 / 5,000 |

A killed node with 14 million tokens admitted clients again after 14 and 15 s, under full load.

A final minute at 75,000/s on the same cluster was worse, not better: 91.8% within 1 s, and 39% of the hot purchases. Its
p50 was 129, 130 and 140 ms at sites a, b and c, and 98, 92 and 107 ms for reads, with p99 at the 5 s deadline. After about
20 s one leader fell behind and was repeatedly suspected, and the leader site changed twice. Its machine lost 1.3 cores
on average to the hypervisor; we did not establish that as the cause. So there is no clean figure at half the rate.

**The wrong guess was to size by CPU.** One node per site had cost 85 µs per transaction on the leader, so six nodes seemed
ample. But each loop sends a frame to nearly every peer in each iteration. With 18 nodes a leader machine handled 94,000
packets/s at only 25,000 transactions/s, the tunnel's one thread saturated, and the cluster collapsed near 70,000/s. The
first run also overlapped with other machines joining the same network. With a period of 4.5 ms it was 42,000 packets/s,
and the tunnel's thread was still 80% busy. Outside Wold, each machine spent 1.6 to 1.9 cores.

That period costs the hot merchants. By Little's law, 57,800 marks at about 730,000 marked items per second is a hold of
79 ms. At 10 purchases per second, [the retry simulation](overload.md) predicts 70 to 80% within 1 s; we measured 68%. Ordinary
transactions reached 99.9994% from second 90 to 380. The hot ones fill everything above p98, so this run cannot show
whether checkpoints, compaction or expiry affect p99.9. Not built: a short period toward followers and other leaders,
and a long one toward remote gateways, which are two thirds of the peers and do not affect the hold.

## Three defects

**A retransmission storm.** At second 383 the link between two leader nodes stalled for about a second; we do not know
why. It never recovered. Those two nodes sent about 30 MB/s and more to each other with full send queues, against a few
MB/s between other pairs. Each voided 7,000 attempts per second, marks reached an age of 24 s, and goodput fell by 13%.
A `Prepare` was repeated every 400 ms and an `OrphanQuery` every 100 ms, so the backlog produced the traffic that kept it.
That reading comes from the code and the byte counts; messages were not counted by type. The two nodes' suspicions of each
other also moved all leaders to the second site and back several times ([since fixed](stable-leadership.md)).

`559c30b` doubles both intervals, up to 3.2 s. The two nodes were restarted with it at second 630, which would have ended
the storm in any case. Their link was cut for 3 s at second 908, and voids had stopped within 8 s of the repair. The old code
was not given the same test.

**Collapse when the disk is the limit.** With 100 million items in 4 GiB, admission control saw no loop lag while the queue
of cache misses grew. The leader read 50,000 rows per second for requests that had expired. `8a4bf00` treats a wait of
50 ms as congestion, and drops loads at 400 ms.

| offered, clients' gateways | goodput/s | within 1 s | note |
| --- | --- | --- | --- |
| 4,000/s, all sites | 3,993 | 99.995% | just after loading |
| 8,000/s, all sites, before the fix | 2 | 0.02% | 2 minutes after a restart; 17 full collections |
| 8,000/s, all sites, with the fix | 4,205 | 52.6% | the same, with a compaction running; no full collection |
| 7,000/s, leader site | 6,771 | 96.6% | |
| 5,500/s, leader site | 5,496 | 100.000% | |

The memory limit was a process that held all but 4 GiB of the machine, so it covers the page cache too.

**Parallel scans filled the heap.** Eight read threads produced 1 MB pages faster than the loops consumed them, and a slow
page was requested again after 400 ms. With 96 scans and a heap of 560 MiB, the leader had 92 full collections and 5,500
shard elections in an audit of 152 s. With at most two large scans per loop (also `8a4bf00`) it had 3 and none, in 128 s.
The long run lacked this fix, and its audit stood still for about a minute. The audit also scans neighboring segments
together, which puts all scans on one or two nodes; that is not fixed.

## The site loss

Commits stopped for 0.5 s. Seven nodes of the second site took over all their shards. The eighth was losing 3.6 of its 8
cores to the hypervisor; it led only 86 of its 128 shards and committed 83 transactions/s. About 40 shards had no leader for
the whole 20 s, since two sites must agree and that node was one of them. A third of the other nodes' attempts were
voided. After the repair that node needed 20 snapshots, and some shards still had not committed for over 50 s when the
run ended. The audit read every shard 3 minutes later. So this measures a lost site plus a starved machine; the site
loss alone was not measured at this rate.

One slow machine was also enough in the healthy cluster. While a leader lost 2.4 to 3.6 cores, goodput fell by 9%.
[stable-leadership.md](stable-leadership.md) has the causes and fixes of both.

## With forwarding

All runs offered 150,000/s to 60 million accounts, except the first, which had 3 million. Steal is the time that the hypervisor
withheld. Only the first and last runs were completed and audited; the others were stopped, and their figures are one generator's.

| nodes per site, cores each | commit, loops | result | steal |
| --- | --- | --- | --- |
| 4, 8 | after 6dec15c, default | 99.81% for 150 s, 208 µs | under 1 core |
| 6, 5 | 604655a, default | p50 about 100 ms, 0.02 to 0.06% failed | 3 cores on two followers |
| The same, those two replaced | | 75 to 87% of the rate answered, p50 130 to 180 ms. Leaders were 4 of 5 cores busy. The cause was not isolated | half of one generator |
| 8, 6 | 1b87b39, default | p50 105 ms, 0.15 to 0.3% failed | 2 to 3 cores on two followers |
| 8, 6, one follower replaced | `loops = 3` | p50 86 ms in the first minute, then 84% answered | 2 to 3 cores on one leader, from second 100 |
| The same, that leader replaced | `loops = 3` | 93% answered; one slow leader refused 31,000 requests/s | 1.3 cores on it |
| 8, 6, with two 8-core machines for the worst two | default | **99.87, 99.89, 99.88 and 99.94% in successive five minutes** | at most 0.9 core on a leader |

The machines of the last run were thus selected over three attempts. A six-second CPU test beforehand had shown no steal on any
of them: it appeared only under this load, and moved between machines.

Wrong guess: fewer loops would send fewer frames and so shorten marks. The median did fall, but three loops had no headroom
when a machine slowed down. Twice the nodes also cost more CPU, 300 µs against 208, since each loop pays for its iterations.

In the last run, 43 elections followed the start in site b, and the count did not change between seconds 700 and 1,180. The site
loss left no shard without a leader. The hot merchants had 48% within 1 s while it lasted.

## With deferred votes

| nodes per site, cores each | commit | result |
| --- | --- | --- |
| 4, 8 | 982878c | 96.5, 99.55 and 99.87% in successive 30 s, with hot merchants at 92, 96.5 and 98.2%. Not audited. Each leader's tunnel process used 91 to 97% of a core, and Wold 3.3 |
| 6, 8 | 6f17da2 | **99.909% for 20 minutes**, at the first attempt and with no machine exchanged. Ordinary transactions had 99.999% and hot ones 95.5% |

The run before, on 148 cores, had 99.89%, with 94.8% for hot merchants, so the gain is within what hosts vary by. During the first and worst
five minutes, about 400 further cores of other experiments were busy on the same pool of hosts. Two more leaders per site did not relieve
the tunnel, whose process still used 75 to 95% of a core, probably because each node has the same budget of frames.
