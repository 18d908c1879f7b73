# H12: a key with many conflicts could not be resolved

**Found by** the manual's own limits, and shown by a model tester of the clients: `clients/known_h12_long_conflict_chain`,
`clients/example_stays_unresolved`.

**How it showed.** On an idle cluster, each new process got `Unresolved` for a key with 90 conflicts, and the examples for one with 20.

**Cause.** Every call started at token 0 and replayed each recorded conflict, which used up its deadline or its 20 tokens.

**Fix.** Tokens are random (L27), so a call replays nothing.

**Test.** `WoldClientTest.resolvesAKeyWithOneRequestAfterManyConflicts` fails on the old client. Only the script gives the examples 20 conflicts.

**Cost.** That of L27.

**Rerun.** The scripts pass.
