# The commit protocol, and what its first draft got wrong

[docs/contributors/protocol.md](../docs/contributors/protocol.md) has the rules. This entry says how they were chosen.

## Problem

A replicated write costs one WAN round trip, R, of 40 ms or more. Two-phase commit with a durable ledger, done step by
step, takes 3 R and holds its marks for 2 R. A hot counter then misses its 10 purchases/s ([leader-site.md](leader-site.md)).

| form | to the reply | marks held | hot purchases within 1 s (simulated, with retry slots) |
| --- | --- | --- | --- |
| sequential: `Begin`, votes, `Decision` | 3 R | 2 R | 98.2% |
| parallel: `Begin` and votes together, `Decision` afterwards | 1 R | 1 R | 100%, p99 378 ms |
| parallel, and the client's site infers the commit | 1 R, from a remote site too | 1 R | 100%, p99 256 ms |

We chose the last. Its outcome is implicit in several logs before any one log records it, and that is where
[production systems had their bugs](production-systems.md). So the rules were written as
[executable models](protocol-models.md) before any server code, each rule with a switch that disables it.

## Flaws of the first draft

The draft omitted these rules or left them ambiguous. Each failure is from the model's counterexample.

| failure | rule added |
| --- | --- |
| A repeated message for an attempt that was already released cleared the mark of the next attempt, which had been reported committed | A vote is resolved once |
| A deposed participant had never seen the vote, so it acknowledged `Finalize` at once. `End` followed, and the real leader's vote was released as an orphan: half a transaction | `Finalize` is acknowledged only after its own entry commits |
| A ledger entry expired while a participant still held its vote, which then looked like an orphan | Expiry only after `End` |
| A new coordinator timed out and released an attempt for which the old one had sent a notice of a commit | Only the term of `Begin` may release early |
| A coordinator voided an attempt and then sent a notice of its votes. The client saw "cancelled" for a token that could run again | No notice after `Decision` |
| A deposed participant released a mark in its tail, and a waiting read returned the value from before a reported commit. The shortest trace found has 24 steps | A read waits for the whole tail, the resolving entry included |
| One shard finished both passes of a read before another began its first, and a transaction committed in between | The second pass starts after every reply of the first |

The replica model added nine more rules. Without a new disk identity after a restore, two leaders shared a term. Committed
entries were lost without nonces on vote and term requests, when a recovering replica inferred commits, and when it asked
only the voters that it knew of. Four rules were needed for progress, such as letting a cluster start when every
replica is recovering.

## Later changes

- **Revocation.** `CancelTransaction` is one ledger record. Replying or replaying before it commits, revoking a running
  attempt, and beginning after a revocation each fail within 120 schedules.
- **A first pass over tail values.** The first pass of a multi-shard read no longer waits for a commit or confirms a term,
  which saves a round trip. The second pass must then be in the same term: without that rule, a five-step trace returns a
  value that never committed.

## Evidence and its limits

With all rules, 3,000,000 random schedules and 42,141,316 exhaustively searched states have no violation. Disabling one of 32 of
the 35 transaction rules causes one. The other three may be unnecessary for safety.

Random search is weak evidence by itself. One read defect first appears at seed 185,570, and 2,000,000 replica schedules
missed two defects that scripted scenarios show. The two models are not composed, and neither has snapshots, clocks or
several items per shard.
