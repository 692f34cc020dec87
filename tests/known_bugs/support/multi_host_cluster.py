"""A cluster of real processes in which each node has its own loopback address (host).

Environment: PINKV_BUILD_DIR (default build/release) and
PINKV_LOG_DIRECTORY (if set, the node logs are copied there at exit).
"""

import argparse
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
import urllib.request
from contextlib import ExitStack, suppress
from pathlib import Path

from harness.ports import reserve_ports
from harness.resp import ClusterClient, Connection, ReplyError, compute_slot
from verdict import exit_with_verdict

BUILD_DIRECTORY = Path(os.environ.get("PINKV_BUILD_DIR", "build/release")).resolve()
PINKV = BUILD_DIRECTORY / "pinkv"
MIB = 1 << 20
START_TIME = time.monotonic()


def log_message(*parts):
    print(f"[{time.monotonic() - START_TIME:6.1f}]", *parts, flush=True)


def wait_until(predicate, description, timeout=60, interval=0.1):
    deadline = time.monotonic() + timeout
    while not (result := predicate()):
        if time.monotonic() > deadline:
            raise TimeoutError(f"timeout={timeout} s expired before: {description}")
        time.sleep(interval)
    return result


def run_script(check_promise, add_arguments=None):
    parser = argparse.ArgumentParser(description=sys.modules["__main__"].__doc__)
    parser.add_argument("--control", action="store_true", help="omit the trigger")
    if add_arguments:
        add_arguments(parser)
    exit_with_verdict(lambda: check_promise(parser.parse_args()))


def flip_bits(path, offset, mask=1):
    with Path(path).open("r+b", buffering=0) as file:
        [byte] = os.pread(file.fileno(), 1, offset)
        os.pwrite(file.fileno(), bytes([byte ^ mask]), offset)
        os.fsync(file.fileno())


def find_hash_tag(first_slot, last_slot):
    """Returns a hash tag, with braces, whose slot is in [first_slot, last_slot]."""
    tags = (f"{{t{index}}}" for index in range(10**7))
    return next(tag for tag in tags if first_slot <= compute_slot(tag) <= last_slot)


def execute_commands(connection, commands, batch_size=200):
    """Pipelines `commands` and returns the replies. Raises the first error reply."""
    commands, replies = list(commands), []
    for index in range(0, len(commands), batch_size):
        replies += connection.execute_pipeline(commands[index : index + batch_size])
    for reply in replies:
        if isinstance(reply, ReplyError):
            raise reply
    return replies


