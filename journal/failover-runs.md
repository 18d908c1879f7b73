# Failover runs

The first three sections are runs of version 0.1.0. They led to [one failure detector](failure-detection.md) and to [load control](load-control.md).

## At 80,000/s

Commit `6f17da2`. Six nodes share 12 cores of an otherwise idle 32-vCPU KVM guest, with round trips of 40, 60 and 80 ms, 1,024 shards and
1,000,000 members. They sustained 70,000, 85,000 and 100,000/s for 10 s each; no higher rate was tried. The faults ran at 80,000/s
and lasted 3 s, and every audit passed. **The kills ran only three and two times instead of ten.** The table has the worst value of
each column, with the median in parentheses.

| fault | runs | commits resumed (ms) | marks gone (ms) | within 1 s while down: all | hot | leaders back (s) | errors while down | from the repair to the return | during the return |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| target | 10 | 1,000 | 1,500 | 99.9% | 98% | | | | 0 |
| kill a node | 3 | 1,360 (912) | 2,480 (1,652) | 82.0% (86.7) | 35% (37) | 79 | 176,829 | 127,208 | 264,501 (120,550) |
| kill the site | 2 | 961 | 2,512 | 89.1% | 51% | 52 | 143,789 | 880,723 | 102,064 |
| pause a node | 12 | 2,323 (1,034) | 4,621 (1,699) | 18.5% (88.6) | 8% (38) | 6.6 | 411,381 | 99,944 | 22,682 (186) |
| pause the site | 10 | 2,582 (1,136) | 4,762 (1,757) | 9.7% (89.2) | 2% (38) | 6.4 | 505,483 | 148,997 | 28,305 (29) |
| isolate a node | 11 | 2,973 (1,225) | 5,488 (1,846) | 2.6% (88.9) | 1% (40) | 6.7 | 436,728 | 147,511 | 31,043 (369) |
| isolate the site | 10 | 2,808 (1,355) | 4,663 (3,141) | 5.5% (65.9) | 1% (37) | 18 | 532,328 | 228,267 | 28,163 (4,108) |
| first failovers among these | 3 | 1,423 | 2,954 | 49.2% | 32% | | | | |

**Every target is missed at this rate.** Marks were gone in time in 9 of the 48 runs, no run reached either share within 1 s, and 12 of the
47 completed returns had no error. "While down" is the period from 1.5 s after the fault to its repair. The last isolation of each kind lasted 9 s.
From their fifth second, 99.3% of all transactions and 63% of the hot ones were final within 1 s with a node isolated, and 99.2% and 60%
with the site isolated. The load ended before that node's leaders had returned.

The logs and metrics show these causes:

- **The new leaders' loops stall**, for 100 to 890 ms at a time. In the 22 runs with at most five stalls at site b in the first 3 s, the median
  share within 1 s was 94%; in the 11 runs with 15 or more, it was 25%. What the loops did meanwhile was not profiled.
- **Late suspicion.** A paused or isolated node was usually suspected after 270 to 390 ms, but in eight runs after 530 to 1,230 ms. In each of those, loops
  at site a had stalled in the 10 s before. Faults follow each other 0.7 s after the leaders' return, so only a first failover meets a cluster at rest.
- **Snapshots after a kill.** Each restarted node, which holds 512 shards, installed 180 to 270 snapshots before it was ready.

![Goodput and p99 of every run](experiments/failover.png)

A transaction that the client gave up counts as 5 s.

## At 40% of the sustained rate

The same six nodes on commit `89e1cd1`, at 40,000/s, with two runs of each fault. Both time targets held in all twelve runs, and no client
saw an error during a return. The shares within 1 s missed their targets, mostly because of hot merchants.

| worst of | commits resumed (ms) | marks gone (ms) | within 1 s while down: all, hot | leaders back (s) |
| --- | --- | --- | --- | --- |
| six faults of a node | 825 | 1,014 | 99.14%, 58% | 20 |
| six faults of the site | 773 | 983 | 99.65%, 83% | 25 |

