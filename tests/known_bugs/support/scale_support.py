"""A cluster of real pinkv processes, one loopback host per node, and helpers for the scripts."""

import json
import os
import shutil
import signal
import subprocess
import tempfile
import time
from contextlib import ExitStack
from pathlib import Path

from harness.ports import reserve_ports
from harness.resp import Connection, ReplyError, compute_slot
from verdict import exit_with_verdict

MIB = 1 << 20
PINKV = str(Path(os.environ.get("PINKV_BUILD_DIR", "build/release")).resolve() / "pinkv")
FINISHED_STATES = ("succeeded", "failed", "cancelled")


def wait_until(predicate, description, timeout=60, interval=0.2):
    deadline = time.monotonic() + timeout
    while not (result := predicate()):
        if time.monotonic() > deadline:
            raise TimeoutError(f"timeout of {timeout} s expired before: {description}")
        time.sleep(interval)
    return result


def find_tag(first_slot, last_slot, prefix="t"):
    """Returns a hash tag, with braces, whose slot is in [first_slot, last_slot]."""
    index = 0
    while not first_slot <= compute_slot(f"{prefix}{index}") <= last_slot:
        index += 1
    return f"{{{prefix}{index}}}"


def execute_checked(connection, commands):
    replies = connection.execute_pipeline(commands)
    for reply in replies:
        if isinstance(reply, ReplyError):
            raise reply
    return replies


