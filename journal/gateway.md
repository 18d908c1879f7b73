# The gateway's cost per request

## Problem

The whole system has 48 CPU µs for a transaction. The first working gateway used about 12 µs of that for one 1,306-byte
purchase over HTTP/2, before any system call, and allocated 10.6 KB. The unit costs in the roofline experiment add up to
5 µs: 2.9 for Jackson's tokens and 2.1 for SigV4.

## Method

`GatewayBenchmark` (server tests; arguments `2 20` or `1 1`) feeds signed purchases to an embedded channel and answers each
with a commit. It reports the thread's CPU time over 15 rounds of 100,000 requests, so it excludes sockets and the
collector's own threads. Versions ran side by side, twice, on a shared Zen 5 machine with a load average above 20. Figures
are the best round and, in parentheses, the median round. They vary by 20% between runs; the allocation does not.

## Options

| change, each on top of the one above | before, µs | after, µs | allocation |
| --- | --- | --- | --- |
| HTTP/2 stream state in the gateway, one output buffer, cached header block | 13.1 (14.4), 11.9 (13.9) | 9.8 (11.4), 10.3 (14.1) | 10.6 to 8.6 KB |
| JSON scanned in place | 9.6 (11.7), 10.0 (11.8) | 7.8 (9.0), 8.3 (10.8) | 8.6 to 6.6 KB |

HTTP/1.1, one request per read, took 9.4 and 11.9 µs with Jackson, and 9.2 µs (one run, under the profiler) with the scanner.

**HTTP/2.** The first version, in the commit "Serve the DynamoDB API over HTTP/1.1 and HTTP/2", used Netty's
`Http2ConnectionHandler` with a frame listener, which was expected to be cheap. It cost more than HTTP/1.1: a stream object
with flow-control state, and several buffers and promises for each response. Netty still parses frames.
The gateway keeps the stream table and the send windows, and Netty's full stack is the client in the tests. Response
headers avoid the dynamic table, which makes them longer but the same on every connection, so they can be cached.

**JSON.** The same commit streamed Jackson's tokens into the item encoding. Name lookup and the conversion of bytes to
characters and back took a third of the time. The scanner finds the end of a string eight bytes at a time, copies ASCII
straight into the item, and takes table names and expressions from a small cache. Escaped and non-ASCII strings still go
to Jackson, and a seeded fuzzer compares the two. The guess was a gain of 3 µs; it is under 2.

**Refusals.** A profile of an overloaded node showed a tenth of the gateway's samples in encoding response headers, mostly
those of the same throttling response. They are now cached like a commit's. The gain was not measured.

## The profile after these changes

Shares of the HTTP/2 profile after the first two changes: JSON to encoded maps 41%, SigV4 23% (SHA-256 itself 15%), compiling the
actions 12%, HPACK decoding 7%, the response 3%. No method other than SHA-256 has more than 6%.

## Allocation

A request cost about 28 µs on a running cluster and 8 µs here. On that hardware a miss in the 1 MB L2 cache costs about
180 ns, and new heap memory is such a miss. What a request keeps during its 45 ms wait is also copied by young
collections. Each change ran three times beside its predecessor, with compact object headers, at a load average of 50 or
more. Times are the median rounds.

| change | allocated bytes | µs before | µs after |
| --- | --- | --- | --- |
| A body of up to 16 KB that arrives in one frame is parsed in the loop's shared buffer; a transaction releases its body and headers | 6,249-6,354 to 4,849-5,018 | 8.8, 7.3, 6.3 | 8.5, 6.9, 6.0 |
| Maps are sorted in the writer's spare capacity | to 4,578-4,682 | 8.5, 6.9, 6.0 | 8.6, 6.5, 6.5 |
| No temporary object for options, Base64 values, hashes and the signature | to 4,050-4,282 | 10.4, 10.3, 10.3 | 10.8, 9.6, 8.6 |
| A pool of Jackson buffers instead of one set per thread (argument `conflict`: every purchase is cancelled) | 24,600 to 8,620 | 13.3, 13.9, 14.6 | 12.6, 12.7, 12.7 |

