# Tracing requests

## Problem

[The breakdown of 0.5.0](time-breakdown-of-0.5.0.md) describes machines and threads. Its p50 was 109 ms against a limit of 40 to 60 ms, and nothing said where the rest went.
An operator could not learn why one token was late. The budget is 1 µs per purchase.

## Options

| option | verdict |
| --- | --- |
| Carry each node's times back in votes and replies | Adds bytes to every message between sites, which must be halved, and changes four formats |
| Record only above a threshold | A role cannot know that the request will be late: three shares of 400 ms make 1.2 s |
| The gateway fetches the other nodes' records once a request is late | Adds messages exactly during an overload |
| Keep every record for a minute | About 6 MB/s on a leader at the peak, computed |
| OpenTelemetry's SDK | Not measured. It decides on sampling at the start, and needs a collector that receives every span to keep the late ones |
| **Record everything, in one ring for each class of durations** | Chosen. The rarer a class, the longer its records live. No message or stored format changes |

- **No clocks are compared.** A span has only durations, and a hop is the caller's duration minus the callee's.
- **The sample needs no flag.** All three roles already know the low bits of the payload digest. A hot purchase's retries under new tokens are sampled together.
- **Rings hold bytes.** Span objects in an old array would take the collector's slow write barrier, and be copied at each young collection.
- **The busiest keys are counted at the leaders.** A hot merchant has one in 60,000 of a gateway's keys, but one in 5,000 of its loop's. A table of 4,096 slots with exponentially
  unlikely decrements, as in HeavyKeeper, finds all ten such keys in `BusyKeysTest`.

The wait of a request in its client socket, until the loop's next cycle, is the difference between the benchmark's latency and the trace's total.
