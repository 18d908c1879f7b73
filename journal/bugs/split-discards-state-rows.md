# A split during a backup discards the parent's own state

**Fixed before any release.** Found by seed 5006539 on 37c8cb4d, one of 9,000: a token was both committed and cancelled.

**Cause.** A split copies the writes that its parent applies, selected by the hash in their keys. A snapshot's before-images are such writes, but in key space 0, where those
four bytes are a row type and an epoch. For the one shard whose upper half contains that value, key space 0 joined the list whose upper half the parent discards.
That removed its range row, and any other state row with a later key. After a restart the shard took its range from the routing table, which the seed had made wrong.

**Fix.** Only keys of user tables are copied. The archive had the same fault in its stream of all tables; no other listener receives these rows.

**Why so rare.** The simulator has few shards, so one's upper half seldom lies that near hash 0. With 120 shards, the value lies in one of the first few, and in the upper half of its first or a later split.

**Test.** `RowExportTest`, and the mutation `SPLIT_OMITS_STATE_ROWS`.
