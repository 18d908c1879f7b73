# H7: an iteration's work had no bound

- **Found by** a review, and shown by the model testers of stress (`stress/request_burst_watchdog_exit`,
  `stress/h7_control_character_reads`) and of clients (a burst of gzip bodies).
- **Cause.** An iteration parsed all ready requests and ran all queued tasks, so the watchdog ended a busy node. A large response was encoded at once.
- **Fix.** Input is [scheduled by time](h6-unsigned-requests-end-node.md), which covers decompression and sorting. Tasks get 200 ms per iteration.
  Large responses are generated as the client takes them (H20).
- **Test.** `InputBudgetTest`. `LoopThreadTest` has the bound on tasks.
- **First attempt.** That left `stress/h7_control_character_reads` failing, because one task still generated a whole response for its length and
  checksum. `ResponseMeasurer` now does so for 10 ms per iteration, and throttles a read that has waited for 200 ms of that work.
  The tests are `ResponseMeasurerTest` and `ExpandingResponseTest.boundsJsonGeneratedInOneTask`.
- **Cost.** One clock reading per task.
