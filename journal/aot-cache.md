# An ahead-of-time cache against the shadow cluster

## Problem

The [warm-up](failover.md) took 83 s on the median one-core machine, and a cold cluster under half load committed nothing for 21 s. The targets are
to serve within 15 s, and to lead at full rate within 30 s. JDK 25's AOT cache holds linked classes and method profiles, but no compiled code. Could it replace the shadow cluster?

## Method

[`AotExperiment`](experiments/AotExperiment.java) runs the shadow cluster as a stand-in for real traffic, with the server's JVM options, on one core of a busy machine, at commit acfb0711.
The cache (58 MB) was trained with `-XX:AOTCacheOutput` on two rounds of every fault, with another seed. Figures are CPU seconds of the process, for three seeds, with the
variants side by side. Equal work varies by about a quarter on that machine.

| phase | no cache | cache | cache and `-XX:+AOTCompileEagerly` | first tier only, one run |
| --- | --- | --- | --- | --- |
| Start, until the tables exist | 6.0, 6.0, 6.2 | 3.3, 3.3, 4.2 | 5.1, 5.8, 7.1 | 3.2 |
| The first 15,000 requests | 10.5, 11.7, 13.0 | 7.9, 7.7, 7.9 | 8.6, 7.9, 10.8 | 4.1 |
| The next 45,000 | 11.9, 10.3, 12.2 | 14.6, 15.0, 15.4 | 11.4, 12.5, 13.1 | 10.0 |
| 15,000 requests after 105,000 | 2.3, 1.9, 3.1 | 2.2, 2.1, 1.3 | 1.6, 2.2, 1.8 | |
| Compiling during a first site failover and the next 15,000 requests | 5.3, 4.7, 6.2 | 2.7, 2.6, 2.6 | 2.3, 2.8, 2.3 | 0.8 |

After the shadow cluster's two rounds of faults, that last row was 1.4 s, in one run. Those rounds and the start took 43 s without the cache and 39 s with it.

## Decision

**The shadow cluster stays, and there is no cache.** The cache saves under 3 s of the start, and halves the compiling at a first failover. But a node needs about
26 CPU seconds instead of 29 until its code is compiled, because the optimizing compiler's work is the same. It would also tie each release to one build of the JDK.

- A wrong guess: eager compilation from the stored profiles would make traffic unnecessary. It moved about 2 s of compiling to the start, and no more.
- The first tier alone gives about half of the final rate after 4 s. While the optimizing compiler shares the core, the rate is a fifth to a third of the final one for over 15 s.
  So a one-core node that must serve at once needs that compiler postponed, not earlier profiles. That is untried.
