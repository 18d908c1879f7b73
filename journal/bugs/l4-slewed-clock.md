# L4: a slewed clock expired tokens early

**Found** earlier, and documented as a limit of 0.2.0. The model tester for the commit protocol showed it on real processes.

**Symptom.** At chrony's default maximum slew, tokens expired after 568 s, and resends applied twice (`commit/l4_slewed_clock`).

**Cause.** `System.nanoTime` is `CLOCK_MONOTONIC`, which `adjtimex` can run over 10% fast.

**Fix.** `SystemClock` reads `CLOCK_MONOTONIC_RAW`. The ledger, cluster time, snapshot leases and rollback detection all use it.

**Rejected design.** A retention that covers the largest slew would enlarge every ledger by 10 to 20%.

**Test.** `SystemClockTest` runs a JVM whose adjustable clocks are 25% fast. It fails with `CLOCK_MONOTONIC`.

**Script.** It passes: all eight accounts are charged once.

**Cost.** A reading takes 41 to 55 ns instead of 34 to 38 ns, on a busy machine. A time daemon no longer corrects the oscillator's
error, for which the retention allows 0.8%. The tests need `gcc`.
