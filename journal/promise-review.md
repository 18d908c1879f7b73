# The documents against the brief

A review listed where the documents of 0.2.0 promised less than the brief, or contradicted each other.

## Less than the brief

| subject | result |
| --- | --- |
| `cluster recover`, `--trust-disk` and undetectable faults lose commits | L2, L3 and L12. The README lists the cases that remain |
| A slewed clock shortens the token window | Fixed (L4) |
| Several pages, or a batch with `UnprocessedKeys`, show part of a transaction | Kept. Each response is one read, and is atomic. A continuation has only a key, so it is identical to a new read that starts there, which must be current |
| A resend can be throttled | Kept. A leader answers a resend before any new write, but a gateway that reads every body under any load stops committing ([measurements](load-control.md)). A throttled resend applies nothing, and its token keeps its outcome |
| "Overlapping" means pending at the same time | Kept. Of two calls that overlap only at their clients, the second reaches the store after the first has finished, so it is identical to a later call |
| Pipelined tables let both writers commit, and evaluate uncommitted writes | Kept. That mode is chosen per table, and no result is reported before the write that it saw has committed |
| A revoked token has no failing reason | Kept. No item lost a conflict; the client cancelled the token |
| An isolated site refuses only after detection | Kept. It confirms nothing before that either. A request that was forwarded just before the cut cannot be recalled |
| A vote on a hot item can take a round trip more | Kept. The item is prepared last, after a fixed delay that no other transaction's outcome can extend |
| No guarantee of progress on exclusive hot items, of a rate, or of a recovery time; at most 150 servers measured | Unchanged. These are limits of speed, stated in the README and docs/operators/scale.md |

## Contradictions

The system changed for four: `admin` keys read no items (X1), a load balancer's certificate is no peer's (X6), no wall clock shortens a
restore's wait for Wold's tokens (L8), and a proxy's resend with an invocation id applies once (L6). `CancelTransaction` now renews
its ten minutes (L10).

In the other cases the code was right, and the less exact page now agrees with it: the faults that lose commits, failover and suspicion times, round
trips per commit, a reboot during a site outage, the limits on unsigned endpoints and their name, full disks, 503, when to change a token,
`Declined`, the retry hint, the reads that delay a pipelined write, the page size, and the ledger's share on small nodes.

## The release archive

It had 21 broken links, to the journal and to the server's source. It now contains both, and CI checks every link in it.
