"""Runs every step on one machine, with three zones and an etcd member in each."""

import signal
import subprocess
import tempfile
import time
from collections.abc import Callable, Sequence
from contextlib import ExitStack, suppress
from pathlib import Path

from benchmarks.results import Figure, print_lines
from benchmarks.scale.cluster_steps import (
    RunningCluster,
    measure_control_plane,
    run_moves,
    run_resizes,
)
from benchmarks.scale.control_plane import fetch_etcd_metrics, measure_node_usage, read_etcd_metric
from benchmarks.scale.load import build_load_flags, summarize_reports
from harness import Build, LoadGenerator, reserve_ports, wait_until
from harness.ports import LOOPBACK_HOST
from harness.process import run_process

SCENARIOS = ("zone_loss", "etcd_outage", "moves", "resizes")
_ZONE_COUNT = 3
_ZONE_OUTAGE_SECONDS = 12
_ETCD_OUTAGE_SECONDS = 24
_NODE_FLAGS = ("--threads=1", "--memory=96MiB", "--segment-size=256KiB")
_LOAD_FLAGS = ("--duration=1h", "--threads=2", "--connections=2")


def _count_grown(count: int) -> int:
    return count + count // 3


class LoopbackCluster:
    """Node n{i} is in zone i mod 3. Node n{node_count} is the spare. A resize adds more."""

    def __init__(
        self,
        build: Build,
        node_count: int,
        shard_count: int,
        resources: ExitStack,
        log_directory: Path | None,
    ) -> None:
        self._resources = resources
        self._directory = Path(resources.enter_context(tempfile.TemporaryDirectory("-scale")))
        self._log_directory = log_directory or self._directory
        self._log_directory.mkdir(parents=True, exist_ok=True)
        # Two ports for each copy, of which a node may temporarily have twice its share.
        stride = 14 + 12 * shard_count // node_count
        ports = resources.enter_context(reserve_ports((_count_grown(node_count) + 2) * stride))
        self._node_ports = ports[stride::stride]
        urls = [f"http://{LOOPBACK_HOST}:{port}" for port in ports[: 2 * _ZONE_COUNT]]
        self.etcd_urls, self._etcd_peer_urls = urls[:_ZONE_COUNT], urls[_ZONE_COUNT:]
        seeds = ",".join(f"{LOOPBACK_HOST}:{port}" for port in self._node_ports[:_ZONE_COUNT])
        self.client = RunningCluster(build, seeds)
        self._etcd_members = [self._start_etcd_member(zone) for zone in range(_ZONE_COUNT)]
        self._etcd_flag = f"--etcd={','.join(self.etcd_urls)}"
        wait_until(self._has_etcd_leader, "etcd has a leader")
        build.run_pinkv("init", self._etcd_flag, "--shards", shard_count, "--nodes", node_count)
        self.nodes: dict[int, subprocess.Popen[bytes]] = {}
        for index in range(node_count):
            self.start_node(index)

    def start_node(self, index: int) -> None:
        flags = (
            f"--name=n{index}",
            f"--zone=z{index % _ZONE_COUNT}",
            f"--port={self._node_ports[index]}",
            self._etcd_flag,
            *_NODE_FLAGS,
        )
        program = self.client.build.pinkv
        self.nodes[index] = self._start_process(f"n{index}", program, "node", *flags)

    def pause_leader_zone(self) -> None:
        """Pauses the zone of etcd's leader, so that no connection is reset, and resumes it."""
        [zone] = self._list_leader_zones()
        processes = [node for index, node in self.nodes.items() if index % _ZONE_COUNT == zone]
        processes.append(self._etcd_members[zone])
        for process in processes:
            process.send_signal(signal.SIGSTOP)
        time.sleep(_ZONE_OUTAGE_SECONDS)
        for process in processes:
            process.send_signal(signal.SIGCONT)

    def run_without_etcd(self) -> None:
        """Pauses all of etcd. Meanwhile it kills a node with a primary, and starts it again."""
        name = next(
            copy["node"]
            for copy in self.client.get_status()["shards"][-1]["copies"]
            if copy["role"] == "primary"
        )
        index = int(name.removeprefix("n"))
        for member in self._etcd_members:
            member.send_signal(signal.SIGSTOP)
        time.sleep(_ETCD_OUTAGE_SECONDS / 3)
        self.nodes[index].kill()
        time.sleep(_ETCD_OUTAGE_SECONDS / 3)
        self.start_node(index)
        time.sleep(_ETCD_OUTAGE_SECONDS / 3)
        for member in self._etcd_members:
            member.send_signal(signal.SIGCONT)

    def run_under_load(self, name: str, rate: int, step: Callable[[], None]) -> bool:
        """Prints the gates and figures of the load. Returns whether every gate holds."""
        flags = (f"--seed={self.client.seeds}", f"--rate={rate}", *build_load_flags(0, 1))
        load = LoadGenerator(self.client.build, (*flags, *_LOAD_FLAGS), self._directory)
        self._resources.callback(load.close)
        load.wait_for_measurement()
        step()
        self.client.wait_until_healthy()
        results = summarize_reports([load.stop_load(check=False)], name)
        print_lines([*results.gates, *results.figures])
        return results.has_passed

    def _list_leader_zones(self) -> list[int]:
        metrics = enumerate(map(fetch_etcd_metrics, self.etcd_urls))
        return [zone for zone, text in metrics if read_etcd_metric(text, "etcd_server_is_leader")]

    def _has_etcd_leader(self) -> bool:
        with suppress(OSError):
            return bool(self._list_leader_zones())
        return False

    def _start_etcd_member(self, zone: int) -> subprocess.Popen[bytes]:
        members = ",".join(f"e{index}={url}" for index, url in enumerate(self._etcd_peer_urls))
        flags = (
            f"--name=e{zone}",
            "--pre-vote",
            f"--listen-client-urls={self.etcd_urls[zone]}",
            f"--advertise-client-urls={self.etcd_urls[zone]}",
            f"--listen-peer-urls={self._etcd_peer_urls[zone]}",
            f"--initial-advertise-peer-urls={self._etcd_peer_urls[zone]}",
            f"--initial-cluster={members}",
        )
        return self._start_process(f"e{zone}", "etcd", *flags)

    def _start_process(self, name: str, *command: object) -> subprocess.Popen[bytes]:
        command = (*command, f"--data-dir={self._directory / name}")
        return self._resources.enter_context(
            run_process(command, self._log_directory / f"{name}.log")
        )


