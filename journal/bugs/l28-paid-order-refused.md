# L28: a paid order was reported as reused, invalid or declined

**Found by** a model tester of the clients: `clients/paid_key_refused`, `clients/truncated_reply_throws`, `clients/example_declines_paid_order`.

| how it showed | cause | fix |
| --- | --- | --- |
| `KeyReused` after another purchase had tried the key | That purchase owned the expired token 0, and a payload mismatch was final | Tokens are random, and only the idempotency item gives `KeyReused` |
| An exception with status 400 | The SDK reports a truncated error body as a service error without a code | Such an error, a cancellation without reasons, a request timeout and an unchecked I/O error are resent |
| "declined" from two examples | They read a `ThrottlingError` reason as a decline | All examples retry that reason, ask for no returned item, and read the payment row before any answer but a commit |

**Elsewhere.** The Java client also reads the item before it throws a validation error or a missing table, since an earlier call may have committed.

**Tests.** `KeyOutcomeTest`, `WoldClientTest.reportsAPaidKeyWhoseRequestHasBecomeInvalid` and `ExamplesClusterTest` fail on the old code.
The old examples fail the last one at its first fault, a conflict during their set-up.

**Cost.** One read before a permanent error, and one in each repeated run of an example.

**Rerun.** The scripts pass. `clients/paid_key_refused` shared its cluster with the scripts of L27.
