"""Nodes whose standard streams or name resolution fail."""

import fcntl
import os
import signal
import subprocess
import urllib.error
import urllib.request
from contextlib import contextmanager
from pathlib import Path

import pytest

from harness import reserve_ports, wait_until

PORTS_PER_NODE = 20
METRICS_PORT_OFFSET = 9


@contextmanager
def run_node(build, directory, *flags, shell_command='exec "$@"', prefix=(), **popen_options):
    """Yields the process and its port. Without an --etcd flag, the node waits for etcd."""
    with reserve_ports(PORTS_PER_NODE) as ports:
        command = [*prefix, "sh", "-c", shell_command, "sh", build.pinkv, "node", "--name=extra"]
        command += [f"--port={ports[0]}", "--threads=1", f"--data-dir={directory / 'extra'}"]
        command += flags or [f"--etcd=http://127.0.0.1:{ports[-1]}"]
        with subprocess.Popen(command, **popen_options) as process:
            try:
                yield process, ports[0]
            finally:
                process.kill()


def fetch_health(port):
    url = f"http://127.0.0.1:{port + METRICS_PORT_OFFSET}/health"
    try:
        with urllib.request.urlopen(url, timeout=5) as response:
            return response.read().decode()
    except urllib.error.HTTPError as error:
        with error:
            return error.read().decode()
    except OSError:
        return ""


def test_node_answers_and_exits_while_standard_error_is_blocked(build, tmp_path):
    read_descriptor, write_descriptor = os.pipe()
    with os.fdopen(read_descriptor, "rb"), os.fdopen(write_descriptor, "wb", buffering=0) as pipe:
        pipe.write(b"\n" * fcntl.fcntl(pipe, fcntl.F_GETPIPE_SZ))
        with run_node(build, tmp_path, stderr=pipe) as (process, port):
            wait_until(lambda: "log_blocked" in fetch_health(port), "/health names the cause")
            process.send_signal(signal.SIGQUIT)
            assert process.wait(60) == 0


def test_closed_standard_streams_are_not_reused(build, tmp_path):
    with run_node(build, tmp_path, shell_command='exec "$@" <&- >&- 2>&-') as (process, port):
        wait_until(lambda: fetch_health(port), "the node answers")
        targets = [Path(f"/proc/{process.pid}/fd/{number}").readlink() for number in range(3)]
        assert targets == [Path("/dev/null")] * 3


def test_bind_name_is_resolved_only_at_the_start(build, start_cluster, tmp_path):
    if subprocess.run(["unshare", "--mount", "true"], check=False).returncode != 0:
        pytest.skip("needs root, for a mount namespace")
    cluster = start_cluster(shard_count=1)
    hosts_file = tmp_path / "hosts"
    hosts_file.write_text("127.0.0.1 localhost\n")
    (tmp_path / "nsswitch.conf").write_text("hosts: files\n")
    shell_command = (
        "mount --bind hosts /etc/hosts && mount --bind nsswitch.conf /etc/nsswitch.conf && "
        'exec "$@"'
    )
    with run_node(
        build,
        tmp_path,
        f"--etcd=http://127.0.0.1:{cluster.ports[1]}",
        "--bind=localhost",
        "--advertise=127.0.0.1",
        shell_command=shell_command,
        prefix=["unshare", "--mount"],
        cwd=tmp_path,
    ):
        wait_until(
            lambda: any(node["name"] == "extra" for node in cluster.get_status()["nodes"]),
            "the node registers",
        )
        hosts_file.write_text("")
        cluster.run_admin_command("replace-node", "n1", "extra")
        wait_until(
            lambda: any(
                copy["node"] == "extra" and copy["role"] in ("primary", "replica")
                for copy in cluster.get_copies(0)
            ),
            "the node opens a copy",
        )
