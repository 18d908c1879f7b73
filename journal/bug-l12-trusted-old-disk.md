# --trust-disk and cluster recover lose data (partly fixed)

**Found by.** A review.

**Symptom.** `--trust-disk` on an old copy or a damaged last frame loses commits. `cluster recover` leaves partial transactions
and revives revoked keys.

**Cause.** The option replaces the marker's proof. A recovery lacks the entries of the lost disks.

**Fix.** Peers refuse a trusted disk with an earlier disk epoch (L2, L20).

**Attempts and limits.** A copy with its witness from after the third site left equals the current disk of an execution without
further commits. A damaged last frame has the same bytes as one that a power loss tore before its acknowledgement. A revocation
that only the lost disks held leaves the survivors as if it had never happened. Partial transactions could be avoided only by
rolling intact shards back to a common point, for which no old versions are stored; that was not attempted.

**Test.** `OldCopyTest.peerRecognizesACopyFromBeforeItsOwnAbsence`; `trustedOldCopyDoesNotVote` is expected to fail. The other
variants have no test.

**Cost.** After a start on an empty directory, the original disk needs two starts with `--trust-disk` ([H37](bug-h37-trust-disk-ignored.md)).
