# Commit timestamps

## Problem

Wold exposed no commit order, so nothing could follow its changes or restore to a chosen time. Streams, indexes, splits and such restores need one order of all writes, and a
bound below which that order is final. The limits were no further round trip and under 2% more CPU. [The manual](../docs/contributors/timestamps.md) has the rules.

## The order

Each vote logs a timestamp, and the transaction commits at the highest. That value travels wherever the backup's epoch already did, so no message is new.
A timestamp that the coordinator picks at `Begin` would need a refusal and a retry whenever a participant is ahead. A central sequencer would add a round trip.

A shard has one counter, and not one per item, so a blind write reads nothing, and a deleted item needs no tombstone. Votes' timestamps rise with their indexes, so the
oldest pending vote, which the watermarks already find, gives the resolved timestamp. It is a function of the applied log, so a follower needs no lease to publish it.

## The clock

Only the last option was built.

| option | verdict |
| --- | --- |
| A hybrid clock on wall time | It needs no mapping. But one node whose clock is a year ahead would move every timestamp by a year, permanently |
| Cluster time | It skips 2^40 ms at each restart of all nodes. In microseconds, that leaves 13 bits for all restarts and recoveries. Without the skips it runs backwards |
| A second clock in the same pings, with a logged mapping to wall time | It needs no skip, because each leader continues from its own log. A recovery loses logs, so its generation is the prefix |

After a restart of all nodes, each resumes at its own last logged value, and the first pings align them. So a leader logs the mapping again when its clock jumps.
The mapping uses the leader's own wall clock. A restore to a time must therefore convert that time once, with one shard's entries, and cut all shards at the resulting timestamp.

## Idle shards

A leader that promised a timestamp in its heartbeats would save the entries. But its successor must learn that promise, also after a restart, which needs a stored bound on each voter and
changes to elections. Entries need neither. All leaders append theirs at the same whole second, so that a loop has one sync for all.

Three idle one-loop nodes on three cores, for 15 s, both builds at once, one run each, without the compiler's threads and before the limit below:

| shards | cores before | cores after | KiB/s written before | after |
| --- | --- | --- | --- | --- |
| 120 | 0.173 | 0.179 | 24 | 52 |
| 1,024 | 0.212 | 0.263 | 101 | 310 |

That is about 50 µs per shard and second for all three replicas. A node pays only for its own replicas, and shards exchange no message.

Five mechanisms had assumed that an idle log is quiet:

- With 4,200 shards on one loop, the entries forced checkpoints that overflowed the simulator's 1 MiB write buffer, and `SparseScanTest` had throttled writes. A loop now logs at most 512 idle entries a second.
  The first guess, the 24 bytes more in each shard's state row, was wrong.
- Leader transfers are paced unless a shard is idle. A slow node then shed its idle shards after 4.7 to 18 s instead of 4.2 to 5.3 s, in those of 40 schedules that had no failover. `Replica.endPeriodicEntry` keeps a shard idle.
- The ledger's clock was logged only behind a committed tail, by a timer that could meet the new entry every second. It now waits only for its own last entry.
- A follower with a full disk gets no entries, so its backlog would grow without any write. A shard that refuses writes for a lack of space logs no idle entries.
  `LargeOutcomeTest.expiresOutcomesOnAFullFollower` now compares the replicas' ledger clocks instead of their applied indexes.
- The simulator waited for a moment at which every replica has applied its whole log. Seed 7701202 of 76857bc2, with five replicas, had no such moment. A follower may now lack one last entry, if that is a clock entry.

## Cost under load

Two clusters ran at the same time on one 32-core AMD EPYC machine, on 12 cores each, and exchanged their cores between runs. Every audit passed.

    CLUSTER_OPTIONS='--nodes-per-site 1 --memory 12288 --base-port 12000' SERVER_CORES=0-11 CLIENT_CORES=12-15 \
      scripts/benchmark-one-machine.sh data --members 500000 --rate 70000 --warmup-seconds 35 --seconds 25 --threads 3

| | 3e75d11d, before | bb5bf0b1, after |
| --- | --- | --- |
| CPU µs per purchase | 117.3, 119.2, 124.7 | 118.9, 120.2, 124.6 |
| p50 ms | 85, 73, 62 | 96, 80, 65 |
| % within 1 s | 99.945, 99.974, 99.999 | 99.272, 99.950, 99.998 |

So CPU rose by 1.4%, 0.8% and -0.1%. The median was 3 to 10 ms higher in each pair, and the cause was not found. The difference followed the time that the host withheld
from the machine's cores: 510, 219 and 125 s.

Four alternating runs of an earlier draft at 140,000/s showed nothing, because both commits saturated their cores: 77.5 to 89.6 µs before, and 77.5 to 86.8 µs after.

## Checks

`TransactionModel` has nine further rules, and leaders with unrelated clocks. It passed 100,000 random schedules, and without any one rule it fails within 7,000.
The exhaustive bounds `recovery`, `notice` and `failover`, which have no clock entries, are complete without a violation. It models neither the generation nor the mapping to wall time.

In the simulator, `TimestampChecker` sees every install on every replica. Its first run found that a clock entry and the vote that caused it got one timestamp.
The model had them as separate actions. Of the eleven mutations of the code, random seeds detect eight within 245 seeds. The other three have scripted tests:
the final `Prepare` without its timestamp survived 800 seeds, because pings keep the clocks closer than a round trip.
The other two, a constant generation and an unlimited `MAX_OFFSET_ERROR_MICROS`, were run but are not in `testing/mutations.txt`.

## Formats

The timestamp of a vote or plain write follows a zero byte before its changes, where earlier formats have the length of a key, which is never zero. Other entries gained a last field.
`Resolve` stores only the difference from its vote. So earlier logs and retained votes need no conversion.

## Not built: deciding by timestamp whether a restore reverted a write

Today `RecordOrigin` has a snapshot epoch and a count of table deletions, and `RestorePoint` relates them to a restored table. The replacement would be one comparison:
a restored table lacks the writes to its name with `cut < timestamp <= deletion`. It needs four steps, none of which is small.

1. **A backup must be a cut in timestamp order.** Today it is a cut of the logs, so an included and an excluded write of unrelated items can have either order. Let each shard report
   its last timestamp when its cut becomes readable, and its resolved timestamp at the cut. Every write at or below the lowest resolved one is in the backup, and none above the highest last one.
   Only that interval would still get status 500. A restore to a time is an exact cut, and has no such interval.
2. **The upper end must come from the shards.** The map's own timestamp is too low, because writes reach the old table until each shard has hidden it. Each shard should return its last timestamp when it hides
   the table. `PublishTables` stores the highest, and requests for the new table carry it, so that leaders advance beyond it before they write.
3. **The ledger record needs the commit timestamp,** which `Decision` and `RecordOutcome` already have. It needs 61 bits where the epoch and the count take 42, so a record grows by three bytes, or stores the generation once per chunk.
4. **A lower end remains.** A backup proves nothing about an earlier table of the same name, so a table also keeps the bound from step 2 of its own creation, and its backups carry it. A backup of another cluster reverts everything.

That deletes the deletion numbers, the recovery gap, the epoch's compression and `Decision`'s use of it for the ledger. Tombstones stay, with a timestamp in place of two numbers.
Records of data format 3 have no timestamp, and would count as possibly reverted for their remaining 22 minutes.
It is best built together with restores to a time, which need steps 1 and 2 anyway.
