"""Starts etcd and pinkv nodes as separate processes, each node on its own loopback address."""

import json
import os
import shutil
import signal
import subprocess
import tempfile
import time
from contextlib import ExitStack
from pathlib import Path

from harness.resp import Connection, ReplyError
from verdict import IS_CONTROL, exit_with_verdict

BUILD_DIRECTORY = Path(os.environ.get("PINKV_BUILD_DIR", "build/release")).resolve()
PINKV = str(BUILD_DIRECTORY / "pinkv")
PORTS_PER_NODE = 24


def wait_until(predicate, description, timeout=60, interval=0.1):
    """Returns the first true result of `predicate`, or raises TimeoutError."""
    deadline = time.monotonic() + timeout
    while True:
        try:
            if result := predicate():
                return result
        except (OSError, ReplyError, LookupError, ValueError):
            pass
        if time.monotonic() > deadline:
            raise TimeoutError(f"timeout of {timeout} s expired before: {description}")
        time.sleep(interval)


def log_event(*fields):
    print(time.strftime("%H:%M:%S") + f".{int(time.time() * 1000) % 1000:03d}", *fields, flush=True)


def run_command(*arguments, **options):
    return subprocess.run(
        [str(a) for a in arguments], check=True, capture_output=True, text=True, **options
    )


