# Promise check

## Problem

The last changes to resends and admission came after most fault runs, and the [guarantees](../docs/applications/guarantees.md) had not been
compared with what the tests verify.

## Runs

`./wold check` ran its default cluster (six processes, 64 shards, round trips of 40 to 80 ms) on a shared machine. The
random runs used `--seconds 130`. The first three seeds were selected beforehand so that together they cover all 14
kinds of episode; the three seeds on 28a7e2f also covered all 14. No run had a violation.

| schedule | commit | cores | `--rate` | replies | commits | reads | replayed outcomes | result |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| seed 731027 | 41e018a | 4 | 300 | 67,215 | 12,676 | 18,666 | 5,836 | passed |
| seed 731028 | 41e018a | 4 | 300 | 80,075 | 12,015 | 18,042 | 5,686 | passed |
| seed 731029 | 28a7e2f | 4 | 300 | 85,956 | 15,191 | 21,578 | 7,046 | passed |
| seed 842113 | 28a7e2f | 6 | 500 | 100,265 | 17,639 | 28,577 | 9,329 | passed |
| seed 953771 | 28a7e2f | 6 | 500 | 133,862 | 18,047 | 27,497 | 9,647 | passed |
| `old-disk` | 28a7e2f | 4 | 300 | 31,214 | 3,434 | 4,677 | 1,751 | passed |
| `empty-disk` | 28a7e2f | 4 | 300 | 24,777 | 2,415 | 3,071 | 1,157 | passed |
| `coordinator-crash` | 28a7e2f | 4 | 300 | 23,612 | 5,954 | 7,834 | 2,545 | passed |
| `full-restart` | 28a7e2f | 4 | 300 | 21,621 | 3,230 | 4,163 | 1,482 | passed |

`coordinator-crash` took two crashes: recovery committed 0 and then 33 of 64 interrupted transactions. With one site
faulty, the probe transactions committed within 4.4 s, and within 1 s in 22 of 28 faults.

No node logged an error or exited by itself. The warnings were the expected new disk identities, 70 slow log syncs and
2,345 event loop stalls of up to 3.7 s, pauses included. Starting JVMs saturated the four cores.

A three-node cluster on 41e018a, without faults, passed ten of ten API cases, and these checks of what the runner omits:

- Resends with reversed JSON members or other spacing applied once.
- A changed amount, nested value, key, condition or update expression was refused as a mismatch.
- 20 tokens resent at 598 s applied once. 20 tokens resent at 620 s applied again, as documented.

## Gaps of the first check

- The guarantees said that `./wold check` tests each of them. They now list what it does not show.
- The history checker accepts any `TransactionConflict` reason, so it would miss a spurious conflict.
- No test in the project resends a token with another JSON member order or spacing.
- These rates test correctness, not recovery near full load. The runs used neither five replicas nor TLS.

## Second check: watermarks, the new read rule, forwarding and entries in a pre-vote

This check repeated the runs and reviewed the diff from 6ad1f28 to 0ae9309. 410433b and 0ae9309 have
the same source. No run had a violation, and the seeds on 0ae9309 covered all 14 kinds of episode.

