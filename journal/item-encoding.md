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
likely cause; it was not profiled.

## What is not solved

- The aim was an interpreter with almost no allocation. It allocates 2 KB per purchase, of which 0.4 KB is the new items.
  The rest is small views and one output buffer per update. At 0.5 µs in total, reusing them was not worth mutable state.
- Each `contains` or `size` is linear in its operand, but an expression may repeat it. 100 searches of a 400 KB string
  take 94 ms of an event loop, and a transaction may have 100 such actions.
- An update carries its key attributes twice, in the key and in the program, because a missing item is created from them.
