"""Records the nodes' metrics during an event."""

import http.client
import threading
import time

from .cluster import Node

INTERVAL_SECONDS = 0.25


def record_metrics(node: Node, stop_event: threading.Event) -> None:
    """Writes the Unix time, name and value of each changed metric to NAME.metrics. One connection spares the node handshakes."""
    connection = node.open_connection(timeout_seconds=2)
    previous_lines: set[str] = set()
    with open(node.cluster.output_directory / f"{node.name}.metrics", "w") as file:
        while not stop_event.wait(INTERVAL_SECONDS):
            try:
                connection.request("GET", "/metrics")
                page = connection.getresponse().read().decode()
            except (OSError, http.client.HTTPException):
                connection.close()
                continue
            lines = {line for line in page.splitlines() if line.startswith("wold_") and "_bucket" not in line}
            unix_time = time.time()
            file.writelines(f"{unix_time:.3f} {line}\n" for line in sorted(lines - previous_lines))
            previous_lines = lines
