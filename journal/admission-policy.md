# One class decides every refusal

**Problem.** After [load control](load-control.md) replaced the adaptive limits, fixed limits still compared and refused in over a dozen
classes, from `HttpMemory` to `TailTokens`. Most answered "the cluster is overloaded", so neither a reader of the code nor an operator
could tell which limit had refused.

**Decision.** `AdmissionPolicy` has one `check` method for each limit. It takes measurements and returns a `Refusal`, which it counts.
The reason travels in the leader's reply (one more byte, only in refusals), and selects the message, the retry hint and the metric label.

The alternative was a policy that pulls its measurements through interfaces. It needs an interface for each higher layer, and hides
from the caller what a check depends on. It was not built.

| limit | verdict |
| --- | --- |
| 30,000 undecided attempts per loop | Deleted. The window bounds started writes, and the write budget bounds postponed ones |
| 30,000 messages held during elections | Deleted. They are charged to the write budget, and held for at most 200 ms |
| 64 queued status requests | Deleted. Each gateway loop already bounds the requests that wait for a page |
| 16,384 requests in flight per gateway loop | Kept. Unreachable leaders report no level, and the HTTP budget does not cover the router's state |

The warm-up and the simulator had used a small limit on attempts to cause refusals. The warm-up's congestion now outlasts the
queue's timeout, and the same tenth of the simulator's seeds gets the smallest write budget.
