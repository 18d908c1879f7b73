# X3: a node with an empty disk or an old map accepted the revoked first key

- **Found by** the model testers of access control and of the leads (`access/first_key_valid_on_empty_disk`,
  `access/first_key_removes_node`, `leads/unsaved_map_restores_key`).
- **Cause.** Without a saved map a node starts from the founding map, which has the key of `cluster.toml`. A call that refreshed the
  map did not check its key again. A failed write of the map file was never repeated.
- **Fix.** On a node whose witness has commits, the founding map authenticates nobody until the metadata group or another node has confirmed
  that it has no newer one. A new machine accepts it, as do two empty nodes together, which grants only what works without a majority: items are behind the [fence](x2-revoked-keys.md), and
  [changes check their caller](x5-revoked-key-changes-map.md). Every refresh checks the key again. A failed save is repeated every second.
- **Failed attempt.** At first every node needed that confirmation. A new node with a wrong certificate then gave no status, and
  `LocalClusterTest.refusesPeerWithCertificateOfAnotherAuthority` failed.
- **Tests.** `RevokedKeyTest.refusesRevokedFirstKeyAfterAStartWithAnEmptyDisk` and `savesMapAgainAfterAFailedWrite` fail without
  their fixes. The three scripts pass.
- **Cost.** A node that has lost its disk and reaches no peer answers signed status requests with 503. `/ready` and `/metrics` still answer.
