# Rehearsals of 0.4.0 on separate machines

## Questions

One machine cannot answer these, because its nodes share a page cache, a kernel and the loopback network.

1. Does a confirmed purchase survive a power loss that drops unsynced writes, on all servers and on single ones?
2. What do 48 server cores sustain with TLS, and where does their CPU go? This is 600,000/s on 240 cores at a fifth of its size.
3. What share is on time through 23 minutes of ordinary faults?
4. What limits one-core machines with three nodes each, while one fails every 30 s?
5. Does 0.4.0 cost more CPU or packets than 0.3.0 on the same machines? Should a starved leader shed to the third site while the first is lost? Half of the schedule's cluster answers both.
6. Do 60 server cores in eight-core machines carry 150,000/s? That is 600,000/s on 240 cores at a quarter of its size.
7. Does a cluster of three nodes and two shards grow to 30 nodes under audited load, and stay on time?
