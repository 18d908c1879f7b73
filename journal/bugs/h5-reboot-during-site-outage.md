# H5: a reboot or suspension during a site outage stops shards

**Found by** a review of the guarantees, which state this limit. **Fixed** by [pinned quorums](../pinned-quorums.md) after a shutdown, and from 30 s into the outage.
The argument below overlooked that b can promise c in advance to commit nothing without it. It still holds for a fault before that promise.

**Reproduced** in the simulator. Site a is cut off, and a machine of site b loses power or is suspended for 5 s. A transaction on its shards does not
commit in the next 60 s. It commits once, when site a returns. A peer's clock jump was not simulated.

**Why the wait is needed.** In each row b and c have the same state and receive the same messages. Serving in the left execution therefore loses
the commits of the right one, in which only one site has lost state.

| harmless | with lost commits |
| --- | --- |
| a is cut off. b loses power, and boots 5 s later | The link between a and c fails. b loses power, and its disk and witness are copied. b boots while c is cut off, commits with a, and boots on the copy. Then a is cut off |
| a is cut off. b is suspended for 5 s | The same, with a memory snapshot in place of the copy |
| a is cut off. c's monotonic clock jumps by 5 s | b is saved, and c's process is paused for 5 s. b commits with a and is restored. Then a is cut off |

**Options that were examined.**

- c could vouch for b if it has run throughout, and b's log and disk epoch are as c last saw them. That holds in the right column too.
- b could record a clean shutdown. The copy has that record.
- A short absence could count as harmless. One round trip between a and b is enough for a commit, and a reboot takes longer.
- With five voters, three current ones could answer for the absent site. They are a quorum, so that shard serves already.

Only a counter that no restore rolls back, as in a TPM, would be evidence. `--trust-disk` is the operator's statement in its place.

**Tests.** `DegradedMajorityTest.commitsAfterRebootDuringSiteOutage` and `commitsAfterSuspensionDuringSiteOutage` are expected to fail.
Their controls restart or pause only the process, and pass.