class MultiHostCluster:
    def __init__(
        self,
        node_count=3,
        shard_count=1,
        node_flags=(),
        hosts=None,
        prepare_node=None,
        initial_executable=PINKV,
    ):
        """`hosts` maps a node name to a host index. prepare_node(cluster, name) runs before each
        start of a node and may return environment variables for it."""
        self.node_count, self.shard_count = node_count, shard_count
        self.node_flags = {"--threads": 1, "--memory": "1GiB", **dict(node_flags)}
        self.hosts, self.prepare_node = hosts or {}, prepare_node
        self.initial_executable = initial_executable
        self.processes, self.seeds, self.extra_flags = {}, {}, {}

    def __enter__(self):
        with ExitStack() as self.resources:
            self.ports = self.resources.enter_context(reserve_ports(100 if self.hosts else 50))
            self.directory = Path(tempfile.mkdtemp(prefix="pinkv-")).resolve()
            self.resources.callback(shutil.rmtree, self.directory, ignore_errors=True)
            self.mounts = self.resources.enter_context(ExitStack())
            self.resources.callback(self._stop_processes)
            self.etcd_url = f"http://127.0.0.1:{self.ports[1]}"
            self.etcd_peer_url = f"http://127.0.0.1:{self.ports[2]}"
            self.start_etcd()
            self.run_pinkv(
                "init",
                "--etcd",
                self.etcd_url,
                "--shards",
                self.shard_count,
                "--nodes",
                self.node_count,
            )
            for index in range(1, self.node_count + 1):
                self.start_node(f"n{index}", executable=self.initial_executable)
            self.wait_until_healthy()
            self.resources = self.resources.pop_all()
        return self

    def __exit__(self, *_):
        self.resources.close()

    def _stop_processes(self):
        for process in self.processes.values():
            process.kill()
        for process in self.processes.values():
            process.wait()
        if log_directory := os.environ.get("PINKV_LOG_DIRECTORY"):
            Path(log_directory).mkdir(parents=True, exist_ok=True)
            for path in self.directory.glob("*.log"):
                shutil.copy(path, log_directory)

    def start_process(self, name, command, environment=None):
        with Path(self.directory / f"{name}.log").open("ab") as log_file:
            self.processes[name] = subprocess.Popen(
                list(map(str, command)),
                stdin=subprocess.DEVNULL,
                stdout=log_file,
                stderr=log_file,
                env={**os.environ, **(environment or {})},
            )
        return self.processes[name]

    def start_etcd(self):
        self.start_process(
            "etcd",
            [
                "etcd",
                "--data-dir",
                self.directory / "etcd",
                "--listen-client-urls",
                self.etcd_url,
                "--advertise-client-urls",
                self.etcd_url,
                "--listen-peer-urls",
                self.etcd_peer_url,
                "--initial-advertise-peer-urls",
                self.etcd_peer_url,
                "--initial-cluster",
                f"default={self.etcd_peer_url}",
            ],
        )
        wait_until(
            lambda: self.run_etcdctl("endpoint", "health", check=False).returncode == 0,
            "etcd is healthy",
        )

    def run_etcdctl(self, *arguments, check=True):
        return subprocess.run(
            ["etcdctl", "--endpoints", self.etcd_url, *map(str, arguments)],
            env={**os.environ, "ETCDCTL_API": "3"},
            capture_output=True,
            text=True,
            check=check,
        )

    def start_node(self, name, flags=None, node_name=None, executable=PINKV):
        """Starts process `name` (nINDEX). `flags` stay in effect for its later starts."""
        index = int(name[1:])
        host = f"127.0.17.{self.hosts.get(name, index)}"
        port = self.ports[0] + (25 * (index - 1) if self.hosts else 0)
        self.seeds[name] = f"{host}:{port}"
        self.extra_flags.setdefault(name, {}).update(flags or {})
        environment = self.prepare_node(self, name) if self.prepare_node else None
        all_flags = {**self.node_flags, **self.extra_flags[name]}
        self.start_process(
            name,
            [
                executable,
                "node",
                "--name",
                node_name or name,
                "--data-dir",
                self.directory / name,
                "--etcd",
                self.etcd_url,
                "--port",
                port,
                "--bind",
                host,
                "--metrics-bind",
                host,
                *(part for pair in all_flags.items() for part in pair),
            ],
            environment,
        )

    def add_node(self, flags=None):
        name = f"n{len(self.seeds) + 1}"
        self.start_node(name, flags)
        wait_until(
            lambda: any(node["name"] == name and node["up"] for node in self.get_status()["nodes"]),
            f"{name} is up",
        )
        return name

    def kill_node(self, name, signal_number=signal.SIGKILL):
        self.processes[name].send_signal(signal_number)
        self.processes[name].wait(60)

    def pause_node(self, name):
        self.processes[name].send_signal(signal.SIGSTOP)

    def resume_node(self, name):
        self.processes[name].send_signal(signal.SIGCONT)

    def is_running(self, name):
        return self.processes[name].poll() is None

    def read_process_status(self, name):
        lines = Path(f"/proc/{self.processes[name].pid}/status").read_text().splitlines()
        return {key: value.split() for key, _, value in (line.partition(":") for line in lines)}

    def read_log(self, name):
        return (self.directory / f"{name}.log").read_text(errors="replace")

    def fetch_metrics(self, name):
        host, port = self.seeds[name].split(":")
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        text = opener.open(f"http://{host}:{int(port) + 9}/metrics", timeout=10).read().decode()
        samples = (line.rsplit(" ", 1) for line in text.splitlines() if line[:1] not in "#")
        return {key: float(value) for key, value in samples}

    def get_seeds(self):
        """Returns the seed addresses of the nodes that are neither stopped nor paused."""
        return [
            seed
            for name, seed in self.seeds.items()
            if self.is_running(name) and self.read_process_status(name)["State"][0] != "T"
        ]

    def run_pinkv(self, *arguments, check=True, timeout=120):
        result = subprocess.run(
            [PINKV, *map(str, arguments)], capture_output=True, text=True, timeout=timeout
        )
        if check and result.returncode != 0:
            raise RuntimeError(
                f"pinkv {arguments} exited with {result.returncode}: {result.stdout}{result.stderr}"
            )
        return result

    def run_admin_command(self, *arguments, **options):
        return self.run_pinkv(*arguments, "--seed", ",".join(self.get_seeds()), **options)

    def start_admin_command(self, name, *arguments):
        return self.start_process(name, [PINKV, *arguments, "--seed", ",".join(self.get_seeds())])

    def start_load(self, name, *flags):
        return self.start_process(
            name,
            [
                BUILD_DIRECTORY / "pinkv-bench",
                "--threads",
                1,
                "--seed",
                ",".join(self.get_seeds()),
                *flags,
            ],
        )

    def run_load(self, name, *flags):
        if self.start_load(name, *flags).wait(600) != 0:
            raise RuntimeError(f"pinkv-bench {flags} failed: {self.read_log(name)[-1000:]}")

    def get_status(self):
        def fetch_status():
            return self.run_admin_command("status", "--json", check=False).stdout

        return json.loads(wait_until(fetch_status, "a node answers `status`", 30))

    def wait_until_healthy(self, timeout=90):
        try:
            wait_until(lambda: self.get_status()["healthy"], "the cluster is healthy", timeout)
        except TimeoutError:
            print(self.run_admin_command("status", check=False).stdout)
            raise

    def get_shard(self, shard_id):
        return next(shard for shard in self.get_status()["shards"] if shard["id"] == shard_id)

    def list_shard_ids(self):
        return [shard["id"] for shard in self.get_status()["shards"]]

    def get_copies(self, shard_id, role=None):
        return [copy for copy in self.get_shard(shard_id)["copies"] if role in (None, copy["role"])]

    def get_primary(self, shard_id):
        return self.get_copies(shard_id, "primary")[0]

    def connect_to_primary(self, shard_id, timeout=60):
        return Connection(self.get_primary(shard_id)["address"], timeout)

    def create_client(self, timeout=30):
        return ClusterClient(self.get_seeds(), timeout)

    def get_copy_directory(self, name, shard_id):
        [path] = (
            path for path in (self.directory / name).glob(f"shard-{shard_id}-*") if not path.suffix
        )
        return path


