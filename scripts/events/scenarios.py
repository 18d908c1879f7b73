"""The events and their targets. Each event's function injects the fault, and returns a function that computes its figures."""

import signal
import time
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial

from .cluster import Cluster, Node
from .figure import Figure
from .partition import add_index, load_partition, read_partition, write_partition
from .processes import start_pinned_process, wait_until
from .timeline import ON_TIME_TARGET_PERCENT, Timeline

FAULT_SECONDS = 20

Evaluator = Callable[[Timeline], list[Figure]]


@dataclass(frozen=True)
class Event:
    """load_seconds counts from the fault, and grows by load_seconds_per_node for each node of the cluster."""

    inject_fault: Callable[[Cluster], Evaluator]
    load_seconds: int = FAULT_SECONDS + 3
    load_seconds_per_node: int = 0
    prepare_data: Callable[[Cluster], None] = lambda cluster: None


def hold_fault(target_percent: float = ON_TIME_TARGET_PERCENT) -> Evaluator:
    """The figure is the worse of the fault's period and the whole run, so that the time after the fault cannot improve it."""
    start_time = time.time()
    time.sleep(FAULT_SECONDS)
    return lambda timeline: [compute_on_time_figure(timeline, start_time, target_percent)]


def compute_on_time_figure(timeline: Timeline, start_time: float, target_percent: float) -> Figure:
    periods = [timeline.select_period(0, start_time + FAULT_SECONDS), timeline]
    return Figure("% on time", min(period.get_on_time_percent() for period in periods), minimum=target_percent)


def slow_leader_disk(delay_millis: int, cluster: Cluster) -> Evaluator:
    delay_micros = cluster.get_first_node("a").sync_delay_micros
    delay_micros.set_values(1000 * delay_millis)
    evaluator = hold_fault()
    delay_micros.set_values(0)
    return evaluator


def drop_packets(loss_percent: float, target_percent: float, cluster: Cluster) -> Evaluator:
    cluster.network.set_loss(loss_percent)
    evaluator = hold_fault(target_percent)
    cluster.network.set_loss(0)
    return evaluator


def lose_leader_site(loss_percent: float, cluster: Cluster) -> Evaluator:
    start_time = time.time()
    cluster.network.set_loss(loss_percent, sites="a")
    time.sleep(60)
    cluster.network.set_loss(0)

    def compute_figures(timeline: Timeline) -> list[Figure]:
        outage = timeline.select_period(start_time + 2, start_time + 60)
        return [
            Figure("s of traffic late", timeline.get_late_seconds(), maximum=0.4),
            Figure("% on time from the third second", outage.get_on_time_percent(), minimum=ON_TIME_TARGET_PERCENT),
            Figure("% of hot purchases", outage.get_on_time_percent("hot_"), minimum=97),
        ]

    return compute_figures


def restart_each_node(cluster: Cluster) -> Evaluator:
    for node in cluster.nodes:
        node.stop_process(signal.SIGTERM)
        node.start_process()
        wait_until(node.is_ready, f"/ready of node={node.name}")
    return lambda timeline: [
        Figure("% on time in the worst 5 s", timeline.get_worst_percent(5), minimum=ON_TIME_TARGET_PERCENT),
        Figure("errors", timeline.sum_column("errors"), maximum=0),
    ]


def kill_leader(cluster: Cluster) -> Evaluator:
    node = cluster.get_first_node("a")
    node.stop_process(signal.SIGKILL)
    time.sleep(10)
    return_time = time.time()
    node.start_process()
    # The target is 0.15 s for one of four leaders, and proportional to the node's share of the shards.
    return lambda timeline: [
        Figure("s of traffic late", timeline.get_late_seconds(), maximum=0.6 / cluster.arguments.nodes_per_site),
        Figure("late after its start", timeline.select_period(return_time).sum_column("late"), maximum=0),
    ]


def restart_leader(cluster: Cluster) -> Evaluator:
    node = cluster.get_first_node("a")
    node.stop_process(signal.SIGTERM)
    node.start_process()
    return lambda timeline: [Figure("s of traffic late", timeline.get_late_seconds(), maximum=0.05)]


def starve_node(site: str, processes_per_core: int, max_late_seconds: float, cluster: Cluster) -> Evaluator:
    node = cluster.get_first_node(site)
    processes = [start_pinned_process(node.cores, ["sha256sum", "/dev/zero"]) for _ in range(processes_per_core * len(node.cores))]
    end_time = time.time() + 2 * FAULT_SECONDS
    leader_counts = []
    while time.time() < end_time:
        if (leader_count := node.fetch_metric("leaders")) is not None:
            leader_counts.append(leader_count)
        time.sleep(0.5)
    for process in processes:
        process.kill()
        process.wait()
    returned_count = sum(max(0, later - earlier) for earlier, later in zip(leader_counts, leader_counts[1:]))
    return lambda timeline: [
        Figure("s of traffic late", timeline.get_late_seconds(), maximum=max_late_seconds),
        Figure("leaders that returned", returned_count, maximum=0),
    ]


