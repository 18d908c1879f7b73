# Measurements of the workload variants

All runs are of commit `8bb4532`, unless marked `baseline`, in the [baseline's conditions](baseline.md#conditions). Every
audit passed. Latencies are in milliseconds, and CPU is in microseconds per transaction.

## Variants

One run each, on an otherwise idle 32-vCPU KVM guest whose vCPUs waited at most 6 s per cluster for the host. Rows with
the same number ran in order on one cluster. Each cluster's first row had a 24 s warm-up, and later rows 2 to 4 s. Each
row measured 8 s, except `single-counter` (6 s) and `burst` (20 s). Cluster 1's first row is, for example:

    taskset -c 0-11 ./wold cluster start --dir data --nodes-per-site 1 --memory 12288
    taskset -c 12-23 ./wold bench --cluster data/cluster.json --members 1000000 --merchants 300000 \
      --rate 37500 --warmup-seconds 24 --seconds 8 --threads 4

`--threads` was rate / 14,000 + 2, but 6, 8 and 10 for HTTP/1.1, 5 for `--items` and 6 for `--item-bytes`. Cluster 2 adds
`--profile far`. Cluster 6 has the default options, so two nodes per site.

| cluster | options | rate | within 1 s (%) | p50 at a / b / c | p99 | ordinary p99 | hot within 1 s (%) | hot p99 | CPU | cores |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | | 37,500 | 100 | 46.2 / 45.3 / 65.3 | 195 | 185 | 99.98 | 511 | 220 | 8.2 |
| 1 | `--variant skewed-hot` | 37,500 | 99.18 | 45.8 / 45.1 / 65.2 | 229 | 102 | 58.15 | 5001 | 222 | 8.3 |
| 1 | `--variant no-jitter` | 37,500 | 99.999 | 45.7 / 45.1 / 65.1 | 128 | 91 | 99.97 | 453 | 222 | 8.3 |
| 1 | `--variant single-counter` | 23.3 commits/s | | | | | | | | 4.7 |
| 1 | `--variant single-table` | 37,500 | 100 | 46.4 / 45.4 / 65.4 | 130 | 93 | 100 | 451 | 225 | 8.4 |
| 2 | | 37,500 | 99.65 | 86.1 / 85.4 / 125.4 | 397 | 179 | 82.68 | 3138 | 229 | 8.6 |
| 2 | `--deadline-ms 1000` | 37,500 | 99.86 | 85.9 / 85.2 / 125.2 | 311 | 180 | 92.78 | 1072 | 223 | 8.4 |
| 4 | `--http 1.1` | 30,000 | 100 | 45.2 / 44.7 / 64.7 | 96 | 89 | 100 | 324 | 263 | 7.9 |
| 4 | `--http 1.1` | 45,000 | 99.999 | 46.7 / 45.9 / 65.9 | 132 | 99 | 99.96 | 417 | 216 | 9.7 |
| 4 | `--http 1.1` | 60,000 | 99.999 | 50.3 / 48.5 / 68.5 | 145 | 131 | 99.93 | 604 | 177 | 10.6 |
| 5 | | 60,000 | 99.52 | 48.7 / 47.3 / 67.4 | 551 | 495 | 96.65 | 5001 | 172 | 10.3 |
| 5 | `--items 25` | 11,000 | 99.997 | 48.2 / 46.9 / 66.9 | 205 | 199 | 99.84 | 687 | 842 | 9.3 |
| 5 | `--key-type number` | 60,000 | 100 | 47.7 / 46.6 / 66.6 | 134 | 102 | 100 | 418 | 167 | 10.0 |
| 5 | `--key-type binary` | 60,000 | 100 | 47.2 / 46.2 / 66.2 | 133 | 99 | 99.98 | 382 | 163 | 9.8 |
| 5 | `--item-bytes 2048 --members 300000` | 20,000 | 100 | 46.4 / 45.9 / 66.0 | 131 | 96 | 100 | 362 | 449 | 9.0 |
| 6 | | 40,000 | 100 | 47.4 / 46.4 / 66.4 | 132 | 97 | 100 | 395 | 245 | 9.8 |
| 6 | | 55,000 | 99.997 | 51.3 / 49.2 / 69.3 | 145 | 129 | 99.85 | 614 | 195 | 10.7 |

- Strong reads at 37,500/s had a p50 of 44.5 / 44.2 / 64.2, and 84.6 / 84.2 / 124.3 on the `far` profile.
- The first rows of clusters 1 and 5 have worse tails than the later ones, and the latter had 53,728 refusals. The
  warm-up may be too short; we did not isolate the cause. So cluster 1's first row is a poor reference for `skewed-hot`.
- HTTP/1.1 sustained the highest rate tried, so its limit is unknown.
- The servers use 8.2 cores at 37,500/s and 10.3 at 60,000/s. Compare CPU per transaction only at equal load.

Cluster 3 ran `--variant burst --rate 75000 --burst-seconds 15 --seconds 20`, with the generator on cores 12-31.

| `--burst-factor` | `--threads` | goodput in the burst (/s) | recovery | refusals | no reply | dropped | generator's p99 lag |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1.3 | 9 | 85,468 | 800 | 1,690,692 | 0 | 0 | 7 |
| 3 | 18 | 16,392 | 4,300 | 7,826,168 | 536,270 | 1,242,290 | 549 |

At 3 times the generator was saturated, so that row does not measure the servers alone. Only 5 s followed the burst.

## A comparison with the baseline that failed

These runs alternated on another such guest, but its host was contended. The baseline did not sustain 30,000/s, as it
does on a quiet host, so the figures show neither commit's capacity. Cells list the three runs in order. The vCPUs waited
56, 252 and 119 s for the host in the runs of `baseline`, and 455, 334 and 87 s in those of `8bb4532`.

    data="--members 1000000 --merchants 300000 --seconds 8"
    first="$data --warmup-seconds 24 --rate 30000 --threads 4"
    step="$data --warmup-seconds 4 --rate"
    scripts/benchmark-one-machine.sh data $first -- $step 35000 --threads 4   # baseline
    scripts/benchmark-one-machine.sh data $first -- $step 37500 --threads 4 --tick-micros 250 \
      -- $step 75000 --threads 7 -- $step 90000 --threads 8

| commit | rate | goodput (/s) | within 1 s (%) | CPU |
| --- | --- | --- | --- | --- |
| `baseline` | 30,000 | 0; 14,083; 0 | 0; 47.0; 0 | none; 587; none |
| `baseline` | 35,000 | 34,275; 872; 1 | 98.2; 2.5; 0.003 | 209; 10,725; 9,750,000 |
| `8bb4532` | 30,000 | 25,777; 21,247; 29,964 | 85.7; 70.6; 99.999 | 306; 381; 284 |
| `8bb4532` | 37,500 | 21,378; 35,029; 34,166 | 57.1; 93.2; 91.1 | 340; 250; 287 |
| `8bb4532` | 75,000 | 20,879; 53,311; 42,186 | 27.9; 71.1; 56.3 | 306; 175; 222 |
| `8bb4532` | 90,000 | 20,510; 35,406; 40,650 | 22.8; 39.3; 45.2 | 307; 231; 222 |

With too little CPU, the baseline's goodput fell to about 0 in four of six measurements. That of `8bb4532` stayed above
20,000/s in all twelve.

## Against the baseline on a loaded machine

`baseline` at 30,000/s and 28a7e2f at 70,000/s ran alternately on cores 0-11, three times each (1,000,000 members, a 26 s
ramp, 10 s measured), while test suites and fault runs loaded cores 16-31. Every audit passed.

| commit | within 1 s (%) | CPU µs per transaction |
| --- | --- | --- |
| `baseline` | 0.1, 0.001, 0.000 | no goodput |
| 28a7e2f | 85.5, 79.5, 80.0 | 162, 165, 171 |

This shows the overload control, not the speed: the baseline collapses where the later commit still finishes 56,000/s in
time. The two have not yet run alternately on an idle machine.
