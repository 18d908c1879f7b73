# The range table, and a design for splits

**Problem.** A key's shard was `hash * shardCount >>> 32`. The same count was the metadata group's id and the length of many arrays, and no shard
checked what it was sent. After a split, a gateway with the old count would resend a token to the parent, which would apply it again.

## Decisions

**`ShardRanges` is a section of the cluster map.** Maps before format 4 decode to equal ranges, which `ShardRangesTest` compares with the old formula at every boundary.
The fingerprint and the `shards` setting describe only the bootstrap map. Ids stay dense, because shards never merge, so arrays by id remain.
A backup numbers the data shards in id order. Hash order was rejected: a split would renumber shards whose ranges had not changed, and two gateways could disagree unnoticed.

**Lookup.** An array of four buckets for each shard names the owner, and only a bucket that contains a boundary needs a binary search.
[RangeLookup](experiments/RangeLookup.java) measures dependent lookups among 1,024 shards, in three alternating runs on a busy machine:

| method | ns for each lookup |
| --- | --- |
| The old formula | 2.6, 2.5, 2.5 |
| Table with equal ranges, which every cluster has today | 4.4, 4.2, 4.3 |
| Table with random boundaries | 20.7, 20.6, 19.6 |

A purchase makes about ten lookups, and takes 62 µs of CPU. The array has 8 KB and was in the CPU cache here; the effect on a whole cluster was not measured.

**A shard's own log decides what it owns.** Checking against the leader's cached map would be simpler, but that map can be as old as the sender's, and
a split must take effect at one log index. A map version in each request was rejected too, since every unrelated change would cause refusals.
The first leader that finds no range appends `SetRange` from its map. That covers new, upgraded and reset shards with one rule.

**A refusal is not an answer.** The gateway keeps the request, its id and its knowledge that an earlier transmission may have started, and changes only the shard.
A reply does not name its transmission, so once a write has been rerouted, a further refusal does not prove that the last transmission started nothing.

**A participant casts no vote.** A no vote would record a cancellation for a token whose client did nothing wrong. `RangeRefusal` is a lost `Prepare` and
an early vote timeout, under the same condition as `SpaceRefusal`. `TransactionModel` has both steps, so it did not change.

## Tests

Odd seeds of the simulator draw unequal ranges, shuffled ids and the metadata group's id, and about once a second give a quarter of the loops a wrong table.
`OwnershipTest` sends each kind of request with two wrong tables. Four mutations remove the checks: `REQUEST_OWNERSHIP`, `PREPARE_OWNERSHIP`,
`BACKUP_OWNERSHIP` and `LOGGED_RANGE`. Unequal ranges have not run on real processes, since no setting creates them.

## The split that this supports

This is neither built nor modelled.

1. The controller adds the child to the map, with the next id, the parent's replicas and no range yet. The parent's moves wait.
2. Each replica copies the upper half of the parent's rows to the child on the same node, and then follows the parent's changes. Store keys
   contain the shard id, so the rows must be rewritten.
3. The parent logs that it is draining. It starts no new attempt, vote or plain write for that half, and finishes the existing ones. Positions name
   their shard and `Begin` names its participants, so neither can move. An attempt with a notice or a final `Prepare` has no timeout, so a lost vote
   must still be cast again. Fences and watermarks must prove that no such attempt remains.
4. The parent commits `Split`, which shrinks its range. Applying it creates the child's state: its range, ledger, date floor, clocks, timestamp, fences, hidden and dropped tables,
   and the parent's position for streams. A plain write's record has no key hash, so both shards keep all records until they expire.
5. The controller publishes both ranges. Until then senders are refused and retry, so this step bounds the pause. The refusal could name the child to avoid that wait.

Today's code still needs these changes for it:

- Arrays by id are sized from the cached map when the node starts. They must grow with a new map: in `Node`, `Watermarks`, `ShardRouter`, `LeaderContacts`, `LeaderRoles`, `TransactionHost` and `RaftLoop`.
  `ShardRanges` must allow a group without a range.
- Ownership is checked when a request arrives. One that waited for a load, admission, a mark or an outcome query must be checked again, and so must a read's second pass.
- Broadcasts such as `DropTable` and `FenceMap` name only a shard. They must carry the expected range, as snapshot requests do, and a round must restart when the table gains a shard.
- A split and an open snapshot must exclude each other.
- `cluster recover` must rebuild a lost table from the shards' ranges, and give an emptied shard its range explicitly.
- A scan of over 4,096 shards searches for a key in a window of shards, which takes longer if their ranges are very small.
