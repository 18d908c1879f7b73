# The network's contract permitted duplicates that the protocol excludes

**Found by** reading. A refusal and a write without a request id need at-most-once delivery, but `Network` and `Outbox` permitted duplicates.

**Cause.** The real transport never had any: it resends nothing above TCP, and its stripes deliver each sequence number once. The simulator duplicated every kind of message in 60% of its seeds.
Those seeds therefore sent no write without an id, and counted a refusal after any duplicate as an unknown outcome, which could have hidden a refused write that applied.

**Fix.** Both interfaces promise at most one delivery. The simulator copies only the messages that a sender may resend, and the three exemptions are gone.

**Rejected.** Deduplicating calls at the leader needs state for every gateway, and protects against nothing that TCP does.
