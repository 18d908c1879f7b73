# Existing systems on the purchase workload

The mean transaction has 4.54 items: 15% credit a balance and put an event row; 70% debit a balance conditionally, put an
event row, add to a merchant's counter and check the merchant's status; 12% have 5 to 10 items and 3% have 11 to 25.
`driver/src/main/java/peers/Workload.java` generates them.

Measured on 2027-01-06 with the driver in this directory. Each figure comes from one run; the driver's output for
every 30 s run, including those that missed the target, is in `results/`. Every run passed its audit.

| peer | sustained rate (tx/s) | next rate tested (within 1 s) | CPU us/tx at the sustained rate | best CPU us/tx at any rate | commits/s on one hot counter |
| --- | --- | --- | --- | --- | --- |
| PostgreSQL 18.6, standard | 22,000 | 28,000 (66%) | 315 | 315 | 23.5 |
| PostgreSQL 18.6, pipelined | 70,000 | 85,000 (41%) | 97 | 97 | 22,475 |
| etcd 3.4.23 | 1,500 | 3,000 (97.3%) | 3,601 | 1,479 (4,000/s, 99.67% within 1 s) | 23.0 |
| MongoDB 8.3.7 | 3,000 | 4,000 (82%) | 3,417 | 3,417 | 751 |

The hot-counter runs used 2 clients at site a (PostgreSQL standard, etcd), 64 at site a (MongoDB) and 3,000 across all
sites (PostgreSQL pipelined). The last two were not swept, so they are lower bounds. PostgreSQL standard used 3,403
connections at 22,000/s; pipelined used 145.

Latency in ms, as p50 / p99 / p99.9:

| peer | rate (tx/s) | site a | site b | site c | hot-merchant p99 |
| --- | --- | --- | --- | --- | --- |
| PostgreSQL, standard | 10,000 | 42 / 44 / 112 | 83 / 84 / 154 | 103 / 105 / 174 | 204 |
| PostgreSQL, standard | 22,000 | 42 / 81 / 122 | 83 / 120 / 162 | 103 / 141 / 183 | 221 |
| PostgreSQL, pipelined | 20,000 | 47 / 51 / 54 | 87 / 91 / 95 | 107 / 111 / 114 | 110 |
| PostgreSQL, pipelined | 70,000 | 51 / 96 / 115 | 91 / 135 / 154 | 111 / 156 / 175 | 136 |
| etcd | 1,500 | 44 / 84 / 189 | 84 / 172 / 297 | 104 / 212 / 343 | 421 |
| MongoDB | 2,000 | 66 / 102 / 155 | 148 / 201 / 287 | 187 / 263 / 374 | 430 |

"Standard" is the usual way to run PostgreSQL. "Pipelined" is the best configuration found: it acknowledges only
commits that are durable on two sites, but it needs a custom client (see Configurations).

## Not measured

FoundationDB, CockroachDB, TiDB, TiKV and YugabyteDB: no server package was available for the test
machine. These are the horizontally scalable alternatives, so this file says nothing about scale-out. All measured
systems have one leader and are not sharded.

## Method

- **Machine:** KVM guest, 32 AMD EPYC vCPUs, 125 GiB, Linux 7.3, one ext4 virtual disk (`pg_test_fsync` fdatasync:
  130 us when idle). All three sites share cores 0-11; the driver and the proxies use cores 12-15.
- **Versions:** PostgreSQL 18.6 and MongoDB 8.3.7 (conda-forge), etcd 3.4.23 (Debian 12; newer than conda-forge's
  3.4.16, but old), Temurin JDK 25, MongoDB Java driver 5.15.0, gRPC Java 1.85.1.
- **Network:** `proxy/delay_proxy.c` adds round trips of 40 (a-b), 60 (a-c) and 80 ms (b-c). The leader is at site a,
  the most favourable location. A third of the clients are at each site.
- **Durability:** fsync is on, and a result is reported only when the commit is durable on two sites.
- **Load:** open-loop Poisson arrivals with the workload's item mix, 80/20 members, `rate / 500` hot merchants, 1%
  resent tokens and one strong read per 10 transactions. 30 s window after 6 to 21 s of warm-up. Latency starts at
  the scheduled arrival and includes retries.
- **Sustained rate:** the highest tested rate with 99.9% final within 1 s. The rate steps are coarse.
- **CPU:** utime + stime from procfs for all server processes at all three sites, divided by goodput.
- **Hot counter:** closed-loop 4-item purchases on one merchant for 10 s.
- **Audit after each run:** a full scan checks that each balance equals its opening balance plus its event rows and
  is not negative, that each counter equals the reported commits, and that a per-member checksum of the event rows
  equals that of the reported commits. A resent token must return the original outcome.

### Configurations

