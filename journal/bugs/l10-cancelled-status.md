# L10: CANCELLED for a paid transaction, and a token that applied after CANCELLED

**Found by** the manual's own limits, and shown by model testers of the clients and the commit protocol:
`clients/known_l10_cancelled_for_paid`, `commit/cancel_not_renewed`.

**How it showed.** `CancelTransaction` answered `CANCELLED` for a token that had committed 700 s earlier. A token that had been declined
590 s earlier applied 45 s after `CANCELLED`.

**Cause.** An expired token is absent, and the revocation of an absent token had the status `CANCELLED`. An existing record was replayed
and kept its expiry time.

**Fix.** A revocation has the status `UNKNOWN`. `CancelTransaction` appends a cancellation or a revocation to the ledger again, and
replies once that has committed; a spilled outcome is read and copied. The Java client no longer depends on any token's record (L27).

**Tests.** `RevocationRenewalTest` (inline, spilled and revoked, on the virtual clock) and
`TransactionCommandClusterTest.reportsRevokedTokenWithoutRecordAsUnknown` fail on the old code.

**Cost.** Programs that compare the status need an upgrade step. A repeated `CancelTransaction` takes a replication round and a ledger record,
and is throttled when the ledger or the budget for large outcomes is full.

**Rerun.** The scripts pass. They ran unchanged but concurrently on one cluster, with other proxy ports.
