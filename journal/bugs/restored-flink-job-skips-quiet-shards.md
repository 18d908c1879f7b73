# A restored Flink job skipped the records of quiet shards

**Found by** a model's reading of the connector's source.

**Symptom.** A job in the default mode lost what a shard got while the job was stopped, if that shard had had no record since the job's first start.

**Cause.** The checkpoint of such a shard stays `LATEST`, and the restored job's request equals that of a new job. DynamoDB closes each shard within hours, and Flink reads a child from `TRIM_HORIZON`. Wold's shards stay open.

**Fix.** Flink's request for `LATEST` closes the shards that Flink sees, at a position in the cluster map: see [segments](../../docs/contributors/streams.md#segments).

Flink 2.0.0 ran with the connector built from its tags, against three nodes with 24 shards. A job started, read 12 records, stopped with a savepoint, and was restored after 100 further writes. A second job read from `TRIM_HORIZON` throughout. Each row is one run.

| Wold | connector | of the 100 | from before the start | duplicates in either job |
| --- | --- | --- | --- | --- |
| 0.5.0 | 6.0.1 | 50 | 0 | 0 |
| with segments | 6.0.1 | 100 | 0 | 0 |
| with segments | 5.1.0 | 100 | 0 | 0 |

| rejected on paper | reason |
| --- | --- |
| Closing shards every few hours | It only bounds the loss |
| `LATEST` as the oldest record | A new job would process a day of old records |
| A heartbeat record | It reaches the job's own code |
| A child that only `CHILD_SHARDS` reveals, with the position in its id | It needs no state, but connectors before 6.0 never ask, and later ones give up after five errors |
| Children that only new jobs enter, so that no read needs the map | Flink starts any shard whose parent it does not know, so the list could never be shortened |
| Refusing `LATEST` | Existing jobs could not be restored |

A job's own `User-Agent` prefix replaces the connector's text, and no other header marks all its requests. The late error for an expired position now goes to every Java client with a prefix, which loses no record by it.
Segments need the word `Flink`, since a consumer that lists the shards only once would stop at their end.

**Tests.** `StreamSegmentTest` and the second case of `ExpiredPositionTest` failed before. The random schedules passed without the read of the map after a page, so `servesNoRecordOfALaterSegmentAtANodeWithAnOldMap` was added, which fails without it.

**Cost.** Each of Flink's pages with records takes a strong read of the map, and so needs the metadata group. The right `stream` can add segments, which changes no record that anybody gets.

**Limits.** A stream has at most 50 segments; further jobs start as before. So does a job from before the finalization, until its first restore after it.