| schedule | commit | nodes per site | cores | `--rate` | replies | commits | reads | replayed outcomes |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `old-disk` | 410433b | 2 | 3 | 300 | 30,905 | 4,285 | 5,624 | 1,877 |
| `empty-disk` | 410433b | 2 | 3 | 300 | 25,477 | 3,037 | 3,502 | 1,293 |
| `coordinator-crash` | 410433b | 2 | 3 | 300 | 13,203 | 3,780 | 4,627 | 1,533 |
| seed 604211, 110 s, one loop | 410433b | 4 | 6 | 400 | 66,724 | 11,932 | 17,756 | 5,996 |
| `old-disk` | 0ae9309 | 2 | 4 | 300 | 17,801 | 1,988 | 2,537 | 915 |
| `empty-disk` | 0ae9309 | 2 | 4 | 300 | 26,692 | 3,309 | 3,912 | 1,537 |
| `coordinator-crash` | 0ae9309 | 2 | 4 | 300 | 8,866 | 2,258 | 3,114 | 968 |
| `full-restart` | 0ae9309 | 2 | 4 | 300 | 36,186 | 3,997 | 4,126 | 1,832 |
| seed 715309, 130 s | 0ae9309 | 4 | 8 | 600 | 146,779 | 22,071 | 38,224 | 12,606 |
| seed 826417, 120 s | 0ae9309 | 2 | 4 | 400 | 76,296 | 11,715 | 17,420 | 5,821 |
| seed 937523, 110 s | 0ae9309 | 1 | 4 | 800 | 158,772 | 22,026 | 36,737 | 12,972 |
| `--cluster` with `warm_up`, 60 s | 0ae9309 | 1 | 6 | 400 | 30,437 | 7,641 | 13,271 | 3,469 |
| `--cluster` with `warm_up`, 25 s | 0ae9309 | 1 | 4 | 400 | 12,532 | 3,204 | 5,330 | 1,467 |
| seed 148631, 60 s, one loop | 0ae9309 with the fix below | 5 | 8 | 600 | 70,064 | 8,589 | 14,372 | 5,204 |

The probe transactions of a run's first fault took 10 to 21 s in five runs, while other transactions kept committing. The
same schedule took 15.6 s on 6ad1f28, so these changes did not cause it. All JVMs were still compiling on shared cores, but the
cause was not isolated. Later faults took at most 2.4 s.

The ten API cases passed in 14 of 15 runs. In the first run one case failed, and the output was truncated, so the case
and its cause are unknown. The nodes were warming up on cores shared with a build, and logged loop stalls of up to 717 ms; the cases
never retry. Nine of the later runs followed a restart, with the warm-up enabled and under load, and did not reproduce it.

A node that had learned request patterns and one that had not gave equal replies to 36 requests with valid and invalid values,
sent with the same token, and to a request for a recreated table with another key type.

### A delayed `LogTail` lost committed entries

Reading found what neither the runs nor the simulator had. `Election.handleLogTail` wrote its span to the WAL even if the log
already held those entries. Replay resets the log to a span that does not connect, so a span must reach the end of the log.

1. Two followers suspect the leader briefly. One answers the other's pre-vote with a `LogTail`, and its messages are delayed.
2. The leader and the candidate continue in the same term. The candidate takes a checkpoint past the tail, and acknowledges more entries.
3. The candidate loses the leader, starts a pre-vote, receives the old tail, writes it, and crashes.
4. It restarts with its log at the checkpoint and is not recovering: `lastIndex` was 136, and 139 had committed.

A scripted Raft test reproduces this. The fix writes the span only if it extends the log, as `Follower.handleAppend` does. With
it, the test, the 57 other Raft tests and 1,500 simulator seeds passed.

The first two scripts did not fail, because an idle leader's heartbeat made the candidate compact its log first. `Leader.sweep`
sets `retainedIndex` to the commit index and sends heartbeats before it has lowered that value for every member. This is older
than these changes and loses no data, but followers then discard entries that a lagging member needs after a failover.

### Changed tests

No fault test or mutation was deleted, and all 59 mutations match the source. `RESOLVE_ONCE`, `FINALIZE_AFTER_DECISION_COMMITS`
and `ORPHAN_DECISION_COMMITTED` were run in their new form, and seeds 2, 67 and 147 caught them. The others were not rerun.
`DeposedLeaderTest` now waits for the repeated `Finalize` and still requires that nothing is acknowledged. One `ElectionTest`
allows 13 s instead of 10 s for transfers to a lagging node, which are now slower by design, and `ReplicationTest` expects a
follower's larger apply batches.

### Gaps

- `./wold check` gives its nodes 1,024 MiB, so they never warm up. No run combined the warm-up with faults.
- No mutation covers `LogTail`.
- The simulator never combines forwarding with token expiry.
- These runs did not check the token window, power loss, five replicas, TLS or a load near the limit.

### On the fixed commit

