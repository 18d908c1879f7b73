# The deterministic simulator and the history checker

## Problem

Wold has its own Raft core, log, cache and commit protocol. The protocol models check rules, not code, and leave out
snapshots, timers, range reads and the composition of the layers. Real processes give about one fault per second and no
replay. The goal was to run the production classes through 100,000 fault schedules in minutes, and to replay any of them.

## Design

**What runs.** The whole sans-IO `Node`. The simulator replaces only the clock, the random source, the executors, the
network, the files, the key-value engine and the marker. Each replacement has the weakest behaviour that its interface
allows: the engine loses a suffix of its unsynced puts, and a file any byte ranges of its unsynced writes.

**Threads.** An executor task is one event, which hides every race inside a background task. Virtual threads would
expose them, at the cost of a context switch per disk operation. Instead a disk operation may call the scheduler
recursively: the task stays on the stack while the rest of the cluster runs. Only one task blocks at a time, so an inner
one cannot hold an outer one up. Races between two plain memory accesses stay invisible.

**Faults at protocol steps.** A fixed probability per hit would spend all faults on the log's sync, which 2,000 seeds
reach 3.4 million times, against 2,121 for the erasure of a replica. An armed fault therefore fires with probability
1 / (2 × hits of that point so far). Those two points then got 232 and 31 faults. Sent message types, disk operations and
client replies are points too, so "cut all power at the reply" needs no code in the server.

**Token expiry.** Ten minutes are 120,000 ticks per loop, too many for every seed. 15% of the seeds use a window of
7 s, and the network drops frames older than 2 s, so that a client knows until when it may resend. The scripted scenarios
use the real ten minutes.

**The checker.** A search for a serial order is exponential, so items are lists of write ids and a read reveals the
version order. Real-time edges would need a transitive reduction; instead each operation has an interval, the intervals
are narrowed along the dependency edges, and an empty interval is a violation. Deletes are the hard part, because a read
of an absent item names no version. Each delete is conditional on a version that was read, and each absent read adds a
choice, before the creation or after the delete, which is resolved when one side is impossible. Three of the first
failures were visible only through such reads. A test checks 600,000 overlapping calls on 100 keys.

**Cost.** A seed simulates about 9 s. 10,000 seeds took 51 s on 10 threads, 0.05 s of a thread each, before the longer
safety phase of the short-window seeds was added. The profile is flat: no method has more than 3.5%.

**The long run.** Seeds 1 to 100,000 pass on commit 28a7e2f, at about 235 seeds per second on 12 threads. The run
before it found seed 22948 below.

## Bugs found

Seeds refer to the commit before each fix.

| seeds | symptom | cause |
| --- | --- | --- |
| 3, 22, 74 (9 or more of the first 200) | A Scan page showed part of a transaction | The page treated an empty shard that it had skipped as read, without a second pass |
| 60, 180 | After a failover, transactions stayed "in progress" for good | The coordinator postponed work for a shard whose presumed leader was suspected, and so never sent the message whose answer would have named the new leader |
| 338 | A read of several shards always reported a conflict, without any writer | The second pass consumed its record. When the quorum took longer than the resend interval, the second copy failed at once and overtook the valid answer |
| 1307 | A shard stopped for good when a site was lost during a move | Four voters with two in one site have no majority without that site. Moves now use a joint quorum |
| 1392, under two unrelated mutations | No leader after a reboot of all sites | A restored disk named only members that had since been removed. The replica waited for their terms, and the others for its vote. It now asks the candidate |
| 2534, under an unrelated mutation | An isolated site answered a read, which could be stale | The leader did not know a just-added node of its own site, took it for a remote one and sent a notice. That node's site replica was the leader itself, which confirmed its own term. A watch that confirms a term now needs a follower |
| 3974 | Shards waited for good for a node that was listed as removed | A leader with an older cluster map reversed a finished move; the node was switched off, and a reboot made its term necessary. A configuration now records the map version that led to it, and an older map changes no member |
| 1403 | A request applied after it was refused | A duplicated frame arrived after the disk had space again. A refusal is not recorded, so it needs a transport without duplicates, like a write without a request id. TCP is one. A refusal now counts as unknown if a frame was duplicated during the call |
| 22948 | A node stopped with an index out of bounds | A leader that was deposed in the same iteration still prefetched its last written entry, which the successor had truncated |
| 54363 | With five replicas, a removal never finished | The plan gave a shard's first slot to the site's only free node, and did not start that move because the shard was moving. The second slot's repair then had no target, in every later plan too. `RebalancerTest` has the case |

