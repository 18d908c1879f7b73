# Promise check

## Problem

The last changes to resends and admission came after most fault runs, and nobody but their authors had compared the
[guarantees](../docs/guarantees.md) with what the tests verify.

## Runs

`./wold check` ran its default cluster (six processes, 64 shards, round trips of 40 to 80 ms) on a shared machine. The
random runs used `--seconds 130`. The first three seeds were selected beforehand so that together they cover all 14
kinds of episode; the three seeds on 28a7e2f also covered all 14. No run had a violation.

| schedule | commit | cores | `--rate` | replies | commits | reads | replayed outcomes | result |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| seed 731027 | 41e018a | 4 | 300 | 67,215 | 12,676 | 18,666 | 5,836 | passed |
| seed 731028 | 41e018a | 4 | 300 | 80,075 | 12,015 | 18,042 | 5,686 | passed |
| seed 731029 | 41e018a | 4 | 300 | | | | | stopped before its load began, to use the next commit |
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

A tester who wrote none of these changes (6ad1f28 to 0ae9309) repeated the runs and read the diff. 410433b and 0ae9309 have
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

The ten API cases passed in 14 of 15 runs. In the first run one case failed, and the tester had truncated the output, so the case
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

The maintainers then ran 1b87b39 on otherwise idle 6-core machines. The four named schedules, seed 55101 with four nodes per
site and seed 55102 passed, with 272,695 replies. The slowest probe took 3.2 s, so the 10 to 21 s above were probably the
shared cores. The API cases passed in 18 of 18 runs right after a first start, six of them during the warm-up and eight with every
core contended. The one failure above remains unexplained.
