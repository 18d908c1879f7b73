# The public API is the DynamoDB JSON protocol

## Problem

Clients need conditional multi-item writes with a token, a reason per item, an "in progress" answer and a refusal of a
reused token, from any language.

## Options

| option | for | against |
| --- | --- | --- |
| DynamoDB's JSON protocol | `TransactWriteItems` has exactly these semantics. Every language has a client, and it generates a token unasked | HTTP/1.1, JSON and SigV4 cost 15.2 + 2.9 + 2.1 µs per request ([roofline](roofline.md)), over 40% of the 48 µs budget. A large expression language |
| A binary protocol of our own | Probably the cheapest; not built | A client to write and maintain for each language |
| Both | | Two surfaces to validate, and benchmark figures from the one that few would use |

DynamoDB's protocol is the only one. Most of its cost is the exchange, not the JSON, so the same port also speaks HTTP/2.
Existing servers do not fill the need: DynamoDB refuses transactions in its strongly consistent multi-region mode, and
ScyllaDB's Alternator has none ([sources](production-systems.md)).

## Where Wold differs, and why

| DynamoDB | Wold | reason |
| --- | --- | --- |
| Documents a replay only after success; by secondary accounts a cancelled token runs again | A cancellation is replayed | Otherwise a delayed duplicate can commit after the client was told "cancelled" and paid again |
| Accepts a signature for 15 minutes | 5 minutes | An authentic duplicate must not outlive its ten-minute ledger entry |
| Batch reads, queries and scans can show part of a transaction | Each batch and page is atomic, and every read is strong | No read may see part of a transaction |

The first has a price: a client that retries a conflict with the same token gets the same cancellation for ten minutes.

## What stock clients do

Measured against a stub server, with Java 2.59.7, JavaScript 3.1196.0, boto3 1.43.107 and Go core 1.17.1.

| | Java, JavaScript | boto3 | Go |
| --- | --- | --- | --- |
| attempts | 4 | 10 | 3 |
| first delay after "in progress" or throttling | 0 to 1 s | 50 ms, doubling, no jitter | 0 to 2 s |
| first delay after a 5xx or a closed connection | 0 to 25 ms | 50 ms | 0 to 2 s |
| retries a cancelled transaction | no | no | no |

- The first plan was to steer conflict retries with a response header. No client retries a conflict, with or without
  `x-amz-retry-after`. A retry slot helps only a client that reads it.
- One "in progress" can cost a client its whole second. A resend therefore waits up to 200 ms for the outcome first.
- Clients resend single-item writes, which have no token, so an `ADD` could apply twice. Their `amz-sdk-invocation-id`
  header is constant across attempts, and serves as a request id.
- A wrong `x-amz-crc32` makes the Java client throw after the write has committed. A lowercase `cancellationReasons` makes
  three clients drop the reasons silently.