def run_on_loopback(
    build: Build,
    node_count: int,
    shard_count: int,
    rate: int,
    scenarios: Sequence[str],
    log_directory: Path | None = None,
) -> bool:
    """Returns whether every gate holds. Raises CommandError if a move or `verify` fails."""
    with ExitStack() as resources:
        start_time = time.monotonic()
        cluster = LoopbackCluster(build, node_count, shard_count, resources, log_directory)
        cluster.client.wait_until_healthy()
        print_lines([Figure("start_until_healthy", time.monotonic() - start_time, "s")])
        print_lines(measure_node_usage([node.pid for node in cluster.nodes.values()]))
        print_lines(measure_control_plane(cluster.client, cluster.etcd_urls))

        def kill_node_and_run_moves() -> None:
            killed_index = node_count - 1
            cluster.nodes[killed_index].kill()
            replacement = (f"n{node_count - _ZONE_COUNT}", f"n{node_count}")
            print_lines(run_moves(cluster.client, *replacement, f"n{killed_index}"))

        def grow_and_shrink() -> None:
            indexes = range(node_count + 1, _count_grown(node_count) + 1)
            for index in indexes:
                cluster.start_node(index)
            names = [f"n{index}" for index in indexes]
            print_lines(run_resizes(cluster.client, _count_grown(shard_count), names))

        cluster.start_node(node_count)
        steps = {
            "zone_loss": cluster.pause_leader_zone,
            "etcd_outage": cluster.run_without_etcd,
            "moves": kill_node_and_run_moves,
            "resizes": grow_and_shrink,
        }
        has_passed = True
        for name in sorted(set(scenarios), key=SCENARIOS.index):
            has_passed &= cluster.run_under_load(name, rate, steps[name])
        print_lines(cluster.client.run_admin_command("verify").stdout.splitlines()[-1:])
    return has_passed
