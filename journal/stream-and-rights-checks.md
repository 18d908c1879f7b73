# Checks of streams, rights and the access log

A model tester who wrote none of this code ran these checks on three local processes, each with one loop and 1 GiB, and with 8 shards.
The clients were boto3 and, for Wold's own members, requests signed by botocore. The load was under 50 calls/s. The builds were those
just before ff5ebb2a (plain use and run 1) and 5c3dc1f8 (the rest).

## Findings

| finding | cause | state |
| --- | --- | --- |
| `GetRecords` ignored a key's tables and left no log line; `ListStreams` was not filtered. Found by reading | Neither passed `Tables` | Fixed in 5c3dc1f8, and checked there |
| After `UpdateTable` had enabled the access log, 16 of 16 immediate reads at other nodes left no line. In four trials the last unlogged read came 47 to 90 ms after the response | A gateway uses its cached map. A fence alone would not help: `RequestRouter` resends after `OLD_MAP` without a new preparation | Open, and [documented](../docs/operators/security.md#access-log) |
| After a logged table's deletion, `GetRecords` left no line, nor did a token's replay that returned an item | `Tables` consulted only current tables | Reported against 5c3dc1f8; not checked again |
| A `LATEST` iterator returned the record of a transaction that was acknowledged just before it, 30 of 30 times. Nothing is lost | It takes the leader's applied position, and writes are installed after the reply | Open at 5c3dc1f8 |
| An undeleted table's stream stayed disabled, and `table undelete` did not say so | A deletion closes the stream | Reported against ff5ebb2a; not checked again |
| After SIGTERM, `stream read --position-file` repeated its last 15 and 19 transactions | It saves its position once a second | Consumers must discard repeated positions |
| `CommitTimestamp` sorts wrongly as text | It is a decimal string without padding | Compare it as an integer |

## Streams

Plain use gave the expected records for `KEYS_ONLY`, `NEW_IMAGE` and both images, a local index, batches, 400 KB items and expired items. Writes without effect,
failed conditions, cancellations and replays gave none, and were not counted in `RecordCount`. Bad iterators, sequence numbers, timestamps and limits were refused.
A sequence number of another shard is accepted as a position.

In two runs, five writers sent updates and transactions to a plain, a pipelined and an indexed table, and to one whose stream was enabled and disabled
repeatedly. Consumers chose a random node and limit for each call, and resumed from a sequence number before a tenth of them. The checker required:

- each acknowledged write once, no cancelled one, and all or none of an unknown one
- each old image equal to the item's previous new image, and the last images equal to a scan
- rising sequence numbers and commit timestamps, and no record at or below an earlier `ResolvedTimestamp`
- one id and the right `RecordCount` for each transaction, and equal records at all three nodes

| run | faults | calls | records | enabling cycles | violations |
| --- | --- | --- | --- | --- | --- |
| 1 | kill, two pauses, isolation, empty disk, added and removed node, two key rotations, restart of all nodes | 3,995 | 7,366 | 16 | 0 |
| 2 | kill, two pauses, isolation, empty disk, key rotation, restart of all nodes | 2,652 | 5,017 | 11 | 161, see below |

In run 2, one of the tester's consumers exited after 10 s of retries at a killed and restarting node, so the checker lacked one stream's 98 records. A later read of all
streams had those records, and every `RecordCount` matched. The comparison with the recorded calls was not repeated.

No fault produced `ResourceNotFoundException` or a missing iterator. `grep` found no item text in the clusters' files. During run 2, `stream read` delivered all 2,001 transactions
of three tables, complete and in timestamp order, apart from the repeats above.

## Rights and the access log

17 limited keys sent 34 forms of request, for a permitted and another table, by name and by ARN, after the first key had repeated each form that has a pattern 12 to 40 times.
None of 4,292 requests was wrongly permitted or denied. The forms cover transactions, batches, indexes, iterators, `ReadSnapshot` and return values.
All but 47 had a log line with the right key, and `dropped_lines` counted 47. No line had an item's value.

Token look-ups showed a limited key no item. An expired key failed at every node, and a revoked one read no stream. A limited `manage-keys` key could not exceed
its rights, tables or expiry. `monitor` read no item. After `deploy`, only `cluster.json` had the secret in plain text. A restore kept `AccessLogEnabled`.

## Not checked

High load, several loops, TLS, HTTP/2, `OLD_IMAGE`, expired iterators, another cluster's iterators, full disks, `cluster recover`, and the redaction of contended keys in `DescribeNode`.
