# One ResetShards stopped healthy shards

**Found by.** Model testers of access control and of the operator's tools: `access/first_key_resets_shards`, and the same request
with a valid key.

**Symptom.** All data shards stopped, and the status advised emptying the only good disks.

**Cause.** A node applied any order, and its peers became obsolete when they met the new generation.

**Fix.** `ResetCheck`: the source asks every member and desired voter. It refuses unless a majority is incomplete, obsolete or
removed from the cluster, its own log is the longest, and the generation is new. Replies expire after 5 s, and only a repeated
request applies the order. Any other replica erases itself only after the source has confirmed the generation. The status advises
keeping an obsolete directory. The script passes.

**Test.** `LostDisksTest.refusesToResetAShardWhoseMajorityIsIntact` and `refusesToResetFromAShorterLog`.

**Cost.** Each phase of `cluster recover` takes at least one more poll of 0.5 s.
