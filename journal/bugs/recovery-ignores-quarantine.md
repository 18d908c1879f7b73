# `cluster recover` reads no quarantined state (open)

**Found by** a review, and shown in the simulator.

**Symptom.** Two replicas of a shard are lost, and the third node has moved its state to `damaged/`. The shard restarts empty, although most rows there are intact. The command names the node, which deletes the directory within hours once its shards serve.

**Cause.** Any damage quarantines the whole state, and only a state that a node has opened can be the source of a reset.

**Attempt.** A start without the owner file, which a node deletes when it finds damage, read every row and the log. If all checksums matched, it wrote that file again and started as an old disk, which a recovery can use.
The recovery's plan then kept the shard. But in `DiskFaultTest` and two further cases:

| damage | result |
| --- | --- |
| Only the owner file is lost | The state is kept |
| A block of the store, a frame before the log's end, a missing segment or store | Quarantined as before, so nothing is gained |
| A block that fails its checksum once, and then reads correctly | The node keeps files that it has seen fail |
| The directory of another cluster, without its owner file | The storage layer opens it and replays its log |

It has not landed. It helps only with the smallest file, and costs every other start after damage a read of up to the whole store, also in a cluster that needs no recovery.

**Not built.**

- Skipping a damaged block or file exposes the older versions of its rows, and the rows whose deletions it held. The recovery would serve them as current.
- Dropping only the shards that a damaged block covers, and cutting the log at its first damaged frame, would give a valid old state of the others. But the node runs on a new state by then, whose replicas vote in the shards that still serve.
  Replacing it loses their commits, so the node would have to open a second store and log, with their keyring, and offer those replicas to the plan. That is the remaining candidate, and no small change.

**Test.** `SplitLossTest.restartsAShardFromAQuarantinedState` is expected to fail. It loses only the owner file, so a fix also needs a case with a damaged block.
