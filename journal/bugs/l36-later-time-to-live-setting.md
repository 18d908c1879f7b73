# L36: a backup had a later expiry setting

**Found by.** A model tester of the operator's tools: `operator/backup_has_later_ttl_setting`.

**Symptom.** The backup had old deadlines and the new setting, so all 50 restored items expired.

**Cause.** The catalog is not in the snapshot, and the merge took the settings that worker 0 read at its start.

**Fix.** They come from a worker that read them both before and after the snapshot's creation. If the time to live differs between
the two, the backup fails. It also fails if the table's `SettingsVersion` differs, which counts the changes of all settings, so it notices one that changes back.

**Test.** `BackupValidityTest.omitsATimeToLiveThatWasEnabledBetweenTwoWorkers` and `failsIfATimeToLiveMayBeNewerThanTheSnapshot`.
`failsIfASettingChangesAndChangesBackAroundTheSnapshot` fails without the version.

**Cost.** That rare failure of a backup.
