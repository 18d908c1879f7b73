# Record first: a deterministic rewrite, rejected

## Problem

In 0.5.0, a hot item's mark lasts a round trip between sites, and a purchase keeps real machines busy for [six times the limit](time-breakdown-of-0.5.0.md).
A deterministic engine promises to remove both: it replicates the requests in epochs, and every site then executes them, with marks that last one epoch.

## What was tried

[The prototype](experiments/record-first/PROTOTYPE.md) has about 2,600 lines behind `Database`; [its patch](experiments/record-first/prototype.patch) applies to aca76f2c. It has no failover and no restart.
[A timing simulator](experiments/record-first/SIMULATION.md) covers faults and up to 999 machines; its code is in [simulator/](experiments/record-first/simulator).

| measure | 0.5.0 | prototype |
| --- | --- | --- |
| CPU µs per purchase, one node per site, 70,000/s on a busy host | 88.8, 88.7, 85.5 | 54.4, 57.7, 54.3 |
| Three nodes per site with TLS, 35,000/s | 158, 142, 158 | 107, 101, 105 |
| Data beyond the cache, 40,000/s, one run | 187 | 221 |
| Highest rate with 99.9% on time on 48 real cores | 125,000/s with pipelined tables | 150,000/s; its audit did not finish |
| Uncompressed bytes between sites per purchase | 2,548 | 1,640 |

## Why it was rejected

- It saves a third of the CPU, not half, and loses that gain when items are not cached, because all three sites read each of them.
- Every epoch needs every log, so any log's failover pauses all traffic. In the simulator, a failover of 1.1 s made 0.46 s of all traffic late, against 0.06 s.
- A request that crashes the evaluator stops all three sites, and each release must evaluate exactly as its predecessor does.
- A deferred writer waits for a mark, and then both commit, which the brief forbids.
- A model's review put the rewrite at 57,000 lines.

## What carried over

- The protocol proper took 4 µs of its 55. The store (18 µs) and the gateway (14 µs) are most of what any design pays.
- Frames, syncs and wake-ups decide the cost on real machines: a coordinator on every node forfeited most of the gain.
- Most of its benefit for hot items comes from replicating an operation before it marks anything. That needs no rewrite.

The prototype's page lists its omissions and five wrong guesses.
