# Checks of 0.5.0

0.4.0 is commit b4b46fe8. Each bug's file in [bugs/](README.md#since-040) has its test and its own cost. [A second model](changed-tests-of-0.5.0.md) read the changed tests.

## Cost of the fixes

0.4.0 and def204a6 ran alternately on a virtual machine with 32 AMD EPYC cores and 128 GiB. Three nodes of 12 GiB shared 12 cores, without TLS.
After `./wold build`, each checkout ran this command, with def204a6's copy of the Python script:

    CLIENT_CORES=12-31 python3 journal/experiments/sample_thread_times.py data 50 80000 \
      scripts/benchmark-one-machine.sh data --members 6000000 --rate 100000 --warmup-seconds 25 --seconds 60 --threads 10

The rows are in the order of the runs, each of 6.0 million purchases. Every audit passed. A purchase has failed if it has no final outcome after 5 s.
CPU time is divided by the timely purchases. The last column covers the whole command, with its load and audit.

| commit | CPU µs per purchase | within 1 s (%) | hot, within 1 s (%) | p50 (ms) | p99 (ms) | failed | refusals / no reply / server errors | wait for the host's cores (s) |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 0.4.0 | 124.2 | 72.476 | 44.9 | 268.0 | over 5,000 | 1,520,273 | 1,753,806 / 259,008 / 11,367 | 693.4 |
| def204a6 | 70.8 | 99.946 | 97.4 | 84.7 | 350 | 244 | 0 / 18 / 0 | 207.1 |
| 0.4.0 | 89.5 | 91.906 | 85.7 | 100.7 | over 5,000 | 394,080 | 430,380 / 391,473 / 21,991 | 67.3 |
| def204a6 | 66.0 | 99.995 | 99.7 | 84.6 | 219 | 18 | 0 / 0 / 0 | 3.7 |
| 0.4.0 | 70.0 | 99.975 | 98.7 | 83.3 | 231 | 89 | 0 / 0 / 0 | 1.3 |
| def204a6 | 72.2 | 99.930 | 96.5 | 90.4 | 253 | 1,433 | 0 / 0 / 0 | 4.1 |

- **The runs show neither a cost nor a gain.** def204a6 sustained the rate three times, and 0.4.0 once. But 0.4.0's two overloaded runs had a busy host, and its quiet run lies between the two quiet runs of def204a6 in CPU time, timely share and p99.
- A small cost is possible. The last pair differs by 3% of CPU time, and def204a6's own runs by 9%. The only quiet pair of an earlier comparison, of 183b90f4 with 2,000,000 members for 18 s, differed by 8.8% (71.9 against 66.1 µs).
- In the last run, 1,433 purchases failed, against 89 in the run of 0.4.0 before it and 18 in def204a6's other quiet run. [A comparison at lower rates](#hot-items) found no cost for hot items. [The time breakdown](time-breakdown.md) has what is known of the cause.

Not measured: the full size, saturation, a run long enough to fill the ledger, TLS, several nodes per site, faults, streams, indexes, large items and backups.

### A quiet host

0.4.0 and 95e23716 ran the first command alternately, without the Python script. No run waited over 1 s for the host's cores, and every audit passed.

| commit | CPU µs per purchase | within 1 s (%) | hot, within 1 s (%) | p50 (ms) | p99 (ms) | failed | refusals / no reply / server errors |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 0.4.0 | 67.5 | 99.970 | 98.5 | 85.2 | 223 | 264 | 0 / 0 / 0 |
| 95e23716 | 69.0 | 99.999 | 99.9 | 82.4 | 204 | 3 | 0 / 0 / 0 |
| 0.4.0 | 65.6 | 99.996 | 99.8 | 82.6 | 216 | 14 | 0 / 0 / 0 |
| 95e23716 | 71.7 | 99.974 | 98.7 | 82.9 | 293 | 111 | 0 / 8 / 0 |
| 0.4.0 | 65.7 | 99.994 | 99.7 | 81.5 | 230 | 14 | 0 / 0 / 0 |
| 95e23716 | 70.4 | 99.975 | 98.8 | 83.8 | 216 | 149 | 0 / 0 / 0 |

**The fixes cost about 7% of CPU time here:** the medians are 70.4 and 65.7 µs, and the ranges do not overlap. The size is uncertain, since other quiet runs of 0.4.0 took 65 to 77 µs. Latency shows no clear difference.

### Two rates

0.4.0 and 34d629c1 ran alternately on the same kind of machine. Each run offered both rates to one cluster, and every audit passed:

    CLIENT_CORES=12-31 scripts/benchmark-one-machine.sh data --members 6000000 --rate 100000 --warmup-seconds 25 --seconds 45 --threads 10 \
      -- --members 6000000 --rate 140000 --warmup-seconds 10 --seconds 30 --threads 10

Each cell has the figures at 100,000/s and at 140,000/s.

