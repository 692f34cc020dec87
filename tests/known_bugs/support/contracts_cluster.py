"""A pinkv cluster with a three-member etcd, in private network and mount namespaces.

Node N uses the address 127.0.N.1 and etcd member N uses 127.1.N.1. PINKV_ETCD selects the etcd
program.
"""

import itertools
import json
import os
import socket
import struct
import subprocess
import tempfile
import threading
import time
from pathlib import Path

from harness.resp import Connection, ReplyError, compute_slot
from verdict import exit_with_verdict

PINKV = str(Path(os.environ.get("PINKV_BUILD_DIR", "build/release")).resolve() / "pinkv")
ETCD = os.environ.get("PINKV_ETCD", "etcd")
ETCD_CLIENT_PORT = 16001
ETCD_PEER_PORT = 16002
SEED_PORT = 16100


def wait_until(predicate, timeout, description):
    deadline = time.monotonic() + timeout
    while time.monotonic() < deadline:
        if result := predicate():
            return result
        time.sleep(0.1)
    raise TimeoutError(f"timeout of {timeout} s expired while waiting for {description}")


class Cluster:
    def __init__(self, directory):
        self.directory = directory
        self.processes = {}
        self.node_indexes = []
        self.etcd_member_count = 3
        self.etcd_flags = []
        self.etcd_scheme = "http"
        self.etcd_host_format = "127.1.{}.1"
        self.bind_format = "127.0.{}.1"
        self.advertise_format = "127.0.{}.1"
        self.node_flags = []
        self.etcd_client_flags = []
        self.etcdctl_flags = []
        self.thread_count = 2
        self.etcd_core_count = 2
        self.segment_size = "4MiB"
        self.memory_limit = "512MiB"

    def start_process(self, name, arguments, **options):
        with Path(self.directory / f"{name}.log").open("ab") as log_file:
            options = {
                "stdin": subprocess.DEVNULL,
                "stdout": log_file,
                "stderr": log_file,
            } | options
            self.processes[name] = subprocess.Popen([str(x) for x in arguments], **options)

    def start_etcd_member(self, index):
        peers = ",".join(
            f"e{i}=http://127.1.{i}.1:{ETCD_PEER_PORT}"
            for i in range(1, self.etcd_member_count + 1)
        )
        client_url = f"{self.etcd_scheme}://127.1.{index}.1:{ETCD_CLIENT_PORT}"
        peer_url = f"http://127.1.{index}.1:{ETCD_PEER_PORT}"
        self.start_process(
            f"e{index}",
            [
                ETCD,
                "--name",
                f"e{index}",
                "--data-dir",
                self.directory / f"e{index}",
                "--listen-client-urls",
                client_url,
                "--advertise-client-urls",
                client_url,
                "--listen-peer-urls",
                peer_url,
                "--initial-advertise-peer-urls",
                peer_url,
                "--initial-cluster",
                peers,
                "--pre-vote",
                "--auto-compaction-retention",
                "1h",
                *self.etcd_flags,
            ],
            env=os.environ | {"GOMAXPROCS": str(self.etcd_core_count)},
        )

    def run_etcdctl(self, *arguments, members=None, check=True):
        endpoints = ",".join(
            f"{self.etcd_scheme}://127.1.{i}.1:{ETCD_CLIENT_PORT}"
            for i in members or range(1, self.etcd_member_count + 1)
        )
        return subprocess.run(
            ["etcdctl", "--endpoints", endpoints, *self.etcdctl_flags, *map(str, arguments)],
            capture_output=True,
            text=True,
            check=check,
            timeout=60,
        )

    def get_etcd_leader_index(self):
        output = self.run_etcdctl("endpoint", "status", "-w", "json", check=False).stdout
        for entry in json.loads(output):
            if entry["Status"]["header"]["member_id"] == entry["Status"].get("leader"):
                return int(entry["Endpoint"].split(".")[2])
        return None

    def start_etcd(self):
        for index in range(1, self.etcd_member_count + 1):
            self.start_etcd_member(index)
        wait_until(lambda: self.run_etcdctl("get", "x", check=False).returncode == 0, 30, "etcd")

    def create_etcd_users(self):
        """Creates root, and a user for the nodes that may read and write /pinkv/."""
        self.run_etcdctl("user", "add", "root:root-password")
        self.run_etcdctl("role", "add", "root")
        self.run_etcdctl("user", "grant-role", "root", "root")
        self.run_etcdctl("user", "add", "pinkv:first-value")
        self.run_etcdctl("role", "add", "pinkv")
        self.run_etcdctl("role", "grant-permission", "pinkv", "--prefix", "readwrite", "/pinkv/")
        self.run_etcdctl("user", "grant-role", "pinkv", "pinkv")
        password_file = self.directory / "etcd-password"
        password_file.write_text("first-value\n")
        self.etcd_client_flags += ["--etcd-user", "pinkv", "--etcd-password-file", password_file]

    def enable_etcd_authentication(self):
        self.run_etcdctl("auth", "enable")
        self.etcdctl_flags += ["--user", "root:root-password"]

    def get_etcd_urls(self):
        return ",".join(
            f"{self.etcd_scheme}://{self.etcd_host_format.format(i)}:{ETCD_CLIENT_PORT}"
            for i in range(1, self.etcd_member_count + 1)
        )

    def get_node_arguments(self, index):
        return [
            PINKV,
            "node",
            "--name",
            f"n{index}",
            "--data-dir",
            self.directory / f"n{index}",
            "--etcd",
            self.get_etcd_urls(),
            "--port",
            SEED_PORT,
            "--threads",
            self.thread_count,
            "--bind",
            self.bind_format.format(index),
            "--advertise",
            self.advertise_format.format(index),
            "--metrics-bind",
            self.bind_format.format(index),
            "--memory",
            self.memory_limit,
            "--segment-size",
            self.segment_size,
            "--zone",
            f"z{(index - 1) % 3 + 1}",
            *self.etcd_client_flags,
            *self.node_flags,
        ]

    def start_node(self, index, prefix=(), **options):
        if index not in self.node_indexes:
            self.node_indexes.append(index)
        self.start_process(f"n{index}", [*prefix, *self.get_node_arguments(index)], **options)

    def initialize_cluster(self, shard_count, node_count):
        subprocess.run(
            [
                PINKV,
                "init",
                "--etcd",
                self.get_etcd_urls(),
                "--shards",
                str(shard_count),
                "--nodes",
                str(node_count),
                *map(str, self.etcd_client_flags),
            ],
            check=True,
            stdout=subprocess.DEVNULL,
            timeout=60,
        )

    def start_nodes(self, shard_count=1, node_count=3):
        self.initialize_cluster(shard_count, node_count)
        for index in range(1, node_count + 1):
            self.start_node(index)
        self.wait_until_healthy()

    def get_seeds(self):
        return [f"{self.bind_format.format(i)}:{SEED_PORT}" for i in self.node_indexes]

    def run_admin_command(self, *arguments, seeds=None, timeout=90):
        return subprocess.run(
            [PINKV, *map(str, arguments), "--seed", ",".join(seeds or self.get_seeds())],
            capture_output=True,
            text=True,
            timeout=timeout,
        )

    def get_status(self, seeds=None):
        return json.loads(self.run_admin_command("status", "--json", seeds=seeds).stdout or "{}")

    def wait_until_healthy(self, timeout=60):
        wait_until(lambda: self.get_status().get("healthy"), timeout, "a healthy cluster")

    def get_primary_index(self, shard_index=0):
        copies = self.get_status()["shards"][shard_index]["copies"]
        return next(int(copy["node"][1:]) for copy in copies if copy["role"] == "primary")

    def send_signal(self, name, signal_number):
        self.processes[name].send_signal(signal_number)

    def kill_process(self, name):
        self.processes[name].kill()
        self.processes[name].wait()

    def read_log(self, name):
        return (self.directory / f"{name}.log").read_text(errors="replace")

    def stop_processes(self):
        for process in self.processes.values():
            process.kill()
        for process in self.processes.values():
            process.wait()


