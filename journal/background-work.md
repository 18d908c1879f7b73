# Bulk work yields to writes

**Problem.** Three readers of one large partition made a leader refuse purchases. In a profile at 20,000/s, their 21 pages/s took about a fifth of its loop, mostly for JSON, compression and TLS.
Each page held the loop for milliseconds, so its mean lag rose from under 1 ms to between 2 and 15 ms. The admission level then refused purchases and pages at random, although a page costs as much as hundreds of purchases.

| option | result |
| --- | --- |
| A fixed rate for pages | Not built. It would slow an idle cluster, and still be too much for a full one |
| A controller for that rate | Not built. The lag meter already has a memory of 150 ms, so a threshold regulates the lag |
| The lowest rank for pages | Not built. Ranks act only once the delay has reached 40 ms, at which hot items miss their deadlines |
| **A queue that closes at 4 ms of delay, while the loop has writes** | Chosen, and not yet measured on a cluster. Each wait is bounded, so resends never accumulate in it |

**Limit.** Catch-up must stay faster than the log grows, or a second site that cannot carry the load would never be relieved ([node-return.md](node-return.md)). So it yields only in part. In one rolling
restart with stock clients, a leader whose loop was already over 90% busy refused purchases for 5 of the 8 s of a catch-up.
