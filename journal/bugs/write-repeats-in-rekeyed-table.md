# A plain write applied twice in a table that was recreated with another key

**Found by** a model tester for the ledger (`ledger/write_repeats_in_rekeyed_table`).

**Symptom.** The resends of `PutItem` and `BatchWriteItem` overwrote newer items after the table had been created again with a sort key.

**Cause.** A plain write's ledger key and shard follow from its item's key, as the current table encodes it.

**Fix.** The map keeps the hashed key names of recently deleted tables (`TablePredecessors`), and `ReplayLookup` looks a write up under each other key before it is sent.
[protocol.md](../../docs/contributors/ledger.md) has the bounds. Only cluster version 5 stores them.

**Rejected.** The definitions of undeletable tables need no format change, but a purge removes them. A ledger key without the item's key would not help with another partition key,
since the record must be in the item's log entry. Status 500 for every write that cannot be ruled out would stop a recreated table for 22 minutes.

**Tests.** `ResendMatrixTest` crosses eight requests with eleven changes and 16 pairs of schemas, through a current and an outdated gateway, and failed before.

**Cost.** For 30 to 60 minutes after a name gets other keys, a plain write that also fits the old keys takes one more round trip, and needs that shard. The map grows by at most 80 KB.
After about 2,000 deletions in that time, over half of them with distinct key names or restores, `DeleteTable` is refused until entries expire.

**A second case,** from a review of this fix. A gateway that misses a deletion, a creation, a second deletion and the first table's undeletion does not know the second table's keys. So a shard
rejects a plain write whose map precedes the undeletion, and the gateway starts again (`UndeleteTest.rejectsAPlainWriteWhoseMapPrecedesTheUndeletion`, which failed before).

**A third case,** from the same review. A retransmission carried the gateway's newest map version, and so passed that check without a lookup. A write that had applied only to the
deleted second table then applied to the first. A call now keeps its version once tables with different keys have been deleted under a name that it writes
(`UndeleteTest.appliesNoRetransmissionOfAWriteThatAppliedToATableWithOtherKeys`, which failed before). Such a call gets status 500, or 503 behind a fence, and the client's retry finds the record.
