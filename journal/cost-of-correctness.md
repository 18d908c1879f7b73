# The cost of release 0.3.0's fixes

Commits 7756e9b and d8a5dba ran alternately on an otherwise idle machine with 32 AMD EPYC cores:

    scripts/benchmark-one-machine.sh DIRECTORY --rate 70000 --seconds 15 --warmup-seconds 15 --members 300000

| three runs each | 7756e9b | d8a5dba |
| --- | --- | --- |
| Ordinary and hot transactions within 1 s | 100% | 100% |
| p50 of ordinary transactions (ms) | 53.0, 46.4, 46.1 | 46.2, 46.9, 51.7 |
| Their p99 (ms) | 140, 133, 132 | 130, 131, 132 |
| p99 of hot transactions (ms) | 422, 338, 333 | 315, 330, 363 |
| CPU seconds of the whole run, with start, loading, generator and audit | 585, 532, 521 | 534, 561, 538 |

Every audit passed. The median CPU time is 1.1% higher, which is within the range of the old commit's runs. The rate is half of the
published maximum; neither that maximum nor the CPU time per transaction was compared.
