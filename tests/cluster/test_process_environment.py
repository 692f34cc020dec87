"""Nodes whose standard streams, data directory or name resolution fail."""

import fcntl
import os
import shutil
import signal
import socket
import socketserver
import struct
import subprocess
import threading
import urllib.error
import urllib.request
from contextlib import contextmanager
from pathlib import Path

import pytest

from harness import reserve_ports, wait_until

PORTS_PER_NODE = 20
METRICS_PORT_OFFSET = 9
DNS_PORT = 53
DNS_HEADER_SIZE = 12
FS_IOC_GETFLAGS = 0x80086601
FS_TOPDIR_FL = 0x20000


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


def test_node_exits_once_its_data_directory_is_replaced(build, tmp_path):
    with run_node(build, tmp_path, stderr=subprocess.PIPE, text=True) as (process, port):
        wait_until(lambda: fetch_health(port), "the node has opened its directory")
        hidden_directory = (tmp_path / "extra").rename(tmp_path / "hidden")
        shutil.copytree(hidden_directory, tmp_path / "extra")
        assert process.wait(60) == 1
        assert "no longer the directory that the node has locked" in process.stderr.read()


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


class LoopbackNameHandler(socketserver.BaseRequestHandler):
    """Resolves every name to 127.0.0.1."""

    def handle(self):
        query, server_socket = self.request
        question = query[DNS_HEADER_SIZE:]
        is_ipv4_query = question.endswith(struct.pack("!HH", 1, 1))
        reply = query[:2] + struct.pack("!5H", 0x8180, 1, is_ipv4_query, 0, 0) + question
        if is_ipv4_query:
            reply += question + struct.pack("!IH", 60, 4) + socket.inet_aton("127.0.0.1")
        server_socket.sendto(reply, self.client_address)


def create_name_server(index):
    """The server is silent until serve_forever runs. Its address is unique to this process."""
    if subprocess.run(["unshare", "--mount", "true"], check=False).returncode != 0:
        pytest.skip("needs root, for a mount namespace and the DNS port")
    host = socket.inet_ntoa(struct.pack("!I", 0x7F40_0000 + 2 * os.getpid() + index))
    return socketserver.UDPServer((host, DNS_PORT), LoopbackNameHandler)


def run_node_with_name_servers(build, directory, etcd_port, servers, resolver_options):
    lines = [f"nameserver {server.server_address[0]}\n" for server in servers]
    (directory / "resolv.conf").write_text("".join(lines) + f"options {resolver_options}\n")
    (directory / "nsswitch.conf").write_text("hosts: files dns\n")
    shell_command = (
        "mount --bind resolv.conf /etc/resolv.conf && "
        'mount --bind nsswitch.conf /etc/nsswitch.conf && exec "$@"'
    )
    return run_node(
        build,
        directory,
        f"--etcd=http://etcd.test:{etcd_port}",
        shell_command=shell_command,
        prefix=["unshare", "--mount"],
        cwd=directory,
    )


def test_node_reaches_etcd_while_the_first_name_server_is_silent(build, start_cluster, tmp_path):
    with create_name_server(0) as silent_server, create_name_server(1) as server:
        cluster = start_cluster(shard_count=1)
        threading.Thread(target=server.serve_forever).start()
        try:
            with run_node_with_name_servers(
                build, tmp_path, cluster.ports[1], [silent_server, server], "timeout:5"
            ):
                wait_until(
                    lambda: any(node["name"] == "extra" for node in cluster.get_status()["nodes"]),
                    "the node registers",
                )
        finally:
            server.shutdown()


def test_node_exits_during_a_name_lookup(build, tmp_path):
    # The lookup takes 150 s.
    with (
        create_name_server(0) as silent_server,
        run_node_with_name_servers(
            build, tmp_path, 2379, [silent_server], "timeout:30 attempts:5"
        ) as (process, port),
    ):
        wait_until(lambda: fetch_health(port), "the node answers")
        silent_server.socket.settimeout(60)
        assert b"etcd" in silent_server.socket.recv(512)
        process.send_signal(signal.SIGQUIT)
        assert process.wait(60) == 0


def test_ext4_spreads_the_copies_over_block_groups(start_cluster):
    cluster = start_cluster()
    directory = cluster.directory / "n1"
    if "ext" not in subprocess.check_output(["stat", "-f", "-c", "%T", directory], text=True):
        pytest.skip("the data directory is not on ext4")
    descriptor = os.open(directory, os.O_RDONLY)
    (flags,) = struct.unpack_from("i", fcntl.ioctl(descriptor, FS_IOC_GETFLAGS, bytes(8)))
    os.close(descriptor)
    assert flags & FS_TOPDIR_FL
