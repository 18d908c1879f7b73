# Packed entries and requests

## Problem

A purchase sent 2,470 bytes between sites, before compression, against a target of 1,200. On real machines LZ4 was the largest method of a leader, at 11% of its CPU,
and each byte is also checksummed, encrypted twice and written to three logs.

## Where the bytes were

A patch wrote every frame that a loop received to a file, for 4 s at 10,000 purchases/s, with one node per site and 8 shards. That is the rate per shard of 150,000/s on 120 shards.
Figures are bytes per purchase, headers included, from one run each. An entry counts once for each of two followers. The least size is an estimate: the random bytes of values,
digests and keys, and about one byte for each other field that changes.

| between sites | count | 0.5.0 | least | now |
| --- | --- | --- | --- | --- |
| Votes: account keys; rows | 2 × 1.41 | 76; 438 | 15; 20 as a change, 190 as a row | |
| Votes: event keys; rows | 2 × 1.49 | 188; 581 | 48; 140 | |
| Votes: merchant keys; counter rows and checks | 2 × 1.71 | 99; 126 | 7; 9 | |
| Votes: headers, and no votes | 2 × 2.05 | 98 | 25 | |
| **Votes** | | **1,606** | **265 to 435** | **563** |
| `Submit`, from two of three gateways | 0.70 | 545 | 90 | 174 |
| `Begin` | 2 × 1.03 | 122 | 80 | 116 |
| `Decision` | 2 × 1.03 | 65 | 25 | 40 |
| `Resolve` | 2 × 2.01 | 48 | 12 | 21 |
| `End`, `DropVotes` | | 7 | 1 | 7 |
| [Records](../docs/contributors/protocol.md#hot-items) of hot items, which are new and not packed | | | | 22 |
| Notices; replies | 0.75; 0.76 | 39; 21 | 15; 5 | 39; 22 |
| Reads | 0.07 | 3 | 1 | 4 |
| Raft's appends, acknowledgements and sync reports; frame headers | | 13 | 5 | 19 |
| **All** | | **2,470** | **500 to 670** | **1,026** |
| After LZ4 | | 1,082 | | 823 |

| elsewhere | 0.5.0 | now |
| --- | --- | --- |
| Entries in the log of one site | 923 | 384 |
| Inside the leader site, if no two shards share a node: `Prepare`; `Submit`; vote reports; `Resolve`; others | 779; 271; 121; 70; 28 | the same |
| Those after LZ4 | 451 | 441 |

Names, instructions and repeated key attributes were most of it. Raft's framing was not: it is under 2% at this rate per shard, so it keeps its form.

## Options for votes

| option | verdict |
| --- | --- |
| Changes against the stored row | Would save about 175 further bytes. Rejected by reasoning: a follower would have to read each uncached row, at [10 to 35 µs](cache-misses.md), or every layer of the store would need merge operands. It remains the only remedy for a small update of a large item |
| A dictionary of attribute names in each shard's state | Needs eviction, a place in snapshots and splits, and an expiry, since names are users' data. It cannot hold values |
| LZ4 once for both followers | Leaves the log's bytes as they are. After packing it could save only 0.5 µs here |
| **Differences from a row of an earlier pending vote** | Every replica retains those votes anyway, in checkpoints and snapshots too, and drops them after a round trip |

A leader keeps up to eight references, from votes that it has written unpacked, until it resolves them. So there are no chains, and about one vote in 70 is unpacked.
Replicas unpack an entry when they apply it, so that stored state and all later code see the old form. A packed vote has at least a sixteenth of its plain size, because flow control counts packed bytes.

## Options for `Submit`

| option | bytes between sites |
| --- | --- |
| References only within the request | About 340, by arithmetic, which misses the target |
| One dictionary per frame | Frames are split and merged on their way, and a gateway loop has about four requests for each receiving loop |
| **A sample of 64 requests, which the receiver confirms** | 192 |

A sample's id is its digest, so a restarted or restored node can lack a sample but never apply a wrong one. A route gets a definition only after 16 requests, so a
gateway among a thousand nodes sends none.

## What each step gains

| step | bytes between sites |
| --- | --- |
| 0.5.0 | 2,470 |
| Packed votes, decisions and commits; entry headers of one or two bytes | 1,436 |
| Packed `Submit` | 1,075 |
| UUIDs in 16 bytes, with 22 new bytes for records | 1,026 |

**The gain needs a busy shard.** With 120 shards at 10,000/s, the third step gave 1,365 bytes: a fifth of the votes found no pending reference, and Raft's framing took 142.

Commit 766abf21 ran with and without packing, alternately, on an otherwise idle 32-core guest, with LZ4 forced on loopback. Runs had 20 s after a ramp of 35 s, and
500,000 members. Both clusters ran at once, and every audit passed. The host became quieter over the six runs.

| cluster | without: CPU µs; % on time | with |
| --- | --- | --- |
| One two-loop node per site, 50,000/s | 93.1, 76.5, 76.3; 85.1, 99.99, 97.5 | 82.9, 72.9, 69.3; 91.6, 100, 100 |
| Three one-loop nodes per site with TLS, 40,000/s | 132.5, 115.8, 107.8; 100 each | 119.2, 113.5, 110.7; 100 each |

So packing about pays for itself on one machine, where a byte is nearly free. By the unit costs below, its own cost is about 3 µs over three sites. On real machines it moves work from link threads to the loops:
packing entries was 6% of a leader's loops in one profile.

## One machine has not become cheaper

Commit 81c59193, which also has records, tracing and the new loop cycle, ran alternately with 0.5.0 in the same way, but without LZ4: one three-loop node per site, 50,000/s and a million members.
The host withheld 200 s of CPU in its third run, and under 2 s in the others.

| client | 0.5.0: CPU µs | 81c59193 | of that, the leader site: 0.5.0; 81c59193 |
| --- | --- | --- | --- |
| HTTP/2 | 71.4, 68.1, 69.9 | 76.6, 67.8, 92.5 | 37, 36, 36; 42, 37, 51 |
| Stock HTTP/1.1 | 97.8, 95.1, 99.4 | 102.4, 91.4, 136.1 (96.5% on time) | 45, 44, 47; 51, 45, 60 |

**The target of 45 µs is missed, and stock clients get about three quarters of the HTTP/2 rate per core, against a target of 80%.** Their extra 24 to 26 µs match [the socket calls of each request](gateway.md#stock-clients).
The profile is flat: no method of Wold has over 2 µs, and the leader's largest ones wait for memory. The gateway was not changed.

## Failures and wrong guesses

- *Packing costs about 2 µs.* The first version took 6.5 µs in a profile on a busy machine. Its decoder merged a dozen short ranges for each row. Patching one copy of the reference
  cut the unpacking of a purchase from 540 to 350 ns with warm caches. Packing takes 670 ns.
- One-byte fast paths for varints, and a comparison by words instead of `Arrays.mismatch`, changed nothing.
- *Packed frames need no LZ4.* It still saves a fifth, for 1.6 µs. An acceleration of 4 saved 0.5 µs and added 43 bytes, so it stays at 1.
- `Prepare` is not packed. It stays inside a site, where LZ4 already leaves a third, and by the unit costs above packing would cost as much as it saves.

## Costs

- A log of the same size holds 2.4 times as many purchases. On a node of over about 20 GiB, whose write buffers do not start the checkpoints, a restart therefore replays more of them. That was not measured.
- Plain writes, index entries and items of over 4 KB are not packed.
