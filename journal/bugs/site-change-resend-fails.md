# Every resend of a successful `UpdateSite` got status 500

**Found by** a model tester of the core (`site_change_resend_fails`), in a recorded history.

**Symptom.** After a lost response, each resend was told that its target had changed. Nothing applied twice.

**Cause.** A resend gets the first outcome if it would leave the map equal. `updateSite` always built a new `Topology`, which is compared by identity.

**Fix.** It returns the same map if the site has those values, as the other changes of the members do.

**Test.** `MembershipChangesTest` failed before.

**Cost.** None.
