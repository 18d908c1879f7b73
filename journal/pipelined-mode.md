# The pipelined conflict mode

## Problem

An exclusive mark lasts one round trip, so one item commits at most 23 transactions per second, and hot merchants miss their
second when holds grow. [Retry slots](retry-slots.md) cannot move that limit. A last agent can: the hot item's shard votes
last, so its vote is the decision, and it needs no mark. Two transactions in flight on one item then both commit, which the
default guarantee excludes. So it is a table's choice. [protocol.md](../docs/contributors/protocol.md#pipelined-tables) has the rules.

## Options

| question | rejected | chosen |
| --- | --- | --- |
| Who knows the mode? | The gateway, which would add a flag to every operation | The participant, from its own map. Serializability holds in any mixture, so a change needs no barrier |
| An exclusive item on the last agent's shard | Voting with marks. By arithmetic, one purchase in 1,024 has its account there, so at 45,000/s the counter would always be marked | Install everything at once; the exclusive item rejects writers until the vote commits |
| A final `Prepare` whose position is stale | An ordinary vote, as in the prototype. Its mark cancels a round trip's worth of writers | A new request; marks only after four |
| Resent `Prepare`s, and those ordered by the coordinator's conflict memory | "Must vote", as before: each mark causes the conflicts that cause the next | They may request delegation too |
| Weight of a check | Counting it like a write. A checked merchant row would then weigh as much as its counter, and neither be the last agent | The number of requests that its mark would reject: for a check, only writes |
| A writer under overlapping shared marks | Letting it wait for them. Letting it pass them is not strictly serializable | Its rejection stops new checks for at most 500 ms |
| Two equally hot shards | Forcing a last agent raised the prototype's p99 from 327 to 2,848 ms | Marks, shard order and `ConditionalCommit`, as in the default |

## Atomic reads

A read of several shards needs a moment without writes between its passes. The first design (933394f) let final votes take marks
from a read's fourth round. The second (b01e4cc) delays a final `Prepare` until the second pass, for at most 100 ms. That alone
would deadlock until the timeout, because a read also waits for all votes of the attempts whose marks it met. So it now excludes
an attempt whose last agent has no vote in either pass.

`PipelinedReadTest`, simulated, one seed: 60 closed-loop purchases on three counters, for 2 s. Cells are successful of all calls.

| items read | readers | marks: reads, writes | delay: reads, writes | delay: slowest write |
| --- | --- | --- | --- | --- |
| 3 counters | 1 | 21/21, 836/849 | 24/24, 852/852 | 112 ms |
| 3 counters | 24 | 427/427, 474/814 | 487/487, 757/757 | 184 ms |
| 60 accounts | 1 | 8/8, 740/848 | 19/19, 851/851 | 116 ms |
| both | 1 | 0/3, 436/847 | 9/9, 803/803 | 150 ms |
| both | 8 | 8/32, 423/837 | 106/106, 755/755 | 212 ms |

On real processes, `--variant operations --rate 5000` ran 72 closed-loop readers over ten hot counters. No read was unsuccessful,
`TransactGetItems` of all ten had a p99 of 139 ms, and hot purchases one of 156 ms. That is one exploratory run on six cores of a
shared machine.

### Reads of many shards starved

With 64 readers for each kind of read and 25 hot counters, some read was always between its passes. Every final `Prepare` then waited
its full 100 ms, and failed all rounds in flight. The 25 shards did so at independent moments, so few rounds survived: 132 of about
2,000 `TransactGetItems` of 25 items were cancelled (one exploratory run on six saturated cores).

`WidePipelinedReadTest`'s workload, simulated, one seed: 100 writers and 64 readers of 25 counters on 25 shards, for 2 s.
Cells are the mean latency of reads and of writes in ms, by the one-way delay inside a site.

| a `Prepare` waits until | 1 ms | 4 ms | 8 ms | 15 ms | failed reads at 15 ms |
| --- | --- | --- | --- | --- | --- |
| 100 ms after its arrival | 77, 100 | 113, 161 | 181, 173 | 418, 207 | 112 of 318 |
| **the next multiple of 100 ms in cluster time** (154395d) | 79, 99 | 96, 137 | 124, 160 | 185, 189 | 0 of 678 |
| the same, but of 25 ms for a read's first three rounds (0eabdac, reverted) | 78, 98 | 109, 115 | 162, 133 | 230, 166 | 0 of 562 |

