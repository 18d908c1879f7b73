# X2 (nodes): a removed node received new secrets

**Found by.** The known issues, and a model tester of access control: `access/known_x2_removed_node_gets_secrets`.

**Symptom.** A removed node that started again verified a later key, and read later items.

**Cause.** The handshake accepted an id that the map lists as `REMOVED`, and a certificate was valid for any id.

**Fix.** `MapCache` gives the removed ids to `TcpNetwork`, which neither sends to them nor receives from them, also on open connections.
Certificates name their node ids. A node with such a certificate accepts one without ids only for a known node of its host, which allows a
rolling renewal.

**Test.** `TcpNetworkTest.exchangesNoFrameWithRemovedNode` and `PeerCertificateTest`, seen failing without the fix. The script passes.

**Cost and limits.** A removed node stops serving at once, without draining its clients. It learns of its removal only from its peers'
refusals. Until an upgraded cluster renews its certificates, or without TLS, the host can join under a new id.
The map keeps 1,000 removed ids. The simulator does not model the refusal.

**A regression of this fix.** A model tester of access control removed two gateway-only nodes of different sites at once
(`check-access/removed_gateways_stay_ready`). Neither received the map that lists it as `REMOVED`, so each counted the other as a reachable
site, and answered `/ready` with 200 while it served nothing. `TcpNetwork` now records that a dialed peer, whose id and certificate it
accepts, has refused this node as removed. `/ready` then fails with that reason until the process ends.
`TcpNetworkTest.distinguishesRemovalFromOtherRefusals` was seen failing without the recording. Only the script checks `/ready` itself, and it passes.