| commit | CPU µs per purchase | within 1 s (%) | failed | refusals | server errors | wait for the host's cores (s) |
| --- | --- | --- | --- | --- | --- | --- |
| 0.4.0 | 70.9; 73.1 | 99.983; 97.741 | 67; 88,372 | 0; 109,913 | 0; 0 | 2.5 |
| 34d629c1 | 75.4; 73.2 | 99.961; 93.519 | 177; 255,253 | 0; 343,926 | 0; 0 | 2.2 |
| 0.4.0 | 76.6; 68.6 | 99.941; 99.019 | 286; 36,599 | 0; 43,109 | 0; 0 | 1.9 |
| 34d629c1 | 68.9; 66.2 | 99.987; 99.937 | 22; 95 | 0; 0 | 0; 0 | 0.9 |
| 0.4.0 | 65.2; 61.4 | 99.974; 99.971 | 114; 88 | 0; 0 | 0; 0 | 0.8 |
| 34d629c1 | 135.6; 121.6 | 72.652; 58.662 | 1,084,682; 1,661,585 | 1,536,955; 1,950,958 | 39,092; 157,110 | 638.5 |

These runs show neither a cost nor a gain either. Each commit sustained 140,000/s once, so N12 remains, and is not shown to have grown.
The last run had a busy host. It shows that such an overload still gives server errors, and not only refusals.

### Hot items

