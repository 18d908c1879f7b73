# Four classes against their libraries

`HpackDecoder`, `JsonReader`, `ChainedTable` and `TimerWheel` do jobs for which the server already has a library. None had been
compared with it in isolation. A class that was not measurably faster was to be replaced.

## Method

    ./wold java journal/experiments/LibraryBenchmark.java json wold
    ./wold java journal/experiments/LibraryBenchmark.java json library

[The program](experiments/LibraryBenchmark.java) times batches of 40 transactions, writes 1 MiB of other memory between them, and
omits the slowest 1%. Each variant ran five times, alternately, in a new JVM with the server's collector, inlining, object header and
huge page options. The figures are exploratory: up to five JVMs shared six cores of a busy AMD EPYC machine, and no cluster was measured.

## Results

Nanoseconds per transaction at e66f3e5: the median and the range. A whole transaction costs about 60,000.

| subject | input | Wold | library | gain |
| --- | --- | --- | --- | --- |
| `hpack` (Netty) | The 12 headers of a signed request, as Netty's encoder indexes them | 341 (283 to 420) | 593 (501 to 816) | 250 |
| `hpack-unindexed` | The same, with only the constant headers indexed, as the generator sends them | 228 (185 to 326) | 524 (490 to 714) | 300 |
| `hpack-huffman` | Every string is Huffman-coded | 2,153 (2,062 to 2,541) | 1,955 (1,912 to 2,142) | none |
| `json` (Jackson's streaming parser) | A purchase of 1.3 KB without a pattern, read into encoded items | 3,089 (2,953 to 3,973) | 4,591 (3,913 to 5,363) | 1,500 |
| `requests` (Agrona's `Long2ObjectHashMap`) | 640 consecutive ids; an addition, two lookups and a removal | 48 (37 to 55) | 116 (114 to 133) | 70 |
| `attempts` | 8,000 ids of 40 shards; three lookups | 79 (65 to 91) | 188 (159 to 210) | 110 |
| `timers` (Agrona's `DeadlineTimerWheel`) | Two timers, cancelled after 45 ms; iterations of 1 ms | 78 (56 to 79) | 98 (85 to 121) | 20 |
| `timers-4ms` | Iterations of 4 ms, as on a busy node | 71 (58 to 83) | 120 (115 to 122) | 50 |
| `timers-40ms` | Iterations of 40 ms, as after a pause | 71 (53 to 77) | 579 (521 to 902) | 510 |

## Decision

All four stay. Together they save about 0.5 µs of a purchase that matches its patterns, which is under 1% and below the noise of a
cluster benchmark, and 2 µs of one that does not.

- **HPACK** has the least gain for its size, 237 lines. In a first comparison Netty validated no header names, and took 548 ns
  against 414, so it replaced the decoder (563484c; the library's three rows need that build). With validation, and the server's JVM options, the
  difference doubled, and 1fbcbeb reverted the change. Netty copies each literal value and has an indexed name validated in each request.
  Clients that Huffman-code their headers gained nothing, because Netty decoded those strings in both variants; [a table](gateway.md#towards-the-roofline) now decodes most.
- **`JsonReader`** encodes a value from the request's bytes, where Jackson first creates a string.
- **`ChainedTable`** keeps consecutive ids in neighboring slots. It also lets a batch prefetch its slots, which the program does not use.
- **`TimerWheel`** was expected to equal Agrona's, and nearly does with short iterations. Agrona searches a tick's slots linearly for a
  free one, so its cost grows with the backlog. It also stores no tasks, so an adapter would keep most of the 90 lines.