The first change also cut the heap that a waiting purchase keeps from 3,506 to 1,066 bytes (3,000 open requests, measured
after a full collection). The body had been kept in order to parse it again if a table turned out to be recreated. Programs
do not depend on the table, so a transaction now only encodes its keys again. Other operations still keep a copy of the body.

The profile showed response bodies as a large allocation, and the guess was that the `{}` of a commit was built each time.
It was a constant already. A conflict's message contains its key as JSON, and that nested generator found the thread's
buffers in use and allocated 16 KB.

A local cluster at 3,000 purchases/s (one 10 s allocation profile of each version, before the last change; about 1,600
samples) allocated 6.0 KB per transaction in the gateway's own classes before and 4.4 KB after. Its CPU time per
transaction did not change measurably: at that rate the cost of each loop iteration dominates. The gain at saturation was
not measured.

Reusing peer frames (2.6 KB per transaction over three nodes) was not built. It needs reference counts, because a frame
waits in a queue after the read that produced it.

## Request patterns and headers in place

A loop sees about four requests per iteration, and the rest of the iteration evicts the gateway's code and tables from the
L2 cache: the lookup of a parameter's name in a map of 22 entries was 1.2% of a node's profile. A faster parser would not
help, so the aim was to run less code.

| change | commit | what it replaces |
| --- | --- | --- |
| Header blocks are decoded into a reused list whose values are views of the block. An indexed header is validated once | 4a3415c | Netty's HPACK decoder and header map. Netty still parses frames and decodes Huffman strings, and its encoder is the oracle in the test |
| The usual HTTP/1.1 head is parsed into the same list; any other goes to Netty | 4a3415c | A string for each name and value, and message objects |
| One receive buffer per loop; response heads cached per loop | 4a3415c | A pooled buffer per read; a cache per connection, which the many connections of HTTP/1.1 seldom hit |
| Patterns of transaction actions | f0e023d | Parsing, sorting members, the template lookup and binding |
| Patterns of `GetItem` and of single writes | 3dc1ab5 | The same |

A pattern is the text of an action without its `S`, `N` and `B` values. To learn one, the ordinary parser and compiler run
on the action with a distinct marker for each value, and the markers are then located in the key and the program. There is
no second compiler that could disagree. A match compares the text between the values, encodes each value with the
parser's own code, and copies it into the program. Any failure restarts the action in the parser, which keeps the errors
and their order. Actions whose validity depends on a value (`BETWEEN`, `attribute_type`) are never learned, and sets are
part of the text, so actions with changing sets, names or list lengths are parsed as before. One miss in 61 is learned.
Patterns of whole requests were rejected: a transaction's actions vary in number and order.

Two followers of one local cluster ran the old and the new gateway at the same time, at 11,000 transactions/s over HTTP/2
with one loop each (one 18 s profile; followers with equal code differed by 1%). Figures are µs per transaction on one
node, which receives a third of the requests.

| stage | old | new |
| --- | --- | --- |
| JSON and validation | 3.9 | 1.9 |
| items and expressions | 2.3 | 1.1 |
| HTTP/2 framing | 2.3 | 1.5 |
| SigV4 | 1.3 | 1.4 |
| client sockets | 2.1 | 2.3 |
| sum | 11.9 | 8.2 |
| the loop's whole time in user space | 22.7 | 19.1 |

That is 11 µs over three sites. The first two rows are mostly the patterns' gain and the third is the headers'; the
changes were not measured apart in any other way. `GatewayBenchmark`, three runs each on a busy machine:

| arguments | old: median µs, bytes allocated | new |
| --- | --- | --- |
| `2 20` | 7.0, 8.8, 9.1; 4,305 | 4.5, 5.5, 6.2; 1,780 |
| `1 1` | 9.6, 10.3, 11.2; 5,800 | 5.8, 6.2, 6.7; 2,200 |
| `2 20 refuse` | 1.0, 1.1, 1.1; 1,130 | 0.7, 1.0, 1.1; 380 |

