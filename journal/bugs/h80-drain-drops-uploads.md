# H80: SIGTERM dropped requests that were still being uploaded

**Found by** a model's review, and confirmed on a real cluster.

**Symptom.** A `PutItem` whose upload began before SIGTERM and took 3 s ended in a broken pipe. The node exited 0.7 s after the signal.

**Cause.** The drain counted only complete requests. An upload that ended during the drain was refused as a new request.

**Fix.** Within its 5 s, the drain waits for every connection with an open request, and refuses only the requests whose headers arrive after it began.

**Test.** `Http1Test.servesRequestWhoseUploadBeganBeforeDraining`, `Http1Test.countsIncompleteRequestAsUnfinishedWork` and
`Http2Test.drainsOnlyAfterServingAnIncompleteRequest` fail without the fix. On the real cluster, the same upload gets status 200.
They replace `drainsDespiteAnIncompleteRequest`, which asserted the old behavior. H78's HTTP/2 test now acknowledges its input with a `PING` frame instead of an incomplete request.

**Cost.** A stalled upload delays the exit by up to 5 s.