def kill_all_nodes(cluster: Cluster) -> Evaluator:
    kill_time = time.time()
    cluster.kill_nodes()
    for node in cluster.nodes:
        node.start_process()
    return lambda timeline: [Figure("s to recover", timeline.select_period(kill_time).get_recovery_seconds(), maximum=15)]


def run_partition_readers(cluster: Cluster) -> Evaluator:
    start_time = time.time()
    page_count = read_partition(cluster, FAULT_SECONDS)
    return lambda timeline: [
        compute_on_time_figure(timeline, start_time, ON_TIME_TARGET_PERCENT),
        Figure("errors", timeline.sum_column("errors"), maximum=0),
        Figure("pages read", page_count, minimum=1),
    ]


def run_background_job(run_job: Callable[[Cluster], None], cluster: Cluster) -> Evaluator:
    """The run fails if the job outlasts the load."""
    start_time = time.time()
    run_job(cluster)
    end_time = time.time()
    return lambda timeline: [
        Figure(
            f"% on time in the job's {end_time - start_time:.0f} s",
            timeline.select_period(0, end_time).get_on_time_percent(),
            minimum=ON_TIME_TARGET_PERCENT,
        )
    ]


def restart_during_outage(signal_number: int, reset_state: Callable[[Node], None], cluster: Cluster) -> Evaluator:
    cluster.network.set_loss(100, sites="c")
    time.sleep(60)
    node = cluster.get_first_node("b")
    node.stop_process(signal_number)
    reset_state(node)
    node.start_process()
    time.sleep(60)
    end_time = time.time()
    cluster.network.set_loss(0)

    def compute_figures(timeline: Timeline) -> list[Figure]:
        percent = timeline.select_period(end_time - 11, end_time - 1).get_on_time_percent()
        return [Figure("% on time before the site returns", percent, minimum=ON_TIME_TARGET_PERCENT)]

    return compute_figures


EVENTS = {
    "no-fault": Event(lambda cluster: hold_fault()),
    "slow-disk-300": Event(partial(slow_leader_disk, 300)),
    "slow-disk-100": Event(partial(slow_leader_disk, 100)),
    "loss-0.01": Event(partial(drop_packets, 0.01, ON_TIME_TARGET_PERCENT)),
    "loss-0.1": Event(partial(drop_packets, 0.1, ON_TIME_TARGET_PERCENT)),
    "loss-1": Event(partial(drop_packets, 1, 99)),
    "rolling-restart": Event(restart_each_node, load_seconds=30, load_seconds_per_node=60),
    "kill-leader": Event(kill_leader, load_seconds=80),
    "lost-site": Event(partial(lose_leader_site, 100), load_seconds=120),
    "lossy-site": Event(partial(lose_leader_site, 20), load_seconds=120),
    "restart-leader": Event(restart_leader, load_seconds=100),
    "busy-cores": Event(partial(starve_node, "a", 2, 0.5), load_seconds=3 * FAULT_SECONDS),
    "busy-leader": Event(partial(starve_node, "a", 1, 0.1), load_seconds=3 * FAULT_SECONDS),
    "busy-follower": Event(partial(starve_node, "b", 1, 0.1), load_seconds=3 * FAULT_SECONDS),
    "kill-all": Event(kill_all_nodes, load_seconds=80),
    "partition-readers": Event(run_partition_readers, prepare_data=load_partition),
    "bulk-load": Event(partial(run_background_job, write_partition), load_seconds=120, prepare_data=load_partition),
    "index-backfill": Event(partial(run_background_job, add_index), load_seconds=180, prepare_data=load_partition),
    "outage-shutdown": Event(partial(restart_during_outage, signal.SIGTERM, Node.reset_boot_state), load_seconds=145),
    "outage-crash": Event(partial(restart_during_outage, signal.SIGKILL, Node.reset_boot_state), load_seconds=130),
    "outage-container": Event(partial(restart_during_outage, signal.SIGKILL, Node.clear_shared_memory), load_seconds=130),
}

# These events move no leader, so they share a cluster. Each of the others meets successors that have never led.
SHARED_EVENTS = ["no-fault", "slow-disk-300", "slow-disk-100", "loss-0.01", "loss-0.1", "loss-1", "partition-readers"]
DEFAULT_SEQUENCES = ["+".join(SHARED_EVENTS), *[name for name in EVENTS if name not in SHARED_EVENTS]]
