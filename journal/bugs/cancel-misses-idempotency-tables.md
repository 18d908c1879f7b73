# `transaction cancel` missed idempotency tables

**Found by** a model tester of clients (`users/cancel_ignores_indexed_table`, `users/cancel_with_limited_key`).

**Symptom.** The command reported an order as revoked that was paid, or was paid afterwards.

**Cause.** It took a table with index keys for one with a sort key, and took the list of a table-limited key for the list of all tables.

**Fix.** It reads `KeySchema`. With a [limited access key](limited-key-cancel-at-old-node.md), the command demands `--token` or `--idempotency-table`.

**Test.** `ExamplesClusterTest.settlesAKeyOnlyIfEveryIdempotencyTableIsExamined` failed before.

**Cost.** A limited key needs an option even if it covers every idempotency table.