1b87b39 then ran on otherwise idle 6-core machines. The four named schedules, seed 55101 with four nodes per
site and seed 55102 passed, with 272,695 replies. The slowest probe took 3.2 s, so the 10 to 21 s above were probably the
shared cores. The API cases passed in 18 of 18 runs right after a first start, six of them during the warm-up and eight with every
core contended. The one failure above remains unexplained.

## Third check: conditional commits, retained entries, shared commit positions and the filtered cache

This check repeated the runs and reviewed the diff from 30a8e1f to 6f17da2. The review covered the
commit protocol, the row cache and its preloader, the checkpoint's rewrite in pieces, Raft, forwarding, the loop's sleep, header
parsing and signatures. It left out the compaction policy, `RetrySchedule`, `ConcurrencyLimit` and most of the pacing and sizing
code. It found no bug, and no run had a violation. 6f17da2 differs from c44832f only in the retry hints.

Each run was `./wold check --schedule NAME` or `--seed N --seconds 130`, with a new seed. Two ran side by side on a busy machine.

| schedule | commit | nodes per site | cores | `--rate` | replies | commits | reads | replayed outcomes | conflicts |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `old-disk` | 6f17da2 | 2 | 4 | 500 | 36,525 | 2,785 | 4,004 | 1,658 | 2,422 |
| `empty-disk` | 6f17da2 | 2 | 4 | 500 | 39,194 | 2,811 | 3,822 | 1,665 | 2,724 |
| `coordinator-crash` | 6f17da2 | 2 | 4 | 500 | 14,636 | 3,291 | 5,123 | 1,605 | 1,581 |
| `full-restart` | 6f17da2 | 2 | 6 | 500 | 36,337 | 2,380 | 3,256 | 1,620 | 2,716 |
| seed 614561 | 6f17da2 | 4 | 6 | 600 | 128,062 | 15,426 | 24,566 | 9,190 | 10,743 |
| seed 725663 | 6f17da2 | 2 | 6 | 600 | 147,413 | 19,461 | 31,368 | 11,323 | 11,535 |
| seed 836767 | 6f17da2 | 1 | 4 | 800 | 180,101 | 27,307 | 47,811 | 16,108 | 14,517 |
| `old-disk` | c44832f | 2 | 4 | 500 | 41,706 | 3,859 | 5,321 | 2,167 | 2,618 |
| `empty-disk` | c44832f | 2 | 4 | 500 | 43,131 | 3,575 | 5,187 | 2,120 | 2,746 |
| `coordinator-crash` | c44832f | 2 | 4 | 500 | 15,931 | 3,599 | 5,389 | 1,862 | 1,731 |
| `full-restart` | c44832f | 2 | 6 | 500 | 39,478 | 2,537 | 2,799 | 1,651 | 2,597 |
| seed 381247 | c44832f | 4 | 6 | 600 | 117,299 | 19,011 | 31,429 | 10,804 | 10,359 |
| seed 503459 | c44832f | 2 | 6 | 600 | 137,021 | 19,452 | 31,703 | 10,989 | 10,844 |
| seed 492353 | c44832f | 1 | 4 | 800 | 193,976 | 24,086 | 38,511 | 14,810 | 15,699 |
| seed 270161, 90 s | c67f71c | 2 | 10 | 600 | 99,924 | 14,584 | 23,773 | 7,865 | 6,647 |

On 6f17da2, the ten API cases passed three times of three on a new six-node cluster, and
`./wold simulate --first-seed=7100000 --seeds=4000` passed.

The probe transactions took 12.0 and 12.6 s in the first fault of the two runs with four nodes per site, 2 s into the load of twelve
new JVMs on six cores. Other first faults took up to 7.1 s, and later ones at most 3.3 s. The second check saw the same; the cause is
still not isolated.

### The load reaches the hot item path

The runner counts conflicts, but cannot see a `Deferral`. So JFR counted method calls in the running nodes, with
`jcmd PID JFR.start` and the event `jdk.MethodTiming`:

| seed | seconds | `startAttempt` | `handleDeferral` | `handleConditionalCommit` | `installVote` | `Watermarks.isCommitted` |
| --- | --- | --- | --- | --- | --- | --- |
| 614561 | 6 | 1,311 | 176 | 29 | 29 | 9,633 |
| 836767 | 6 | 1,543 | 76 | 100 | 100 | 7,688 |
| 381247 | 8 | 1,718 | 292 | 68 | 68 | 19,051 |
| 270161 | 12 | 2,540 | 88 | 104 | 104 | 36,534 |

