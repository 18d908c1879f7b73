# Scaling out and changing membership under load

## Problem

Batches shrink as nodes are added, and moves compete with transactions. How much does each cost on separate machines?

All runs used two-core KVM guests (AMD EPYC) on a tunnelled network, with round trips of 40, 60 and 80 ms, TLS, 1,024
shards and one generator per site. Each figure is from one run, and every audit passed. Clusters of 6 and 24 machines ran
at the same time and shared the generators' machines; those with one and two loops had different server machines.

## Every run

CPU is the process's microseconds per transaction. Frames and syncs are per transaction over all sites, from `/metrics` in
one 10 s window. Runs marked \* cycled through the variants below; their frames and syncs are from a window without a change.

| machines | loops | offered/s | goodput/s | within 1 s, % | p50 / p99 ms | CPU | frames | syncs |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 6 | 2 | 750 | 751 | 99.80 | 62 / 257 | 3,496 | 18.7 | 4.6 |
| 6 | 2 | 1,500 | 1,495 | 99.99 | 68 / 150 | 1,741 | 11.6 | 2.5 |
| 6 | 2 | 3,000 | 3,020 | 99.98 | 74 / 182 | 1,004 | 6.0 | 1.1 |
| 6 | 2 | 6,000 | 5,997 | 99.93 | 82 / 223 | 563 | 3.2 | 0.5 |
| 6 | 2 | 9,000 | 8,997 | 99.82 | 86 / 303 | 389 | 2.0 | 0.3 |
| 6 | 1 | 750 | 751 | 99.91 | 56 / 187 | 2,871 | 12.8 | 3.8 |
| 6 | 1 | 1,500 | 1,506 | 100 | 60 / 133 | 1,537 | 7.9 | 2.4 |
| 6 | 1 | 3,000 | 2,999 | 99.997 | 61 / 145 | 828 | 4.6 | 1.2 |
| 6 | 1 | 6,000 | 6,015 | 99.98 | 69 / 172 | 464 | 2.3 | 0.6 |
| 6 | 1 | 9,000 | 8,985 | 99.96 | 74 / 222 | 325 | 1.7 | 0.3 |
| 24 | 2 | 3,000 | 2,999 | 99.84 | 82 / 242 | 3,196 | 19.8 | 3.4 |
| 24\* | 2 | 3,000 | 2,975 | 99.89 | 82 / 222 | 3,372 | 20.7 | 3.6 |
| 24 | 2 | 6,000 | 5,951 | 99.48 | 98 / 491 | 1,699 | 12.8 | 1.5 |
| 24\* | 2 | 6,000 | 5,986 | 99.77 | 96 / 291 | 1,676 | 13.5 | 1.6 |
| 24 | 2 | 9,000 | 8,935 | 99.21 | 109 / 746 | 1,175 | 10.5 | 1.0 |
| 24 | 2 | 12,000 | 11,904 | 99.08 | 118 / 900 | 931 | 8.4 | 0.7 |
| 24 | 1 | 3,000 | 3,000 | 99.98 | 68 / 150 | 2,886 | 18.5 | 3.9 |
| 24 | 1 | 6,000 | 5,992 | 99.93 | 80 / 212 | 1,523 | 11.5 | 1.7 |
| 24 | 1 | 9,000 | 8,953 | 99.76 | 90 / 312 | 1,044 | 8.5 | 0.9 |
| 24 | 1 | 12,000 | 11,957 | 99.78 | 93 / 298 | 795 | 7.1 | 0.7 |
| 96\* | 2 | 12,000 | 11,883 | 99.19 | 111 / 757 | 2,698 | 23.1 | 2.5 |
| 96\* | 2 | 24,000 | 21,344 | 88.9 | 266 / 5,239 | 2,027 | 16.4 | 0.6 |
| 96 | 1 | 6,000 | 5,998 | 99.77 | 80 / 328 | 5,665 | 27.5 | 5.2 |
| 96\* | 1 | 12,000 | 11,966 | 99.61 | 95 / 375 | 2,789 | 20.5 | 2.7 |
| 96\* | 1 | 24,000 | 23,689 | 98.73 | 134 / 1,522 | 1,487 | 12.6 | 0.7 |
| 96 | 1 | 48,000 | 37,107 | 77.3 | 381 / 5,001 | 1,175 | 9.4 | 0.2 |

A further 20 s run on 6 machines with a million accounts sustained 3,000/s at 1,051 µs.

## Where the CPU goes

- **A node's CPU hardly depends on its load.** Six machines use 2.6 cores at 750/s and 3.5 at 9,000/s. Loops iterate and
  send as often as the cores allow, and load only enlarges the batches. CPU per transaction therefore mostly measures the
  rate per machine; latency shows the loss of efficiency.
