# The cost of release 0.3.0's fixes

Commits 7756e9b and 727df59 ran alternately on an otherwise idle machine with 32 AMD EPYC cores:

    scripts/benchmark-one-machine.sh DIRECTORY --rate 70000 --seconds 15 --warmup-seconds 15 --members 300000

| three runs each | 7756e9b | 727df59 |
| --- | --- | --- |
| Transactions within 1 s (%) | 100, 100, 100 | 100, 100, 100 |
| p50 (ms) | 46.5, 46.8, 46.5 | 49.0, 55.2, 49.5 |
| p99 (ms) | 138, 138, 137 | 146, 161, 142 |
| CPU µs per transaction | 127, 133, 129 | 119, 112, 120 |
| CPU seconds of the whole run, with start, loading, generator and audit | 584, 535, 546 | 537, 555, 538 |

Every audit passed. The median p50 is 3 ms higher. The median CPU time is 7.5% lower per transaction, and 1.4% for the whole run. The same comparison with 190f3ea gave
8.9% and 4.0% more, and nothing was tuned in between, so three runs do not resolve a difference in CPU time. The rate is half of the published maximum, which was not
compared. The runs are too short for the ledger, which needs 2.4 times the memory (L34).