The aim was to halve the sum, and it fell by 31%. No method outside SHA-256 now has more than 0.7% of a follower's
profile. Writing responses is nearly all kernel time, and half of that wakes the client's thread. Over HTTP/1.1 each
response is a system call of its own, which cost about 17 µs on loopback.

Failures and wrong guesses:

- **Comparing the credential and the timestamp with the previous request's** (db9bf84) instead of two map lookups did not
  reduce SigV4. The profiler had attributed inlined hashing to the timestamp check.
- **Less unrolling and inlining** (`LoopUnrollLimit=0`, `FreqInlineSize=100`, `InlineSmallCode=1000`, no range check
  elimination) was meant to shrink the code that each iteration reloads. The follower with these options used 26.4 µs in
  user space, and the other 25.7.
- **Compiling without uncommon traps** (`PerMethodTrapLimit=0`), which [failover](failover.md) wanted, cost 15% and 12% of a
  follower's time in user space, in two such pairs without a warm-up.

## Limits for equal work

The unit costs are for one purchase of four actions. A transaction of the workload has 4.54 actions and takes 1.04
requests, and there are 0.1 reads. The limit for items also lacked the SHA-256 digests of the payload and the token: 12 blocks
at the 66 ns that SigV4's unit cost implies. The adjusted limits below are arithmetic, not new measurements.

| stage | µs at 0ae9309 | µs at c8b8c5c | limit for one purchase | for equal work |
| --- | --- | --- | --- | --- |
| JSON and validation | 6.4 | 3.4, 4.3 | 2.9 | 3.5 |
| items and expressions | 5.2 | 4.3, 4.5 | 1.0 | 2.0 |
| SigV4 | 4.4 | 3.0, 3.3 | 2.1 | 2.5 |
| HTTP/2 framing | 5.1 | 2.3, 3.1 | none | |
| client sockets | 7.2 | 2.5, 2.7 | none | |
| sum | 28.3 | 15.5, 17.9 | | |

The columns are not a controlled comparison. The first is the 12-core profile. The second is two 18 s profiles of three
nodes with two loops each on four cores, at 27,000/s with 200,000 members and 1.10 requests per transaction. At 18,000/s, that
cluster had summed to 25.6 and 26.8 µs before these changes. The gain in sockets belongs to the [longer loop period](loop-period.md).
Items remain above twice their limit. The digests are 0.85 µs, and no other method has more than 0.3.

Commit 247a9c0 ran on one follower and its parent on the other, at 11,000/s, for three 20 s profiles. Each row's changes
affect only its stage.

| change | stage | old µs | new µs |
| --- | --- | --- | --- |
| Each header that the gateway reads has a slot in a new array, instead of a search in a reused one; a stream table that keeps consecutive ids adjacent | HTTP/2 | 4.4, 4.3, 4.5 | 2.6, 2.9, 2.7 |
| Blanks are searched and hashes are hex-encoded by words | SigV4 | 4.0, 4.7, 4.2 | 3.8, 3.6, 3.3 |
| Jackson's generators are reused | JSON | 4.9, 4.2, 4.9 | 4.6, 4.3, 4.4 |

The last gain is within the noise. A transaction is now also its own callback, which was not measured.

Failures and wrong guesses:

- **Reading busy connections only every 4 ms** (992ec5d) was meant to share the cache misses on the gateway's code between
  more requests. JSON, HTTP/2 and SigV4 did not change (13.9 and 13.4 µs, against 13.2 and 13.8), so the cost is per
  request and not per iteration. Socket reads stayed at 4.9 µs, and pausing cost 0.7.
- **Writing them only every 4 ms** while the loop lags (0f7d931) kept the half that had worked: with a forced period, writes fell from
  6.2 to 2.9 µs. It was removed in 4703d41, because a busy node's 3 ms loop period then batched the same writes.

## Other operations

