# H24: deleted tables stalled checkpoints, and deleted rows stalled reads

**Found by** model testers (storage, leads).

| script | cause | fix |
| --- | --- | --- |
| `storage/deleted_tables_stall_checkpoint`: no write for a minute after each start | The checkpoint read one block for each deleted table, shard and file | `EngineReader.deleteRanges` visits the sorted ranges in one pass over each file, and skips all that lie before its next key |
| `leads/deleted_rows_block_reads`: polls of an empty queue occupied every read thread | Each scan visited every deletion again | A scan records each run of 1,024 or more deletions in the partition's immutable version, and later scans skip it |

**Test**, seen failing: `DeletedRowsTest`.

**Cost.** Up to 256 key ranges on the heap for each partition. The first scans after a partition's files change read the run again, and
deletions that are still in the write buffers are visited until the next checkpoint.
