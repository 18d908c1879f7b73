# One slow node

## Problem

A slow node should delay only the transactions that need it. In the simulator, one of four leaders at a tenth of its speed left 3% of *all* transactions on time.
There were two causes.

- **It closed every coordinator's window.** Attempts that waited for its votes counted as unfinished until their timeout of 700 ms. The healthy leaders' queues then filled, their admission
  levels fell to 0.27, and gateways refused everything.
- **It stayed an entry node.** A quarter of the other sites' messages pass through each of four nodes, and only a suspected one was skipped.

## Design

- An attempt leaves the window after 250 ms if its `Begin` has committed. So the window covers the loop's own followers and links, and a slow participant reports its own level.
- An entry node whose round trips are over 100 ms late is replaced by one with at most a quarter of that delay.

## Each change

`OpenLoad` with four nodes per site, 12,000 transactions/s of two items, one seed. The cells are the fifth second of the fault: the percent on time of the transactions whose
gateway, first token and items avoid the slow node, and the refusals of such requests.

| the slow leader | before | entry nodes only | window only | both |
| --- | --- | --- | --- | --- |
| Has a fifth of its speed | 99.6, 0 | 99.4, 0 | 99.6, 0 | 99.4, 0 |
| Has a tenth of its speed | 12.0, 21,809 | 8.4, 25,183 | 56.2, 0 | 70.7, 4 |
| Stalls for 400 ms of every 500 | 36.4, 14,926 | 99.5, 0 | 78.7, 0 | 99.1, 0 |
| Stalls for 300 ms of every 400 | | | 98.4, 0 | 98.3, 0 |
| Stalls for 600 ms of every 700 | | | 83.2, 620 | 100, 0 |
| Stalls for 900 ms of every 1,000 | | | 61.2, 1,076 | 100, 0 |

The last three rows are from a later commit, on which "window only" had 94.4% in the third row. So single cells vary, and only the large differences count. Leaving the window after 100 ms gave the same figures as 250 ms.

## Rejected on paper

- **A window for each participant node** would also protect the slow node. But it needs its own burst credit for a failover's backlog, and a counter update for each participant of each attempt.
- **Levels reported to coordinators** would reach no more senders in a large cluster, where one loop calls a given node less than once a second.

## Limits

- **A node at a tenth of its speed still makes up to 30% of the unrelated transactions late** until it has shed its leaders, which took 4 to 5 s. Its iterations last over half a second, so its level falls slowly.
  The attempts that wait for it also keep their other items marked, and a transaction that conflicts with them draws a new token. The shares of these causes were not measured.
- A purchase needs about four shards and a gateway. With eight leaders, a slow one is therefore needed by about 40% of the purchases.
