# Errors when a node returns

## Problem

A node that resumed from a pause of 5 s caused 9,000 to 62,000 errors at 80,000/s. Two more causes appeared at higher load and on real machines.

## A resumed node attracted clients that it could not serve

The guess had been refusals for its backlog. The errors were nearly all [stale requests](stale-requests.md): after a pause of over 4 s, leaders refuse the node's
writes for 2 s. `/ready` said so, but reads succeeded, and clients that probe with a read came back at once. The gateway now answers 503 to every API request during that time.

A first version decided per loop, and left 66 errors, presumably because the loops end their drains at different times. Shortening the drain was not tried, since it is a safety margin.
A client that has only this node still gets errors for those 2 s.

Six nodes on 12 cores at 90,000/s, with a pause of the site as the cluster's first fault. The builds alternated, and also differ in [other ways](site-loss-at-peak.md):

| build | commits resumed (ms) | errors before the leaders return | while they return |
| --- | --- | --- | --- |
| 388258d | 980, 932, 977 | 141,234, 100,366 and 147,317 | 2, 5 and 33,669 |
| 9276ce2 | 832, 882, 929 | 0, 34,052 and 0 | 118,032, 26,727 and 596 |

In the second run of 9276ce2, the host withheld 38 CPU seconds, and requests were refused before the fault too.

## A handover accelerated itself

A transfer stalls its shard for about 200 ms. Gateways resent to it every 15 ms, and coordinators every 30 ms. From 4 ms of lag, the source took itself for
saturated and moved its leaders four times as fast. That is the likely cause of the last column above; it was read from the code, not traced.

Now only a shed shard or a shutdown is urgent, and lag on either node slows the handover to 8 s. Six four-core machines, one cluster per row:

| handover, and resends by gateways and coordinators | rate | errors in each return of the leaders |
| --- | --- | --- |
| 2 s; 15 and 30 ms | 60,000/s | 28,434, 0, 1 and 3 |
| **4 s; 45 and 80 ms** | 60,000/s | 6,154, 47, 0 and 0 |
| The same | 50,000/s | 0 and 0 |

The pace and the resends were not measured apart. Hot items pay with 2 s more of leaders in two sites, and the test of the pace expects 2 s more.
At 60,000/s, sending the missed entries also caused refusals: up to 43,676 in six of eight returns. A lower catch-up rate under lag was not built, because
a second site that cannot carry the load is relieved only by the end of the catch-up.

## A restarted node took the cluster for idle

It admits clients early if few entries arrive in its first 700 ms. On real machines its peers needed longer than that to reach it. It then served
clients during its catch-up and warm-up, with 26,965 errors at 24,000/s of stock clients. Now that time starts once it knows the leaders of half of its replicas.

Two such returns then had 224 and 308 errors. They are timeouts in the second after the clients open their TLS connections to a node that has not compiled that code.
