# L39: a transient device error discarded intact data

- **Found by** a model tester (operator's tools), with `operator/transient_eio_quarantines_data`.
- **Symptom.** A node that restarted while its syncs returned EIO moved its state to `damaged/`. After the loss of one other disk, 50 confirmed items were gone.
- **Cause.** `RecoveredDisk.isDamage` counted every device error as damage. Likewise, one EIO in a read counted as damage, and a second quarantine deleted the first copy.
- **Fix.** A device error fails the start and keeps the data. `ReadRetrier` counts a read error as damage only after 30 attempts, one second apart,
  while a probe file can be written, synced and read. Each quarantine gets a directory of its own.
- **Tests**, each seen failing: `DiskFaultTest.keepsDataIfSyncsFailDuringStart`, `FileDiskTest.keepsEveryQuarantinedState`, `ReadRetrierTest` (with the retries disabled).
- **Cost.** A node whose device keeps failing does not start until its disk is replaced. A bad block stops the node 30 s later than before; its leaders move meanwhile.
- **Limit.** A fault that affects only some files' reads for over 30 s cannot be told from a bad block.
