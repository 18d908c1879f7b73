# `cluster restart` stopped a node whose lowered memory could not replay its log

**Found by** a model tester of the manual.

**Symptom.** Under 12 MB/s of writes, `memory_mib` was lowered from 3,072 to 512. The restart stopped a node, which then refused to start.

**Cause.** A start refuses a log that its smaller heap cannot replay, and `RestartCheck` lacked that rule.

**Fix.** If the replay limit falls, the node refuses the restart unless its log fits after 22 s more at its recent growth, which is the longest stop, or at the size at which a checkpoint would end.

**Failed attempt.** Without that second bound, the script's control, which lowers the memory to 3,000 MiB, was refused too.

**Test.** `RestartCheckTest`, and `DiskFaultTest` for the two measurements. Only the script covers the call between them.

**Cost.** Under load, a restart that would have stopped sooner is refused too. A sudden rise of the write rate during the stop can still exceed the estimate.

**Script.** `restart_accepts_lowered_memory`
