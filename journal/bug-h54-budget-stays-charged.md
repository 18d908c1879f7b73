# H54: a memory budget stays charged

**Found by** the simulator, with seeds 2,017,991 and 2,028,989 on commit 190f3ea. **Open.** No fix was attempted.

**Symptom.** A budget was still charged 60 s after the last request. The cause is unknown, and no test shows it.
