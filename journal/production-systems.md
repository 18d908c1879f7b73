# What production systems do, and what follows

Read before the design, from documentation, design notes and issue threads; for many pages only an excerpt was available,
and the DynamoDB papers were known through summaries. **R** is one sequential replicated write, 40 to 80 ms between our
sites. Counts of R are derived, not published.

## Commit and recovery

| system | to the reply | item locked | after a coordinator crash |
| --- | --- | --- | --- |
| DynamoDB | 4 R, within one region (partly unverified) | 3 R; other writers are rejected | A scanner reassigns stale ledger entries; a resend starts recovery [after 5 s](https://docs.aws.amazon.com/AWSJavaSDK/latest/javadoc/com/amazonaws/services/dynamodbv2/model/TransactionInProgressException.html) |
| CockroachDB | [1 R](https://github.com/cockroachdb/cockroach/blob/master/docs/RFCS/20180324_parallel_commit.md): the record replicates together with the writes | 2 R; others queue | After 5 s a blocked writer probes each write, and fences an absent one before it aborts |
| TiKV async commit | [1 R](https://tikv.github.io/sig-transaction/design/async-commit/project-summary.html), plus timestamp requests | 2 R | Another writer checks the keys listed in the expired primary lock |
| Paxos Commit | 1 R: [each vote is its own consensus](https://www.microsoft.com/en-us/research/publication/consensus-on-transaction-commit/) | until the votes are learned | A missing vote is forced to "no" (unverified) |
| FoundationDB | 1 R, plus a read version | no locks | The write pipeline is replaced; commits in flight end as unknown |
| TigerBeetle | 1 R per batch | no locks, no shards | No two-phase commit |

DynamoDB's design is the closest, but three R of locking caps a counter at 8.3 commits/s here, below the required 10. So
Wold takes the ledger and the no-wait marks from it, and the single round trip from parallel commit. The coordinator is
a replicated shard, so recovery starts with an election and not after 5 s. See [leader-site.md](leader-site.md).

DynamoDB itself [refuses transactions](https://docs.aws.amazon.com/amazondynamodb/latest/developerguide/V2globaltables_HowItWorks.html)
under multi-region strong consistency, and Alternator [has none](https://github.com/scylladb/scylladb/issues/5064).

## Tokens

| system | kept for | resend after a failure |
| --- | --- | --- |
| DynamoDB | 10 minutes from completion | believed to run again (unverified) |
| TigerBeetle | ever | [stays failed](https://github.com/tigerbeetle/tigerbeetle/blob/main/docs/reference/requests/create_transfers.md); before 0.16.4 a declined transfer could succeed on a resend |
| Stripe | [24 hours or more](https://docs.stripe.com/idempotency) | version 1 replays any stored result |
| FoundationDB (experimental) | until acknowledged, or a day | only commits are stored; the client fences the old attempt first |

Wold stores cancellations too, as TigerBeetle came to. In [FoundationDB's test](https://github.com/apple/foundationdb/blob/main/design/idempotency_ids.md)
one row per id cost 30% of throughput and packed ids 1%, so the ledger is not a row per token.

## Their bugs, our rules

| failure | rule here |
| --- | --- |
| A stale leaseholder's cleanup did nothing, the record was collected, and [part of a commit was lost](https://github.com/cockroachdb/docs/blob/main/src/current/advisories/a131639.md) | No leases. `Finalize` is acknowledged only when its own entry has committed |
| A lost reply [reported "failed" for a commit](https://github.com/cockroachdb/cockroach/issues/103817), found four years after a model-checked release | A timeout is never a cancellation |
| An earlier attempt's write [counted as a vote for the next](https://github.com/cockroachdb/cockroach/pull/46596) | Attempts and votes have ids; nothing matches by token |
| A retryable write [ran twice after a rollback](https://jira.mongodb.org/browse/SERVER-55305) | The record of a write is in the same log entry as the write |
| 10,000 abandoned locks took [171 s](https://github.com/cockroachdb/cockroach/pull/49218) to clear one by one | Recovery works in batches |
| A wiped replica [can elect a leader that lacks a committed entry](https://github.com/databendlabs/openraft/blob/main/openraft/src/docs/faq/07-troubleshooting/04-wipe-node-data.md). A disk id detects an empty disk but not an old image | A marker outside the disk; a replica in doubt catches up before its vote counts |
| Retries [keep an overload alive](https://www.usenix.org/conference/osdi22/presentation/huang-lexiang) after its cause has gone | Excess load is refused before any durable work |

## Published figures

None covers multi-item transactions with tokens over such a WAN, so none is a baseline; [peers/](peers/) has our own
measurements. For scale: FoundationDB reports [20,000 writes/s per core](https://github.com/apple/foundationdb/blob/main/documentation/sphinx/source/performance.rst)
in one site, and multi-region Spanner [2,700 writes/s per node](https://docs.cloud.google.com/spanner/docs/performance?hl=en).
CockroachDB documents [a few seconds](https://github.com/cockroachdb/docs/blob/main/src/current/v25.4/architecture/replication-layer.md)
to replace a dead leader, and TiKV's election timeout is 10 s, against our clients' 1 s.
