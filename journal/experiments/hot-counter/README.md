# One hot counter under exclusive marks

`python3 simulate_hot_counter.py` simulates Poisson purchases on one counter, with a 1 s client deadline. It is a
simulation with assumed delays, not a measurement of a server. A mark held for `h` caps the counter at `1/h` commits/s.

Share of purchases that commit within 1 s, at the required 10 purchases/s per hot merchant. Round trips between the
sites are 40, 60 and 80 ms, and twice that in the `far` profile:

| design | mark held | retry at once | exponential jitter | assigned retry slots |
| --- | --- | --- | --- | --- |
| sequential commit, leaders spread over sites | 200 ms | 40.8% | 40.4% | 49.0% |
| sequential commit, one leader site | 83 ms | 83.7% | 79.1% | 98.2% |
| parallel commit, one leader site | 42 ms | 99.85% | 98.3% | 100% (p99 378 ms) |
| same, reply from the client's site | 42 ms | 99.98% | 98.8% | 100% (p99 256 ms) |
| same, 20 purchases/s | 42 ms | 95.5% | 84.0% | 99.5% |
| same, `far` profile | 82 ms | 92.1% | 82.3% | 99.0% |

The hold time decides; no retry policy rescues a long one. Exponential backoff wastes the deadline, while slots handed out
by the item's leader keep the counter busy. The simulation has one hot item, so it omits mutual aborts between two.

`python3 simulate_retry_slots.py` (two minutes) adds jitter, and clients that retry for 5 s.
`java SlotModel.java 200000 MARGIN_ARRIVAL=0 MARGIN_ARRIVAL=0.4` draws every message of a deferred attempt.
[retry-slots.md](../../retry-slots.md) has the results of both.
