# A restore gave a table the settings of a later time

**Found by** `ArchiveModelTest`, on a busy machine

**Symptom.** A table was created before the chosen time and made pipelined after it, with no checkpoint in between. It was restored as pipelined.

**Cause.** An archive has the settings only at its checkpoints, and the command took an adjacent one's unless it had a time to live.

**Fix.** The map keeps the definition that each update has superseded, without duplicate keys, and the next checkpoint stores those. A time between two updates takes the definition that the later one superseded.
The first fix only refused such a time. That refusal remains once the map has evicted the definition, beyond 64 KiB: the map is written whole at each change, and an archiver can pause for a day, so no size suffices for every case. [Another fix](restore-guesses-tables-without-events.md) covers archives without events.

**Test.** `ArchiveTest.restoresTheSettingsBetweenTwoUpdates` and `PreviousDefinitionsTest` fail without the fix. `ArchiveModelTest` accepts no refusal. `PreviousDefinitionsTest` has an expected failure for the eviction.

**Cost.** Up to 64 KiB more in the map, before compression, once a continuous backup has run. It needs cluster version 5.
