# Splitting shards online

**Problem.** The initial shard count limited a cluster for life, so new clusters had about ten times more shards than they used.

## Decisions

**The copy goes through the child's log.** [The first design](range-table.md) had each replica copy its own rows. That needs a store that two loops share, a checkpoint
that covers both shards, and a rule for replicas that miss the split. Through the log, storage, encryption, snapshots and moves are unchanged. The price is that half a shard crosses the sites. The first design was not built.

**The drain is not logged.** Only `Split` is, so a failover before it just ends the pause. `Split` holds the last batch, which saves a round trip inside the pause.

**Attempts without a timeout get a no vote.** The first design proved by fences and watermarks that none remains. A no vote that abandons the attempt is the rule for dropped tables again.

**The child is founded like an initial shard.** Its first election therefore needs every voter, and 8 of 300 seeds left a child without a leader. The first remedy, in 75bb87eb, let a replica count at once
if its node had logged a lower group count under the same disk identity. It was unsafe: two machines that ran one node both held that proof, skipped the recovery that fences a disk, and led the same group (seed 5,006,366). It was removed.

**A stalled split is abandoned.** Even with that proof, 2 of 600 seeds left a child leaderless: a site was destroyed while another voter was unproven, or two voters were incomplete after the third had campaigned.
Its moves and `remove-node` then never ended. Creating the child again in a new generation would leave no unused id, but shares its terms with `cluster recover`, and needs the lost site back. It was not built.
An abandoned id costs about 20 bytes of the map, and automatic splits back off so that a lasting cause uses few.

**Every voter has the copy before the handover.** Otherwise the child tolerates fewer faults than its parent did, and `cluster recover` can restart it from a partial copy.
Raft's notion of a caught-up voter allows some lag, and lost old items in 6 of 400 simulated recoveries. With the index of the last batch, none of 1,200 did.

**Ordinals follow publication.** In id order, a child that is published late would renumber the others during a backup.

## Wrong guesses

- `DescribeStream` first omitted the shards that had ended before the stream's start timestamp. Seed 91 then lacked a record of a transaction, and passed once all shards were listed.
- A snapshot's nonces were listed by id and read by ordinal, so every backup failed once two splits had finished out of order. The simulator missed it, because its backups passed no nonce. They now do.
- `cluster recover` refused to scan an unpublished child, and so could not run during a split. A run on real processes found it.
- The child refused the resend of a batch whose original had filled its limit of uncommitted bytes. The parent took that for the answer, and repeated the batch forever (5 of 12,000 seeds).
- Three of the five seeds that first failed had a move inside a destroyed site. Such a move has no target until new nodes join, so the simulator's check was wrong. No earlier seed had both a move and a destroyed site.

## Checks

`SplitModel` found no violation in 100,000 schedules, and one without each of its 16 rules. It does not cover the child's first election, abandonment, streams or resets; the simulator and `SplitRecoveryTest` do.

`wold check --seed 7 --seconds 240 --shards 2 --nodes-per-site 1 --rate 300` passed with 26,045 commits, while over 40 splits met its faults. With `--seed 11 --nodes-per-site 2 --loops 1`, global indexes and the final way of founding a child, it passed with 26,740 commits and over 38 splits.

With 6 to 23 splits in every seed, also during the final fault, 1 of 5,500 seeds failed: the removal of a node with small catch-up windows took 62 s of the allowed 60, after 20 requests for splits.

On three real nodes, splits ran beside three backups, a restore and `bench --streams`, and two more followed from `split_size_mib = 12`. The audit passed, and the restored table had all 150,000 accounts.

No test isolates the second ownership check of a plain write that resumes after a load. A scenario for it passed without the check, because a restarted node refills its cache, and was removed.

## Results

One run each, on eight cores of a busy machine, from three nodes and `--shards 2`:

| run | within 1 s: all, ordinary, hot | from the drain to the applied `Split` | audit |
| --- | --- | --- | --- |
| Five splits at 5,000/s for 100 s, with two loops and 1.5 million accounts | 100.000%, 100%, 99.99% | 146 to 162 ms | passed |
| Six splits at 5,000/s, with one loop and `--streams`; 70 s measured, which may not include the last split | 99.998%, 100%, 99.92% | 168 to 233 ms | passed |
| Growth to 17 one-loop nodes and, automatically, 8 shards, at 1,000/s for 200 s, with `--streams` | **97.5%**, 97.9%, 81.1% | 250 to 287 ms | passed |

In the first run, the initial load split one shard by its entry rate, and the largest copy, of a quarter of the data, took 572 batches and 35 s.
The cause of the last run's miss was not isolated; its nodes reported saturation and a lack of CPU. With two cores for each node, a cluster [grew from 3 to 30 nodes](../docs/operators/scale.md) on time.