A coordinator that orders several hot participants itself sends `ConditionalCommit` without a `Deferral`. Four other samples had no data or
at most 17 attempts; a killed node loses its recording.

### Changed tests

No fault test became less strict, no test case of a fault and no mutation was deleted, and the history checker and the fault runner
did not change. On c67f71c all 70 mutations matched the source, and the 15 below were caught. The others were not rerun.

| mutations | caught by |
| --- | --- |
| `RESOLVE_ONCE`, `DECIDED_WATERMARK`, `RESOLVED_WATERMARK`, `READ_WAITS_FOR_COMMIT`, in their new form | seeds 2, 4, 1 and 2,489 |
| `CONDITIONAL_AFTER_BEGIN_COMMITS`, `CONDITIONAL_AFTER_DURABLE_VOTES`, `NO_ABANDON_AFTER_CONDITIONAL` | seeds 127, 54 and 38 |
| `SHARED_COMMIT_EXACT_TERM`, `SHARED_COMMIT_INDEX` | seeds 29 and 2, the second by a timeout |
| the other five for `ConditionalCommit`, and `LOG_TAIL_EXTENDS_THE_LOG` | their scripted tests |

Two tests of pacing follow changed settings. `ElectionTest` expects 1 to 5 transfers after 0.4 s instead of 2 to 5 after 1 s, with the
same final deadline. `ConcurrencyLimitTest` allows 50 and 85 ticks instead of 20 and 30 before the limit must have fallen. The simulator
now also draws an in-site delay, which moves every seed, those in `failed-seeds.csv` too, to another schedule.

### Gaps

- The runner's in-site round trip is short, so only 2 to 7% of the sampled attempts ended with a conditional install. The simulator covers
  longer ones.
- No run had relays, which start at 17 nodes per site. `WatermarkExchange` and `RelayGrid` were only read, apart from what the simulator reaches.
- 1,500 seeds would not have caught `READ_WAITS_FOR_COMMIT`. It has no scripted test.
- These runs did not check the token window, power loss, five replicas, TLS, the warm-up under faults or a load near the limit.

## Fourth check: a rebalancing rule

89e1cd1 differs from 6f17da2 by one rule in `Rebalancer`: a site's first replica is not balanced while its second awaits a repair. A review
of the diff found no bug. Its new test fails on 6f17da2 and passes on 89e1cd1. The four named schedules and
three new seeds of 130 s (541868, 270942 and 334471, with 1, 2 and 4 nodes per site) ran once each, five at a time on 24 busy cores. No run had a
violation, in 535,044 replies and 77,103 commits. The simulator passed seed 54363 and 1,500 seeds from 8200000. With four nodes per site,
the probe transactions again were slow in the first fault, 2 s into the load: 14.9 s while one node was isolated, against at most 5.7 s in
later faults. The cause is still not isolated. The runner has three replicas, with which the new rule never applies, so only the unit test and
the simulator cover it. These runs did not check the token window, power loss, TLS or a load near the limit either.

## Fifth check: pipelined tables, backups, the new storage engine, load control and link threads

No run found a violation by the store. The machine was shared, with a load average of up to 125 on 32 cores, so no time here
measures speed.

| promise | checked by |
| --- | --- |
| The eleven rows of [the guarantees](../docs/applications/guarantees.md), in both conflict modes and during a change of mode | `./wold check` |
| Under overload, a token applies at most once, a refused request never applies, and no balance is negative | the separate driver |
| A write conflicts with a pending condition check in a pipelined table | the separate driver |
| A [backup](../docs/operators/backup.md) has every earlier commit, whole transactions, a prefix of each item's writes, and nothing that started after its snapshot; it continues through faults | the separate driver |
| A restore resumes, and its tables equal the backup | the separate driver |

### Runs of `./wold check`

