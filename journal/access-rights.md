# Rights of access keys

[security.md](../docs/operators/security.md#access-keys) has the rules. Nothing here was benchmarked: a purchase adds a few bit tests, and one set look-up per action for a key with tables.

## Where rights are checked

| check | place | why there |
| --- | --- | --- |
| operation | `Api.execute` | An `ApiOperation` cannot be constructed without its rights |
| table | `Tables` | Parsed requests, ARNs and matched patterns all pass it, and it throws outside a call's preparation. `ReadSnapshot` has its own parser, and checks the name that it reads |
| action, return values | `WriteRights` | The compiled program is the same after a parse and a match, and a token's payload digest covers it, so a replay needs the rights of the original |

A denial has its own exception type. A transaction catches `ApiException` for a missing table and then looks up its token, which would have replayed another key's cancellation with its item.

Two reports also held users' data: the cancellation reasons of `DescribeTransaction`, and the contended keys of `DescribeNode`. Both are now redacted by the caller's rights.

A key has one set of rights and one set of tables. Rights per table, and IAM's policy language, were not built.

## Time of last use

| option | result |
| --- | --- |
| In each node's memory, collected by `key list` | Rejected: after a restart, a key in use would appear unused |
| In the cluster map, at a coarse resolution | Chosen. Each loop has its own threshold from 30 to 60 minutes, so one loop updates a busy key and the others see that. The leader ignores updates within 30 minutes |

A key's record therefore changes while requests are in flight, and checks for revocation compare only its id and secret.

## The first secret on hosts

SigV4 verification needs the secret, so a hash cannot replace it.

| option | result |
| --- | --- |
| A one-time key that `cluster found` replaces | Rejected: it has all rights until then, and founding gains steps that can be interrupted |
| Encrypted under the master key, and required at each start | Rejected: a rotation would have to rewrite `cluster.toml` on every host, and an omission would stop nodes at their next start |
| Encrypted under the master key, and needed only for founding | Chosen. A node that cannot decrypt it accepts that key only from a stored or received cluster map |
