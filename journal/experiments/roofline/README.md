# Unit costs and roofline

Costs are CPU microseconds (user + system, all threads) after JIT warm-up, one pinned core per process, on a KVM guest (AMD
EPYC Zen 5, Linux 7.3, ext4 on virtio, Temurin 25.0.3). The machine was shared (load average 19 to 147 on 32 cores) and
repeats differ by up to 2x, so **differences under 30% are noise**. A range spans repeats; a single figure is one run.

The request is `benchmarks/src/main/resources/purchase.json`; [the journal](../../roofline.md) draws the conclusions.

Run: set `JAVA_HOME` and `DATA_DIRECTORY`, `mvn package` in `benchmarks/`, then `./run.sh 0 RocksBenchmark universal,ingest,gets`
or `./footprint.sh 0`. Class comments list the arguments. LMDB needs `--add-opens` for `java.nio` and `sun.nio.ch` in `JVM_OPTIONS`.

## Storage (RocksDB JNI 11.8.1)
10M preloaded 150-byte rows, uniform hashed keys, WAL off, 10-bit bloom filters, 128 MB block cache, 64 MB write buffer, batches of
1,000. Measured over 12.8M overwrites or 8M inserts (13M to 21M rows); the writer waits for compaction. Write amplification in parentheses.

| put | overwrite | insert |
| --- | --- | --- |
| leveled, skiplist, no compression, batch serialized in Java | 6.5 (5.1) | 8.2-9.3 (7.0) |
| same with `put(byte[])` / `put(ByteBuffer)` / sorted batches / huge pages | 6.7 / 6.0 / 5.0 / 6.7 | |
| leveled, LZ4 | 6.4 (3.2) | 8.5 (4.4) |
| leveled, vector memtable | 5.4 (5.2) | 5.3 (6.1) |
| leveled, Java buffer + `SstFileWriter` + ingest | 4.5 (5.3) | 3.3 (7.5) |
| universal (8 sorted runs, 50% size amplification), skiplist | 6.4 (3.7) | 7.0 (4.1) |
| universal, skiplist, sorted batches, LZ4 | 5.6 (2.3) | |
| universal, vector memtable | 5.1 (3.5) | 3.5 (3.7) |
| **universal, ingest** | **3.0-3.1** (3.5) | **2.5-3.1** (3.7) |
| universal, ingest, LZ4 / mmap reads | 3.3 (2.2) / 4.6 (3.5) | |
| lmdbjava 0.9.1, one durable commit per 10,000 rows | 20.9 (36) | |

- Get, median (range) of 12 runs: block cache hit **5.5** (4.3-8.6), page cache hit **7.4** (6.5-12.3), miss **2.0** (1.5-2.7).
  300 hot keys: 2.6-4.3. mmap: hit 4.7-5.4. LMDB hit: 2.8. Direct buffers and LZ4 made no consistent difference. Disk reads are not measured.
- Ingest and the vector memtable need a Java-side index to serve reads of buffered rows; its cost is not included.

## Token ledger (10M live entries; negative lookup + insert + expiry)
Off-heap ring + linear-probing index: **0.33** (0.33-0.41), 53 bytes of RAM per entry; durability must come from the replicated log.
RocksDB FIFO: **7.7-8.6**, 51 bytes on disk + 1.4 bytes of index and filter per entry.

## Network (Netty 4.2.21, loopback; server CPU per receive + send)
| epoll / io_uring | saturated | 20,000/s | 2,000/s |
| --- | --- | --- | --- |
| HTTP/1.1, 1,024 connections, 1,306-byte body, median of 3 | **15.2** (11.4-17.7) / 13.9 (7.1-14.4) | 23.8 / 22.3 | 32.5 / 35.0 |
| 128-byte TCP echo, 64 connections, 2 runs | **6.4-6.7** / 6.5-9.5 | 19.5 / 20.9-22.5 | 30.6-32.5 / 33.1-35.6 |

## Request processing (1,306-byte purchase; median and range of 3)
Jackson 3.3.0 streaming **2.9** (2.5-3.8); fastjson2 2.0.66 1.9 (1.1-2.0); SHA-256 0.87; SigV4 with a cached key, body hash included, **2.1** (1.8-2.9).

## write + fdatasync (3,000 calls; guest CPU only)
| file | 4 KB: CPU, p50, p99 (us) | 64 KB: CPU, p50, p99 (us) |
| --- | --- | --- |
| zero-filled | **60**, 242, 578 | **50**, 298, 839 |
| zero-filled, `O_DIRECT` | 47, 246, 623 | 57, 336, 686 |
| growing | 133, 556, 1084 | 157, 622, 1268 |

## Footprint (Netty + empty RocksDB at the first response; one core, `-Xms32m`, median of 5)
| start time, RSS | SerialGC | G1 | ZGC |
| --- | --- | --- | --- |
| default | 893 ms, 86 MB | 1130 ms, 88 MB | 891 ms, 96 MB |
| AOT cache | 635 ms, 78 MB | 583 ms, 80 MB | 655 ms, 82 MB |
| AOT cache, RocksDB library on `LD_LIBRARY_PATH` | 287 ms, 73 MB | 346 ms, 75 MB | 538 ms, 82 MB |

## Roofline (mean transaction: 2.23 overwrites, 1.46 inserts, 0.85 checks, 0.1 reads)
| term | count | leveled, skiplist, RocksDB ledger | universal, ingest, off-heap ledger |
| --- | --- | --- | --- |
| HTTP (saturated epoll) + Jackson + SigV4 | 1.1 | 22 | 22 |
| gets at one site (page cache hits, misses) | 3.18, 1.46 | 26 | 26 |
| puts at three sites (overwrites, inserts) | 6.69, 4.38 | 82 | 32 |
| ledger at three sites | 3 | 24 | 1 |
| **total CPU us** (cores at 150,000/s) | | **155** (23) | **82** (12) |

The total excludes replication, log writes, expression evaluation and coordination. By arithmetic, one prepare and one commit record
per item, each replicated to two followers, is 36 messages (6.6 each) and 27 syncs (50 each): about 1,600 us unbatched, 50 us in batches of 32.

## Toolchain (`mvn verify` in `toolchain/`; JDK 25, Maven 3.8.7)
Error Prone 2.53.0 and NullAway 0.14.4 (both reject seeded defects; they need `.mvn/jvm.config`), JSpecify 1.0.1, Spotless 3.11.0 with
palantir-java-format 2.103.0, JUnit 6.1.3, AssertJ 3.27.7, jqwik 1.9.3, ArchUnit 1.5.1, JMH 1.37, picocli 4.7.7, Agrona 2.6.0 (run with
`--add-opens java.base/jdk.internal.misc=ALL-UNNAMED`), Prometheus 1.10.0, HdrHistogram 2.2.2, AWS SDK dynamodb 2.59.7, compiler plugin
3.16.0, Surefire 3.6.1. google-java-format 1.37.0 fails under Spotless 3.11.0 (`InvocationTargetException`).