The first two were found at the same time by reading the code and by a test on real storage. Seeds 1392 and 2534 passed on
the unchanged code: mutants failed there for reasons that had nothing to do with them. So the reason for each caught
mutation is worth reading.

### Failures that were the simulator's

- Formatting an empty disk goes through the quarantine, which the simulated disk took for a false alarm (every seed).
- A failed sync deletes the marker on purpose, so it counts as a reboot in seeds that destroy a site (14).
- The clients' backoff grew with their backlog to 50 s (75, 111), and 800 retries through a limit of 8 attempts took
  longer than the liveness timeout while making steady progress (5515). Both are now bounded; the timeout is unchanged.
- An erased disk must catch up, but not if a copy with everything that it had acknowledged is restored next (16585, 17138).
- Settings under which no correct system progresses: a vote timeout of 300 ms with votes that take 300 ms (810, 828),
  and 5 KB/s of snapshot bandwidth for a 23 KB row (1204, 1809).
- A failed sync of the cached cluster map also dropped an unsynced log frame, whose own sync then succeeded (4826, in the
  run with lower limits below). That is a disk that lies. Linux reports a lost page to the syncs of its own file, so the
  fault now tears only that file.

### Review of the changed limits

Each change was undone or narrowed, and the seeds were run again.

| change | verdict | action |
| --- | --- | --- |
| At most 100 unresolved requests, and bounded backoff | As strict as the promise, which has no throughput for a limit of 8 attempts. Every request still needs an outcome within 60 s, and `FailuresAtScaleTest` has the large backlog | Kept |
| Vote timeout of at least 500 ms between distant sites | **It hid a product defect.** With a fixed timeout, slow votes void every attempt of a token, which later happened to a wide transaction on starved real nodes. Later attempts now wait four times as long. Votes slower than that, 2.8 s by default, still never commit | 300 ms restored |
| Catch-up window of at least 8 KiB | "No correct system progresses" is too strong: with 1 KiB, 15 of 5,000 seeds stall, and the five that were traced wait for a snapshot. By the code, the sender's pause after a large chunk outlasts the receiver's timeout, so the transfer starts again indefinitely. That needs rate × timeout < chunk size. Production has 50 MB/s × 10 s against about 0.5 MB, and none of the three is configurable | 1 KiB restored. The receiver now abandons a snapshot only when the leader is silent or the log has passed it. 4 of 2,000 seeds stalled before, and none of them after |
| A refusal counts as unknown in seeds with duplicates | Sound, because a peer connection never resends a frame, and a gateway that has sent a request twice ignores a refusal. But it exempted every refusal in 60% of the seeds, and the manual still allowed duplicates | Exempt only if a frame was duplicated during that call; the manual states the condition |
| A restored disk is exempt from the catch-up check | Right for a copy that holds all that was acknowledged, but it also exempted older copies | Each replica that is seen recovering after a restore must now catch up |

With these actions, seeds 1 to 10,000 pass.

## Mutation testing

`testing/mutate` breaks one rule at a time (`testing/mutations.txt`) and reports the lowest failing seed, counting from 1.
The figures are from one run on commit c48f325, and change with every commit.

The first run, of 1,500 seeds each, missed 12 of 47 mutations, and two more failed for an unrelated reason. What helped:

| change to the simulator | mutations that it first caught |
| --- | --- |
| A leader cut off from its followers only; shorter election timeouts; a vote timeout of 5 s; faults focused on one family of points | `FENCE`, `ORPHAN_TERM_CHECK`, `NO_COMMIT_AFTER_RELEASE`, `NO_RELEASE_AFTER_COMMITTED_NOTICE`, `READ_WAITS_FOR_COMMIT` |
| A second fault soon after a restart, and the check that an erased replica has caught up | `PERSIST_RECOVERING` |
| Each new leader killed within a round trip, with half of the appends lost | `COMMIT_IN_OWN_TERM`, `INFERENCE_SAME_TERM` |
| Message types lost for longer than the token window | `EXPIRY_AFTER_END` (expiry in flight) |

