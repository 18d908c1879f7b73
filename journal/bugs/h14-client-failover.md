# H14: no failover or retry where it was promised

**Found by** a model tester of the clients: `clients/short_deadline_no_failover`, `clients/transaction_command_stalls`,
`clients/java_example_no_failover`, `clients/example_crashes_on_conflict`.

| how it showed | cause | fix |
| --- | --- | --- |
| Every call was `Unresolved` with a deadline below the request timeout | Only a request with the whole timeout marked its node | A request gets at most half of the deadline, or 400 ms. A timeout of over half of the deadline marks the whole site |
| `transaction cancel` took minutes | Each of its calls began at the silent node | `AdminClient` starts after the node that last failed, in every command |
| The Java example failed without its first node | Its set-up used only that node | The set-up rotates over the sites |
| Every example crashed beside a pending purchase | The plain write that opens the account was not retried | Every step is retried, and the outcome is printed before the balance is read |

**Tests.** Two failover cases of `WoldClientTest`, `AdminClientFailoverTest` and all cases of `ExamplesClusterTest` fail on the old code.
`./wold test` now installs what the four examples need.

**Cost.** A request that takes over half of the deadline is resent at another node. `ExamplesClusterTest` takes 100 s on three cores.

**Rerun.** The scripts pass.

The model tester of this fix found that calls with a 250 ms deadline all went to a paused site once every site had timed out. A first request
now takes the node whose failure is oldest (`EndpointsTest`).

**A later review** found that a call which had skipped an avoided site tried the second site twice. It now continues after the site that failed
(`WoldClientTest.leavesTheSecondSiteAfterOneFailureWhileTheFirstIsAvoided`).
