# H6: unsigned HTTP/2 requests ended a node

- **Found by** the model tester of stress (`stress/h6_unsigned_headers_watchdog_exit`).
- **Cause.** Joining a repeated header took quadratic time, and an iteration decoded up to 1 MB from every ready connection.
- **Fix.** Repeated values are joined once, when the header is read. `InputScheduler` gives an iteration 50 ms for new input. A connection with
  more stops reading, keeps its arrival stamp, and takes turns of 1 ms with the others.
- **Failed attempt.** A check per call of the HTTP/2 decoder changed nothing, because Netty's reader decodes all its input. It now gets one frame at a time.
- **Test.** `InputBudgetTest` fails without the scheduler. The script passes.
- **Cost.** One clock reading per request or frame.