`--variant operations` used to run 256 clients, and so measured the fixed cost of nearly idle loops: 538 µs for a `GetItem`.
It now adds clients until requests queue. These are single runs on new clusters of three one-loop nodes on three cores, so
they include compilation. Figures are server µs per request over three sites.

| operation | small, before; after e260fbd | large, before | large, after |
| --- | --- | --- | --- |
| `GetItem` | 38; 38 | 106 | 79 |
| `BatchGetItem` | 61; 54 | 2,861 | 1,395 |
| `TransactGetItems` | 48; 49 | 3,187 | 1,580 |
| `Query` | 54; 63 | 3,210 | 1,451 |
| `Scan` | 52; 58 | 2,881 | 1,611 |
| `PutItem` | 19; 18 | 404 | 290 |
| `UpdateItem` | 25; 22 | 248 | 244 |
| `BatchWriteItem` | 64; 62 | 6,807 | 6,806 |
| `TransactWriteItems` | 76; 76 | 7,923 | 7,878 |
| `DeleteItem` | 13; 13 | 20 | 15 |
| `DescribeTransaction` | 9; 8 | | |
| `CancelTransaction` | 14; 12 | | |

Large reads were the worst for their work. Jackson's Base64 encoder was the largest method on the loops, and the response's
buffer grew by doubling. Commit e260fbd uses the JDK's encoder and reserves the buffer once. It does not touch writes, so their
columns show the noise.

- A small `GetItem` cost twice a replicated `PutItem`. It ran first, during compilation and the fill's checkpoints, which is
  the likely cause. A discarded pass now precedes it; the figure was not measured again.
- A `Query` or `Scan` spends most of its time in RocksDB's seek through the sorted runs.
- Most large `DeleteItem` requests find their item already deleted.
- Dropping two tables whose 210,000 items had been deleted took 11.6 s of CPU, because the test for an empty range walked the
  tombstones.

## Stock clients

One 12 s profile of each version, on two followers at 18,000/s of stock clients without TLS; three nodes shared four cores. Figures are µs for each
transaction that a node receives. SigV4 did not change, so its row shows the difference between the runs.

| stage | before | after |
| --- | --- | --- |
| SigV4 | 4.1 | 3.3 |
| Finding a header's slot, now by its length instead of a hash | 1.0 | 0.5 |
| Cancellation responses, whose keys are now written without Jackson's generator | 1.3 | 0.5 |
| `GetItem` responses, likewise | 0.7 | 0.5 |

With warm caches, an account takes 330 to 680 ns in either JSON writer, and the new one allocates a fifth less.

Of the gateway's 55 µs, `send` took 17.7, `recv` 8.2 and `epoll_wait` 3.3. On loopback, half of `send` is the client's receive path. We built nothing for these:

- 3.7 µs of `recv` is an acknowledgement. Delaying it only moves it to a timer, since that expires after 40 ms and the response comes later.
- Writing to the socket past Netty's pipeline would save about 2 µs, but not with TLS, which every deployment uses.
- io_uring was [within the noise](roofline.md).

## Towards the roofline

At 24c897c the gateway took 14 to 16 µs of a purchase without its sockets, against a roofline of 4.5. Commit f3213d6 has the changes below.
**They save about 1 µs over HTTP/2 and 3 over HTTP/1.1, and 1.3 more once requests take over 90 ms. The roofline is missed by a factor of three.**
The machine was shared, and its speed varied by 40%, so the versions ran at the same time.