- **Packets cost more outside the process than inside.** On the 32 leaders at 24,000/s with two loops, Wold had about 0.6
  core. The tunnel's processes and soft interrupts took about 0.9, and steal time 0.4. A leader sent about 5,800 frames/s
  both at 12,000/s and at 24,000/s.
- **The slowest machines set the limit.** In that run up to seven of the 32 nodes had loop lags of 50 to 160 ms, and several lost
  leaders to the other sites. Over 150,000 attempts became void, and bytes per transaction rose from 4,300 to as much as 9,000. No
  process exited, and the leaders returned when the load ended. Placement gives slow and fast nodes equal shares.
- **Compilation takes minutes on 0.6 core.** In a 6 s profile of one leader at 48,000/s, three minutes after its start, the
  compiler threads had 53% of the samples and the loop 45%; socket reads had 13% and frame writes 8%. Attaching the profiler may
  have caused some recompilation. Longer runs would probably be cheaper; none was made.

## Attempts to send fewer frames

One build switched variants every 10 s by the wall clock, so all variants ran on the same warm processes. Cells list
consecutive windows. Every variant but the first includes the second.

| variant | 96 machines, 12,000/s: leader site's frames | CPU | 24 machines, 6,000/s: frames | CPU | p50 ms |
| --- | --- | --- | --- | --- | --- |
| Unchanged | 15.6, 15.6 | 2,810, 2,757 | 8.1, 8.7 | 1,816, 1,668 | 94, 87 |
| `Finalize` and its acknowledgement wait up to 20 ms for another frame | 14.8, 14.7 | 2,729, 2,769 | 7.7, 8.1 | 1,727, 1,721 | 93, 91 |
| Loop period of 1,500 µs | 13.7, 13.8 | 2,564, 2,555 | 7.1, 7.1 | 1,605, 1,599 | 88, 92 |
| Durable votes and `Commit` wait up to 3 ms | 14.2, 14.6 | 2,853, 2,758 | 7.8, 8.1 | 1,692, 1,657 | 87, 90 |
| No notices | 13.4, 13.2 | 2,461, 2,455 | 7.1, 7.6 | 1,701, 1,621 | 131, 118 |

Wrong guess: `Finalize` and its acknowledgement are a third of the messages between leaders, so deferring them was expected
to save about as many frames. It saved 5 to 6% and no measurable CPU, and was not kept. Probably a saturated loop has other messages
for the same peers in most iterations. The longer period saves about 8%, and is already a setting. Dropping
notices saves 5 to 12%, and adds 25 to 35 ms.

One loop instead of two helped most, because it halves the connections between each pair of nodes. It lowered CPU by 10 to 18%
on 6 and 24 machines, and p99 in every pair of runs. On the same 96 machines at 24,000/s, it raised the share within 1 s from 88.9%
to 98.7%. The default remains one loop per core: a network whose packets do not take half of the machine was not measured.

Not tried: shares by node speed.

## With forwarding

Commit 604655a has [forwarding](forwarding.md), watermarks, compression, the new retry slots and one loop on two cores. The
method is the same, with 30 s per row; the 6 and 24 machines ran at the same time. About 250 further cores of ours
were busy in the same pool. The changes were not measured apart.

| machines | offered/s | goodput/s | within 1 s: all, hot | p50 / p99 ms | CPU | before, with one loop |
| --- | --- | --- | --- | --- | --- | --- |
| 6 | 1,500 | 1,494 | 100%, 100% | 64 / 127 | 1,471 | 100%, 1,537 µs |
| 6 | 3,000 | 2,995 | 99.999%, 99.9% | 68 / 160 | 811 | 99.997%, 828 µs |
| 6 | 6,000 | 6,003 | 99.994%, 99.7% | 73 / 174 | 442 | 99.98%, 464 µs |
| 6 | 12,000 | 11,886 | 98.8%, 89.7% | 90 / 1,263 | 272 | |
| 6 | 18,000 | 14,951 | 83.0%, 63.8% | 142 / 5,001 | 228 | |
| 24 | 6,000 | 6,004 | 99.994%, 99.7% | 76 / 164 | 1,501 | 99.93%, 1,523 µs |
| 24 | 12,000 | 12,052 | 99.945%, 97.3% | 86 / 226 | 757 | 99.78%, 795 µs |
| 24 | 24,000 | 23,975 | 99.81%, 90.7% | 100 / 341 | 428 | |
| 24 | 36,000 | 35,581 | 98.9%, 76.7% | 115 / 1,096 | 303 | |
| 24 | 48,000 | 41,044 | 85.5%, 61.3% | 143 / 5,001 | 275 | |
| 96 | 24,000 | 23,946 | 99.76%, 88.0% | 110 / 373 | 1,386 | 98.73%, 1,487 µs |
| 96 | 48,000 | 47,644 | 99.19%, 59.3% | 141 / 797 | 734 | 77.3%, 1,175 µs |
| 96 | 96,000 | 67,514 | 70.3%, 19.7% | 357 / 5,001 | 598 | |

