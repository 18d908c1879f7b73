# X2 (keys): a revoked key wrote through a resumed node

- **Found by** a review; shown by the model tester of access control (`access/known_x2_revoked_key_after_pause`).
- **Cause.** Gateways authenticate against their cached map, and a revocation waited only for the metadata group.
- **Rejected.** A lease on the cached map. It would stop all transactions while the metadata group is down, and depends on clocks.
- **Fix.** Each transmission carries the newest map version that has the caller's key. `DeleteAccessKey` commits a `FenceMap` entry on
  every shard before it answers, and leaders refuse lower versions. The router then resends, with the newer version once gossip has
  brought it, so other keys' requests are only delayed. The first pass of a multi-shard read carries its caller's version, because the
  node that runs it may be a deposed leader. Snapshot operations read the map first.
- **Test.** `MapFenceTest.refusesRequestsOfAnOlderMapAlsoAfterARestartOfAllNodes` fails without the leader's check. The script passes.
- **Cost.** A key lookup and one to three bytes per request; a new log entry, and version 3 of a shard's state row. A revocation succeeds only
  while every shard serves, and delays requests at gateways without the new map by up to a gossip step. Each page of a backup takes one more
  round trip, and backups wait while the metadata group is down.
- **Limit.** Status reports use the cached keys, because they must work without a majority. [X13](x13-revoked-key-resets-shards.md) covers `FoundShards` and `ResetShards`.