| commit | runs | replies | commits | reads | replayed outcomes | replays at 570 s |
| --- | --- | --- | --- | --- | --- | --- |
| 2eae53c | 3 passed; 5 false failures are not counted | 195,044 | 26,294 | 39,690 | 13,036 | 2,850 |
| f8bd012 with the fix below | 14 passed | 841,376 | 102,146 | 153,212 | 55,840 | |
| 8ba77f7 | 1 passed | 57,947 | 14,485 | 23,718 | 6,404 | |
| 8efdfd4 | 16 passed | 1,012,609 | 133,139 | 207,143 | 70,755 | 2,505 |
| 3737e3b | 7 passed | 349,167 | 46,416 | 71,765 | 24,516 | |

3737e3b differs from 8efdfd4 by one statement in `PeerMonitor`. Link threads carry the traffic from four nodes per site.

| commit | `--seed` | `--seconds` | `--nodes-per-site` | `--conflict-mode` | other options |
| --- | --- | --- | --- | --- | --- |
| 2eae53c | 510101 | 240 | 4 | `mixed` | `--rate 300 --replay-age 570` |
| f8bd012 | 510202 | 150 | 4 | `pipelined` | |
| f8bd012 | 510303 | 150 | 4 | `exclusive` | `--loops 4` |
| f8bd012 | 510404 | 130 | 1 | `pipelined` | `--rate 800` |
| f8bd012 | 510505 | 130 | 2 | `exclusive` | |
| 8efdfd4 | 620101 | 200 | 4 | `mixed` | `--rate 300 --replay-age 570` |
| 8efdfd4 | 620202 | 150 | 4 | `pipelined` | `--loops 4` |
| 8efdfd4 | 620303 | 150 | 4 | `exclusive` | |
| 8efdfd4 | 620404 | 130 | 1 | `exclusive` | `--rate 800` |
| 8efdfd4 | 620505 | 130 | 2 | `pipelined` | |
| 3737e3b | 730101 | 130 | 4 | `pipelined` | |
| 3737e3b | 730202 | 150 | 2 | `exclusive` | |

The four values of `--schedule` ran in both modes on f8bd012 and 8efdfd4, and in `mixed` on 3737e3b. Five more runs of `old-disk` or
`coordinator-crash` had four or five nodes per site.

One run each on 8ba77f7 and 8efdfd4 was `./wold check --cluster FILE --seconds 150 --rate 300` against
`./wold cluster start --nodes-per-site 4 --replicas 5 --tls`. A script killed site a, isolated b, paused a, and killed and wiped b.

### The runner reported false violations

Five of eight runs on 2eae53c failed, with 1,816 violations that all had one cause. A request that timed out while it waited for an
HTTP/1.1 connection had a new status, which the runner took for a node's malformed reply. `BlockingClient.sendWithRetries` and
`ClosedLoop` took it for a permanent error. 8ba77f7 retries it, and records it as refused, so the history checker requires that it
never applies. `UnsentRequestTest` covers both. The five runs then passed with the same options.

### The separate driver

A Node.js program that shares no code with the project, and is not part of it, sent purchases of 4 to 25 items over HTTP/1.1. Its
clients closed the connection after a timeout of 1 s, or of 20 to 320 ms for a quarter of the requests, and resent at once.
A fifth of the tokens were not retried. Each run had these steps:

1. 3,000 clients for 35 s, with all nodes pinned to one or two cores for 30 s, and a leader killed.
2. Four backups under 200 clients: with the leader site killed; with a follower site wiped; with all nodes killed; and with the leader
   site isolated and then another paused.
3. A restore during which the leader site and the command were killed, and its repetition with another site killed.

| commit | mode | nodes | requests | commits | timeouts | throttled | replayed outcomes | restored items |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 2eae53c | `pipelined` | 1 + 1 + 1 | 322,142 | 156,324 | 44,799 | 12,286 | 57,113 | 208,316 |
| 2eae53c | `exclusive` | 4 + 1 + 1 | 290,170 | 106,197 | 47,876 | 5,338 | 45,837 | 142,169 |
| 8efdfd4 | `pipelined` | 4 + 1 + 1 | 481,491 | 163,552 | 76,325 | 77,238 | 59,809 | 277,781 |
| 8efdfd4 | `exclusive` | 1 + 1 + 1 | 463,174 | 141,094 | 92,816 | 41,111 | 61,978 | 233,766 |
| 3737e3b | `pipelined` | 1 + 1 + 1 | 516,028 | 188,559 | 68,435 | 94,237 | 69,343 | 312,335 |

