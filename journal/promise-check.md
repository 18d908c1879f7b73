# Promise check

## Problem

The last changes to resends and admission came after most fault runs, and nobody but their authors had compared the
[guarantees](../docs/guarantees.md) with what the tests verify.

## Runs

`./wold check` ran its default cluster (six processes, 64 shards, round trips of 40 to 80 ms) on a shared machine. The
random runs used `--seconds 130`. The first three seeds were selected beforehand so that together they cover all 14
kinds of episode; the three seeds on 28a7e2f also covered all 14. No run had a violation.

| schedule | commit | cores | `--rate` | replies | commits | reads | replayed outcomes | result |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| seed 731027 | 41e018a | 4 | 300 | 67,215 | 12,676 | 18,666 | 5,836 | passed |
| seed 731028 | 41e018a | 4 | 300 | 80,075 | 12,015 | 18,042 | 5,686 | passed |
| seed 731029 | 41e018a | 4 | 300 | | | | | stopped before its load began, to use the next commit |
| seed 731029 | 28a7e2f | 4 | 300 | 85,956 | 15,191 | 21,578 | 7,046 | passed |
| seed 842113 | 28a7e2f | 6 | 500 | 100,265 | 17,639 | 28,577 | 9,329 | passed |
| seed 953771 | 28a7e2f | 6 | 500 | 133,862 | 18,047 | 27,497 | 9,647 | passed |
| `old-disk` | 28a7e2f | 4 | 300 | 31,214 | 3,434 | 4,677 | 1,751 | passed |
| `empty-disk` | 28a7e2f | 4 | 300 | 24,777 | 2,415 | 3,071 | 1,157 | passed |
| `coordinator-crash` | 28a7e2f | 4 | 300 | 23,612 | 5,954 | 7,834 | 2,545 | passed |
| `full-restart` | 28a7e2f | 4 | 300 | 21,621 | 3,230 | 4,163 | 1,482 | passed |

`coordinator-crash` took two crashes: recovery committed 0 and then 33 of 64 interrupted transactions. With one site
faulty, the probe transactions committed within 4.4 s, and within 1 s in 22 of 28 faults.

No node logged an error or exited by itself. The warnings were the expected new disk identities, 70 slow log syncs and
2,345 event loop stalls of up to 3.7 s, pauses included. Starting JVMs saturated the four cores.

A three-node cluster on 41e018a, without faults, passed ten of ten API cases, and these checks of what the runner omits:

- Resends with reversed JSON members or other spacing applied once.
- A changed amount, nested value, key, condition or update expression was refused as a mismatch.
- 20 tokens resent at 598 s applied once. 20 tokens resent at 620 s applied again, as documented.

## Gaps

- The guarantees said that `./wold check` tests each of them. They now list what it does not show.
- The history checker accepts any `TransactionConflict` reason, so it would miss a spurious conflict.
- No test in the project resends a token with another JSON member order or spacing.
- These rates test correctness, not recovery near full load. The runs used neither five replicas nor TLS.
