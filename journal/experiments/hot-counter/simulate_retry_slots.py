"""Compares retry policies on one counter at 10 purchases/s, with jitter, and clients that retry for 5 s."""
import bisect
import heapq
import random
import sys

TIMEOUT_MS = 1000
CLIENT_DEADLINE_MS = 5000
# Mean hold, mean of its random part, and the round trip of each site.
NETWORKS = [
    (42, 0, (42, 42, 62)),
    (42.4, 1.2, (42, 42, 62)),
    (45, 2.4, (44, 44, 64)),
    (58, 8, (56, 56, 70)),
    (70, 12, (66, 66, 75)),
    (82, 0, (82, 82, 122)),
    (82.4, 1.2, (82, 82, 122)),
    (85, 2.4, (84, 84, 84)),
]


class AtOnce:
    def __init__(self, hold_ms, jitter_ms):
        self.hold_ms, self.jitter_ms = hold_ms, jitter_ms

    def assign_slot(self, now, marked_at, start, round_trip):
        return now


class ShortSchedule(AtOnce):
    """First come, first served, for 120 ms ahead."""

    next_slot = 0

    def assign_slot(self, now, marked_at, start, round_trip):
        spacing = self.hold_ms + self.jitter_ms / 2 + 1.5
        earliest = max(now + round_trip, marked_at + spacing)
        if self.next_slot - earliest > 120:
            return earliest + random.uniform(0, 60)
        self.next_slot = max(earliest, self.next_slot) + spacing
        return self.next_slot - spacing


class DeadlineSchedule(AtOnce):
    """The policy of RetrySchedule.java."""

    timeout_ms = TIMEOUT_MS
    precedes_younger = True

    def __init__(self, hold_ms, jitter_ms):
        super().__init__(hold_ms, min(max(jitter_ms, 0.01), hold_ms / 12))
        self.slots = []

    def assign_slot(self, now, marked_at, start, round_trip):
        hold, jitter = self.hold_ms, self.jitter_ms
        margin = min(2.5 * jitter, 3)
        deadline = start + self.timeout_ms - round_trip
        self.slots = [slot for slot in self.slots if slot[0] > now - hold and slot[1] != deadline]
        earliest = now + round_trip - jitter
        free_at = max(marked_at + hold, now)
        time = max(earliest, free_at + margin)
        for slot_time, slot_deadline in self.slots:
            if slot_time < free_at:
                continue
            if time + hold / 2 <= slot_time:
                break
            precedes = slot_time > slot_deadline or (self.precedes_younger and deadline < slot_deadline)
            if time <= deadline and precedes and earliest <= slot_time - jitter:
                time = min(time, slot_time - jitter)
                break
            free_at = slot_time + hold + jitter
            time = max(earliest, free_at + margin)
        time += hold / 4 if time > deadline else 0
        bisect.insort(self.slots, (time, deadline))
        return time


class WithoutTimeout(DeadlineSchedule):
    timeout_ms = 1e6


class WithoutAgeOrder(DeadlineSchedule):
    precedes_younger = False


def draw_arrivals(count, round_trips_ms):
    arrival = 0
    for _ in range(count):
        arrival += random.expovariate(10 / 1000)
        yield arrival, arrival, random.choice(round_trips_ms)


def simulate_policy(policy_class, arrivals, hold_ms, jitter_ms):
    def draw_noise():
        return random.gammavariate(2, jitter_ms / 2) - jitter_ms if jitter_ms else 0

    policy, events, latencies = policy_class(hold_ms, jitter_ms), list(arrivals), []
    marked_at = free_at = 0
    while events:
        now, start, round_trip = heapq.heappop(events)
        if now >= free_at:
            marked_at, free_at = now, now + hold_ms + draw_noise()
            latencies.append(now + round_trip - start)
            continue
        # On a cluster, a retry arrives 0.8 ms after its slot in the median.
        slot = policy.assign_slot(now, marked_at, start, round_trip) + (0.8 + draw_noise() if jitter_ms else 0)
        retry_at = max(slot, now + round_trip + draw_noise() + (0.6 if jitter_ms else 0))
        if retry_at - start < CLIENT_DEADLINE_MS:
            heapq.heappush(events, (retry_at, start, round_trip))
    return latencies


def simulate_queue(arrivals, hold_ms, needs_round_trip):
    """Serves the earliest deadline and drops the late. With needs_round_trip, a loser is away for a round trip first."""
    latencies, waiting, index, free_at = [], [], 0, 0
    while index < len(arrivals) or waiting:
        while index < len(arrivals) and arrivals[index][0] < free_at:
            _, start, round_trip = arrivals[index]
            waiting.append((start + TIMEOUT_MS - round_trip, start + round_trip * needs_round_trip, start, round_trip))
            index += 1
        waiting = [writer for writer in waiting if writer[0] >= free_at]
        now, winner = min(((max(free_at, writer[1]), writer) for writer in waiting), default=(float("inf"), None))
        if index < len(arrivals) and arrivals[index][0] < now:
            now, start, round_trip = arrivals[index]
            index += 1
        elif winner:
            waiting.remove(winner)
            _, _, start, round_trip = winner
        else:
            break
        free_at = now + hold_ms
        latencies.append(now + round_trip - start)
    return latencies


def print_row(name, count, simulate):
    cells = []
    for hold_ms, jitter_ms, round_trips_ms in NETWORKS:
        random.seed(1)
        latencies = sorted(simulate(list(draw_arrivals(count, round_trips_ms)), hold_ms, jitter_ms))
        latencies += [CLIENT_DEADLINE_MS] * (count - len(latencies))
        cells.append(f"{bisect.bisect(latencies, TIMEOUT_MS) / count:7.2%}, {latencies[count * 99 // 100]:4.0f}")
    print(f"{name:18}", *cells, sep=" | ", flush=True)


if __name__ == "__main__":
    purchase_count = int(sys.argv[1]) if len(sys.argv) > 1 else 200_000
    print("share within 1 s and p99 ms, for (hold, jitter) =", [network[:2] for network in NETWORKS])
    for policy_class in (AtOnce, ShortSchedule, WithoutTimeout, WithoutAgeOrder, DeadlineSchedule):
        print_row(policy_class.__name__, purchase_count, lambda *network: simulate_policy(policy_class, *network))
    print_row("perfect hints", purchase_count, lambda arrivals, hold_ms, _: simulate_queue(arrivals, hold_ms, True))
    print_row("queue", purchase_count, lambda arrivals, hold_ms, _: simulate_queue(arrivals, hold_ms, False))