The highest goodput now grows with the cluster, but far less than in proportion, and the relays' extra hops keep the hot
merchants below 95% on 96 machines.

## Membership changes

[scale-runs.md](scale-runs.md#growing-healing-and-shrinking) has the steps. Both clusters ran with the deferred
`Finalize`, which was later dropped.

| concurrent moves per target | doubling takes | p50 / p99 ms | later than 1 s | failed |
| --- | --- | --- | --- | --- |
| 64 | 22 s | 152 / 1,009 | 529 of 44,379 | 111 |
| 4 (chosen for live sources) | 66 s | 79 / 235 | 196 of 131,952 | 0 |

With 64, each new node took about 20 leaders a second while it installed snapshots and compiled, and up to 21 shards were
led from the second site for 14 s. With 4 it took 4 a second, and none of six samples showed a leader outside the first site. The two runs used
different machines, with steady p99 of 136 and 129 ms. Repairs keep the limit of 64, because redundancy comes first; the limit
is chosen by the source's liveness, so removing a dead node is a repair too.

What still misses twice the usual p99:

- **A dead node or site in the leader site.** Hot purchases were 89% and 74% of the late transactions; the cause is in
  [placement.md](placement.md). It lasts through the replacement delay, the repair and the return of the leaders.
- **Leaders wait for a lagging node.** A transfer is held back for up to 30 s while its target reports lag, which a busy
  two-core node often does. Gathering in the second site took 24 s, and the return to a new node 42 s.
- **The third site's rebuild** (2.3 times) ran 64 snapshots per target from the leaders.

`wold check --cluster` ran at 100 operations/s with `--replay-age 300`, and found no violation. It knew only the six
founders, of which four were destroyed, so timeouts stretched its final audit to over four minutes.

### Repeated with faster repairs

The build before 72d4b6d, 500 s at 2,000/s on one cluster. Latencies are medians over 100 ms intervals, and the steady p99 was 115 ms.

| step | seconds | p50 / p99 ms | later than 1 s | hot among those | failed |
| --- | --- | --- | --- | --- | --- |
| Double to 12 machines | 80 | 78 / 236 | 0.08% | 100% | 0 |
| Replace a destroyed node of the leader site | 70 | 101 / 463 | 0.56% | 99% | 213 |
| Rebuild the third site | 80 | 90 / 270 | 0.32% | 49% | 11 |
| Shrink to 6 | 83 | 81 / 241 | 0.08% | 100% | 0 |

Three steps are now at 2.05 to 2.35 times the usual p99, and the replacement fell from 8.7 to 4 times. The third site's clients knew only
its destroyed machines, so from the rebuild on they crossed to another site: the p99 was 150 ms after the last step.
The new nodes' warm-up takes one of their two cores. No other design was tried.

## With deferred votes and fewer relayed messages

Commit 6f17da2 has the figures of [docs/operators/scale.md](../docs/operators/scale.md). Against 604655a, on other machines:

| machines, offered/s | within 1 s: before, after | hot: before, after | p50 ms: before, after |
| --- | --- | --- | --- |
| 24, 12,000 | 99.95, 99.98 | 97, 99.2 | 86, 80 |
| 24, 24,000 | 99.81, 99.92 | 91, 96.2 | 100, 98 |
| 96, 24,000 | 99.76, 99.86 | 88, 93.1 | 110, 138 |
| 96, 48,000 | 99.19, 99.42 | 59, 70.7 | 141, 175 |
| 96, 96,000 | 70.3, 95.3 | 20, 35.5 | 357, 295 |

The 96 machines have relays, and so no notices any more. That raised their highest goodput from 67,500 to 91,400/s, and
their median at low rates by 30 ms. Notices that turn on while the relays have time to spare were not tried.

The membership steps now use the p99 of all of a step's transactions, where the table above has medians over intervals. The steady
p99 was 132 ms, and the steps had 182, 281, 185 and 229 ms. Only the replacement is above twice the usual value, at 2.1 times.
Joining nodes now warm up before they get leaders or clients, and hot marks are shorter ([dead-node.md](dead-node.md), [retry-slots.md](retry-slots.md)).
