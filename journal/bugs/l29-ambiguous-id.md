# L29: describe and cancel answered for another transaction

**Found by** a model tester of the clients: `clients/key_hides_token`, `clients/cancel_misses_key`, `clients/cancel_misses_example_order`.

| how it showed | cause | fix |
| --- | --- | --- |
| `COMMITTED` for a refund whose token equals a paid key | The first matching key ended the search | Every meaning of the id is looked up. Two outcomes are an error, and for `cancel` so is a commit beside any other meaning. `--token` selects the token |
| A cancelled order was charged by an example, or by a client that names its table by ARN | They derived other tokens than the command revoked | `cancel` inserts the idempotency item (L27) |
| A non-ASCII key was missed under `LC_ALL=C` | The JVM replaced its bytes | `wold` runs the command in a UTF-8 locale, and an id with U+FFFD is refused |

**Tests.** Four cases of `TransactionCommandClusterTest` fail on the old code. `ExamplesClusterTest` cancels an order of each example.
Only the script covers the locale in `wold`.

**Cost.** `cancel` of a committed id of up to 36 characters needs `--token` or `--idempotency-table` if an idempotency table exists.
Without either, it leaves a permanent item in every idempotency table.

**Rerun.** The scripts pass.

The model tester of this fix found that `./wold java` under `LC_ALL=C` replaced the non-ASCII bytes of an order id, so that the Java example
used another key than `cancel`. The launcher now sets a UTF-8 locale there too (`LauncherTest`), and the example refuses a replaced character.

The model tester of the clients later noticed that an id such as `-hX3k` was read as `-h`, so `cancel` printed its help and exited with 0.
Short options are no longer clustered (`TransactionCommandClusterTest.failsForIdThatStartsLikeTheHelpOption`).

**Invalid UTF-8 in the other examples,** found by a model tester of the clients (`example_order_ids_collide`). jq and Node.js replace invalid bytes with U+FFFD,
so two order ids shared one key, and the second order was reported as committed without a debit. The CLI and JavaScript examples now refuse an id with U+FFFD,
even a validly encoded one (`ExamplesClusterTest.refusesOrderIdThatIsNotUtf8`). The tester's script was not kept. A new one shows the bug on the old code only.
