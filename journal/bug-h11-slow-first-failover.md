# H11: transactions take 10 to 21 s in a run's first fault

**Found by** `./wold check` on new JVMs with saturated cores ([promise-check.md](promise-check.md#slow-probes-in-a-runs-first-fault)). **Open.** No fix was attempted.

**Reproduced** in the simulator. All six machines are starved gradually, one leader is cut off, and a client repeats one transaction on three shards.
Each cell has the time to its commit in eight runs. Without starvation, one run took 0.08 and 0.58 s.

| longest loop iteration | no fault | a leader is cut off |
| --- | --- | --- |
| 400 ms | 1.8 to 5.2 s | 11.6 to 14.3 s |
| 600 ms | 5.8 to 8.6 s | 20.1 to 25.9 s |
| 800 ms | 8.0 to 11.5 s | 25.0 to 35.1 s |

**Cause.** Starvation alone gives such times. Each step of the detection, the election and the commit waits for a loop iteration, and stalls also raise
the suspicion timeout. The share of each was not measured, and neither were the iterations in the original runs, so those may have had a further cause.

**Test.** `DegradedMajorityTest.commitsOnStarvedMachinesAfterALeaderIsIsolated` is expected to fail. Its control has no fault, and passes.
