# Rolling upgrades and cluster settings

**Problem.** Peers required equal protocol versions, and a start raised the data format at once, so both earlier upgrades stopped every node.
The options were compared by reasoning; none was measured.

| option | result |
| --- | --- |
| One map change activates the version | A follower can store a new log entry before it has the map, crash, and be started with the old release |
| A version in every frame | Closes that gap, but changes the data path, where links merge and stripe frames |
| Two phases in the map | Chosen. Every node first stores the version, which excludes older releases from its disk and connections. The last report activates it. Finalizing needs every node |
| A log entry that switches each shard | Not needed, since new forms identify themselves |
| The stored version in the owner file | That file is overwritten in place, on all nodes at once, and a torn one quarantines the disk. An empty file's name holds it instead |
| Explicit tags in every codec | Same bytes as the ordinals. A test pins their order instead |

**Wrong first design.** The handshake had one range, whose minimum a node with an empty disk adopted from its peers. A release that was too new would then have
finalized the cluster by connecting. The handshake now has the release's range and, separately, the stored version.

**Not tested.** The simulator runs one release. Refusals between peers with a finalized version have unit tests only.

## Data from before cluster version 5

0.6.0 has no code for version 4, and must still open its data after a stop of all nodes.

| option | result |
| --- | --- |
| Start at version 4, and finalize automatically | Keeps every branch of version 4, and its double debit for those seconds |
| Require 0.5.0 as an intermediate step | Simple, but stored data would no longer open |
| Decode an earlier map as version 5 | Chosen. The second phase only proves that no node lacks the version, and the handshake already proves that: 0.6.0 connects to no node at version 4 |

A node cannot tell a stop of all nodes from a mistaken rolling upgrade, so it starts, is refused by its peers, and says what to do. With real processes, 0.5.0 then started again on that disk, and the upgrade completed.
`cluster status` first reported version 5 in that state, because it took the highest of the nodes' versions.

## Settings

Each node read `leader_sites`, `replacement_delay_seconds` and `client_timeout_millis` from its own file, so a new controller could change the cluster's behavior.
The map now stores them by name, so that a release preserves the settings of the next one. A replica of the metadata group supplies the first values from its file. It waits until
a map is stored, because a stored map ends the bootstrap. Following the files whenever all agree was rejected: it would give one value two sources.

## A failover between 0.5.0 and 0.6.0

With b0 on 0.5.0 and c0 on 0.6.0, killing the leader at 300 purchases/s failed 865, 274 and 264 purchases, against 6 and 10 among nodes of 0.5.0. The three nodes shared three cores of a machine with a load
average of 40 to 90. On seven quieter cores, alternating at 0e72e737, it failed 0 and 1, against 0. So the difference needs starved nodes, and its cause is unknown.