class Cluster:
    """Node nK listens on 127.0.SUBNET.K. It uses the ports from `base_port` to `base_port` + 49."""

    def __init__(self, base_port, node_flags=(), etcd_flags=()):
        self.base_port = int(os.environ.get("PINKV_TEST_PORT", base_port + 50 * IS_CONTROL))
        self.node_flags = [str(flag) for flag in node_flags]
        self.etcd_flags = [str(flag) for flag in etcd_flags]
        self.directory = Path(tempfile.mkdtemp(prefix="pinkv-"))
        self.etcd_url = f"http://127.0.0.1:{self.base_port + 1}"
        self.processes = {}
        self.hosts = {}
        self.ports = {}
        self.cleanups = ExitStack()  # Runs before the processes are killed.
        self.mounts = ExitStack()  # Runs after that.

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.cleanups.close()
        for process in self.processes.values():
            process.kill()
        for process in self.processes.values():
            process.wait()
        self.mounts.close()
        if log_directory := os.environ.get("PINKV_TEST_LOG_DIR"):
            Path(log_directory).mkdir(parents=True, exist_ok=True)
            for path in self.directory.glob("*.log"):
                shutil.copy(path, log_directory)
        shutil.rmtree(self.directory, ignore_errors=True)

    def start_process(self, name, arguments):
        with Path(self.directory / f"{name}.log").open("ab") as log_file:
            self.processes[name] = subprocess.Popen(
                [str(a) for a in arguments],
                stdin=subprocess.DEVNULL,
                stdout=log_file,
                stderr=log_file,
            )

    def start_etcd(self):
        peer_url = f"http://127.0.0.1:{self.base_port + 2}"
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
                peer_url,
                "--initial-advertise-peer-urls",
                peer_url,
                "--initial-cluster",
                f"default={peer_url}",
                *self.etcd_flags,
            ],
        )
        wait_until(lambda: self.run_etcdctl("get", "x").returncode == 0, "etcd answers")

    def run_etcdctl(self, *arguments, **options):
        return subprocess.run(
            ["etcdctl", "--endpoints", self.etcd_url, *arguments],
            text=True,
            capture_output=True,
            env={**os.environ, "ETCDCTL_API": "3"},
            **options,
        )

    def start_node(self, name, *flags, host=None, etcd_url=None, prefix=()):
        self.hosts[name] = host or self.hosts.get(name) or f"127.0.110.{name[1:]}"
        host_node_count = list(self.hosts.values()).count(self.hosts[name])
        port = self.ports.setdefault(name, self.base_port + PORTS_PER_NODE * (host_node_count - 1))
        default_flags = [] if "--threads" in self.node_flags else ["--threads", "1"]
        self.start_process(
            name,
            [
                *prefix,
                PINKV,
                "node",
                "--name",
                name,
                "--data-dir",
                self.directory / name / "data",
                "--etcd",
                etcd_url or self.etcd_url,
                "--port",
                port,
                "--bind",
                self.hosts[name],
                "--metrics-bind",
                self.hosts[name],
                *default_flags,
                *self.node_flags,
                *flags,
            ],
        )

    def initialize(self, shard_count, node_count):
        run_command(
            PINKV, "init", "--etcd", self.etcd_url, "--shards", shard_count, "--nodes", node_count
        )
        self.wait_until_healthy()

    def start_all(self, node_count=3, shard_count=1):
        self.start_etcd()
        for number in range(1, node_count + 1):
            self.start_node(f"n{number}")
        self.initialize(shard_count, node_count)

    def mount_loop_device(self, name, size="2G", image_directory=None):
        """Puts the data directory of node `name` on a new ext4 file system."""
        image, mount_point = (
            (image_directory or self.directory) / f"{name}.img",
            self.directory / name,
        )
        mount_point.mkdir()
        run_command("truncate", "-s", size, image)
        run_command(
            "mkfs.ext4", "-q", "-m", "0", "-b", "4096", "-E", "nodiscard,lazy_journal_init=1", image
        )
        run_command("mount", "-o", "loop,noinit_itable,nobarrier", image, mount_point)
        self.mounts.callback(subprocess.run, ["umount", "-l", mount_point])
        self.cleanups.callback(self.thaw_disk, name)

    def freeze_disk(self, name):
        mount_point = self.directory / name
        if not os.path.ismount(mount_point):
            raise RuntimeError(f"{mount_point} is not a mount point")
        run_command("fsfreeze", "-f", mount_point)

    def thaw_disk(self, name):
        if os.path.ismount(self.directory / name):
            subprocess.run(["fsfreeze", "-u", self.directory / name], capture_output=True)

    def send_signal(self, name, signal_number):
        self.processes[name].send_signal(signal_number)

    def kill_process(self, name, signal_number=signal.SIGKILL):
        self.send_signal(name, signal_number)
        self.processes[name].wait()

    def get_seeds(self):
        return [
            f"{host}:{self.ports[name]}"
            for name, host in self.hosts.items()
            if self.processes[name].poll() is None
        ]

    def run_admin_command(self, *arguments, timeout=120):
        return subprocess.run(
            [PINKV, *map(str, arguments), "--seed", ",".join(self.get_seeds())],
            capture_output=True,
            text=True,
            timeout=timeout,
        )

    def get_status(self, node=None):
        if node is None:
            return json.loads(self.run_admin_command("status", "--json").stdout)
        with Connection(f"{self.hosts[node]}:{self.ports[node]}", 10) as connection:
            return json.loads(connection.execute_command("PINKV", "STATUS"))

    def get_copies(self, shard=0, node=None):
        [record] = (entry for entry in self.get_status(node)["shards"] if entry["id"] == shard)
        return {copy["node"]: copy for copy in record["copies"]}

    def wait_until_healthy(self, timeout=90):
        wait_until(lambda: self.get_status()["healthy"], "the cluster is healthy", timeout, 0.3)

    def move_primary(self, node, shard=0):
        if self.get_copies(shard)[node]["role"] != "primary":
            self.run_admin_command(
                "failover", "--shard", shard, "--to-node", node
            ).check_returncode()
        self.wait_until_healthy()

    def read_log(self, name):
        return (self.directory / f"{name}.log").read_text(errors="replace")


def try_command(address, *arguments, timeout=2):
    """Returns the reply, or the exception, following up to three redirects."""
    for _ in range(4):
        try:
            with Connection(address, timeout) as connection:
                return connection.execute_command(*arguments)
        except (OSError, ReplyError) as error:
            result = error
            if not isinstance(error, ReplyError) or error.code != "MOVED":
                break
            address = str(error).split()[2]
    return result


def run_main(check_promise):
    exit_with_verdict(check_promise)
