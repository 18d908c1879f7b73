# The baseline

The baseline is commit `d662eea`: the whole system with the sequential form of the commit protocol.

It sustains **30,000 transactions/s at 181 CPU microseconds each** (174 to 195 in three runs). "Sustained" means that
99.9% of the ordinary transactions are final within 1 s. The 2% on hot merchants miss that at every rate measured.

| median of three runs | 30,000/s | 15,000/s |
| --- | --- | --- |
| p50 at sites a, b, c (ms) | 159, 196, 216 | 133, 173, 193 |
| ordinary p50, p99 (ms) | 195, 444 | 173, 289 |
| strong read p50 at a, b, c (ms) | 48, 88, 108 | 44, 84, 104 |
| hot merchants within 1 s | 48.8% | 60.7% |
| CPU microseconds per transaction | 181 | 263 |

## Conditions

Alternating runs on an otherwise idle 32-vCPU KVM guest (AMD EPYC, 125 GiB). Each site is one node with 12 GiB. The nodes
share cores 0-11 and one disk, and the generator has cores 12-23. Round trips are 40, 60 and 80 ms; HTTP/2, no TLS.

The data set is **1,000,000 members and 300,000 merchants**, smaller than the default, and each rate is measured for only
10 or 15 s. The figures therefore cover neither ledger expiry nor compaction in steady state.

    data="--members 1000000 --merchants 300000"
    step="$data --warmup-seconds 5 --seconds 10 --rate"
    scripts/benchmark-one-machine.sh data $data --rate 10000 --warmup-seconds 20 --seconds 15 \
      -- $step 12500 -- $step 15000 -- $step 20000 -- $step 25000 -- $step 30000
    scripts/benchmark-one-machine.sh data $data --rate 17500 --warmup-seconds 20 --seconds 10 \
      -- $step 35000 -- $step 40000 -- $step 45000

## All runs

Each command ran three times, and each cell lists the runs in order. Every audit passed.

| rate | ordinary within 1 s (%) | ordinary p50 (ms) | ordinary p99 (ms) | hot within 1 s (%) | CPU µs per transaction |
| --- | --- | --- | --- | --- | --- |
| 10,000 | 99.997, 100, 100 | 176, 172, 173 | 244, 206, 206 | 52.8, 60.1, 56.7 | 387, 337, 357 |
| 12,500 | 99.998, 99.997, 99.998 | 174, 173, 173 | 274, 270, 216 | 59.4, 65.3, 61.7 | 330, 283, 281 |
| 15,000 | 99.998, 99.999, 99.998 | 174, 173, 173 | 286, 292, 289 | 64.2, 59.8, 60.7 | 271, 243, 263 |
| 20,000 | 99.994, 99.997, 99.997 | 175, 174, 174 | 372, 358, 358 | 57.1, 60.7, 58.9 | 260, 223, 211 |
| 25,000 | 99.984, 99.995, 99.994 | 191, 175, 174 | 416, 384, 379 | 53.9, 60.8, 61.3 | 195, 198, 177 |
| 30,000 | 99.941, 99.972, 99.983 | 211, 195, 183 | 512, 444, 419 | 42.1, 48.8, 55.1 | 195, 181, 174 |
| 17,500 | 99.992, 99.999, 99.998 | 194, 174, 173 | 403, 314, 309 | 42.2, 57.2, 57.9 | 294, 269, 240 |
| 35,000 | 1.5, 3.5, 4.7 | 5001, 5001, 5001 | 5722, 5693, 5280 | 0.2, 0.7, 0.8 | 17866, 8531, 6045 |
| 40,000 | 99.807, 98.551, 99.451 | 255, 288, 273 | 629, 1095, 890 | 30.4, 22.8, 25.7 | 166, 177, 170 |
| 45,000 | 23.9, 17.1, 19.2 | 4764, 5001, 5001 | 6730, 5341, 5845 | 3.3, 2.3, 2.6 | 769, 1103, 1097 |

- Hot merchants have a p99 at the 5 s deadline in every run, and need 3.8 to 4.9 attempts per commit up to 30,000/s.
- Goodput collapsed at 35,000/s, yet the same clusters then nearly sustained 40,000/s. The 35,000/s step doubled the rate
  about 30 s after the first transaction. We did not isolate the cause, so a longer warm-up may sustain 35,000/s.
- In the collapsed runs the generator's p99 lag was 0.7 to 3.7 s, so they do not measure the servers alone.
- CPU use grows slowly with the rate: 3.5 cores at 10,000/s and 5.4 at 30,000/s. Compare CPU per transaction only at equal
  rates.

## Process kills

These ran twice at 1,000/s on a heavily oversubscribed machine: SIGKILL of the leader node, then of all nodes, each
followed by a restart. All four audits passed, and `wold_pending_marks` ended at 0 on every node. In the second pair of
runs, the longest commit gap was 410 ms for the leader node, and 22 s for all nodes, including 5 s before the restart. In
the first pair, the generator's p99 lag was about 2 s, and goodput was 0 from the leader's kill to the end of the load, and
throughout the next run, before its kill too.