class Cluster:
    """`settings` go to every node's configuration file, and `node_settings[name]` override them.

    The data directories of `throttled_nodes` are on FUSE mounts for set_disk_rate (needs libfuse3).
    """

    def __init__(
        self, node_count=3, shard_count=2, settings=None, node_settings=None, throttled_nodes=()
    ):
        self.node_names = [f"n{number}" for number in range(1, node_count + 1)]
        self.shard_count = shard_count
        self.settings = {"threads": 2, **(settings or {})}
        self.node_settings = node_settings or {}
        self.throttled_nodes = throttled_nodes
        self.processes = {}

    def __enter__(self):
        with ExitStack() as resources:
            self.port = resources.enter_context(reserve_ports(50))[0]
            self.directory = Path(tempfile.mkdtemp(prefix="pinkv-scale-"))
            resources.callback(self._remove_directory)
            for name in self.throttled_nodes:
                self._mount_throttled_disk(name, resources)
            resources.callback(self._kill_processes)
            self.etcd_url = f"http://127.0.0.1:{self.port + 1}"
            self.start_etcd()
            wait_until(
                lambda: (
                    subprocess.run(
                        [
                            PINKV,
                            "init",
                            "--etcd",
                            self.etcd_url,
                            "--shards",
                            str(self.shard_count),
                            "--nodes",
                            str(len(self.node_names)),
                        ],
                        capture_output=True,
                    ).returncode
                    == 0
                ),
                "pinkv init succeeds",
            )
            for name in self.node_names:
                self.start_node(name)
            self.wait_until_healthy()
            self._resources = resources.pop_all()
        return self

    def __exit__(self, *_):
        self._resources.close()

    def _mount_throttled_disk(self, name, resources):
        program = self.directory / "throttled_file_system"
        if not program.exists():
            subprocess.run(
                [
                    "cc",
                    "-O2",
                    "-I/usr/include/fuse3",
                    "-o",
                    program,
                    Path(__file__).with_name("throttled_file_system.c"),
                    "-lfuse3",
                ],
                check=True,
            )
        mount_point, backing_directory = self.directory / name, self.directory / f"{name}.backing"
        mount_point.mkdir()
        backing_directory.mkdir(mode=0o700)
        process = subprocess.Popen(
            [program, backing_directory, mount_point, self.directory / f"{name}.rate"],
            stderr=subprocess.DEVNULL,
        )
        resources.callback(process.wait)
        resources.callback(process.kill)
        resources.callback(subprocess.run, ["fusermount3", "-uz", mount_point])
        wait_until(mount_point.is_mount, f"{mount_point} is mounted")

    def set_disk_rate(self, name, bytes_per_second):
        (self.directory / f"{name}.rate").write_text(str(bytes_per_second))

    def _remove_directory(self):
        if output_directory := os.environ.get("PINKV_LOG_DIRECTORY"):
            Path(output_directory).mkdir(parents=True, exist_ok=True)
            for path in self.directory.glob("*.log"):
                shutil.copy(path, output_directory)
        shutil.rmtree(self.directory, ignore_errors=True)

    def _kill_processes(self):
        for name in list(self.processes):
            self.kill_process(name)

    def _start_process(self, name, command, environment=None):
        with Path(self.directory / f"{name}.log").open("ab") as log:
            self.processes[name] = subprocess.Popen(
                command, stdout=log, stderr=log, env={**os.environ, **(environment or {})}
            )

    def start_etcd(self):
        peer_url = f"http://127.0.0.1:{self.port + 2}"
        self._start_process(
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
            ],
        )

    def get_host(self, name):
        return f"127.0.29.{name[1:]}"

    def write_configuration(self, name):
        settings = {
            "name": name,
            "data-dir": str(self.directory / name),
            "etcd": self.etcd_url,
            "port": self.port,
            "bind": self.get_host(name),
            "metrics-bind": self.get_host(name),
            **self.settings,
            **self.node_settings.get(name, {}),
        }
        path = self.directory / f"{name}.toml"
        path.write_text(
            "".join(f"{key} = {json.dumps(value)}\n" for key, value in settings.items())
        )
        return path

    def reload_settings(self, name, settings):
        self.node_settings.setdefault(name, {}).update(settings)
        self.write_configuration(name)
        self.send_signal(name, signal.SIGHUP)

    def start_node(self, name):
        if name not in self.node_names:
            self.node_names.append(name)
        self._start_process(name, [PINKV, "node", "--config", self.write_configuration(name)])

    def send_signal(self, name, signal_number):
        self.processes[name].send_signal(signal_number)

    def kill_process(self, name, signal_number=signal.SIGKILL):
        process = self.processes.pop(name)
        process.send_signal(signal_number)
        process.wait()

    def read_log(self, name):
        return (self.directory / f"{name}.log").read_text(errors="replace")

    def get_seeds(self):
        return [f"{self.get_host(name)}:{self.port}" for name in self.node_names]

    def run_admin_command(self, *arguments, check=True, timeout=150):
        result = subprocess.run(
            [PINKV, *map(str, arguments), "--seed", ",".join(self.get_seeds())],
            capture_output=True,
            text=True,
            timeout=timeout,
        )
        if check and result.returncode != 0:
            raise RuntimeError(
                f"pinkv {arguments[0]} exited with {result.returncode}: "
                f"{result.stdout[-500:]} {result.stderr[-500:]}"
            )
        return result

    def call_seed(self, *arguments):
        """Sends a PINKV subcommand to the first seed that answers, and returns the decoded JSON."""
        for seed in self.get_seeds():
            try:
                connection = Connection(seed, timeout=1)
                connection.execute_command("PING")
            except OSError:
                continue
            with connection:
                connection.socket.settimeout(30)
                return json.loads(connection.execute_command("PINKV", *arguments) or "null")
        raise ConnectionError("no seed port answers")

    def get_status(self):
        return self.call_seed("STATUS")

    def is_healthy(self):
        try:
            return self.get_status()["healthy"]
        except (OSError, ReplyError):
            return False

    def wait_until_healthy(self, timeout=90):
        wait_until(self.is_healthy, "the cluster is healthy", timeout)

    def get_shard(self, shard_id):
        return next(shard for shard in self.get_status()["shards"] if shard["id"] == shard_id)

    def get_primary(self, shard_id):
        return next(
            copy for copy in self.get_shard(shard_id)["copies"] if copy["role"] == "primary"
        )

    def connect_to_primary(self, shard_id):
        return Connection(self.get_primary(shard_id)["address"], timeout=120)

    def find_owner(self, slot):
        return next(
            shard["id"]
            for shard in self.get_status()["shards"]
            if any(first <= slot <= last for first, last in shard["slots"])
        )

    def get_operation(self, operation_id):
        return self.call_seed("OPERATION", operation_id)

    def migrate_slots(self, slots, shard_id):
        self.run_admin_command("migrate", "--slots", slots, "--to-shard", shard_id, "--wait")


def run_script(check_promise):
    exit_with_verdict(check_promise)
