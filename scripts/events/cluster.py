"""A deployed cluster with TLS, whose nodes run in the namespaces of their sites."""

import argparse
import http.client
import os
import re
import shutil
import signal
import ssl
import subprocess
import uuid
from pathlib import Path

from .network import SITES, Network, get_address
from .processes import SharedValues, compile_program, run_command, start_pinned_process, wait_until

CLIENT_PORT = 8000
# Gives a node its own /dev/shm and boot id, as on its own machine.
MOUNT_SCRIPT = 'mount --bind "$0/shm" /dev/shm && mount --bind "$0/boot_id" /proc/sys/kernel/random/boot_id && exec "$@"'


class Node:
    def __init__(self, cluster: "Cluster", site: str, index: int, cores: list[int]):
        self.cluster = cluster
        self.site = site
        self.name = f"{site}{index}"
        self.host = get_address(site, index + 1)
        self.cores = cores
        self.sync_delay_micros = SharedValues(cluster.directory / f"{self.name}.sync-delay", "I")
        self.boot_directory = Path("/run") / self.name
        self.process: subprocess.Popen | None = None
        self.reset_boot_state()

    def reset_boot_state(self) -> None:
        """Makes the next start appear to follow a reboot."""
        shutil.rmtree(self.boot_directory, ignore_errors=True)
        (self.boot_directory / "shm").mkdir(parents=True)
        (self.boot_directory / "boot_id").write_text(f"{uuid.uuid4()}\n")

    def clear_shared_memory(self) -> None:
        """Makes the next start appear to be in a new container on the same machine."""
        shutil.rmtree(self.boot_directory / "shm")
        (self.boot_directory / "shm").mkdir()

    def get_config_file(self) -> Path:
        return self.cluster.deployment_directory / "hosts" / self.host / f"{self.name}.toml"

    def start_process(self) -> None:
        command = ["nsenter", f"--net=/run/netns/{self.site}", "unshare", "--mount", "sh", "-c", MOUNT_SCRIPT, self.boot_directory]
        command += [self.cluster.arguments.wold, "server", "--config", self.get_config_file()]
        environment = os.environ | {"LD_PRELOAD": self.cluster.sync_library, "SYNC_DELAY_FILE": self.sync_delay_micros.path}
        with open(self.cluster.output_directory / f"{self.name}.log", "a") as log:
            self.process = start_pinned_process(self.cores, command, stdout=log, stderr=log, env=environment)

    def stop_process(self, signal_number: int) -> None:
        if self.process:
            self.process.send_signal(signal_number)
            self.process.wait()

    def open_connection(self, timeout_seconds: float) -> http.client.HTTPSConnection:
        return http.client.HTTPSConnection(self.host, CLIENT_PORT, timeout=timeout_seconds, context=self.cluster.tls_context)

    def fetch_page(self, path: str) -> str | None:
        """Returns None unless the node answers with status 200."""
        connection = self.open_connection(timeout_seconds=2)
        try:
            connection.request("GET", path)
            response = connection.getresponse()
            return response.read().decode() if response.status == 200 else None
        except (OSError, http.client.HTTPException):
            return None
        finally:
            connection.close()

    def is_ready(self) -> bool:
        if self.process.poll() is not None:
            raise subprocess.CalledProcessError(self.process.returncode, self.process.args)
        return self.fetch_page("/ready") is not None

    def fetch_metric(self, name: str) -> float | None:
        match = re.search(rf"^wold_{name} (\S+)$", self.fetch_page("/metrics") or "", re.MULTILINE)
        return float(match[1]) if match else None


class Cluster:
    """Site a leads. Leaving the context ends the nodes and deletes their data; their logs stay in output_directory."""

    def __init__(self, arguments: argparse.Namespace, network: Network, output_directory: Path):
        self.arguments = arguments
        self.network = network
        self.output_directory = output_directory
        self.directory = output_directory / "cluster"
        self.directory.mkdir(parents=True)
        self.deployment_directory = self.directory / "deployment"
        self.sync_library = self.directory / "sync_delay.so"
        self.tls_context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        cores = iter(arguments.node_cores)
        self.nodes = [
            Node(self, site, index, [next(cores) for _ in range(arguments.cores_per_node)])
            for site in SITES
            for index in range(arguments.nodes_per_site)
        ]

    def __enter__(self) -> "Cluster":
        return self

    def __exit__(self, *_) -> None:
        self.kill_nodes()
        self.network.set_loss(0)
        shutil.rmtree(self.directory)

    def get_first_node(self, site: str) -> Node:
        return next(node for node in self.nodes if node.site == site)

    def kill_nodes(self) -> None:
        processes = [node.process for node in self.nodes if node.process]
        for process in processes:
            process.send_signal(signal.SIGKILL)
        for process in processes:
            process.wait()

    def deploy_nodes(self) -> None:
        compile_program("sync_delay.c", self.sync_library, "-shared", "-fPIC")
        hosts_file = self.directory / "hosts.txt"
        hosts_file.write_text("".join(f"{node.host} {node.site}\n" for node in self.nodes))
        options = ["--hosts", hosts_file, "--base-port", CLIENT_PORT, "--data-directory", self.directory / "data"]
        run_command(self.arguments.wold, "deploy", "--dir", self.deployment_directory, *options)
        self.tls_context.load_verify_locations(self.deployment_directory / "ca.pem")
        settings = f"memory_mib = {self.arguments.memory}\n" + ("warm_up = true\n" if self.arguments.cores_per_node == 1 else "")
        for node in self.nodes:
            config_file = node.get_config_file()
            config_file.write_text(settings + config_file.read_text())
            node.start_process()
        run_command(self.arguments.wold, "cluster", "found", "--dir", self.deployment_directory)
        wait_until(self.is_settled, "warm and ready nodes, with all leaders in site a")

    def is_settled(self) -> bool:
        return all(
            node.is_ready() and node.fetch_metric("warming_up") == 0 and (node.site == "a" or node.fetch_metric("leaders") == 0)
            for node in self.nodes
        )