class CounterWriter(threading.Thread):
    """Increments one key, follows MOVED, and checks each reply against the earlier ones."""

    def __init__(self, cluster, key, host_addresses=None, timeout=0.3, interval=0.01):
        super().__init__(daemon=True)
        self.cluster, self.key, self.timeout, self.interval = cluster, key, timeout, interval
        self.host_addresses = host_addresses or {}
        self.acknowledgement_times = []
        self.errors = []
        self.violations = []
        self.is_stopped = False
        self.start()

    def run(self):
        connection, address, attempt_count, last_value, unknown_count = None, None, 0, 0, 0
        while not self.is_stopped:
            is_sent = False
            try:
                if connection is None:
                    attempt_count += 1
                    seeds = self.cluster.get_seeds()
                    target, address = address or seeds[attempt_count % len(seeds)], None
                    connection = Connection(target, self.timeout)
                is_sent = True
                value = connection.execute_command("INCR", self.key)
                if not last_value < value <= last_value + unknown_count + 1:
                    self.violations.append(f"INCR returned {value} after {last_value}")
                unknown_count = max(0, unknown_count - (value - last_value - 1))
                last_value = value
                self.acknowledgement_times.append(time.monotonic())
            except (OSError, ReplyError) as error:
                if isinstance(error, ReplyError) and error.code == "MOVED":
                    host, _, port = str(error).split()[2].rpartition(":")
                    address = f"{self.host_addresses.get(host, host)}:{port}"
                else:
                    unknown_count += is_sent and isinstance(error, OSError)
                    self.errors.append((time.monotonic(), str(error)))
                if connection:
                    connection.close()
                connection = None
            time.sleep(self.interval)

    def get_longest_gap(self, start_time):
        """Returns the longest time in seconds without an acknowledgement since `start_time`."""
        times = [start_time, *(t for t in self.acknowledgement_times if t > start_time)]
        times.append(time.monotonic())
        return max(later - earlier for earlier, later in itertools.pairwise(times))


