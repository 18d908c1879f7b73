# Capacity, table sizes and legacy parameters without a cost to purchases

## Problem

PynamoDB requests `ReturnConsumedCapacity` with every data call, so it could make none. Provisioning tools send disabled settings,
older mappers send the legacy parameters, and `Model.count()` reads `ItemCount`. All were refused or absent.

Timings here are exploratory: one run on a shared machine. CPU figures are medians of five 300 ms rounds through the API, over
the tests' in-memory database.

## Consumed capacity

| option | finding |
| --- | --- |
| A flag in the write program | It would enter the payload digest, so a resend that differs only in this parameter would be a mismatch |
| Item sizes in votes and outcomes | Exact, but it changes the votes, their recovery and the ledger, where a commit now takes no bytes. Not built |
| A read after the commit | A second round trip for every PynamoDB transaction. Not built |
| Reads count at the gateway, plain writes at the shard, and transactions from the request | Chosen. Exact up to 1 KB per item; above that, some writes count less than in DynamoDB |

A plain write's outcome has its units only if they exceed one, under a new result type, so older ledger entries still decode.

| request | without | with capacity |
| --- | --- | --- |
| `GetItem`, 5 attributes | 1.1 µs | 1.7 µs |
| `GetItem`, 40,000 attributes | 4.3 ms | 5.0 ms |
| transaction of 4 puts | 3.1 µs | 4.5 µs |
| transaction of 100 puts | 86 µs | 82 µs |

A purchase that does not ask allocates 2,894 bytes in the gateway before and after commit 1879634 (`GatewayBenchmark 2 32` with
`-XX:-DoEscapeAnalysis`). With escape analysis, three alternating runs gave 2,341 to 2,389 bytes and medians of 6.5 to 6.8 µs before,
and 2,390 to 2,446 bytes and 6.4 to 8.3 µs after.

## Table sizes

| option | finding |
| --- | --- |
| Always 0 | A wrong answer |
| A counter for each shard and table | An unconditional put would have to read its item, and each call would ask every shard. Not built |
| Extrapolate from the start of a scan | Chosen. Keys sort by hash, so the first rows are a random sample of partitions |

Three nodes, 1,024 shards, one item per partition. A repeated call reuses the estimate, and took 43 to 61 ms.

| items | 0 | 100 | 900 | 5,000 | 100,000 |
| --- | --- | --- | --- | --- | --- |
| `ItemCount` | 0 | 100 | 900 | 5,088 | 100,817 |
| first call, ms | 108 | 128 | 130 | 125 | 152 |

## Legacy parameters

They become expression text, so the compiler, its cache and the learned patterns serve them unchanged. Building syntax trees
directly would lift the limit of 4,096 bytes, at the price of a second path through those three. Two rules have no direct equivalent:
`NOT_CONTAINS` is false for a missing attribute, and `ADD` appends to a list.

| attributes | `AttributeUpdates` | the same update as an expression |
| --- | --- | --- |
| 5 | 3.8 µs | 1.7 µs |
| 50 | 9.0 µs | 6.7 µs |
| 500, too long for a pattern | 529 µs | 212 µs |
| 500,000 | refused in 353 µs | |

## Validation errors

DynamoDB reports all constraint violations together, each with its path. Tracking paths would cost every valid request, and a separate
validator would state each rule twice. So the reader records a byte offset and continues with a valid substitute, and a second parser
finds the paths only for an error. A 15 MB request with a violation at its end took 113 ms, and 114 ms to be refused for its item's size.



PynamoDB 6.0.2 then ran against three nodes: tables with and without throughput, versioned saves, updates, batches, paged queries, a
rate-limited scan, counts, and transactions with a resent token and a failed condition.

## Conformance

Parity Suite passed 1,108 of its 1,474 tests of items and tables. The failures were of few kinds. Each row is a count of the tests that failed before.

| kind | tests | change |
| --- | --- | --- |
| An invalid value ended the parse, and hid the errors that DynamoDB reports first | about 85 | `Parameters` keeps the first value error, skips the value, and throws it after the constraints |
| The wording of values' and expressions' errors | about 60 | A single write prefixes the errors that do not depend on its table |
| ARNs | 29 | `TableNames` checks each segment, and capacity repeats the request's spelling |
| The size of an update's values | 26 | `ValueCheck.UpdateSize`. A statement that uses one value over eight times is not learned as a pattern, because small values could then exceed it |
| Batches resolved each table while they read it | about 25 | `RequestItems` reads all tables first |
| Table settings were accepted and forgotten | about 25 | `Provisioning` stores them |
| Wold's additions to messages | 19 | Removed, except where the caller cannot know the table: a request on several |

| option for the order of errors | finding |
| --- | --- |
| A second validator over a JSON tree, run after a failure | It states each rule twice, and a tree is many times the size of a 16 MB body. Not built |
| One consistent order | DynamoDB has two validators that disagree, so by the tests' text either order fails 13 or more. Not built |
| One predicate selects between both orders | Chosen. A request that lacks a required member or has over 62 levels gets the fallback's order |

The result is 1,423. [The manual](../docs/applications/conformance.md) lists the rest. Reporting read units for a replay would gain six, but needs a flag in the
commit's result, and makes a replay differ from its original.
