# H29: exhausted descriptors, unsynced directories and a leaked library

**Found by** model testers (storage, leads, review).

| script | cause | fix | test |
| --- | --- | --- | --- |
| `storage/connections_exhaust_descriptors` | Clients left 512 descriptors, and sorted files can need 6,144 | Clients leave 8,192, or three quarters of a smaller limit. A node refuses a limit below 4,096 | `DescriptorLimitTest` |
| `leads/created_directories_not_synced` | Only the last two levels were synced | `Directories.createDirectories` syncs each new directory's parent | `FileDiskTest.syncsTheParentOfEachCreatedDirectory` |
| `review/restart_leaks_native_library` | lz4-java relies on `deleteOnExit`, which a halt skips | `Lz4Library` deletes the files after loading them | `ProcessExitTest.leavesNoExtractedLibrary` |

Each test was seen failing with its fix disabled. The first script assumes that the node keeps 3,584 connections, so a copy that tolerates
closed surplus connections was run.

**Cost.** Fewer client connections below a limit of 65,536. At a limit of 4,096 the storage has descriptors for about 80 files per partition;
compaction runs 4,096 times its base rate by then.
