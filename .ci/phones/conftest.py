"""Both operators at 2,000,000 rows, with the leader's workers behind the sample HAProxy configuration.

No worker has --url, and the phone's namespace reaches only HAProxy. `.ci/checks/phones` supplies the outer namespaces.
"""

import json
import subprocess
import time
import urllib.request
from collections.abc import Callable, Iterator
from contextlib import ExitStack
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import pytest
from link import PHONE_NAMESPACE, SERVER_ADDRESS, Conditions, Link, run_ip

HOST_NAME = "duet.leader.example"
# The leader's are those of the sample configuration.
WORKER_ADDRESSES = {"leader": ["10.0.0.10", "10.0.0.11", "10.0.0.12"], "helper": ["10.0.1.10"]}
COORDINATOR_ADDRESSES = {"leader": "10.0.0.1", "helper": "10.0.1.1"}
CONFIGURATION = """format_version = 2
party = "{party}"
coordinators = ["{coordinator}:7400"]
endpoints = ["{endpoint}"]
token_issuers = ["{issuer}"]
allow_unsafe_settings = true

[parameters]
catalog_rows = 2_000_000
min_round_size = 1
max_round_size = 1_000

[policy]
copy_count = 1
"""


def wait_until(condition: Callable[[], bool]) -> None:
    """The test's timeout ends the wait."""
    while not condition():
        time.sleep(0.1)


def read_monitor(address: str, path: str) -> str:
    """Returns an empty string unless the node answers with 200."""
    try:
        return (
            urllib.request.build_opener(urllib.request.ProxyHandler({}))
            .open(f"http://{address}:7490{path}")
            .read()
            .decode()
        )
    except OSError:
        return ""


@dataclass
class Cluster:
    directory: Path
    link: Link

    def run_duet(self, *arguments: str) -> str:
        return subprocess.check_output(["duet", *arguments], cwd=self.directory, text=True).strip()

    def set_addresses(self, *addresses: str) -> None:
        """Sets the addresses to which the endpoint's host resolves."""
        (self.directory / "hosts").write_text("".join(f"{address} {HOST_NAME}\n" for address in addresses))

    def run_phones(self, *options: str) -> list[dict[str, Any]]:
        command = [
            "ip",
            "netns",
            "exec",
            PHONE_NAMESPACE,
            "wake_phones",
            "leader/deployment.json",
            "issuer.key",
            *options,
        ]
        return [json.loads(line) for line in subprocess.check_output(command, cwd=self.directory).splitlines()]

    def set_up_operators(self) -> None:
        issuer = self.run_duet("token", "generate-key", "--key=issuer.key")
        for party, coordinator in COORDINATOR_ADDRESSES.items():
            endpoint = f"https://{HOST_NAME}" if party == "leader" else f"https://{WORKER_ADDRESSES[party][0]}:7443"
            (self.directory / party).mkdir()
            text = CONFIGURATION.format(party=party, coordinator=coordinator, endpoint=endpoint, issuer=issuer)
            (self.directory / party / "duet.toml").write_text(text)
            self.run_duet("init", f"--config={party}/duet.toml")
        for party, peer in [("leader", "helper"), ("helper", "leader")]:
            self.run_duet("join", f"--config={party}/duet.toml", f"{peer}/profile.json")

    def start_nodes(self, processes: ExitStack) -> None:
        for party, coordinator in COORDINATOR_ADDRESSES.items():
            for address in [coordinator, *WORKER_ADDRESSES[party]]:
                run_ip(f"address add {address}/32 dev lo")
                options = [f"--config={party}/duet.toml", f"--address={address}:7400", f"--data-dir=data/{address}"]
                if address == coordinator:
                    self.run_duet("coordinator", "--initialize", *options)
                role = (
                    ["coordinator"]
                    if address == coordinator
                    else ["worker", "--threads=2", f"--https-listen={address}:7443"]
                )
                options += [f"--listen={address}:7400", f"--monitor-listen={address}:7490", "--log=error"]
                self.start_process(processes, ["duet", *role, *options])

    def start_process(self, processes: ExitStack, command: list[str]) -> None:
        processes.callback(processes.enter_context(subprocess.Popen(command, cwd=self.directory)).terminate)


@pytest.fixture(scope="session")
def running_cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    if subprocess.check_output(["ip", "-oneline", "link", "show", "up"]):
        pytest.exit("expected a new network namespace: run .ci/checks/phones", returncode=1)
    subprocess.run(["mount", "--types=tmpfs", "tmpfs", "/run"], check=True)
    run_ip("link set lo up")
    cluster = Cluster(tmp_path_factory.mktemp("cluster"), Link())
    # In memory, the nodes' files end with the namespace.
    subprocess.run(["mount", "--types=tmpfs", "tmpfs", cluster.directory], check=True)
    cluster.set_addresses(SERVER_ADDRESS)
    subprocess.run(["mount", "--bind", cluster.directory / "hosts", "/etc/hosts"], check=True)
    cluster.set_up_operators()
    with ExitStack() as processes:
        cluster.start_nodes(processes)
        wait_until(
            lambda: all(read_monitor(address, "/readyz") for group in WORKER_ADDRESSES.values() for address in group)
        )
        cluster.start_process(
            processes, ["haproxy", "-f", str(Path(__file__).parents[2] / "deploy/haproxy/haproxy.cfg")]
        )
        assert cluster.run_phones()[0]["error"] is None
        yield cluster


@pytest.fixture
def cluster(running_cluster: Cluster) -> Cluster:
    running_cluster.link.set_conditions(Conditions())
    running_cluster.set_addresses(SERVER_ADDRESS)
    return running_cluster
