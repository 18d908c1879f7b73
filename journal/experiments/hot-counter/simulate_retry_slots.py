"""Compares retry-slot policies on one counter at 10 purchases/s, with jittered holds and clients that retry for 5 s."""
import heapq
import random

DURATION_MS = 2_000_000
CLIENT_DEADLINE_MS = 5000


def simulate(hold_ms, jitter_ms, round_trips_ms, spacing_factor, max_delay_ms, overflow):
    rng = random.Random(1)
    events, arrival = [], 0.0
    while arrival < DURATION_MS:
        arrival += rng.expovariate(10 / 1000)
        events.append((arrival, arrival, rng.choice(round_trips_ms)))
    total, free_at, marked_at, next_slot, latencies = len(events), 0.0, 0.0, 0.0, []
    spacing = spacing_factor * (hold_ms + jitter_ms) + 2
    while events:
        now, start, round_trip = heapq.heappop(events)
        if now >= free_at:
            marked_at, free_at = now, now + hold_ms + rng.expovariate(1 / jitter_ms)
            latencies.append(now + round_trip - start)
            continue
        earliest = max(now + round_trip + jitter_ms, marked_at + hold_ms + jitter_ms + 2)
        slot = max(earliest, next_slot)
        if slot - earliest <= max_delay_ms:
            next_slot = slot + spacing
        elif overflow == "later":
            slot = earliest + max_delay_ms * (1 + rng.random())
        else:
            slot = earliest + max_delay_ms * rng.random()
        if slot - start < CLIENT_DEADLINE_MS:
            heapq.heappush(events, (slot + rng.expovariate(1 / jitter_ms) - jitter_ms / 2, start, round_trip))
    latencies.sort()
    return f"{sum(latency < 1000 for latency in latencies) / total:7.2%} {latencies[len(latencies) * 99 // 100]:5.0f}"


NETWORKS = [(42, 2, (42, 42, 62)), (48, 6, (48, 48, 68)), (55, 12, (55, 55, 75)), (82, 2, (82, 82, 122))]
print("share within 1 s and p99 ms, for (hold, jitter) =", [network[:2] for network in NETWORKS])
for policy in [(1.15, 700, "later"), (1, 700, "later"), (1, 300, "within"), (1, 150, "within"), (1, 80, "within"),
               (0.5, 150, "within"), (0.5, 80, "within"), (0.25, 80, "within"), (1, 20, "within"), (1, 0, "within")]:
    print(f"{policy!s:22}", *(simulate(*network, *policy) for network in NETWORKS), sep=" | ")
