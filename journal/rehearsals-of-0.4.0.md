# Rehearsals of 0.4.0 on separate machines

[The manual](../docs/operators/scale.md) has the release's figures and their method. This entry has the runs that led to them. *Steal* is the CPU time that a guest
could have used and its host withheld. It moved between machines within minutes, and mostly decided each result.

## Questions

One machine cannot answer these, because its nodes share a page cache, a kernel and the loopback network.

1. Does a confirmed purchase survive a power loss that drops unsynced writes, on all servers and on single ones?
2. What share is on time through 23 minutes of ordinary faults?
3. Does 0.4.0 cost more CPU or packets than 0.3.0 on the same machines? Should a starved leader shed to the third site while the first is lost? Half of the schedule's cluster answers both.
4. Do 48 or 60 server cores carry 150,000/s? The latter is 600,000/s on 240 cores at a quarter of its size.
5. What limits one-core machines with three nodes each, while one fails every 30 s?
6. Does a cluster of three nodes and two shards grow to 30 nodes under audited load, and stay on time?

## The first run of the fault schedule

e4486c6 had **98.96%** on time, against 99.67% for 0.3.0 on other hosts. Its timeline and logs attribute the 2.15 million late purchases:

| share | when | cause |
| --- | --- | --- |
| 76% | Two bursts while the leader site was cut off | A starved leader of the second site shed its 30 shards to the third, which has half as many machines. Lateness rose from 1% to 40 and 70% within 4 s, and the receiver's loops stalled for up to 470 ms. In the second burst three more nodes shed |
| 10% | The SIGTERM of a leader | Replicas were moving away from nodes with lowered weights, and another leader shed at the same time |
| 14% | The rest of the run | Mostly hot merchants. One leader had a steal of 2.0 of its 4 cores, and some node had shed its leaders for most of the first 12 minutes |

The cut itself cost 0.45 s of traffic, and the kill of a leader that had already shed its shards next to nothing.

## The second run

0e5a1f2 had [99.47%](../docs/operators/scale.md#ordinary-faults), on other hosts. No leader went to the third site during the outage, and no ordinary purchase was late from 8 s after the cut. The kill and the three restarts made under 100 ordinary purchases late.

**Open: shedding to a node that then starves.** A leader shed its 30 shards at second 1,148, and its weight was halved. A node of the second site then had a steal of 2 cores, and a second one followed.
808,000 ordinary purchases were late in 90 s. The steal continued for two more minutes, but once the shed leaders had returned, only 300 were late. Why they did not return sooner was not traced.

Two smaller clusters and 20 other machines of the same pool ran at the same time, and may have shared its hosts.

In the power losses on that commit, the independent recorder timed out: it polls over 600 stream shards one after another, and allows 200 s after the load. A second pass over the same streams took 320 s, and the
record then passed. The recorder's last comparison of each index with its table did not run; 27 earlier ones did.

## 0.3.0 and 0.4.0 on the same machines

4, 4 and 2 four-core servers at 75,000/s, with 3 or 6 million accounts, on 004179f. Every audit passed.

| one run each, without a fault | 0.3.0 | 0.4.0 |
| --- | --- | --- |
| Busy cores of a leader machine, the tunnel included | 1.90 | 1.99 |
| Its TCP segments per second | 30,600 | 32,800 |
| Its mean steal | 0.42 | 0.22 |
| p50 in the first 15 s, ms | 83 to 86 | 83 to 92 |

So the steady state shows no regression that these runs could resolve.

**Shedding to the third site.** With the first site cut off, eight busy processes ran on one leader for 20 s:

| build | late ordinary purchases |
| --- | --- |
| 0.3.0, which shed after 16 s | 241,000 during the fault, and 157,000 in the next 15 s |
| 0.4.0, which shed after 1 s | 403,000, and 159,000 |
| The same, in a later run in which two other starved leaders shed too | 518,000, and 117,000 |
| That run, with no shedding to the third site | 244,000, and 15,000 |

With two live sites the starved node is in every quorum anyway, and the third site runs cold code with twice the replicas per node. So [a starved node's leaders no longer go there](../docs/contributors/replication.md#who-may-lead).

**Wrong guess: stripes make a failover slow.** The first cut cost 5.0 s of traffic, against 1.1 s for 0.3.0, and a link between the survivors queued 1.6 MB for 0.8 s while it dialed stripes.
Four cuts that switched them on and off seemed to confirm that. Nine more did not. A temporary patch did the switching; the second run never shed leaders.

| seconds of ordinary traffic late, in the order of the cuts | first run | second run |
| --- | --- | --- |
| Stripes | 4.0, 2.0 | 3.4, 0.46, 0.23 |
| No stripes | 0.25, 0.31 | 2.3, 0.32, 0.32 |
| Stripes, but a link without loss never waits for one | | 3.1, 1.5, 1.3 |

In each expensive cut, a surviving node had a steal of about 1.5 cores or more, or it was the cluster's first cut. The new leaders' windows closed, and gateways refused the backlog.
Nothing was changed. **Whether a site's loss costs more than in 0.3.0 is open:** that has one cut here, and these vary by a factor of 20.

## The large targets

Neither rehearsal predicted its target, so neither large run took place.

- **48 cores** (6, 3 and 3 four-core machines, an earlier build of 0.4.0) had a goodput of 93,000/s while the hosts withheld much CPU. The run was not repeated, because 60 cores missed too.
- **60 cores** had three nodes per site, so their paths were direct, which favors the rehearsal. The kill took a third of the leaders, so all of them moved to the second site, where one node shed to the third.
  That build predates the rule above.
- **One-core machines** were run at a tenth of the size, since larger grids only add hops. A shard was unavailable for 45 s, from the failure of a third-site machine until that of the second site with the same index, and so the same shards, had returned.
  A node with shards took 63 s from its kill to its return, 29 of them for its warm-up beside two other starting JVMs. That exceeds `replacement_delay_seconds`, so each restart also started a repair.
  The pipelined run followed in the same cluster after half an hour without load, with lowered weights and shed leaders left from the first.

## What grows with the node count

| work | bound |
| --- | --- |
| Writers of the cluster map | [One](bugs/h73-unchanged-updates.md#one-writer-040). The others get changed sections |
| Links of a machine inside its site | 16, at the price of [up to four hops](site-grid.md) |
| Transactions that a slow node delays | [Mostly those that need it](one-slow-node.md) |
| Cost of a purchase | **Not bounded.** A leader machine with 500 purchases/s was 73% busy, or 1.5 ms for each, against 0.1 ms on a four-core machine with 19,000/s |

The last row is the cost of small batches: such a machine switches context 12,000 times a second, 24 times for each purchase. Three loops on one core used 0.37 of it and waited 0.93 for it, and the tunnel took 0.32.