class WriteProbe(threading.Thread):
    """Sends serial INCRs, and records the longest gap between acknowledgements and any loss."""

    def __init__(self, cluster, key):
        super().__init__(daemon=True)
        self.client, self.key = cluster.create_client(timeout=5), key
        self.max_gap_seconds, self.count, self.errors, self.violations = 0.0, 0, [], []
        self._stop_event = threading.Event()
        self.start()

    def run(self):
        last_time, unknown_count = time.monotonic(), 0
        while not self._stop_event.wait(0.01):
            try:
                count = self.client.execute_command("INCR", self.key)
            except (OSError, ReplyError) as error:
                unknown_count += isinstance(error, OSError)
                self.errors.append(repr(error))
                self.max_gap_seconds = max(self.max_gap_seconds, time.monotonic() - last_time)
                continue
            if not self.count < count <= self.count + 1 + unknown_count:
                self.violations.append(f"INCR {self.key} returned {count} after {self.count}")
            self.max_gap_seconds = max(self.max_gap_seconds, time.monotonic() - last_time)
            self.count, last_time = count, time.monotonic()

    def stop_probe(self):
        self._stop_event.set()
        self.join()
        return (
            f"{self.count} INCRs, longest gap {self.max_gap_seconds:.2f} s, "
            f"{len(self.errors)} errors {sorted(set(self.errors))[:2]}, "
            f"violations {self.violations[:2]}"
        )


def mount_disks(disk_mib_by_node):
    """Returns a prepare_node function that mounts a tmpfs of that size per node. Requires root."""

    def mount_disk(cluster, name):
        path = cluster.directory / name
        if name in disk_mib_by_node and not path.is_mount():
            path.mkdir()
            subprocess.run(
                ["mount", "-t", "tmpfs", "-o", f"size={disk_mib_by_node[name]}m", "tmpfs", path],
                check=True,
            )
            cluster.mounts.callback(subprocess.run, ["umount", "--lazy", path])

    return mount_disk


def measure_directory_bytes(directory, pattern="*/*"):
    total_bytes = 0
    for path in directory.glob(pattern):
        with suppress(FileNotFoundError):
            total_bytes += path.stat().st_blocks * 512
    return total_bytes


def describe_operations(status):
    return [
        (
            item["type"],
            item["state"],
            item["attempt"],
            item["bytes_done"] // MIB,
            item["bytes_total"] // MIB,
            item["detail"][:160],
        )
        for item in status["operations"]
        if item["type"] in ("sync", "migration")
    ]


def execute_until_accepted(client, timeout, *command):
    """Returns the reply, or the last error after `timeout` seconds."""
    deadline = time.monotonic() + timeout
    while True:
        try:
            return client.execute_command(*command)
        except (ReplyError, OSError) as error:
            if time.monotonic() > deadline:
                return error
        time.sleep(0.5)