`RESOLVE_ONCE` first changed the leader's check, which the same check in the state machine masks; it now changes the latter.

| mutation | seeds needed | caught by |
| --- | ---: | --- |
| `FENCE` | 3,203 | `NOT_APPLIED` |
| `KEEP_VOTE_UNTIL_FINALIZE` | 4 | `SAME_OUTCOME` |
| `COMMIT_VOTE_ID` | 2,304 | `AT_MOST_ONCE` |
| `RESOLVE_ONCE` | 3 | `STRICT_SERIALIZABILITY` |
| `ORPHAN_RELEASE` | 1 | liveness: votes remain |
| `DURABLE_VOTE` | 15 | `STRICT_SERIALIZABILITY` |
| `OUTCOME_AFTER_BEGIN_COMMITS` | 112 | `AT_MOST_ONCE` |
| `FINALIZE_AFTER_DECISION_COMMITS` | 11 | `SAME_OUTCOME` |
| `ORPHAN_DECISION_COMMITTED` | 14 | `SAME_OUTCOME` |
| `ORPHAN_TERM_CHECK` | 5,577 | `NO_LOST_WRITE` |
| `ONLY_BEGIN_TERM_RELEASES` | 31 | `SAME_OUTCOME` |
| `NO_ABANDON_AFTER_NOTICE` | 2 | `NO_LOST_WRITE` |
| `NOTICE_BEGIN_POSITION` | 17 | `SAME_OUTCOME` |
| `NO_COMMIT_AFTER_RELEASE` | 953 | `SAME_OUTCOME` |
| `RELEASED_VOTE_IS_VOID` | 114 | `NO_LOST_WRITE` |
| `END_AFTER_ACKNOWLEDGEMENTS` | 7 | `CONDITION` |
| `TOKEN_WINDOW` | 33 | `TOKEN_WINDOW` |
| `PAYLOAD_MISMATCH` | 2 | `REASONS` |
| `EXCLUSIVE_MARKS` | 1 | two marks on one item |
| `READ_WAITS_FOR_MARK` | 3 | `STRICT_SERIALIZABILITY` |
| `READ_CONFIRMS_TERM` | 23 | an isolated site answered |
| `READ_WAITS_FOR_COMMIT` | 436 | `STRICT_SERIALIZABILITY` |
| `SECOND_PASS_COMPARISON` | 5 | `STRICT_SERIALIZABILITY` |
| `SECOND_PASS_MARK_CHECK` | 1,301 | `STRICT_SERIALIZABILITY` |
| `SECOND_PASS_TENTATIVE_REPORT` (added later) | 43 | `STRICT_SERIALIZABILITY` |
| `SECOND_PASS_DURABLE_VOTE` (added later) | 722 | `STRICT_SERIALIZABILITY` |
| `READ_NEEDS_FINAL_OUTCOME` (added later) | 91 | `STRICT_SERIALIZABILITY` |
| `CONFLICT_NAMES_A_MARKED_ITEM` (added later) | 1 | `REASONS` |
| `NOTICE_EXACT_POSITION` | 2 | `NO_LOST_WRITE` |
| `SHARED_COMMIT_EXACT_TERM` (added later) | 29 | `NOT_APPLIED` |
| `SHARED_COMMIT_INDEX` (added later) | 22 | `NO_LOST_WRITE` |
| `SYNC_BEFORE_ACKNOWLEDGEMENT` | 4 | an undamaged disk was discarded |
| `FOLLOWER_WAITS_FOR_SYNC` | 368 | a node threw an index exception |
| `LEADER_WAITS_FOR_SYNC` | 891 | a leader lacks a committed entry |
| `COMMIT_IN_OWN_TERM` | 282 | a leader lacks a committed entry |
| `VOTE_COMPARES_LOGS` | 1 | a leader lacks a committed entry |
| `ONE_VOTE_PER_TERM` | 5 | two leaders in a term |
| `NO_SITE_MAJORITY` | 83 | one site holds a majority |
| `MARKER_CHECK` | 776 | a leader lacks a committed entry |
| `CATCH_UP` | 1 | a replica left recovery too early |
| `PERSIST_RECOVERING` | 1 | a replica left recovery too early |
| `NO_ACKNOWLEDGEMENT_WHILE_RECOVERING` | 120 | liveness: a removal never ends |
| `RECOVERING_VOTE_NEEDS_UNANIMITY` | 42 | `NO_LOST_WRITE` |
| `RECOVERING_CAMPAIGNS` | 4 | liveness: a request has no outcome |
| `INFERENCE_SAME_TERM` | 352 | a leader lacks a committed entry |
| `INFERENCE_WAITS_FOR_REPORT` | 238 | a leader lacks a committed entry |
| `INFERENCE_THREE_VOTERS` | 36 | a leader lacks a committed entry |

