"""Runs one sequence of events on one cluster, and prints their rows. The standard input has the pickled settings."""

import os
import pickle
import re
import signal
import subprocess
import sys
import threading
import time
import traceback
from pathlib import Path

from .cluster import Cluster
from .figure import Figure
from .network import Network
from .processes import run_command, start_pinned_process, wait_until
from .recorder import record_metrics
from .scenarios import EVENTS, Event
from .timeline import CLIENT_TIMEOUT_SECONDS, Timeline

BASELINE_SECONDS = 5
COLUMNS = ["nodes per site, client, rate", "event", "% on time before", "late", "of them hot", "p50 ms", "figures (targets); misses are bold"]


def start_load(cluster: Cluster, seconds: int) -> subprocess.Popen:
    arguments = cluster.arguments
    command = [arguments.wold, "bench", "--cluster", cluster.deployment_directory / "cluster.json", "--client", arguments.client]
    command += ["--rate", arguments.rate, "--members", arguments.members, "--threads", len(arguments.client_cores)]
    command += ["--warmup-seconds", arguments.warmup_seconds, "--seconds", seconds, "--timeline", cluster.output_directory / "timeline.csv"]
    with open(cluster.output_directory / "bench.log", "w") as log:
        return start_pinned_process(arguments.client_cores, command, stdout=log, stderr=log)


def measure_events(events: list[Event], cluster: Cluster) -> list[tuple[Timeline, Timeline, list[Figure]]]:
    """Returns for each event the timelines before and from its fault, and its figures."""
    cluster.deploy_nodes()
    for prepare_data in {event.prepare_data for event in events}:
        prepare_data(cluster)
    durations = [BASELINE_SECONDS + event.load_seconds + event.load_seconds_per_node * len(cluster.nodes) for event in events]
    bench = start_load(cluster, sum(durations))
    log_file = cluster.output_directory / "bench.log"

    def find_start_time() -> float | None:
        if bench.poll() is not None:
            raise RuntimeError(f"`wold bench` exited early with status={bench.returncode}; see {log_file}")
        match = re.search(r"measurement from unix_ms=(\d+)\n", log_file.read_text())
        return int(match[1]) / 1000 if match else None

    stop_event = threading.Event()
    for node in cluster.nodes if cluster.arguments.record_metrics else []:
        threading.Thread(target=record_metrics, args=[node, stop_event]).start()
    periods = []
    try:
        wait_until(find_start_time, "the start of the load", timeout_seconds=900)
        end_time = find_start_time()
        for event, duration in zip(events, durations):
            fault_time = end_time + BASELINE_SECONDS
            end_time += duration
            with open(cluster.output_directory / "fault-time", "a") as file:
                print(f"{fault_time:.3f}", file=file)
            time.sleep(fault_time - time.time())
            periods.append((fault_time, end_time, event.inject_fault(cluster)))
            if time.time() > end_time:
                raise RuntimeError(f"the event ended seconds={time.time() - end_time:.0f} after its load")
        if bench.wait() != 0:
            raise RuntimeError(f"`wold bench` or its audit failed with status={bench.returncode}; see {log_file}")
    finally:
        bench.kill()
        stop_event.set()
    cluster.network.check_forwarder()
    timeline = Timeline.read_file(cluster.output_directory / "timeline.csv", cluster.arguments.rate)
    results = []
    for fault_time, end_time, compute_figures in periods:
        # A fault can make every purchase late whose timeout has not passed yet.
        onset_time = fault_time - CLIENT_TIMEOUT_SECONDS
        affected = timeline.select_period(onset_time, end_time)
        results.append((timeline.select_period(fault_time - BASELINE_SECONDS, onset_time), affected, compute_figures(affected)))
    return results


def format_row(*cells: object) -> str:
    return f"| {' | '.join(map(str, cells))} |"


def main() -> int:
    arguments = pickle.load(sys.stdin.buffer)
    configuration = f"{arguments.nodes_per_site}, {arguments.client}, {arguments.rate}"
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    try:
        os.sched_setaffinity(0, arguments.network_cores + arguments.client_cores)
        run_command("mount", "-t", "tmpfs", "tmpfs", "/run")
        network = Network(Path("/run"), arguments.network_cores, arguments.nodes_per_site, arguments.congestion_control)
        with Cluster(arguments, network, arguments.output_directory) as cluster:
            results = measure_events([EVENTS[name] for name in arguments.events], cluster)
    except Exception:
        traceback.print_exc()
        print(format_row(configuration, "+".join(arguments.events), "", "", "", "", "**the run or its audit failed**"))
        return 2
    for name, (baseline, affected, figures) in zip(arguments.events, results):
        counts = [f"{value:.0f}" for value in [affected.sum_column("late"), affected.sum_column("hot_late"), affected.get_median("p50_ms")]]
        figure_text = "; ".join(figure.format_text() for figure in figures)
        print(format_row(configuration, name, f"{baseline.get_on_time_percent():.3f}", *counts, figure_text))
    return int(not all(figure.meets_target() for _, _, figures in results for figure in figures))


if __name__ == "__main__":
    sys.exit(main())
