# A grid of machines instead of dedicated relays

## Problem

96 two-core machines sustained a quarter of the rate per core of six, and a transaction on 1,000 one-core machines took 315 ms
([forty-eight-cores.md](forty-eight-cores.md#relays), [thousand-machines.md](thousand-machines.md)). All runs here used KVM guests on a tunnelled
network, TLS and round trips of 40, 60 and 80 ms. Where a table compares settings, a temporary patch switched them in one loaded cluster every 6 s, and
a cell lists each round. Those runs' audits passed.

## The packet roofline

[`paced_mesh.c`](experiments/packet-cost/paced_mesh.c) sends 1,000-byte frames to the other machines of a site, from a loop with a period of 2 ms (1 ms in the last
row). Means of 12 one-core and 6 two-core machines, 3 s each:

| one core: frames/s | busy, with steal | delay ms | two cores: frames/s | busy cores | delay ms |
| --- | --- | --- | --- | --- | --- |
| 1,850 | 34% | 1.8 | 1,860 | 0.43 | 2.1 |
| 2,750 | 45% | 2.0 | 2,780 | 0.49 | 2.1 |
| 4,450 | 65% | 3.5 | 5,080 | 0.75 | 2.2 |
| 4,950 | 77% | 5.6 | 6,840 | 0.90 | 1.6 |

CUBIC and BBR were equal. A hop takes about 0.8 ms and half a period, so **hops are cheap and the wait for a link is not**. With `L` links and `F`
frames/s, a link sends every `T = L / F`. A message with `k` dimensions left waits `T / (k + 1)` if it takes the first of their links. Beside Wold, a
one-core leader affords about 750 frames/s inside its site. By arithmetic, with 3 ms per hop:

| machines in a site | grid | links | mean hops | ms per message: fixed order of dimensions, first link |
| --- | --- | --- | --- | --- |
| 50 | direct | 49 | 1 | 35 |
| 50 | 8 × 7 | 13 | 1.7 | 20, 18 |
| 256 | 16 × 16 | 30 | 1.9 | 43, 37 |
| 256 | 4 × 4 × 4 × 4 | 12 | 3 | 33, 26 |
| 256 | 24 dedicated relays at 3,000 frames/s | 34 | 3 | 24 |

Dedicated relays gain nothing over the grid, need an operator's layout, and one slow relay delays many transactions. They are deleted. A transaction has
four to six such messages in sequence, which gives about 215 ms for 256 one-core leaders.

## Two-core machines

32, 16 and 12 machines. The first row approximates the previous design.

| 130,000/s | period ms, frames/s | p50 ms | hot within 1 s | a leader's packets/s, idle cores |
| --- | --- | --- | --- | --- |
| Direct links | default, 2,000 | 155, 144 | 87, 91% | 3,950, 0.60 |
| Weighted links, and pings in data frames | default, 2,000 | 149, 138 | 90, 95% | 3,160, 0.70 |
| | 3, 4,000 | 158, 135 | 79, 90% | 4,610, 0.41 |
| | 3, 7,000 | 176, 145 | 70, 85% | 5,420, 0.39 |
| | 1.5, 4,000 | 152, 131 | 84, 91% | 5,050, 0.47 |
| The same with exit nodes | 1.5, 4,000 | 133, 128 | 92, 94% | 5,100, 0.46 |
| A 6 × 6 grid, without exit nodes | 1.5, 2,500 | 135, 126 | 90, 95% | 3,680, 0.60 |

| 150,000/s, weighted links | period ms, frames/s | p50 ms | hot within 1 s | a leader's sent MB/s |
| --- | --- | --- | --- | --- |
| Direct links | default, 2,000 | 142, 138 | 90, 94% | 9.7 |
| Grid | 1.5, 2,000 | 135, 127 | 95, 96% | 12.1 |
| Grid and exit nodes | 1.5, 2,000 | 129, 125 | 96, 95% | 10.6 |
| **The same** | **default, 2,000** | 167, 132 | 80, 95% | 10.6 |
| | 1.5, 1,200 | 147, 142 | 93, 94% | 10.3 |
| Without notices | 1.5, 1,200 | 166, 164 | 93, 93% | 10.0 |
| Without compression | 1.5, 2,000 | 134, 129 | 95, 95% | 20.6 |
| Twice the weight between sites | 1.5, 2,000 | 131, 130 | 96, 95% | 10.6 |

**Wrong guess: a frame rate that follows the spare CPU.** The machines had 0.7 idle core, but with more frames the loop waited for a core about as long as it ran. So the
budget stays constant, and the number of links is limited instead. A period of 1.5 ms was slightly better than the default, which larger machines share and which was kept.

## One-core machines

10, 10 and 5 machines with three nodes each, at 500 transactions/s per leader machine. The grid is 4 × 3.

| nodes with shards per machine | setting | p50 ms | hot within 1 s | leader idle |
| --- | --- | --- | --- | --- |
| 1 | Period up to 15 ms, 2,000 frames/s, direct, no notices | 187, 180 | 85, 90% | 34% |
| 1 | Grid, 2 ms, 1,000 frames/s | 169, 153 | 82, 92% | 12% |
| 1 | 4 ms, 1,000 frames/s | 153, 152 | 93, 95% | 26% |
| 1 | 3 ms, 800 frames/s | 161, 148, 147 | 94, 92, 94% | 32% |
| 1 | The same without exit nodes | 156, 158 | 94, 89% | 22% |
| 1 | The same with exit nodes and notices | 127, 124 | 95, 96% | 29% |
| 1 | Final settings; clients call the two gateway-only nodes | 171, 154, 152 | 72, 88, 89% | 26% |
| 3 | Final settings | 314, 297 | 34, 37% | 7% |

The final settings are 4 ms, 1,000 frames/s and notices. **Three nodes with shards on one core cannot be fast:** each pays for its iterations, syncs and replication
frames, and fixed periods of 4, 6 and 9 ms were no better. That layout is slower than it was with dedicated relays (265 ms on 84 machines).

## The rehearsal

50 machines per site, 27 generators and one checker, at 27,000/s with 10.8 million accounts, on commit 9276ce2. The figures are in
[the manual](../docs/operators/scale.md#one-core-machines). The arithmetic predicted 172 ms, and the result was 220.

- **The cores are full.** A leader machine spent 30% in its node with shards, 5% in the other two, 38% in the tunnel and 8% in steal. Its loop waited for the core twice as long as
  it ran, and completed about 90 iterations/s, so a hop cost about 6 ms instead of 3. Sending and receiving frames was two fifths of that node's CPU.
- **No setting helps.** Against 212 and 225 ms by default: a fixed 4 ms, 209 to 219; 1,400 frames/s, 227 and 230; 700 frames/s, 229 and 233; no notices, 216; three dimensions, 224 and 234.
  Four dimensions at 650 frames/s, which resembles the path of 280 machines, gave 234.
- **The tunnel adds about 15 ms.** On a machine without Wold it sent 470 packets/s. On a loaded one such packets came in a burst every 2 s, when the whole
  cluster's p50 rose from 205 to about 300 ms.
- **Hot merchants** get two or three attempts in a second at this latency.
- **One slow machine** stalled for up to 570 ms, and two of the pipelined run's four bursts of late transactions coincide with that. It stays a relay between its stalls. In the default run, a command that
  sampled all machines caused the only burst before the fault.
- **The first site cut ran cold code.** Its longest gap was 4.3 s, and that of the second cut 1.6 s. A small node now runs one shadow failover before it starts (0b567d0).
  With that, on 7 machines per site at the same load each, goodput was complete in the second second after a first cut; in the rehearsal it took six. 50 per site were not run again.

`LargeClusterTest` passes with 300 nodes per site, a grid of four dimensions. Every shard committed within 1.5 virtual seconds of each fault.

Not built: sending each dimension in a slot of cluster time would let a message take successive hops without waiting, for about 19 ms instead of 26 on 256 machines.
It needs iterations that fit a slot, which these machines do not deliver.

## Rate by cluster size

Commit 24a63c8 on two-core machines, a third in each site, with 1, 3 and 6 million accounts. Each default step was one run of 20 s after a ramp of 8 s (50 s for the first):

    ./wold bench --cluster cluster.json --members N --rate RATE --warmup-seconds 8 --seconds 20 --connections 1 --tick-micros 5000

The pipelined steps were phases of one run (`--phase-factors`), so the later ones had more load on each hot merchant. Every audit passed. Offered thousands per second, and percent within 1 s:

| machines | default | pipelined |
| --- | --- | --- |
| 6 | 16: 99.98, 19: 99.99, **22: 99.97**, 26: 98.9, 30: 89.7, 35: 92.5 | **26: 100**, 30: 95.4, 34: 82.0, 39: 71.9, 44: 58.7, 51: 67.7 |
| 24 | 50: 99.92, 58: 99.99, **67: 99.98**, 77: 99.89, 88: 88.9, 100: 81.4 | **75: 100**, 86: 97.8, 98: 90.5, 113: 82.2, 128: 74.2, 146: 69.3 |
| 96 | 130: 99.99, 155: 98.6, 180: 99.78, 205: 99.58; last, **176: 99.98** | **185: 99.93**, 211: 99.52, 241: 99.72, 278: 99.81 |

The step at 176,000/s was added after the others, at exactly the target. It had a ramp of 25 s and lasted 40 s; p50 was 117 ms, and hot merchants had 99.1%. The smaller clusters got no such
second try, and their late transactions might also have been fewer with one.

At 96 machines the limit was not capacity: at 278,000/s the sampled leaders still had 0.5 idle core, and p50 was 153 ms. Ordinary transactions were late in bursts of refusals. One leader logged 47 stalls and no
other node more than 2. It shed all its leaders twice, and got them back within 25 s, as the load paused between runs. Slower returns after repeated shedding were not tried.