Seeds catch 41 of 48. The other seven survived 4,000 to 8,000 seeds, so `testing/mutate` runs a scripted test for each, which
`testing/mutations.txt` names. All 48 are caught.

| mutation | what a seed would need | what the test observes |
| --- | --- | --- |
| `FINALIZE_ALWAYS_APPENDS` | a deposed participant that never saw the vote and whose log has fully committed | an acknowledgement from a leader that cannot commit |
| `NO_RELEASE_AFTER_COMMITTED_NOTICE` | a tentative no that the noticed yes later overwrites; seed 1,703 on an earlier commit | marks released before the no is durable |
| `SITE_READ_CONFIRMS_TERM` | a remote gateway that routes to a deposed leader after a newer write | that stale read |
| `ASK_EVERY_VOTER` | a recovering replica that reaches only a deposed leader; seed 703 on an earlier commit | the replica stops waiting for the current leader |
| `TERM_QUERY_NONCE` | a delayed term reply that outlives a second loss of the same disk | the replica accepts that reply |
| `NO_INFERENCE_WHILE_RECOVERING` | a deposed leader that reaches a replica that has forgotten its term | a recovering replica commits an entry |
| `EXPIRY_AFTER_END` | lost messages for a whole token window; seed 2,137 on an earlier commit | an entry that stays unfinished for eleven minutes, then fails over |

The third test ends in a wrong answer to a client. Most others check the rule itself; the protocol models have the
schedules in which breaking such a rule does harm.

## Runs

Commit 3126502 ran seeds 1 to 20,000, with the two false alarms above. Commit 927cdfc passed seeds 100,001 to 112,000,
in 97 s on 10 threads of a machine whose load average was about twice its core count.

Commit 1b87b39, with watermarks, the second read rule, forwarding and the starved-CPU fault, passed seeds 1 to 100,000 in three
minutes on 32 cores. 58 of its 59 mutations were run again and caught, 50 on 0ae9309 and 8 on 1b87b39;
`NO_INFERENCE_WHILE_RECOVERING` was not run. No seed had found the lost entries that 1b87b39 fixes
([promise-check.md](promise-check.md)), so a scripted test covers them.

Commit 82facc4 has the conditional commit, which 1,500 seeds installed 23,451 times. Seeds 127, 54 and 38 catch
`CONDITIONAL_AFTER_BEGIN_COMMITS`, `CONDITIONAL_AFTER_DURABLE_VOTES` and `NO_ABANDON_AFTER_CONDITIONAL`, and
`ConditionalCommitTest` its other five mutations. `LOG_TAIL_EXTENDS_THE_LOG`, for the fix of 1b87b39, and
`NO_INFERENCE_WHILE_RECOVERING` were run on that commit, and their tests caught them.

Commit 6f17da2 failed one of seeds 1 to 100,032, seed 54363 above. With its fix, 89e1cd1 passes seeds 1 to 100,020. A new random draw has
given every seed another schedule, so the older entries of `failed-seeds.csv` no longer replay their bugs.

## From seeds to scripts

