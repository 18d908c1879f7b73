# Splitting shards online

**Problem.** The initial shard count limited a cluster for life, so new clusters had about ten times more shards than they used.

## Decisions

**The copy goes through the child's log.** [The first design](range-table.md) had each replica copy its own rows. That needs a store that two loops share, a checkpoint
that covers both shards, and a rule for replicas that miss the split. Through the log, storage, encryption, snapshots and moves are unchanged. The price is that half a shard crosses the sites. The first design was not built.

**The drain is not logged.** Only `Split` is, so a failover before it just ends the pause. `Split` holds the last batch, which saves a round trip inside the pause.

**Attempts without a timeout get a no vote.** The first design proved by fences and watermarks that none remains. A no vote that abandons the attempt is the rule for dropped tables again.

**A new replica must prove that it never voted.** Otherwise it is incomplete, and the child's first election needs every node. `NewGroupBound` records the group count that the node
saw under its present disk identity. With that bound only in memory, and no check that the nodes are live, 8 of 300 seeds left a child without a leader.

**Ordinals follow publication.** In id order, a child that is published late would renumber the others during a backup.

## Wrong guesses

`DescribeStream` first omitted the shards that had ended before the stream's start timestamp. Seed 91 then lacked a record of a transaction, and passed once all shards were listed.

## Model

`SplitModel` found no violation in 100,000 schedules, and one without each of its 16 rules. It does not cover the child's first election, streams or resets.

## Results

One run each, on eight cores of a busy machine, from three one-loop nodes and `--shards 2`, with `bench --streams`:

| run | within 1 s: all, ordinary, hot | from the drain to the applied `Split` | audit |
| --- | --- | --- | --- |
| Six operator splits at 5,000/s; 70 s measured, which may not include the last split | 99.998%, 100%, 99.92% | 168 to 233 ms | passed |
| Growth to 17 nodes and, automatically, 8 shards, at 1,000/s for 200 s | **97.5%**, 97.9%, 81.1% | 250 to 287 ms | passed |

The cause of the second run's miss was not isolated; its nodes reported saturation and a lack of CPU.

Of seeds 1 to 600, five fail on liveness: 14, 74, 193, 484 and 563. In 74 a child stays leaderless, and in 14 a move remains in a destroyed site; the others were not examined.
`wold check --seed 7 --seconds 120 --shards 2` with five splits, on three contended cores, had no safety violation in 8,956 commits, but failed: a node was still shedding leaders after the 90 s allowed for a full recovery.
