# The cluster runs its own backups

## Problem

Point-in-time recovery was a client process that wrote to a directory. After its death, `cluster status` was healthy, the API said `ENABLED`, and no metric noticed. It fell behind at 150,000 purchases/s.
OpenTofu's `point_in_time_recovery` failed, and tainted the table. [The manual](../docs/operators/cluster-backups.md) describes the result. The options that lost were rejected on paper, unless they have numbers.

## Where the work runs

| option | verdict |
| --- | --- |
| Each shard's follower uploads its own log | Scales by itself, but is a second backup beside the commands, with 1,024 files for each checkpoint, and S3 credentials and gzip on every node |
| Threads of a node | The commands need up to 768 MiB of heap, and a node halts on `OutOfMemoryError`. Their collections would pause the loops |
| **A child process of a node, which runs the commands' classes against the API** | One backup and one restore. It has its own heap and priority, and ends with the pipe to its node |

**Who runs it.** The metadata leader is in the busiest site, and the failure detector's 300 ms would restart a base of hours for nothing. Instead the runner counts its reports in the cluster map, and a
candidate claims the next epoch once the count stands still. That also covers a child that hangs, and one that gives up because its site cannot reach the bucket.

**Each epoch has an access key.** The map's writer already refuses a revoked key, so an earlier runner can neither restart the stream, nor publish a table, nor finish a job. The key is not among the map's
`accessKeys`, whose revocations are fenced at every shard and recorded in the witness. A stale gateway may still let it load a staging table, which is harmless.
The publication of a table marks its job in the same change of the map. Otherwise a successor would restore a table again that its owner had deleted meanwhile.

**The destination is in the map, and the secrets are in files.** With the destination in each node's file, two nodes could disagree, and a runner could not tell a new destination from an unmounted one.
Keys in the map would pass through the audit log, and be lost with the cluster. The master key cannot serve, because its rotation would make old backups unreadable.

**The archive has all tables, and recovery is a flag of each.** With a filter, enabling one table would need a new base, and the rule that a new table needs none would no longer hold.
The cost is that a table without the flag is in the encrypted archive too.

## An archive without a lock

A bucket has no locks, and a paused process keeps that of a directory. An epoch in each file's name would not survive a rollback of the disks. So no rule depends on the epoch's value:

| file | rule |
| --- | --- |
| Changes, bases, a backup's attempts, an export's data | Each attempt has random names |
| `period.json`, `base.json`, an export's manifests | Created once: `If-None-Match`, or a hard link |
| The index | An append compares the last line, and is conditional on the object. Each 256 KiB start another object; one for each checkpoint would be 57,600 a day |
| `head.json` | A conditional update that never lowers it |
| A period's number, and attempts to delete | Listed before a request with the epoch's key. Its success proves that no successor had started |

A successor checks whether a base is due before its first append. Otherwise it could extend a period that its paused predecessor then continues in the next one, which would read as a gap.
A command that writes to a directory keeps the lock and the names of 0.5.0, which can therefore continue its archive after a rollback.

The SDK repeats a conditional write whose response is lost, and that retry fails its own condition. Each write therefore has an id in the object's metadata.

## Reading the changes

The archiver used `TransactionReader`, which sorts all records into transactions under one monitor. The merge of a restore needs no order, only that a checkpoint has exactly the records of its interval.
`IntervalReader` delivers each page on the thread that fetched it, which also compresses it.

A backlog of 2,000,392 records in 120 shards, read by `backup --continuous` from a copy of one archive, in alternation. The command and three nodes shared three cores of a busy machine, so only CPU time is meaningful.

| archiver | its CPU, s | of that, the JIT compilers | its main thread | bytes per record |
| --- | --- | --- | --- | --- |
| aca76f2c | 23.9, 24.7, 24.8 | 5.8 to 6.1 | 4.6 to 4.7 | 73 |
| `IntervalReader` | 17.2, 18.5, 17.3 | 4.0 to 4.8 | 1.2 to 1.3, mostly the start | 77 |
| Also without each record's id and sequence number | 19.4, 21.2, 17.2 | | | 63 |

The last change was expected to save CPU too, and saves none. Without the compilers, a record costs about 6.5 µs, and 3 µs at the nodes of the site. The only shared thread left is the HTTP client's, with at most 1.1 µs.
So 450,000 records/s, which is 150,000 purchases, need three cores and half of that thread. **That is an extrapolation; the lag at that rate is not measured.** Several runners were therefore not built.
They would each copy some shards of an interval, which the index allows already: it lists any files for a checkpoint.

## The start of a runner

The archiver read every index twice to learn each table's first restorable time. A month has two million checkpoints, which each takeover would have added to its lag. A period's header now has those times, so a start reads
from the last base on. The cost is that a damaged older period shortens the reported window only after the next base, when all periods are read.

## Checks

All on one machine, with SeaweedFS 4.18.

| check | result |
| --- | --- |
| The runner's node killed and its disk deleted, at 500 purchases/s | All 37,570 on time. The lag peaked at 17 s, and the window had no gap. Restores from the bucket into a new cluster, of `latest` and of 4 s after the kill, passed the audit; `latest` equalled a final backup |
| The node and its runner paused for 24 s; the next runner's site cut off | Sampled lag at most 17 and 15 s, and no gap |
| The runner killed during a restore of 250,000 items | Its successor completed it |
| OpenTofu 1.11.5 with provider 6.46.0 | `point_in_time_recovery` applies, has no drift, and turns off |
| Parity Suite 4.1.0, its 65 tests of backups, exports and imports, with `--skip-token-wait` | 64 pass. The other expects the latest restorable time to stand still for five minutes |

The first run of that suite failed four more, because the first restorable time had milliseconds. Clients that send whole seconds could not have named it.

Two bugs followed from a trial by a model that had not written the code. A key that was limited to one table could import another table's export into its own, because buckets are not limited by key; an import now needs a key for all tables.
And a published table reported its creation time as `RestoreDateTime`; that now comes from the job, or is absent.

## Limits

- A takeover starts an incomplete base again, and a catch-up is one checkpoint, which a failure repeats.
- A restore to a time merges on one machine, and reads every index and the changes of all tables.
- A killed runner's work directory stays until its node next starts one.
- `CreateBackup` takes its snapshot when its turn comes, not when it is called. With an archive, it could be cut at the time of the call.