In the first run, the restore was killed before it had printed any progress.

### The checkers can fail

Real nodes ran with one rule broken, under `./wold check --schedule coordinator-crash --nodes-per-site 1 --loops 1` or the driver.

| mutation | result |
| --- | --- |
| Tokens kept for 1/200 of the window | 1,188 violations, 1,047 of them of "a token applies at most once" |
| `PAYLOAD_MISMATCH` | 354 violations |
| `CONFLICT_NAMES_A_MARKED_ITEM` | 161 violations |
| `READ_WAITS_FOR_MARK` | 1 violation of "reads are atomic and current" |
| `EXCLUSIVE_MARKS` | A node exited, which the runner reported |
| `SNAPSHOT_EXCLUSION` | The driver reported 32 violations, such as partial transactions in a backup |
| `SHARED_MARKS_EXCLUDE_WRITES` | **The runner passed**, also with `--seed 510606 --seconds 100 --conflict-mode pipelined` |

The last mutation allows write skew, which the simulator detects at seed 25. So the driver also sent pairs of transactions that each
check the item that the other writes. Both committed in 14 of 1,338 pairs with the mutation, and in none of 39,177 on 8efdfd4.

### Gaps

- The runner's own load did not detect that write skew. It [does now](safety-review.md#write-skew-in-the-fault-runner).
- The replay at 570 s was not repeated on 3737e3b.
- In step 1 on 8efdfd4, only 260 to 420 transactions committed per second, against 840 to 1,160 before it. The cores were reduced and
  shared, and the JVMs were cold, so these runs say nothing about goodput under overload.
- No run had power loss, one-way partitions, relays, the warm-up, a backup with several workers or a restore into another cluster.

## Sixth check: the rewritten commit path, routing, storage and load control