The common timeout helps both sides. The shorter one only moves time from writers to readers, and slows a lone reader from 104 to 120 ms.
The expectation that the common timeout would halve the writers' wait was wrong for closed-loop clients: they synchronize with it, and
their median stayed near 185 ms. [The manual](../docs/applications/conflict-modes.md#atomic-reads-of-hot-items) has the figures from real processes.
In the first run after the change, on saturated cores, 3 of about 2,500 such reads still failed.

## Defects found afterwards

- **A deadlock with the memory budgets.** A delegated attempt cannot time out, and holds the write budget for which its final
  `Prepare` waited. 200 updates of a 400 KB item never finished. Final votes now have a budget of their own.
- **A livelock in either mode.** A transaction whose own charges exceeded twice the large budget blocked its last votes in every
  attempt. The simulator found it with a budget of 36 KB.

## Measurements

One machine with 32 AMD EPYC cores, 12 of them for the three sites; 2,000,000 members, 200,000 merchants. Three runs of 15 s on
b01e4cc, each on a new cluster with the rows in this order. Every audit passed.

    scripts/benchmark-one-machine.sh DIR --conflict-mode pipelined --members 2000000 --merchants 200000 --seconds 15 OPTIONS

| options | commits/s | hot within 1 s | hot p50, ms | hot p99, ms |
| --- | --- | --- | --- | --- |
| `--variant single-counter --clients 8000 --rate 70000` | 76,623; 80,998; 78,327 | 100% in all | 100; 93; 97 | 159; 143; 153 |
| `--variant skewed-hot --rate 55000` | 54,400 to 54,600 | 100% in all | 89; 87; 87 | 134; 130; 131 |
| `--variant no-jitter --rate 55000` | 54,400 to 54,500 | 100% in all | 88; 88; 87 | 131; 129; 128 |
| `--variant single-table --rate 55000` | 54,400 to 54,500 | 100% in all | 109; 101; 89 | 165; 142; 131 |

The counter was limited by its 8,000 closed-loop clients; the servers used 7.9 to 8.5 cores. The exclusive mode commits 23/s.

### Long round trips and outages

These are exploratory: nodes and generator shared six cores of a busy machine. One loop per node, 256 shards, 300,000 members, 15 s
per run; every audit passed. An outage is an isolation, and its first run starts about 10 s after it, so the failover is not included.

| condition | rate | hot within 1 s, % | hot p99, ms |
| --- | --- | --- | --- |
| `--profile far` | 10,000/s | 100; 100; 100 | 284; 311; 288 |
| A node of the leader site down; successive runs | 5,000/s | **98.5**; 100; 100 | 5,001; 242; 160 |
| The leader site down; successive runs | 10,000/s | **96.5**; 100; 100 | 5,001; 409; 414 |
| The same; first runs of two more clusters | 10,000/s | 100; 100 | 408; 382 |
| The same, exclusive | 10,000/s | 70.2; 68.4 | 5,001; 5,009 |

In the two runs that missed 99.9%, all transactions together fared as badly (98.3% and 96.0%), and hot ones needed at most 1.03
attempts, so contention was not the cause. New leaders short of CPU are the guess; that was not profiled.

**The default mode pays nothing measurable.** `CompareBuilds` gave the leader's commit path 0.98 of its time before the mode and
the split of `Coordinator` and `Participant`; a second copy of the old build gave 0.99. That was one run on a shared machine.

## Retry slots for plain writes

A plain write that met a mark had no hint. `PlainWriteRetryTest`, simulated, 400 writes of an exclusive row that transactions
check; retries per rejected write:

| checks per second | random delay of up to 200 ms | the first gap, without a slot | a slot like any writer (chosen) |
| --- | --- | --- | --- |
| 10 | 1.9 | 1.7 | 1.3 |
| 15 | 3.1 | 3.5 | 2.5 |
| 20 | 7.7 | 6.7 | 4.5 |

The guess that a write which holds nothing should aim at the first gap was wrong. Its first try is rejected as often as before,
since marks stay exclusive. On a pipelined row with 100 checks per second, 99 rejected writes needed 101 retries.
