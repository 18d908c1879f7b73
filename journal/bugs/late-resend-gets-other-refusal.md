# A late resend of a refused table change got another error

**Found by** a randomized check of resends, on real processes.

**Symptom.** A change got `ValidationException`, and its resend after the table's deletion `ResourceNotFoundException`. Nothing was applied, but the manual promises the first outcome or status 500.

**Cause.** The map recorded that a gateway had refused the call, but not with which error, so each attempt computed its own.

**Fix.** From cluster version 5, `RecordCall` has a code of the error's type. An attempt with another error gets status 500, or the metadata leader's own refusal if that was the first outcome. The first version also gave status 500 for ever after such a refusal, and after one from before `finalize`; seeds 32004808 and 32012050 found that.

Two testers of the fix then got other errors for a refused change of a stream, because the gateway derived the error from the recorded status and the current state. A change of a table that was being created had the same fault. From version 5, the leader's status alone determines the error: `IN_TRANSITION` and `STREAM_UNCHANGED` replace the ambiguous uses of `ALREADY_EXISTS` and `NOT_FOUND`. A change of a stream that was refused before `finalize` gets status 500 after it.

**Test.** `ChangeReplayTest.givesNoOtherRefusalToAnotherAttemptOfARefusedCall`, and its tests `repeats...`.
The first fails without the error's code, and those of the stream and of the table's creation without the two statuses.

**Cost.** None.
