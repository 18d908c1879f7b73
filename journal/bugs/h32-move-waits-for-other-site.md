# H32: with five replicas, `remove-node` waited for another site

- **Found by** the model tester of the operator's tools.
- **Symptom.** The removal of a node of site c did not end while a new node of site b was down.
- **Cause.** The leader exchanged c's new replica for b's old one, so c's old one could leave only for b's new one.
- **Fix.** A learner replaces a voter of its own site if it can.
- **Test.** `MembershipTest.finishesAMoveWhileTheTargetOfAnotherSiteIsDown` fails without it.
- **Cost.** None.