A list of 30 seeds that once failed checked nothing once the code had moved them to other schedules, so it was deleted. Each
product defect among them now has a scripted test, and all but one have a mutation that restores the defect and fails that test. Seeds 1204 and 1809
were the snapshot livelock at a small catch-up window, and the rest were defects of the simulator.

| seeds | mutation |
| --- | --- |
| 3, 12, 22, 74, 123, 143, 148, 186, 193, 198 | `SCAN_VALIDATES_EMPTY_SHARDS` |
| 60, 180 | `LEADERLESS_HINT_EXPIRES` |
| 338 | `SECOND_PASS_IS_REPEATABLE` |
| 810, 828 | `LATER_ATTEMPTS_WAIT_LONGER` |
| 1307 | `JOINT_QUORUM_DURING_MOVE` |
| 1392 | `RECOVERY_ASKS_CANDIDATE` |
| 2534 | `LEADER_CONFIRMS_NO_WATCH` |
| 3974 | `STALE_MAP_CHANGES_NO_MEMBER` |
| 22948 | None. `flushesNoEntryThatASuccessorTruncatedInTheSameIteration` scripts the schedule, but the prefetch has been rewritten since, and survives it without the guard |
| 54363 | `REPAIR_BEFORE_BALANCING` |

`FENCE`, `COMMIT_VOTE_ID`, `ORPHAN_DECISION_COMMITTED` and `READ_CONFIRMS_TERM` survived 600 seeds, and got scripts too.
`SITE_READ_CONFIRMS_TERM` survived its own script: the successor's write first reached the deposed leader, whose tail could then
never commit, so the rule was not needed. The write now goes to the successor directly.

`MutationTest` checks in CI that every mutation still matches the source, and runs six. With checked transitions in `Attempt`,
`OUTCOME_AFTER_BEGIN_COMMITS` fails at seed 3 instead of 112, in the step that breaks the rule.

## Seeds 1 to 100,000 on commit 6c7036f

| seeds | symptom | cause and fix | mutation |
| --- | --- | --- | --- |
| 1304, 5731, 11818, 12578, 15985, 21084, 26027, 36993, 63663, 64684, 78386, 80543, 91027 | A replica was still receiving old entries or a snapshot after 60 s, so votes remained, a removal was unfinished or a shard had no quorum | The leader released a sixteenth of the catch-up window per tick, so ticks of 20 ms quartered the rate. A real loop's ticks are late when it is busy, which is when its log grows fastest. The share now follows the elapsed time, up to a quarter of the window | `CATCH_UP_RATE_BY_TIME` |
| 36296 | The same, at under half of the allowed rate even with that fix | After reading a spilled span, a shard waited for the next tick although credit remained. It now continues when the read completes | `CATCH_UP_CONTINUES_AFTER_READ` |

A change of pacing gives a seed other faults, so its passing on a later commit shows nothing. Both catch-up fixes were therefore
patched into 6c7036f and enabled at the start of the liveness phase. All 14 seeds then pass, 15 to 47 s after that start.
Their windows of 1 to 3 KiB allow 13 to 35 KB/s, so a seed with a larger backlog can still exceed 60 s without a defect.
The effect on a real cluster was not measured.

## A round trip that spanned a suspension

Of seeds 1 to 100,000 on 8efdfd4, only 55700 failed: one shard had no leader for over 60 s. A restarted node's first answer from a peer came 9 s late, across a
suspension, and became its estimate of the round trip. Its election timeout was then 36 to 72 s, and the other two voters were recovering and needed its vote. The estimate now
rises by at most the suspicion timeout in each window. With that fix, 3737e3b passes all 100,000 seeds.

## Failed seeds on commit 24a63c8

**64251: a follower committed an entry of a restored leader.** The leader's silence was recorded for each of its processes. Just before its first append, a delayed
clock stamp of an earlier process replaced that record, so the follower required no echo. The silence now belongs to the node, and a stamp with an outdated echo
does not shorten it. `RollbackDetectorTest` delivers the stamp during and after the silence.

**23730: a committed node removal was lost.** A torn write left a map file with the header section of version 4 and the node states of an older version. Each section
passed its own checksum. The node cached that mix as version 4, and derived version 5 from it. A table or an access key could have been lost in the same way.
The file now has a checksum over all sections. `CatalogTest` tears the write at every byte. Release 0.1.0 wrote one gzip stream, and was not affected.