18 runs of `./wold check` on 24a63c8 had no violation. Up to three ran at once on eight shared cores, so no time here measures speed.
The [review of the diff](safety-review.md#review-of-the-rewritten-commit-path-routing-storage-and-load-control) preceded them.

| promise | exercised by |
| --- | --- |
| Commits are durable | 113,703 commits |
| Reads are atomic and current | 139,754 reads |
| A token applies at most once | 49,044 replayed outcomes |
| A token is kept for ten minutes | 1,666 replays at 570 s |
| Another payload is refused | 9,096 mismatches |
| A rejected write never applies | 80,790 rejections |
| A loser gets a reason per item | 53,289 conflicts |
| Conditions see committed state | 34,600 failed conditions |
| An isolated site refuses writes | 16,850 refused writes |
| Two sites keep committing | 45 faults |
| No item stays pending | 268,986 items |
| No crash or malformed reply | 796,327 replies |

The default is two nodes per site, two loops and `mixed` conflict modes.

| options | replies | commits | reads | replayed outcomes |
| --- | --- | --- | --- | --- |
| `--schedule coordinator-crash --conflict-mode exclusive --rate 300` | 6,183 | 1,711 | 2,011 | 619 |
| `--schedule coordinator-crash --conflict-mode mixed --rate 300` | 6,869 | 1,881 | 2,350 | 714 |
| `--schedule coordinator-crash --conflict-mode pipelined --rate 300` | 6,205 | 2,018 | 2,152 | 592 |
| `--schedule empty-disk --conflict-mode exclusive --rate 300` | 27,168 | 2,992 | 3,100 | 1,095 |
| `--schedule empty-disk --conflict-mode mixed --rate 300` | 28,453 | 3,298 | 3,609 | 1,302 |
| `--schedule empty-disk --conflict-mode pipelined --rate 300` | 19,609 | 1,795 | 1,855 | 707 |
| `--schedule full-restart --conflict-mode exclusive --rate 300` | 19,535 | 2,133 | 2,364 | 1,006 |
| `--schedule full-restart --conflict-mode mixed --rate 300` | 24,840 | 2,177 | 2,045 | 1,072 |
| `--schedule full-restart --conflict-mode pipelined --rate 300` | 23,661 | 1,964 | 2,052 | 934 |
| `--schedule old-disk --conflict-mode exclusive --rate 300` | 20,062 | 1,863 | 2,055 | 821 |
| `--schedule old-disk --conflict-mode mixed --rate 300` | 16,999 | 1,438 | 1,543 | 622 |
| `--schedule old-disk --conflict-mode pipelined --rate 300` | 25,920 | 2,355 | 2,447 | 1,048 |
| `--seed 922101 --seconds 200 --nodes-per-site 4 --rate 200 --replay-age 570` | 82,592 | 13,500 | 16,269 | 5,503 |
| `--seed 922202 --seconds 150 --nodes-per-site 4 --conflict-mode pipelined --rate 300` | 82,534 | 14,426 | 18,314 | 6,014 |
| `--seed 922303 --seconds 150 --nodes-per-site 4 --loops 1 --conflict-mode exclusive --rate 300` | 93,058 | 12,656 | 15,414 | 5,319 |
| `--seed 922404 --seconds 130 --nodes-per-site 1 --loops 6 --conflict-mode exclusive --rate 600` | 141,076 | 23,028 | 32,219 | 11,437 |
| `--seed 922505 --seconds 130 --conflict-mode pipelined --rate 300` | 79,107 | 12,843 | 15,692 | 5,251 |
| `--seed 922606 --seconds 130 --rate 300` | 92,456 | 11,625 | 14,263 | 4,988 |

Seed 922303 was started twice. The first start ended before any load, because a node's port was in use. A test suite, which draws its
ports from that range, was running on the machine. Seeds 911001 and 911002 passed on c25a41e, with 298,049 replies.

### Under the purchase load

The runner's rates make only small batches. So `./wold bench --members 300000 --history-rows 1 --statement-rate 50 --seconds 130` ran
on four nodes per site and 16 shards, beside `./wold check --cluster FILE --rate 150`. A script killed a leader for 20 s, isolated the
leader site for 12 s and paused a follower for 8 s.

| commit | mode | `--rate` | purchases committed | audit | the runner's replies | violations |
| --- | --- | --- | --- | --- | --- | --- |
| c25a41e | `pipelined`, with hot readers | 6,000 | 766,699 | passed | 23,705 | 0 |
| 24a63c8 | `exclusive` | 3,000 | 384,318 | passed | 23,797 | 0 |

The upgrades from 7f39cdd and 388258d were repeated with 24a63c8, and again kept every item and the 50 resent tokens.

### Slow probes in a run's first fault

In two `empty-disk` runs the probe transactions took 12.0 and 14.4 s, as in earlier checks. Both clusters had committed under ten
transactions in the 2 s before the fault, at a load average of about 70. Repeated without other runs, the same options took 0.17 and 0.29 s.
That points to new JVMs on saturated cores, and not to the failover. In the other runs the longest was 5.9 s.

### After the last fixes

Each round had the four named schedules at `--rate 300`, and one seed with `--nodes-per-site 4 --rate 200`, all `mixed`. None had a violation.

| commit | seed | replies | commits | reads | replayed outcomes |
| --- | --- | --- | --- | --- | --- |
| 12e3815 | 933101, 130 s | 128,419 | 20,110 | 23,439 | 7,912 |
| 49541fe | 944101, 120 s | 119,448 | 15,503 | 19,005 | 6,252 |

12e3815 changed the map file, so both upgrades were repeated with it, and passed. Two of its runs started together, and their first probes took 12 and 13 s.

### Gaps

- No run had the grid, which starts at 18 nodes per site. Only the simulator records histories across it.
- No run had power loss, one-way partitions, five replicas, TLS, backups, the warm-up or a load near the limit.
- Nothing shows whether a node reached the utilization that enables the loop cycle.
- The replay at 570 s was not repeated after 24a63c8. The ledger has not changed since.
