# The fault runner took a scan page with a synthetic end key for the last page

`CheckCommandTest` reported a cycle on a saturated machine. A `Scan` had taken 776 ms, returned two rows of the partition in which it started, and was recorded as
showing the absence of all 100 further keys of its table, of which one had been committed.

**Cause, inferred from the history, which lacks the response's body.** A page that runs out of time [ends with a key that is no item's](../../docs/contributors/reads.md). `Replies.decodePage` stopped only at a known key that
equals `LastEvaluatedKey`, and so read to the end of the table. The recorded page has exactly that shape.

**Fix.** A scan page covers the known keys up to its `LastEvaluatedKey` in scan order. `RepliesTest` covers it.
