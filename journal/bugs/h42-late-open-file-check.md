# H42: a refused start had already upgraded the data directory

**Found by** a review of the fix of [H29](h29-descriptors-directories-library.md).

**Symptom.** With an open-file limit of 1,024 the node exited, but only after it had written data format 3, which earlier releases refuse.

**Cause.** The limit was checked when the gateways were created, after the storage had been opened.

**Fix.** `NodeFactory.openNode` checks it first. A port that is in use and an edited secret are still reported only after the directory is open.

**Test.** `DescriptorLimitTest.checksTheLimitBeforeOpeningTheDataDirectory` starts a node process. It was seen failing without the fix.

**Cost.** None; the same check runs earlier.
