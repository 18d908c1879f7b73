# H31: one failed link inside the leader site stopped most transactions

**Found by.** A model tester of the core: `core/link_cut_in_leader_site`.

**Symptom.** With only the link between a0 and a1 down, items stayed pending, and most transactions got "in progress".

**Cause.** Both nodes kept their quorums and their leaders, and transaction messages had only the direct path.

**Fix.** `Detours` pings a suspected destination through a node of another site. While it answers, messages take that path and the router
does not suspect it. A failed node never answers, so it stays suspected.

**Test.** `LinkFailureTest`, with the link down in one and in both directions, seen failing without the fix. A copy of the script that first
sends `FoundShards` passes, with 80 of 80 reads and transactions.

**Cost and limits.** A detour starts about two seconds after the failure, and adds a round trip between sites to each message. A node
searches for four detours a second, so many suspected nodes delay it.

**Moves.** Replication and control messages took no detour, so a move between the two nodes waited for the link. `DirectPaths` now sends them through
the same relay between a move's target and the shard's other replicas, and between a replica of the metadata group and its site (`DetourPeers`). Other
links take none: a quorum tolerates their failure, and a relay would carry a whole site's log. `LinkFailureTest.movesReplicasWhileLinkBetweenSourceAndTargetIsDown`
failed before; a second test cuts the link between the leader and a target in another site. The cost is a ping for each heartbeat inside a site.

**A further find.** The pings changed the trace of simulator seed 239, which then had no outcome for 60 s. After a memory snapshot both
followers were catching up, and `SendCredit` paced the uncommitted entries too. A voter now gets those within the window, without pacing.
`SeededSimulationTest` fails without that change and passes with it; it has no test of its own.
