# A node with a duplicate id voted

**Found by.** A model tester of replication, on real processes: `replication/duplicate_id_votes`.

**Symptom.** A node of site a with the id of b1 had its join refused, took over b1's connections and voted. Isolated site a
confirmed writes that were then lost.

**Cause.** Only the join compared names and sites. The handshake compared numeric ids.

**Fix.** Both ends compare the name and site of both handshakes with their cluster map, before the address is recorded and again
at each frame, since a map can learn the owner later. The refused node gets the reason. This also covers an edited `site`. Two
processes with one name and id are kept out of one quorum by the disk epochs of L20. The script passes.

**Test.** `NodeIdentityClusterTest.refusesAPeerWithTheIdOfAnotherMember`.

**Cost.** Two map lookups per frame; not measured. `/ready` of the refused node says "not a member", and only its log has the
conflict.
