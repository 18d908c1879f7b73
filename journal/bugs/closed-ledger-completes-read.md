# A node ended when a replica closed while it exported its ledger

**Found by** the simulator (seeds 20102882 and 20177113 of a1cf2813).

**Symptom.** During a split, the parent's leader ended with `NullPointerException` in `TokenLedger.findSegment`.

**Cause.** The replica's state was closed, as a removal or a snapshot install does, while `LedgerExport` waited for a disk read. `TokenLedger.close` frees the segments, but the read still
resumed the export. Two of the ledger's four readers checked for the close, and the export and the replay of a spilled outcome did not.
If that read was the export's last, it returned a batch, which the stopped session never sent.

**Fix.** All reads of the ledger go through `LedgerRows.scanRows`, which drops the callback after the close. The two separate checks are gone.

**Test.** `TokenLedgerTest.returnsNoBatchFromAnExportWhoseLedgerClosesDuringARead` fails without it (`CLOSED_LEDGER_COMPLETES_READ`).

**Cost.** A replay of a spilled outcome on a replica that closes is answered after the gateway's resend.
