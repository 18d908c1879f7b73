# Item encoding and expression programs

## Problem

The budget is 48 CPU µs per transaction over three sites, and parsing a purchase's JSON once already takes 2.9 µs
([roofline](roofline.md)). An item is written at three sites and a request crosses the WAN, so both must be small and
must not be parsed again. A resent token is compared by a digest of its payload, and JSON member order, set order and
number spelling must not change that digest: a false mismatch refuses a legitimate retry.

## Decisions

Only the chosen design was built. The alternatives were rejected by reasoning, except where a figure is given.

| question | chosen | rejected |
| --- | --- | --- |
| Item in memory | The encoded bytes, read in place. An update is one merge of the old bytes with its sorted targets | A tree of objects: a decode and an encode per write, and garbage in proportion to the item |
| Format | One header byte for type and length; members and set elements sorted, so equal values have equal bytes | JSON: not canonical. CBOR or Ion: neither orders numbers bytewise, so keys and sets would need a second form |
| Numbers | Base-100 digits that sort as unsigned bytes. One form serves storage, comparison, sets and sort keys | `BigDecimal` throughout: `1e3` and `1000` are unequal, and each use allocates. It remains the slow path, for operands that span more than 18 digits |
| Member lookup | A scan. After four lookups in containers above 1 KB, an index that lasts for that evaluation | A stored offset table: bytes in every small item, to help only long expressions on large ones |
| What reaches the shard | A self-contained program: names, values and prefix-order instructions | Expression text: a parser and a cache on every leader. A template id: a miss after each failover, and a protocol to fill it |
| Templates | Cached per event loop by expression text and names | No cache: 5.4 µs per purchase instead of 0.36, a tenth of the whole budget |
| Values in a program | Each once, by index | Inline: a 400 KB value used 100 times in `IN` would make a 40 MB program |

## Measurements

[`experiments/item-encoding/`](experiments/item-encoding/), one run on a shared AMD EPYC KVM guest, Temurin 25, Serial GC.

| one purchase (4 actions) | median (range), µs | allocated bytes |
| --- | --- | --- |
| encode the keys | 0.16 (0.15-0.22) | 512 |
| bind, with a cached template | 0.36 (0.35-0.44) | 1,304 |
| compile, with a new compiler for each action | 5.4 (4.9-6.3) | 14,856 |
| evaluate | 0.50 (0.47-0.53) | 2,096 |

The 1,306 bytes of JSON become 138 bytes of keys and 395 bytes of programs (86, 206, 80 and 23).

| evaluation, µs | n = 300 | n = 3,000 | n = 30,000 |
| --- | --- | --- | --- |
| 200 `SET` actions that copy attributes of an item with n attributes | 24 | 74 | 998 |
| `ADD` of a set of n numbers to another | 7 | 67 | 1,324 |

The last column grows more than tenfold. Items above 100 KB get an extra pass to compute their size, which is the
likely cause; it was not profiled. These figures precede the next two sections.

## The work limit

Each `contains` or `size` was linear in its operand, but an expression may repeat it. 100 searches of a 400 KB string took
94 to 120 ms of an event loop, and a transaction may have 100 such actions. An election starts after 200 ms.

| option | verdict |
| --- | --- |
| A timeout | Rejected: the same request would pass or fail by chance, and the simulator could not reproduce it |
| A limit on the expression at compile time | Rejected: the cost depends on the stored item, and 100 searches of a short string are harmless |
| A fixed limit for each action | Rejected: ten searches of one large item are reasonable, and 100 actions with ten each take a second |
| A limit for each shard's part of a transaction | Rejected: it depends on the placement, and many shards share a loop |
| 4,000,000 steps divided by the number of actions, plus one pass over the item | Chosen. The program carries the number of actions in one byte |

A filtered page ends at the limit instead of failing, since clients follow `LastEvaluatedKey` anyway.

| on 400 KB strings | before | after |
| --- | --- | --- |
| one action with 100 searches | 94 to 120 ms | refused after 11 to 13 ms |
| 100 such actions | 100 times that, by extrapolation | refused after 110 to 140 ms in all |
| 100 `size` calls | not measured; each decoded the string | 0.08 ms, with the size computed once |

## Allocation

On the measured hardware new heap memory misses the L2 cache, at about 180 ns a line, which this benchmark does not show.
The first version's 2 KB per purchase was therefore worth removing, contrary to the first guess.

| change | allocated bytes |
| --- | --- |
| One `WriteEvaluator` per loop reuses its reader and output buffer, and paths resolve by offset | 2,160 to 984 per purchase, of which 450 are the new items |
| The same code with a new evaluator for each action | 6,504 |
| An item's size is computed by offset (with the reuse above) | 3.4 MB to 0.5 MB for 200 `SET` actions on 30,000 attributes |

The warm time of a purchase did not change: 0.52 and 0.75 µs before, 0.53 and 0.69 µs after, in two runs on a busy machine.
On a local cluster, evaluation allocated 2.9 KB per transaction before and 1.2 KB after (one profile each). Removing the
size pass's allocation did not make the 30,000-attribute update faster: it took 1.1 ms before and 1.3 ms after.

## What is not solved

- One pass over each item is always allowed, so a transaction on 40 MB of stored items that all belong to one loop can
  still occupy it for 140 ms. Arithmetic is not counted; the 300 operators of an expression bound it.
- An update carries its key attributes twice, in the key and in the program, because a missing item is created from them.
  Taking the values from the key would save about 35 of a purchase's 399 program bytes, and 55 more for the put. It was not
  built: the evaluator would need the key schema, and a put would need a merge instead of a copy.
