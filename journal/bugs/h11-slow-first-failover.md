# H11: transactions take 10 to 21 s in a run's first fault

**Found by** `./wold check` on new JVMs with saturated cores ([promise-check.md](../promise-check.md#slow-probes-in-a-runs-first-fault)). **Partly fixed.**

**Reproduced** in the simulator. All six machines are starved gradually, one leader is cut off, and a client repeats one transaction on three shards.
Each cell has the time to its commit in eight runs. Without starvation, one run took 0.08 and 0.58 s.

| longest loop iteration | no fault | a leader is cut off |
| --- | --- | --- |
| 400 ms | 1.8 to 5.2 s | 11.6 to 14.3 s |
| 600 ms | 5.8 to 8.6 s | 20.1 to 25.9 s |
| 800 ms | 8.0 to 11.5 s | 25.0 to 35.1 s |

**Causes,** from a trace at 400 ms.

- A starved voter waited two stagger intervals before its pre-vote, so that a healthy one would win. With all voters starved, each waited for nobody.
  The interval grows with the round trip, and a long iteration advances the election's clock by only 100 ms, so that wait took about 5 s.
- The resend timeout of 400 ms and the vote timeout of 700 ms were below a round trip. Gateways gave up on the new leader, and asked a follower.

**Fix.** A starved voter starts its pre-vote in its usual turn, but for those two intervals its ballots have low priority, and only starved voters answer them.
The resend and vote timeouts grow with a loop's mean lag from 50 ms, by at most the existing factor of 2.5.

| attempt, at 400 ms | runs | leaders elected | commit |
| --- | --- | --- | --- |
| none | 10 | 9.0 to 11.6 s | 11.7 to 19.9 s |
| **Failed:** a cap on the suspicion timeout that ignores the observer's stalls | 10 | unchanged | unchanged |
| Low-priority ballots | 20 | 4.5 to 6.1 s | 6.2 to 14.2 s; six over 10 s |
| **Dropped:** also follow the redirect for an earlier transmission | 20 | the same | 6.2 to 15.1 s; five over 10 s |
| **Kept:** low-priority ballots and longer timeouts | 20 | 4.4 to 6.7 s | 6.6 to 9.7 s |

The runs differ in the time at which the starvation starts.

**On real processes,** in one run, each of six nodes shared its core with six busy processes, and stock clients sent 1,500/s. For 20 s no leader moved, and 99% were on time.
A leader was then paused. Its successor led all of its shards within 2 s, 40% were on time in those 2 s, and 97% from the eighth second. The loops lagged by
5 to 30 ms, so this does not reach the open case below.

**Still open.** Each step still waits for an iteration. With up to 600 ms per iteration, eight runs took 10.1 to 18.9 s, and with 800 ms, 14.6 to 28.0 s.
Without a fault they took 3.8 to 9.4 s and 5.2 to 10.6 s. A round trip then approaches the request timeout of 2 s.

**Failed attempts for that case,** with 20 runs each. The cells have the median and the range. None was kept, because none committed within 10 s at 800 ms, where the election alone takes at least 7 s.

| attempt | commit at 600 ms (s) | commit at 800 ms (s) | leaders elected at 800 ms (s) |
| --- | --- | --- | --- |
| none | 11.9 (9.1 to 26.0) | 23.6 (14.5 to 39.4) | 10.3 (9.0 to 31.8) |
| A starved iteration advances the election's clock by up to 1 s | 12.4 (9.3 to 30.2) | 17.9 (12.1 to 47.1) | 10.6 (7.9 to 42.0) |
| The failure detector counts up to 1 s of repeated long iterations | 11.8 (9.6 to 25.5) | 19.3 (12.8 to 33.9) | 8.9 (7.0 to 12.2) |
| The request timeout grows with the lag, to 5 s | 12.6 (9.2 to 19.1) | 15.9 (12.7 to 24.4) | 10.0 (8.4 to 12.4) |
| All three | 11.2 (8.3 to 19.2) | 14.4 (11.3 to 24.4) | 9.1 (7.5 to 16.1) |

**A second attempt removed steps instead,** at 800 ms with 20 runs each. Without it, the leader is suspected after 2.8 s, and the next term starts after 4.2 s. Its leader serves 6.5 s later, because each message and each sync waits for one or two iterations.

| attempt, each with those above it | leaders serve (s) | commit (s) | runs within 10 s |
| --- | --- | --- | --- |
| none | 10.7 (8.7 to 12.2) | 17.4 (14.3 to 20.9) | 0 |
| A candidate requests votes during the sync of its own | 9.6 (7.5 to 17.6) | 17.1 (11.5 to 22.1) | 0 |
| Timeouts of 20 s for a request and 10 s for votes on a lagging loop | 8.9 (7.2 to 13.1) | 13.6 (10.8 to 19.6) | 0 |
| No echo of a clock stamp after a silence, which is unsafe | 8.7 (6.7 to 12.6) | 12.7 (10.3 to 17.1) | 0 |
| The leader's connections close, so that detection takes one iteration | 6.8 (5.4 to 8.1) | 10.8 (8.7 to 13.5) | 5 |

None was kept. Even the last row, which no detector can reach after a partition, misses the limit in most runs, so a fix needs fewer sequential steps in both the election and the commit.

**Cost.** A ballot has one more byte. On a lagging loop, also just after a pause, a lost message is resent after up to 1 s, and a first attempt holds its marks for up to 1.75 s.

**Tests.** `DegradedMajorityTest.commitsOnStarvedMachinesAfterALeaderIsIsolated` and `electsLeadersOnStarvedMachinesAfterALeaderIsIsolated`.
`commitsOnSeverelyStarvedMachinesAfterALeaderIsIsolated` is expected to fail.
