# Cache misses in Raft

## Problem

On the test machine (AMD EPYC virtual cores, 1 MiB of L2 each), an access that misses L2 cost about 180 ns. A loop holds
256 to 1,024 shards, and nearly every message visits a cold shard for one or two entries. Per transaction, the leader
handles 3 urgent appends (flush, sync, two acknowledgements each) and 6 lazy entries; a follower handles 3 appends and 3
syncs. The whole node spent 170 CPU µs per transaction as leader and 100 as follower.

## Method

`RaftCpuBenchmark` overwrites 3 MiB before each host's iteration and reads the thread's CPU time. It has 512 shards and
an empty state machine. The machine was shared, with a load average of 60 to 145 on 32 cores, and separate runs of one
build gave anything from 3.0 to 7.7 µs for the leader. So all variants ran in one JVM, each in its own class loader,
alternating every step. That makes them comparable, and also colder than one alone. The leader's figures include drawing
the random shards, a constant that the benchmark has since stopped counting.

## Options

CPU µs per transaction as leader / follower, three rounds each. Every row includes the rows above it.

| Change | 30 transactions per iteration | 5 per iteration |
| --- | --- | --- |
| Batched apply | 10.8/4.6, 10.1/4.4, 10.5/4.3 | 19.0/8.7, 22.0/9.1, 18.7/8.3 |
| Lighter sweeps | 10.8/4.5, 10.1/4.3, 10.6/4.3 | 18.8/8.2, 21.3/8.7, 17.9/7.9 |
| Fewer objects per visit | 10.5/4.3, 9.9/4.2, 10.2/4.2 | 18.6/8.5, 20.5/9.1, 18.1/8.3 |
| Prefetch for a sync batch | 9.1/3.6, 8.3/3.4, 8.9/3.5 | 15.7/7.0, 18.7/7.8, 15.5/6.7 |
| Prefetch for a frame | 9.1/3.4, 8.2/3.1, 8.8/3.4 | 15.4/5.7, 18.5/7.1, 15.0/5.8 |
| Prefetch before appends | 8.4/3.5, 7.6/3.1, 8.3/3.4 | 13.7/5.8, 17.3/7.2, 13.2/5.6 |

- **Batched apply.** Replies wait for the commit index, and each shard applies every 200 ms (since lowered to 100). The gain is in the state
  machine, so this benchmark cannot show it, and it was not measured alone. Checkpoints and snapshots need no early
  apply: both start from the applied index, and the log covers the rest.
- **Lighter sweeps** gain nothing at the high rate and about 3% at the low one. A leader that is as placement wants it
  reconciles again only when the map's version changes, and voters are kept monitored once per heartbeat interval. Leader
  ids are now published on change to a flat array, which the router reads; the benchmark includes neither.
- **Fewer objects per visit** was expected to be the main gain and gave about 2%, and nothing for a follower at the low
  rate. The log owns its byte array and a copy of its tail offset, the commit and configuration indexes live in the
  group, a follower writes the message's own bytes to the WAL, and lazy deadlines are in one array. Probably the removed
  loads had already overlapped with others.
- **Prefetching** gains about 20%. Java has no prefetch instruction, so a first pass sums fields of each addressed shard,
  and the misses of different shards overlap. The pass over a frame barely helps the leader, whose path from an
  acknowledgement is four dependent loads: group, leader, member array, member.

## On a cluster

Three nodes on the same machine, 2 loops each, 1,024 shards, 5,000 transactions/s, async-profiler for 10 s, without the
prefetch before appends. Samples whose innermost frame is in the package, as µs per transaction:

| Package | Leader | Followers |
| --- | --- | --- |
| `wold.raft` | 27 | 10, 9 |
| `wold.transport` | 6 | 5 |

This is one run, and an iteration at that rate has few messages to overlap. Of the leader's 27 µs, 3 are elections that
occurred during the profile, 3 are the miss on the log array's length in an append, and 6 are the prefetching reads for
acknowledgements and syncs. The profile before the changes, at 8,000/s, was of an overloaded cluster that committed
nothing, so there is no comparable figure.

[commit-path-cpu.md](commit-path-cpu.md) later removed the prefetch of the log's tail, and split the rest into passes.

## Not tried

- Recording the slower follower's acknowledgement in a per-loop array that the sweep reads. It still loads the group,
  the leader and the members.
- One log arena per loop, which would make appends sequential and applies scattered.
