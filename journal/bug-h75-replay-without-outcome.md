# H75: a replayed token got no outcome for 60 s

**Found by** the simulator, with seed 2,624,888 on commit cc61de9, one of 30,000. **Open.** No fix was attempted.

**Symptom.** After all faults had ended, each resend of one token had an unknown result, although no replica was waiting. The cause is unknown, and no test shows it.
