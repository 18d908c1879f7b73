"""Three sites as network namespaces, with delay and packet loss below TCP between them."""

import subprocess
from pathlib import Path

from .processes import SharedValues, compile_program, run_command, start_pinned_process

SITES = "abc"


def get_address(site: str, host_number: int) -> str:
    """Returns an address of 198.18.0.0/15, the range for benchmarks. It exists only in this program's namespaces."""
    return f"198.18.{SITES.index(site)}.{host_number}"


class Network:
    """Clients stay in the caller's namespace, and reach every site without delay or loss."""

    def __init__(self, directory: Path, cores: list[int], hosts_per_site: int, congestion_control: str):
        self.loss_probabilities = SharedValues(directory / "loss", "3d")
        compile_program("wan.c", directory / "wan", "-pthread", "-lm")
        self.forwarder = start_pinned_process(cores, [directory / "wan", self.loss_probabilities.path], stdout=subprocess.PIPE)
        self.forwarder.stdout.readline()
        run_command("ip", "link", "set", "lo", "up")
        for index, site in enumerate(SITES):
            # "lock" overrides an algorithm that a socket selects, so a node cannot use BBR where the kernel offers it.
            commands = [
                f"netns add {site}",
                f"link set wan{index} netns {site}",
                f"link add site-{site} up type veth peer name lan netns {site}",
                f"address add {get_address(site, 254)}/24 dev site-{site}",
                *[f"-n {site} address add {get_address(site, host + 1)}/24 dev lan" for host in range(hosts_per_site)],
                *[f"-n {site} link set {device} up" for device in ["lo", "lan", f"wan{index} txqueuelen 16384"]],
                f"-n {site} route add 198.18.0.0/22 dev wan{index} congctl lock {congestion_control}",
            ]
            for command in commands:
                run_command("ip", *command.split())

    def set_loss(self, percent: float, sites: str = SITES) -> None:
        """Drops percent of the packets in each direction of the links of sites, and none on the other links."""
        self.loss_probabilities.set_values(*[percent / 100 if site in sites else 0 for site in SITES])

    def check_forwarder(self) -> None:
        if self.forwarder.poll() is not None:
            raise subprocess.CalledProcessError(self.forwarder.returncode, self.forwarder.args)
