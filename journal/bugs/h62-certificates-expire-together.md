# H62: after hosts were replaced site by site, all certificates expired on one day

**Found by** a model tester of the operator's tools (`operator/replaced_hosts_expire_together`).

**Cause.** A site's offset was its index in the list of the remaining nodes, which rotates with each removal.

**Fix.** The index is that of the sorted site names.

**Test.** `TlsCheckTest.staggersExpiryAfterARemovalHasReorderedTheSites` fails without the fix. The script passes.

**Cost.** None.
