# What a replay is compared with, and where large outcomes are kept

## Invocation ids

The Java SDK draws its id from 48 bits (2 collisions in 50 million). Two writes of one item with one id applied once, or the
second got a mismatch. PHP's header was ignored.

Source excerpts of the SDKs showed:

| SDK | id | attempt number |
| --- | --- | --- |
| Java v1 | two `nextLong` values, per call | `amz-sdk-request`, `amz-sdk-retry` |
| botocore, JavaScript v3, Go v2, .NET, Kotlin, Swift, C++ | one per call; pseudo-random in recent C++ | `amz-sdk-request`; `ttl` may come first |
| Rust, Ruby | a random UUID | not checked |
| PHP, Android | `aws-sdk-invocation-id`, set outside the retry loop | `aws-sdk-retry`: retries, then delay |

Go v1 and JavaScript v2 were not checked.

| rule for two requests with one id, item and payload | finding |
| --- | --- |
| One call | Loses a write after a collision |
| Two calls if both say `attempt=1` and their signatures differ | Built first. It absorbs a proxy's replay, but a collision within one second, to one host name, has one signature, and loses a write that got a 200 |
| Two calls if both say `attempt=1` | Chosen. A proxy that repeats a request applies it twice, as with DynamoDB. An operator can turn that off, and nobody can prevent a collision |

The gateway draws a 31-bit nonce for each first attempt, and keeps it in its own resends to a new leader. The nonce is folded
into the stored payload digest, so an entry does not grow and older entries stay valid. A write costs up to three ledger lookups
instead of one. A retry cannot say which of two equal, colliding calls it belongs to.

An entry that a retry recorded has no nonce, and at first it matched every first attempt, so it absorbed a second call too. The
first one to arrive now appends a claim with its nonce, and is answered after that commits. Only an overtaken first attempt pays
for this entry.

## Deleted tables

The payload digest covered encoded keys, which contain the table id. Keeping deleted definitions in the map would need an expiry
and a search over their combinations. The digest now covers table names, programs and key attributes, which a gateway can
compute without a schema. A condition check or delete decodes its key for that; the cost was not measured.

## Large outcomes

6,445 increments of a 100 KB item with `UPDATED_NEW` filled the ledger's memory and throttled every write for nine minutes.

| option | finding |
| --- | --- |
| Drop the items from a replay | Breaks "the original outcome", and the client library reads one |
| A separate memory budget | An eighth of a 2 GiB node's ledger allows 125 outcomes of 1 KB per second. Not built |
| Rows on disk, with a budget | Chosen. Without a budget they would fill the disk instead |

One exploratory run on three 1 GiB nodes with boto3, in this order, within 80 s:

| requests on 100 KB items | succeeded | throttled |
| --- | --- | --- |
| `UPDATED_NEW`, now projected at the shard | 8,000 | 0 |
| `ALL_OLD` | 6,445 | 1,555 |
| failed conditions with `ALL_OLD` | | 80 |
| transactions on other, small items | 800 | 0 |

The participant decides whether a failed condition's item fits, from its own loop's ledgers. The coordinator cannot: durable
votes have fixed the outcome by the time it sees the item.