def start_counter_writers(cluster, shard_count, **options):
    """Starts one CounterWriter for each of the `shard_count` initial slot ranges."""
    keys = {compute_slot(f"counter{i}") * shard_count // 16384: f"counter{i}" for i in range(500)}
    writers = [CounterWriter(cluster, keys[i], **options) for i in range(shard_count)]
    wait_until(lambda: all(w.acknowledgement_times for w in writers), 20, "the first writes")
    return writers


class NameServer(threading.Thread):
    """A UDP DNS server for the A records in `records`. With `is_down` it drops each query."""

    def __init__(self, address, records):
        super().__init__(daemon=True)
        self.records = records
        self.is_down = False
        self.remaining_drop_count = 0
        self.socket = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        self.socket.bind((address, 53))
        self.start()

    def run(self):
        while True:
            query, client = self.socket.recvfrom(512)
            self.remaining_drop_count -= 1
            if self.is_down or self.remaining_drop_count >= 0:
                continue
            labels, offset = [], 12
            while query[offset]:
                labels.append(query[offset + 1 : offset + 1 + query[offset]].decode())
                offset += 1 + query[offset]
            address = self.records.get(".".join(labels))
            answer = b""
            if address and query[offset + 1 : offset + 3] == b"\0\1":
                answer = struct.pack(">HHHIH", 0xC00C, 1, 1, 3600, 4) + socket.inet_aton(address)
            header = struct.pack(">HHHHH", 0x8580 if address else 0x8583, 1, bool(answer), 0, 0)
            self.socket.sendto(query[:2] + header + query[12 : offset + 5] + answer, client)


def start_name_servers(directory, records):
    """Starts two name servers, and lists both in the mount namespace's /etc/resolv.conf."""
    addresses = ["127.2.1.1", "127.2.2.1"]
    configuration = directory / "resolv.conf"
    configuration.write_text("".join(f"nameserver {address}\n" for address in addresses))
    subprocess.run(["mount", "--bind", configuration, "/etc/resolv.conf"], check=True)
    return [NameServer(address, records) for address in addresses]


def run_scenario(scenario):
    """Runs `scenario(cluster)`, which returns (is_bug_present, evidence), and exits."""
    for name in [name for name in os.environ if name.lower().endswith("_proxy")]:
        del os.environ[name]

    def check_promise():
        cluster = Cluster(Path(tempfile.mkdtemp(prefix="pinkv-contracts-")))
        try:
            return scenario(cluster)
        finally:
            cluster.stop_processes()

    exit_with_verdict(check_promise)