- **PostgreSQL, standard:** a primary and two streaming standbys, `synchronous_standby_names = 'ANY 1'`,
  `synchronous_commit = on`, one prepared PL/pgSQL function call per transaction with a token table
  (`sql/schema.sql`), READ COMMITTED with ordered row locks. Huge pages, `commit_delay = 1000`, no data checksums
  (`sql/postgresql.conf`). Direct connections without a pooler. The servers run in one cpu cgroup, with backends as
  SCHED_BATCH and WAL senders at nice -15. Without these scheduler settings, and with smaller pools and a 3 s ramp,
  14,000/s failed (`results/postgresql-default-scheduling.txt`). Row locks are held during the 40 ms replication wait.
- **PostgreSQL, pipelined:** the same cluster and functions with application-level group commit. Every 4 ms each site
  pipelines its pending calls on one connection. Each commits with `synchronous_commit = off`, then one barrier
  transaction commits synchronously; no result or read is reported before the barrier returns. Row locks are released
  before replication. This needs a custom client, and every reader must use the barrier: a plain reader can see
  commits that a failover would lose. Conditions can be checked against commits that are not yet replicated, but
  those precede the barrier in the WAL.
- **etcd:** one serializable read Txn at the local member, then one Txn with `mod_revision` compares at the leader.
  After a conflict, a remote client's retry loop runs at site a (an application service, modelled in the driver by one
  added round trip). With retries from the remote site instead, hot-merchant purchases starved, and 2,000/s and
  4,000/s reached only 99.64% and 99.67% (`results/etcd-remote-retries.txt`, run without `madvdontneed=0`).
- **MongoDB:** a three-member replica set with clustered collections, snapshot transactions, `w: majority, j: true`.
  Two round trips per transaction: one cross-collection `bulkWrite`, then the commit. Strong reads are linearizable.

### Simplifications

- 6,000,000 members for PostgreSQL, 1,000,000 for etcd and MongoDB; 1,000,000 merchants. All data fits in memory.
- Runs last 30 s, not 20 minutes. Tokens never expire. PostgreSQL's `events` and `tokens` are truncated before each
  run, and its checkpoints occur between runs, so most full-page writes fall in the warm-up. This favours the peers.
- Clients do not resend after 1 s: a late transaction counts as a miss, and no attempt starts after 3 s. A retry after
  a conflict keeps its token. About 0.6% of purchases are declined instead of 1%.
- Merchant status never changes. PostgreSQL and MongoDB check it without locking the row. PostgreSQL's strong read is
  a plain read at the primary, without fencing.
- No failures were injected, and the `far` profile was not run.

### Measurement noise

Other jobs shared the disk, the memory system and the L3 cache. During the earlier PostgreSQL runs a low-priority job
also used up to 3.8 of the 12 server cores; those are the first 3 lines of `results/postgresql.txt`, the first 2 lines
of `results/postgresql-pipelined.txt`, and `results/postgresql-short-ramp.txt`. Under that contention the highest
passing rates were 17,000/s (standard, 385 us/tx) and 48,000/s (pipelined, 153 us/tx). The tables use the later
PostgreSQL runs, without that job, except for the standard hot counter. Variation between runs remains large: the
failed 85,000/s pipelined run used 9.4 cores at the primary, against 5.2 at 70,000/s. Kernel scheduling and wake-ups were prominent in the PostgreSQL and
etcd profiles on this virtual machine. Treat the rates as lower bounds and the CPU figures as upper bounds for these
30 s conditions. etcd and MongoDB received much less tuning than PostgreSQL.

A second pipelined run on an otherwise idle machine, without the optional huge pages and cgroup, sustained 60,000/s at
147 us/tx and failed twice at 70,000/s. The 70,000/s at 97 us/tx in the table is the best seen, and is the one to beat.

## Rerun

Requires root, gcc, Maven, micromamba and JDK 25. The servers bind to loopback ports 11000-11299. The data directory
must be accessible to UIDs 61000-61002 and needs up to 22 GB.

```sh
export JAVA_HOME=... PEERS_INSTALL_DIRECTORY=... PEERS_DATA_DIRECTORY=...   # absolute paths
export PEERS_HUGE_PAGES=1 PEERS_CPU_CGROUP=/sys/fs/cgroup/cpu/peers         # both are reverted by stop
export PEERS_JAVA_OPTIONS=-Dwarmup_seconds=21                               # 12 for run-pipelined, to limit disk use
scripts/install.sh && scripts/build.sh
scripts/postgresql.sh start
scripts/postgresql.sh run rate:22000 hot:2:1
scripts/postgresql.sh run-pipelined rate:70000 hot:3000:3
scripts/postgresql.sh stop
scripts/etcd.sh start && scripts/etcd.sh run rate:1500 hot:2:1; scripts/etcd.sh stop
scripts/mongodb.sh start && scripts/mongodb.sh run rate:3000 hot:64:1; scripts/mongodb.sh stop
```

In `results/`, latencies are p50/p99/p99.9 in ms, and `client_cores` is the CPU of the driver and the proxies.
`postgresql-short-ramp.txt` has runs whose offered rate ramped up in 3 s instead of two thirds of the warm-up.
The first line of `postgresql.txt` used `-Dpool_service_millis=90` instead of 120.