## On separate machines

Commit `6f17da2`. Six machines with four cores on a [tunnelled network](peak-on-real-machines.md) sustained 25,000/s, and the faults ran at 20,000/s, once each
and for 10 to 12 s. The audit passed. A gap is the longest time without a commit on one shard; at this rate it is up to 500 ms without any fault.

| fault | longest gap (ms) | within 1 s while down: all, hot |
| --- | --- | --- |
| kill a node | 1,000 | 99.3%, 64% |
| pause a node | 1,100 | 98.9%, 45% |
| isolate a node | 1,000 | 99.0%, 65% |
| kill the site | 1,400 | 99.2%, 59% |
| pause the site, just after one of its loops had stalled for 2 s | 2,700 | 80.5%, 41% |
| isolate the site | 900 | 98.9%, 64% |

The shares of a kill or pause start 3 s after the fault. Those of an isolation cover its first 6 s.

## Version 0.2.0

Commit 24a63c8. [The manual](../docs/operators/failover.md#figures) has the worst figures, and [a CSV file](experiments/failover-0.2.0.csv) every run. The sustained rate is the
highest step below the first that missed 99.9%:

| setup, client | thousands per second: percent within 1 s |
| --- | --- |
| One machine, `wold` | 120: 99.99, **130**: 99.999, 140: 98.2, 150: 99.97 |
| One machine, `stock` | 80: 99.997, **90**: 99.99, 100: 94.7, 110: 99.99, 120: 98.0 |
| Six machines, `wold` | 60: 99.99, **70**: 99.93, 80: 98.6 |
| Six machines, `stock` | 35: 99.996, **42**: 99.99, 50: 98.5 |

The six machines' steps ran on slightly earlier commits.

- **One machine had fewer than ten runs of each fault.** Two clusters gave no figures. The first, at 120,000/s, was stopped before it filled the disk. Its script survived, and
  injected faults into the second. The last two clusters shared their cores with another benchmark; the file marks their runs.
- **The six machines missed every target in most runs.** With the `wold` client they had 26,000 errors in the 6 s before the first fault, so 56,000/s was no longer 80%. After
  the last kill of the site, one new leader was saturated at 20,000 to 25,000 commits/s, with 1.2 cores for the tunnel and 0.3 withheld by the host. The faults followed a fixed
  schedule, and the second kill of the site began before all leaders had returned. [At 50,000/s](site-loss-at-peak.md#options-without-a-gain), 40 minutes earlier, two isolations of the site had 100% of the ordinary
  transactions on time and no error at the return.
- The stock client's faults on six machines ran while their network had over 256 machines, which can delay the first packets on an idle path.
- **The first halving of a leader's CPU missed in two of four clusters,** and no later one did. That was not profiled, and neither was the stock client's share after a node's isolation on one machine.

## Summary of 0.2.0

Commit 24a63c8, with default settings: two nodes per site, round trips of 40, 60 and 80 ms, 120 shards and 1,000,000 members. Each fault lasted 5 s, at 80% of the
sustained rate, and the shares count from its third second. The halved CPU ran at 60%, and counts from the fifth. Each cell is the worst of its runs, misses are bold,
and every audit passed.

### One machine

The nodes share 12 cores of a 32-vCPU AMD EPYC guest. They sustained 130,000/s with the `wold` client and 90,000/s with the `stock` client, in steps of 8 to 10 s.
There were 0 false suspicions in 494 s. The table omits eleven runs during which another benchmark loaded the same cores. Their worst figures were 1,126 ms until commits
resumed, 71.8% of the ordinary transactions on time, and 1.2 million errors.

| fault | client | runs | commits resumed (ms) | marks gone (ms) | within 1 s: ordinary | hot | errors at the return |
| --- | --- | --- | --- | --- | --- | --- | --- |
| target | | 10 | 1,000 | 1,500 | 99.9% | | 0 |
| kill a node | `wold` | 1 | 691 | 866 | 99.9% | 64% | **75,740** |
| kill a node | `stock` | 2 | 778 | 748 | 99.98% | 62% | 0 |
| kill the site | `wold` | 1 | 649 | 789 | 100% | 80% | **125,660** |
| kill the site | `stock` | 2 | 720 | 765 | 100% | 60% | **11,865** |
| pause a node | `wold` | 1 | 900 | 927 | **99.84%** | 62% | **23,210** |
| pause a node | `stock` | 2 | 894 | 911 | 99.97% | 66% | 0 |
| pause the site | `wold` | 1 | 868 | 866 | 100% | 79% | **21,427** |
| pause the site | `stock` | 2 | 819 | 869 | 100% | 64% | **120** |
| isolate a node | `wold` | 1 | 929 | 1,232 | 99.91% | 66% | **7,488** |
| isolate a node | `stock` | 2 | 934 | 984 | **95.73%** | 64% | **809** |
| isolate the site | `wold` | 1 | 943 | 992 | 100% | 80% | 0 |
| isolate the site | `stock` | 2 | 912 | 938 | 100% | 63% | **393** |
| halve a leader's CPU | `wold` | 3 | | | 100% | 99.7% | 0 |
| halve a leader's CPU | `stock` | 3 | | | **88.29%** | 77% | **95** |

### Six machines

These are four-core KVM guests on [shared hosts](../docs/operators/scale.md), with TLS. They sustained 70,000 and 42,000/s for 20 s, but their speed varies: 20 minutes later, they refused
requests at 56,000/s before the first fault. There were 0 false suspicions in 1,336 s.

| fault | client | runs | commits resumed (ms) | marks gone (ms) | within 1 s: ordinary | hot | errors at the return |
| --- | --- | --- | --- | --- | --- | --- | --- |
| target | | 10 | 1,000 | 1,500 | 99.9% | | 0 |
| kill a node | `wold` | 3 | **1,200** | 1,295 | **82.03%** | 47% | **316,097** |
| kill a node | `stock` | 3 | **1,100** | 1,286 | **96.41%** | 36% | **64,582** |
| kill the site | `wold` | 3 | **1,400** | **1,812** | **82.49%** | 46% | **540,641** |
| kill the site | `stock` | 3 | **1,200** | 1,225 | 100% | 42% | **88,982** |
| pause a node | `wold` | 3 | **1,500** | **1,636** | **72.97%** | 40% | **197,002** |
| pause a node | `stock` | 3 | **1,800** | **1,623** | **58.41%** | 24% | **121,420** |
| pause the site | `wold` | 3 | **1,300** | **1,587** | **96.94%** | 55% | **180,400** |
| pause the site | `stock` | 3 | **1,600** | **1,519** | **90.9%** | 38% | **30,816** |
| isolate a node | `wold` | 3 | **1,600** | **1,564** | **73.44%** | 44% | **75,223** |
| isolate a node | `stock` | 3 | **1,300** | 1,375 | **79.78%** | 46% | **33,132** |
| isolate the site | `wold` | 3 | **1,200** | 1,393 | **69.75%** | 45% | **72,951** |
| isolate the site | `stock` | 3 | **1,500** | 1,399 | **60.34%** | 42% | **57,261** |
| halve a leader's CPU | `wold` | 3 | | | **95.13%** | 77% | **1,641** |
| halve a leader's CPU | `stock` | 3 | | | 100% | 91% | **613** |

    scripts/benchmark-failover results --rate 104000 --repeats 3 --cluster-seconds 170 \
      --server-cores 20-31 --client-cores 14-19 --spare-cores 8-13 --cluster-options "--memory 12288" \
      -- --members 1000000 --merchants 300000 --threads 6 --client wold
    scripts/plot-failover results failover.png

The stock client ran at `--rate 72000`. The halved CPU used `--faults throttle-node --slow-seconds 10`, at 78,000 and 54,000/s. At these rates a cluster takes up to 250 MB of disk
space per second, which `--cluster-seconds` bounds.
