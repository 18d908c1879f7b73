# After a lost response, key add left its key active

**Found by** a model tester who compared the releases (`key_add_leaves_key_active`). The common replay of table and key changes caused it.

**Symptom.** The resend of a `CreateAccessKey` with an id got status 500 for ever, so the command no longer revoked the key whose secret was lost.

**Cause.** The replay gave every applied creation status 500, although the manual promises `ResourceInUseException` for a chosen id.

**Fix.** It gives that error while the key exists.

**Test.** `ChangeReplayTest.neitherRefusesAnAppliedCallNorConfirmsItWithAnotherTarget` had asserted the status 500, and now expects the error.

**Cost.** None.