The suspects were 0b990436 and b8515c3b, which [require proof for a conflict](bugs/l25-false-conflicts.md#no-conflict-without-proof). 4dcc7bbd precedes both.
Each cell has the hot transactions within 1 s (%), and their attempts (per transaction in the simulator, per commit in `wold bench`).

| condition | 0.4.0 | 4dcc7bbd | 95c58e8a |
| --- | --- | --- | --- |
| Simulator, periods of 4 and 8 ms | 100; 1.56 | 100; 1.57 | 100; 1.55 |
| The same, with syncs up to 10 ms and iterations up to 8 ms | 98.6; 1.87 | 98.6; 1.86 | 98.7; 1.85 |
| The same, with 30 and 20 ms (overload) | 35.2; 2.61 | 34.6; 2.66 | 34.7; 2.64 |
| The same periods, with a disk stall of 200 ms every 3 s | 99.7; 1.83 | 99.7; 1.85 | 99.7; 1.86 |
| Simulator, `far` | 97.8; 2.31 | 98.2; 2.34 | 98.1; 2.35 |
| `wold bench`, `no-jitter` | 100, 99.7; 1.63, 1.79 | 100, 100; 1.77, 1.71 | 100, 100; 1.73, 1.72 |
| `wold bench`, `skewed-hot` | 74.3, 76.2; 2.49, 2.23 | 75.1, 76.8; 2.63, 2.23 | 75.8, 76.2; 2.37, 2.25 |
| `wold bench`, `far` | 96.9, 95.2; 2.41, 2.45 | 96.3, 97.2; 2.42, 2.37 | 97.4, 97.0; 2.29, 2.42 |

The simulator rows are means of three seeds of a modified `HotItemLoad`, with 16 hot items for 25 s. `wold bench` ran twice per cell, alternately, at 8,000/s for 20 s,
with three nodes on six cores of a busy machine. Every audit passed.

- **No version is worse** by more than its own runs differ. In the simulator, every cancellation had a retry hint.
- Counters in the simulator showed that 0b990436 abandoned an attempt for 3% of the rejections under overload, and four times in all other runs. The condition of b8515c3b held four times, all under overload.
- Slightly slower syncs and loops make hot items late in every version, which fits the slow syncs of the run with 1,433 failures. That cause remains inferred: this comparison did not run at 100,000/s.

## Runs

| commit | run | result |
| --- | --- | --- |
| 2c808540 | A cluster of 0.4.0 was upgraded, rolled back, upgraded and finalized under `wold check` and `wold bench`, with kills, splits, streams, an index and an archive | Both passed |
| 2c808540 | Flink's Kinesis connector 4.3.0 and Camel 4.18 read across three splits and a kill, from the oldest and the latest position | No record was missing, repeated or out of order |
| 4e1c03c0 | `wold demo` in a fresh clone | Passed |
| 4e1c03c0 | At 3,000 purchases/s, the only leader was killed and started 12 s later | The audit passed, 99.981% were on time, and 9 of 134,942 failed. Of 134,747 on 43a11e23, 3 did, [presumably by conflicts on hot items](rolling-restarts.md#failed-purchases-without-an-error) |
| 4dcc7bbd | 60,000 seeds from 30,000,000 | Passed |
| 342c8ad9 | 20,000 seeds from 31,000,000 | Passed |
| d87227ad | 20,000 seeds from 32,000,000 | Three failed, by [a new bug](bugs/late-resend-gets-other-refusal.md) and [an old one](bugs/stale-requests-stop-map-changes.md). They pass with the fixes |
| fe45761a | 24,000 seeds from 33,000,000 | Passed |
| 342c8ad9 to a39b3845 | The 116 reproduction scripts of the known bugs of 0.4.0, some as adapted copies | Passed. `archive/archive_backlog_exceeds_heap` first exceeded its time limit on saturated cores |
| 977329f8 | 12,000 seeds from 35,000,000 | Passed |
| bf204fe7 | The upgrade, rollback and finalization under both loads, as on 2c808540 | Passed |
| a1cf2813 | 30,000 seeds from 20,200,000; on 3e66ed0c, 60,000 from 20,300,000 | Passed. Both runs were stopped for a newer commit |
| 95e23716 | 100,000 seeds from 20,400,000 | **Two failed.** 20466352 shows [an open bug](bugs/delayed-claim-stops-shard.md), and 20458051 [a limit of the simulator](bugs/removal-exceeds-simulated-timeout.md) |
| 9d77fb3b | All 241 reproduction scripts, nine as copies, and the 46 API cases | [235 scripts and all cases passed](#reproduction-scripts) |
| d04d6cba | A cluster of 0.4.0 was upgraded, rolled back, upgraded and finalized under both loads, with a kill, splits, a stream, an index and an archive | Passed |
| d04d6cba | 55,939 recorded requests under 15 faults and many changes for 200 s, beside an offered 70,000 purchases/s on 24 cores | No violation, and the audit passed. The cluster was overloaded: 56% of the purchases were on time, and it committed 41,000/s |
| d04d6cba | `wold demo` in a fresh clone. At 3,000 purchases/s, the only leader was killed and started 12 s later | Both audits passed, 99.954% were on time, and 10 of 96,433 failed. On saturated cores, 68, 729 and 84 had failed on d3863010; the 729 are undiagnosed |

The script of L35 passes because its debit is refused, and still fails on a table without `IdempotencyRequired`.
The answer to an expired position depends on the `User-Agent` of Flink's connector 5, which was read but not run.

### Reproduction scripts

| script | result on 9d77fb3b, beside nine others |
| --- | --- |
| `replication/known_l2_old_copy_and_empty_disk` | Shows L2 |
| `disks/rebuild_exhausts_descriptors` | Showed [a new bug](bugs/row-files-exhaust-descriptors.md), and passes with its fix |
| `failover/stream_readers_starve_writes`, `stress/h7_control_character_reads` | Exceeded their time limits, as they had on saturated cores on a1cf2813. Both passed in one rerun on 2b8f7157 beside one other script |
| `followup/throttled_batch_confirmed_after_replace`, `replication/joint_move_two_empty_disks` | Ended with an error in their setup. Both passed on a1cf2813, and in one rerun on 2b8f7157 beside one other script |

Six copies follow answers that a fix has changed, as their bugs' files say. Three originals pass without reaching their trigger, so copies ran instead:
`indexes/stale_prediction_starves` and `stress/h8_transact_get_starves` turn `IdempotencyRequired` off, and `users/rollback_ignores_running_nodes` avoids an earlier refusal.
The search for such scripts was not exhaustive, and no script ran with `--control`. A second model found eight copies as strict as their originals.
That of `streams/reader_ends_early_at_split` may miss its window, although it shows the bug on 0.4.0.

## Model testers

Three testers of 0.4.0 found 12 bugs, three of 4dcc7bbd found 11, and five of 42ea9a84 to 07f29cf5 found 17. A reader of the manual found three more.
Three testers of a1cf2813 found six, and no lost write in 580,000 recorded requests.
Twenty-seven testers of the fixes found 69, many of them incomplete fixes or regressions. [The README](../README.md#known-issues) lists what remains.

No tester has tried the three corrections after d04d6cba.

## Leads

- Four conflicts before a finalization had no concurrent writer in their record, and so had 22 with one node on 0.4.0. That fits L25 of 0.4.0, but the rejecting node is unknown.
- `Peer` keeps its suspicion while no replica monitors it, so a later, short outage may pin a quorum early.
- At 10 Mbit/s, the resends of a 3 MB transaction once saturated the link for 40 s, and got status 500.
- `restore --stage-only --omit-sse`, followed by a run without `--omit-sse`, may publish the table without that setting. Resuming a `--to-time` restore of 0.4.0 may keep the settings that it guessed.
- A superseded restore that pauses twice may still leave a staging table.
- `purge` may miss a disk that is emptied on a node of 0.4.0.
- A pause together with a failed link may make the target of a move pin its quorum early.
- With five replicas and two absent, a second crash 15 s after a rebuild target's start once stopped 3 of 19 shards, on overloaded cores.
- In one recorded run of 131,000 requests across a finalization, one plain write conflicted although every other writer of its item had its outcome, and no fault was active. Nodes were being added, and tables deleted and undeleted.
- A mixed cluster once needed 80 s to become ready after a site lost its disks, on overloaded cores.
- On a full disk, the archiver exits before its next base, and only a complete base deletes the expired periods. Deleting them at a start was rejected, since a forgotten `--retention` would then destroy periods at once.

## Leads that did not reproduce

- A batch might never be answered if a write is throttled synchronously. The router always answers in a later task.
- An update of a skipped item can leave its sort attributes too large together. The item then stays skipped, as the manual says.
- `MapPlacement.getInitialTerm` might take a stale map for one that has lost a split. In three simulator runs, a node restarted after a recovery and a split, cut off and with an older map file. Its replicas stayed current: a node loads none that its map lacks.