**51248: no node learned of a committed map.** Its writer was switched off before it announced the version, and only the next change or a new controller would have read it.
The controller now reads the map every 10 s (`ControllerTest.spreadsMapWhoseWriterStoppedBeforeAnnouncingIt`).

**6865 and 67849: a leader stopped.** While its disk was stalled it sent nothing, but it still compacted its log past a streaming follower. It then read before the log's start.
The follower now catches up from the spill, and `RaftLog.writeSpan` asserts its range. Four versions of the scripted test passed without the fix, because the compacted bytes
usually remain in the array; the assertion made it fail.

**452: a negative monotonic clock** gave the timer wheel a negative index. Java permits such a clock.

**72921: the checker was wrong.** It allowed a mark to outlast its reply by 200 ms before the first fault. Here the controller moved the leaders without a fault, and the `Commit` reached
the new leader 406 ms after the reply. A run with such a transfer now allows 600 ms; the others keep 200.

With these changes, c9700da passes seeds 1 to 100,000.

## Faults of the bugs of 0.2.0

The simulator now runs the production gateway over simulated sockets. Each mutation undoes a fix; the seeds are from different commits.

| bug | fault | mutation | first failing seed |
| --- | --- | --- | --- |
| L15 | `REPEATED_PAUSE` | `STAMP_ADVANCES_ON_EVIDENCE` | 87 |
| L5 | retransmission to a suspended node | `STALE_CONNECTION_STAYS_STALE` | none of 1,500, so it names a scripted test |
| L17 | `DeleteTable` in a paused node | `OLD_REQUEST_KEEPS_NEWER_TABLE` | 92 |
| L6 | repeated bytes of a first attempt | `REPEATED_FIRST_ATTEMPT_KEEPS_ITS_NONCE` | 3 |
| L16 | any | `NO_REFUSAL_AFTER_A_TRANSMISSION`, `REFUSED_WRITE_IS_NOT_UNPROCESSED` | 5, 179 |
| L18 | `CLOCK_JUMP`, disabled expiry | `EXPIRY_NEEDS_TWO_SITES`, `EXPIRY_IS_FENCED` | 16, 345 |
| L4 | lookups at the end of the window | `TOKEN_WINDOW_WITHOUT_SLEW` | 162 |
| L20 | `SpareMachineFault`, `DuplicateNodeFault` | `PEERS_STORE_DISK_EPOCHS` | 7, by a timeout |
| L21 | `ForeignDiskFault` | `FOREIGN_DISK_IS_REFUSED` | 6 |
| L22 | `MoveDiskLossFault` | `EMPTY_DISKS_INSIDE_A_MOVE` | 1, by a timeout |
| L1 | unmounts without witnesses, or with a founding order | `EMPTY_DISKS_DO_NOT_FOUND`, `WITNESS_PREVENTS_FOUNDING` | 63, 35 |

The fixes of L4 and L19 are in `SystemClock` and the TCP handshake, which the simulator replaces. So `CLOCK_SLEW` moves only the wall clock, L4's mutation
shortens the retention as a slew did, and a duplicate node has its original's name and site.

Three of the new checks were wrong at first. A `DeleteTable` that the network delays equals a new one, so it gets no retransmission delay. The clock of a duplicate
node did not count for its site. In 10 of 30,000 seeds, the old disks of two sites returned after a shard had recovered on the empty ones, which is a second loss.

## Full disks

A low disk reports no free byte, a random part of the reserve, or a few kilobytes, and it punches holes, so compactions run in parts. Seed 20 detects
`DEALLOCATION_ENDS_BEFORE_UNMERGED_ROWS`. With full disks as 30% of the faults, each eight times as long, 1,500 seeds passed and punched 423 holes.
`WITNESS_PREVENTS_FOUNDING` is detected by seed 96, and was by seed 337 before this change.
`MARKER_CHECK`, which now leaves the synced sequence intact, is first detected by seed 3,330; seeds 1 to 2,500 miss it.