| change | method | before, µs | after, µs |
| --- | --- | --- | --- |
| Programs are written from their end, integers take one pass, and a pattern keeps its key locator | `GatewayBenchmark 2 20`, median rounds of three runs | 6.0, 6.2, 7.2 | 5.2, 5.8, 5.9 |
| A request of one HEADERS and one DATA frame bypasses Netty's frame reader; signatures are compared by words | The same, on top of the row above | 5.2, 5.8, 5.9 | 5.1, 5.3, 5.4 |
| HTTP/1.1 header names are cached; the same signatures | `GatewayBenchmark 1 1`, likewise; within the noise | 5.7, 6.6, 7.2 | 5.8, 6.0, 6.3 |
| A table decodes Huffman codes of up to eight bits, which the generator does not send | `LibraryBenchmark hpack-huffman` | 2.8, 3.1, 3.1 | 2.3, 2.4, 2.4 |
| A connection's objects are prefetched before a read and a write | Netty and HTTP/1.1 in user space; one profile of two followers at 15,000/s | 11.6 | 9.7 |
| A resend check compares the time before it measures the request | One profile each, with a p50 of 150 ms | 1.5 | 0.2 |

Three alternating runs on a quiet machine, with 15 s measured after a ramp of 28 s. Both clusters ran at once, and every audit passed.

| cluster | before: µs per purchase; % on time | after |
| --- | --- | --- |
| `--client stock` at 90,000/s, one node per site, 12 cores | 131, 125, 126; 92.8, 97.9, 97.6 | 122, 126, 111; 98.9, 96.6, 99.99 |
| HTTP/2 at 30,000/s, two one-loop nodes per site with TLS, 8 cores | 146, 184, 184; at least 99.999 | 185, 141, 182; 100 |

The second row resolves nothing: its cost follows the loop period, and both cheap runs had a p50 of over 70 ms instead of 55. **Stock clients saturate 12 cores at half of their target of 180,000/s.**

What remains, per purchase that a follower receives over HTTP/1.1, in one profile at 15,000/s. An iteration had about five requests there.

| stage | µs | with warm caches | limit |
| --- | --- | --- | --- |
| `send`, of which half is the client's receive path on loopback | 15.8 | | One system call for each response |
| `recv` and `epoll_wait`, peers included | 10.5 | | [io_uring is no cheaper](transport-cpu.md) |
| Netty and HTTP/1.1, peers' reads included | 9.7 | | Cache misses on 3 KB of state per connection |
| SHA-256 | 2.3 | 1.7 | 46 blocks that each depend on the one before. Nine are the payload digest, which stored tokens fix |
| The rest of SigV4, patterns and validation | 6.7 | 2.9 | Flat: no method has over 0.4 µs |
| Routing, dispatch, notices and the response | 6.8 | | Cache misses after the wait of 45 ms |

Failures, and what was not built:

- **Batch passes** were expected to keep each stage's code in the instruction cache. A throwaway patch of `GatewayBenchmark`'s classes verified 20 requests, then parsed them, then
  sent them. It took 6.1 and 6.2 µs, against 6.4 and 6.2.
- **JVM options:** the default inlining, AVX2, no loop unrolling and the parallel collector were all within 5%. A young generation that fits L2 was slower.
- **SHA-256 of 16 requests in vector lanes** would save about 1 µs by arithmetic. The Vector API is unusable without the optimizing compiler, which small nodes turn off.
- **Prefetching a waiting request's four objects** before its response would save at most 0.7 µs, by their samples.
- **The arrival stamps** cost an `ioctl` for each connection every 250 ms: 1.1 µs per purchase, and 5.8 once overloaded stock clients had opened more connections. One
  `epoll_wait` on a set of only the client sockets could show that most are empty. That is the largest remaining gain for stock clients.

## What went wrong

- Backpressure stopped reading whenever a channel was not writable. A channel whose output is shut down is never
  writable, so a refused HTTP/1.1 connection stayed open until its timeout. Every HTTP test now ends by waiting for zero
  connections, requests and buffered bytes, which is how this was found.
- Every cancellation reason's message was meant to name its table and key. Applications compare `The conditional request
  failed` for equality, so that one message is unchanged, and the names are in extra members.
- A bound on requests in flight and on loop lag did not protect goodput on a starved machine. With three one-loop nodes
  that got under one core each and 12,000 transactions/s offered, 85% of requests were refused and none of the rest
  finished within a second. The JIT compiler had 44% of the profiled node's samples, and the gateway 12%.
