# The cost of release 0.3.0's fixes

Commits 7756e9b and aec96d1 ran alternately on an otherwise idle machine with 32 AMD EPYC cores:

    scripts/benchmark-one-machine.sh DIRECTORY --rate 70000 --seconds 15 --warmup-seconds 15 --members 300000

| three runs each | 7756e9b | aec96d1 |
| --- | --- | --- |
| Transactions within 1 s (%) | 100, 100, 100 | 100, 100, 100 |
| p50 (ms) | 47.5, 46.2, 46.3 | 47.3, 47.1, 47.6 |
| p99 (ms) | 142, 136, 137 | 137, 137, 138 |
| CPU µs per transaction | 131, 126, 125 | 132, 130, 131 |
| CPU seconds of the whole run, with start, loading, generator and audit | 588, 513, 523 | 557, 541, 552 |

Every audit passed. The median p50 is 1 ms higher. The median CPU time is 4.1% higher per transaction, and 5.6% for the whole run. The same comparison gave 8.9% more
per transaction with 190f3ea, and 7.5% less with 727df59. Nothing was tuned in between, so three runs do not resolve a difference in CPU time. The rate is half of the published maximum, which was not
compared. The runs are too short for the ledger, which needs 2.4 times the memory (L34).
