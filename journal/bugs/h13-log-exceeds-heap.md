# H13: the log exceeded the heap, at a start or during a catch-up

- **Found by** a review, and shown by the model testers of storage and replication (`storage/replay_out_of_memory`,
  `storage/follower_log_unbounded`, `replication/catch_up_out_of_memory`).
- **Causes.** A replay kept every entry on the heap, in one growing array per shard, and a checkpoint copied them twice more. Only write
  buffers stopped a follower, so cancelled votes grew its log without limit. A follower acknowledged entries faster than it applied them.
- **Rejected.** Capping the log at a share of the heap. Consecutive checkpoints would stall writes in turn, and logs that 0.2.0 wrote would still not open.
- **Fix.** A replay moves each shard's entries beyond its share out of the heap, where they stay readable until they are compacted. A checkpoint
  rewrites a long log in parts that wait outside the heap. A replay applies all parts or none, because the first can reset the log.
  A node stops acknowledging at three times the log size that starts a checkpoint. A follower whose backlog exceeds its share applies twice
  the bytes that it receives.
- **Tests.** `LogHeapTest` (replay and backlog) and `LogLimitTest` (stalled checkpoint) each fail without their fix. The three scripts passed once each.
- **Cost.** A new kind of log record. Replayed entries are copied twice more, and add their size to resident memory until they are applied.
  A follower that is far behind spends more of each iteration on applying.
- **Limit.** One log frame is still read into the heap, and 0.2.0 could write a shard's whole unapplied log as one.
