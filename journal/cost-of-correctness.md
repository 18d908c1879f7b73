# The cost of release 0.3.0's fixes

Commits 7756e9b and 190f3ea ran alternately on an otherwise idle machine with 32 AMD EPYC cores:

    scripts/benchmark-one-machine.sh DIRECTORY --rate 70000 --seconds 15 --warmup-seconds 15 --members 300000

| three runs each | 7756e9b | 190f3ea |
| --- | --- | --- |
| Transactions within 1 s (%) | 100, 100, 100 | 100, 100, 99.999 |
| p50 (ms) | 48.4, 45.8, 45.8 | 47.3, 47.2, 61.2 |
| p99 (ms) | 145, 135, 135 | 137, 137, 167 |
| CPU µs per transaction | 127, 119, 120 | 131, 131, 111 |
| CPU seconds of the whole run, with start, loading, generator and audit | 567, 498, 526 | 553, 547, 532 |

Every audit passed. The median CPU time is 8.9% higher per transaction, and 4.0% for the whole run. Before the second sync of each log frame (L12)
and the outcome queries (L25), on d8a5dba, the latter was 1.1%. The rate is half of the published maximum, which was not compared. The runs
are too short for the ledger, which needs 2.4 times the memory (L34).
