"""The fault schedule: each fault's shell commands for the hosts of a deployment, and its budget."""

from collections.abc import Iterable
from dataclasses import dataclass

from .figure import Figure
from .timeline import CLIENT_TIMEOUT_SECONDS, ON_TIME_TARGET_PERCENT, Timeline

MINUTE_COUNT = 25
ONSET_SECONDS = 5
DOWNTIME_SECONDS = 10
HOT_TARGET_PERCENT = 98
P50_TARGET_MILLIS = 175
P99_TARGET_MILLIS = 450


@dataclass(frozen=True)
class Server:
    name: str
    site: str
    host: str


@dataclass(frozen=True)
class Fault:
    """Times are seconds since the start of the measurement. max_cost_seconds bounds the late traffic until cost_end_time."""

    name: str
    start_time: float
    cost_end_time: float
    max_cost_seconds: float
    command_by_host: dict[str, str]


def format_packet_loss(source_hosts: Iterable[str], per_mille: int, seconds: float) -> str:
    """Drops at the receiver, because a drop at the sender would return an error to TCP."""
    rule = f"ip saddr {{ {', '.join(sorted(source_hosts))} }} numgen random mod 1000 <= {per_mille - 1} drop"
    table = f"table ip wold_fault {{ chain input {{ type filter hook input priority 0; {rule}; }}; }}"
    return f"trap 'nft delete table ip wold_fault' EXIT; trap exit HUP INT TERM; nft '{table}'; sleep {seconds:g}"


def list_faults(servers: list[Server], site_order: list[str], minute_seconds: float) -> list[Fault]:
    """site_order has the leader site first. The faults of single machines hit different ones, as far as the site has them."""
    leaders, followers = ([server for server in servers if server.site == site] for site in site_order[:2])
    leader_hosts = {server.host for server in leaders}
    other_hosts = {server.host for server in servers} - leader_hosts
    killed_unit, restarted_unit = (f"wold@{leaders[index % len(leaders)].name}" for index in (1, 2))

    def drop_packets(per_mille: int, minute_count: int) -> dict[str, str]:
        return {
            host: format_packet_loss(other_hosts if host in leader_hosts else leader_hosts, per_mille, minute_count * minute_seconds)
            for host in leader_hosts | other_hosts
        }

    def fill_cores(server: Server, minute_count: int) -> dict[str, str]:
        return {server.host: f"for _ in $(seq $(nproc)); do timeout {minute_count * minute_seconds:g} sha256sum /dev/zero & done; wait"}

    def create_fault(name: str, start_minute: int, end_minute: int | None, max_cost_seconds: float, commands: dict[str, str]) -> Fault:
        start_time = start_minute * minute_seconds
        cost_end_time = start_time + ONSET_SECONDS if end_minute is None else end_minute * minute_seconds
        return Fault(name, start_time, cost_end_time, max_cost_seconds, commands)

    # `stop` cancels the restart that systemd would begin after the kill.
    kill = f"systemctl kill --signal KILL {killed_unit}; systemctl stop {killed_unit}; sleep {DOWNTIME_SECONDS}; systemctl start {killed_unit}"
    return [
        create_fault("0.1% packet loss at the leader site", 4, 5, 0.1, drop_packets(1, 1)),
        create_fault("busy cores on a leader", 6, 8, 0.1, fill_cores(leaders[0], 2)),
        create_fault("busy cores in the second site", 9, 10, 0.1, fill_cores(followers[0], 1)),
        create_fault("a leader is killed", 11, 14, 0.2, {leaders[1 % len(leaders)].host: kill}),
        create_fault("the leader site is cut off", 14, None, 0.5, drop_packets(1000, 3)),
        create_fault("the leader site returns", 17, 20, 0.1, {}),
        create_fault("a leader restarts", 20, 23, 0.05, {leaders[2 % len(leaders)].host: f"systemctl restart {restarted_unit}"}),
    ]


def compute_figures(timeline: Timeline, start_time: float, faults: list[Fault], minute_seconds: float) -> dict[str, list[Figure]]:
    """start_time is the Unix time of the measurement's start. A fault can make purchases late that arrived a timeout before it."""
    origin_time = start_time - CLIENT_TIMEOUT_SECONDS
    figures = {}
    steady = timeline
    for fault in faults:
        affected = timeline.select_period(origin_time + fault.start_time, origin_time + fault.cost_end_time + CLIENT_TIMEOUT_SECONDS)
        if any(other.start_time == fault.cost_end_time for other in faults):
            affected = affected.select_period(0, origin_time + fault.cost_end_time)
        figures[fault.name] = [Figure("s of traffic late", affected.get_late_seconds(), maximum=fault.max_cost_seconds)]
        steady = steady.exclude_period(origin_time + fault.start_time, start_time + fault.start_time + ONSET_SECONDS)
    for minute in range(MINUTE_COUNT):
        period = steady.select_period(start_time + minute * minute_seconds, start_time + (minute + 1) * minute_seconds)
        figures[f"minute {minute}"] = [
            Figure("% on time", period.get_on_time_percent(), minimum=ON_TIME_TARGET_PERCENT),
            Figure("% of hot purchases", period.get_on_time_percent("hot_"), minimum=HOT_TARGET_PERCENT),
        ]
    healthy = timeline.select_period(start_time, origin_time + faults[0].start_time)
    figures["before the first fault, medians over 100 ms"] = [
        Figure("p50 ms", healthy.get_median("p50_ms"), maximum=P50_TARGET_MILLIS),
        Figure("p99 ms", healthy.get_median("p99_ms"), maximum=P99_TARGET_MILLIS),
    ]
    return figures
