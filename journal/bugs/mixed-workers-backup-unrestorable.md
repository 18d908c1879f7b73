# A backup with workers of two releases was complete, but could not be restored

**Found by** a model tester of the fixes (`mixed_workers_backup_unrestorable`).

**Symptom.** With a key, a worker of 0.4.0 that finished last reported the backup as complete, and `restore` refused it as unsigned.
A last worker of this release without a key likewise completed an encrypted part of 0.4.0, which neither release restored.

**Cause.** 0.4.0 ignores a part's key id and signature, and writes neither. Its manifests are unsigned, although this release's data files demand a signature.

**Fix.** This release prefixes the part's `cutDigest`, which 0.4.0 compares, with the worker's index. Whichever worker finishes last refuses the other release's part.

**Failed attempt.** With one prefix for all workers, the command of 0.4.0 still completed a copy of their directories. A model tester of that fix showed it (`old_command_completes_new_parts`).
This release also still completed parts that were all of 0.4.0, although only one was encrypted (`new_command_completes_mixed_old_parts`). It now completes none of 0.4.0.

**Test.** `BackupValidityTest.failsIfAnotherWorkerRanThePreviousRelease` and `completesNoPartsOfThePreviousRelease` failed before. `writesPartsThatThePreviousReleaseRefuses` checks the prefixes.

**Cost.** Workers of two releases no longer complete a plaintext backup either.
