"""Records the nodes' metrics during an event."""

import http.client
import threading
import time
from collections import Counter
from pathlib import Path

from .cluster import Node

INTERVAL_SECONDS = 0.25


def read_thread_times(process_id: int) -> set[str]:
    """Returns lines in the format of metrics, with the time for which the threads of each name ran and waited for a core."""
    nanos_by_name = Counter()
    for task in Path(f"/proc/{process_id}/task").iterdir():
        thread = (task / "comm").read_text().strip().replace(" ", "_")
        for kind, nanos in zip(["cpu", "wait"], (task / "schedstat").read_text().split()):
            nanos_by_name[f'thread_{kind}_seconds{{thread="{thread}"}}'] += int(nanos)
    return {f"{name} {nanos / 1e9:.3f}" for name, nanos in nanos_by_name.items()}


def record_metrics(node: Node, stop_event: threading.Event) -> None:
    """Writes the Unix time, name and value of each changed metric to NAME.metrics. One connection spares the node handshakes."""
    connection = node.open_connection(timeout_seconds=2)
    previous_lines: set[str] = set()
    with open(node.cluster.output_directory / f"{node.name}.metrics", "w") as file:
        while not stop_event.wait(INTERVAL_SECONDS):
            try:
                connection.request("GET", "/metrics")
                page = connection.getresponse().read().decode()
                lines = read_thread_times(node.process.pid)
            except (OSError, http.client.HTTPException):
                connection.close()
                continue
            lines |= {line for line in page.splitlines() if line.startswith("wold_") and "_bucket" not in line}
            unix_time = time.time()
            file.writelines(f"{unix_time:.3f} {line}\n" for line in sorted(lines - previous_lines))
            previous_lines = lines
