"""Cluster of unchanged pinkv processes on distinct loopback hosts, and a minimal RESP2 client."""

import binascii
import json
import os
import pathlib
import signal
import socket
import ssl
import subprocess
import time

PINKV = pathlib.Path(os.environ.get("PINKV_BUILD_DIR", "build/release"), "pinkv").resolve()
FIRST_GROUP_ID = 61000


class ErrorReply(str):
    """RESP error reply."""


class IncompleteReplyError(Exception):
    """The buffer ends within a reply."""


def get_slot(key):
    key = key if isinstance(key, bytes) else key.encode()
    start = key.find(b"{")
    end = key.find(b"}", start + 1)
    return binascii.crc_hqx(key[start + 1 : end] if 0 <= start < end - 1 else key, 0) % 16384


def encode_command(command):
    """Encodes command. An argument (token, length) is token repeated to length bytes."""
    parts = [b"*%d\r\n" % len(command)]
    for argument in command:
        kind = type(argument)
        if kind is tuple:
            argument = (argument[0].encode() * (argument[1] // len(argument[0]) + 1))[: argument[1]]
        elif kind is not bytes:
            argument = str(argument).encode()
        parts.append(b"$%d\r\n%b\r\n" % (len(argument), argument))
    return b"".join(parts)


def parse_reply(buffer, offset):
    end = buffer.find(b"\r\n", offset)
    if end < 0:
        raise IncompleteReplyError
    kind = buffer[offset]
    if kind == 36:
        length = int(buffer[offset + 1 : end])
        if length < 0:
            return None, end + 2
        if len(buffer) < end + 4 + length:
            raise IncompleteReplyError
        return buffer[end + 2 : end + 2 + length], end + 4 + length
    if kind == 58:
        return int(buffer[offset + 1 : end]), end + 2
    if kind == 43:
        return buffer[offset + 1 : end], end + 2
    if kind == 45:
        return ErrorReply(buffer[offset + 1 : end].decode(errors="replace")), end + 2
    if kind != 42:
        raise ValueError(f"invalid RESP type at {buffer[offset : offset + 40]!r}")
    count = int(buffer[offset + 1 : end])
    offset = end + 2
    if count < 0:
        return None, offset
    items = []
    for _ in range(count):
        item, offset = parse_reply(buffer, offset)
        items.append(item)
    return items, offset


class PythonReader:
    """Substitute for hiredis.Reader."""

    def __init__(self):
        self.buffer, self.offset = b"", 0

    def feed(self, data):
        self.buffer, self.offset = self.buffer[self.offset :] + data, 0

    def gets(self):
        try:
            reply, self.offset = parse_reply(self.buffer, self.offset)
            return reply
        except IncompleteReplyError:
            return False


try:
    import hiredis

    def create_reader():
        return hiredis.Reader(replyError=ErrorReply)
except ImportError:
    create_reader = PythonReader


class Connection:
    def __init__(self, address, timeout=30, ca_file=None):
        self.socket = socket.create_connection(address, timeout)
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        if ca_file:
            self.socket = ssl.create_default_context(cafile=ca_file).wrap_socket(
                self.socket, server_hostname=address[0]
            )
        self.reader = create_reader()

    def send_commands(self, commands):
        self.socket.sendall(b"".join(map(encode_command, commands)))

    def read_reply(self):
        while (reply := self.reader.gets()) is False:
            data = self.socket.recv(1 << 20)
            if not data:
                raise ConnectionError("connection closed by the server")
            self.reader.feed(data)
        return reply

    def run_pipeline(self, commands):
        self.send_commands(commands)
        return [self.read_reply() for _ in commands]

    def run_command(self, *command):
        return self.run_pipeline([command])[0]

    def close(self):
        self.socket.close()


def wait_until(predicate, timeout, interval=0.2):
    deadline = time.monotonic() + timeout
    while time.monotonic() < deadline:
        if result := predicate():
            return result
        time.sleep(interval)
    return None


class Cluster:
    """etcd on port + 1 and port + 2; node INDEX on 127.0.(100 + INDEX).1, from port upward.

    fake_time: True lets set_clock_offset move a node's wall clock, and "both" its
    monotonic clock too.
    """

    def __init__(
        self,
        directory,
        port,
        node_count=3,
        shard_count=1,
        flags=(),
        tls=False,
        fake_time=False,
        group_ids=False,
    ):
        self.directory, self.port, self.node_count, self.shard_count = (
            directory,
            port,
            node_count,
            shard_count,
        )
        self.flags, self.fake_time, self.group_ids = list(flags), fake_time, group_ids
        self.ca_file = f"{directory}/cert.pem" if tls else None
        self.processes, self.start_times, self.etcd = {}, {}, None
        self.etcd_url = f"http://127.0.0.1:{port + 1}"
        self.indexes = list(range(1, node_count + 1))

    def get_host(self, index):
        return f"127.0.{100 + index}.1"

    def get_data_directory(self, index):
        return f"{self.directory}/disk{index}/data"

    def get_seeds(self):
        return [(self.get_host(index), self.port) for index in self.indexes]

    def start_etcd(self):
        peer_url = f"http://127.0.0.1:{self.port + 2}"
        self.etcd = subprocess.Popen(
            [
                "etcd",
                "--data-dir",
                f"{self.directory}/etcd",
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
            stdout=subprocess.DEVNULL,
            stderr=pathlib.Path(f"{self.directory}/etcd.log").open("ab"),  # noqa: SIM115
        )

    def set_clock_offset(self, index, seconds):
        with pathlib.Path(f"{self.directory}/clock.tmp").open("w") as file:
            file.write(f"{seconds:+}\n")
        pathlib.Path(f"{self.directory}/clock.tmp").replace(f"{self.directory}/clock{index}")

    def start_node(self, index):
        environment = dict(os.environ)
        if self.fake_time:
            if not pathlib.Path(f"{self.directory}/clock{index}").exists():
                self.set_clock_offset(index, 0)
            environment.update(
                LD_PRELOAD=os.environ.get("FAKETIME_LIBRARY")
                or str(next(pathlib.Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"))),
                FAKETIME_TIMESTAMP_FILE=f"{self.directory}/clock{index}",
                FAKETIME_NO_CACHE="1",
                FAKETIME_DONT_FAKE_MONOTONIC="0" if self.fake_time == "both" else "1",
            )
        flags = list(self.flags)
        if self.ca_file:
            flags += [
                "--tls-cert-file",
                self.ca_file,
                "--tls-key-file",
                f"{self.directory}/key.pem",
                "--tls-ca-file",
                self.ca_file,
            ]
        pathlib.Path(f"{self.directory}/disk{index}").mkdir(exist_ok=True, parents=True)
        self.start_times[index] = time.time()
        self.processes[index] = subprocess.Popen(
            [
                PINKV,
                "node",
                "--name",
                f"n{index}",
                "--data-dir",
                self.get_data_directory(index),
                "--etcd",
                self.etcd_url,
                "--port",
                str(self.port),
                "--bind",
                self.get_host(index),
                "--metrics-bind",
                self.get_host(index),
                *flags,
            ],
            env=environment,
            stdout=subprocess.DEVNULL,
            stderr=pathlib.Path(f"{self.directory}/n{index}.log").open("ab"),  # noqa: SIM115
            group=FIRST_GROUP_ID + index if self.group_ids else None,
        )

    def stop_node(self, index, signal_number=signal.SIGKILL):
        process = self.processes.pop(index)
        process.send_signal(signal_number)
        try:
            return process.wait(40)
        except subprocess.TimeoutExpired:
            process.kill()
            process.wait()
            return "timeout"

    def run_admin(self, *arguments, timeout=60):
        seeds = ",".join(f"{host}:{port}" for host, port in self.get_seeds())
        flags = ["--tls-ca-file", self.ca_file] if self.ca_file else []
        if self.ca_file and arguments[0] in ("backup", "restore"):
            flags += [
                "--tls-cert-file",
                self.ca_file,
                "--tls-key-file",
                f"{self.directory}/key.pem",
            ]
        try:
            result = subprocess.run(
                [PINKV, *map(str, arguments), "--seed", seeds, *flags],
                capture_output=True,
                text=True,
                timeout=timeout,
            )
            return result.returncode, result.stdout, result.stderr
        except subprocess.TimeoutExpired:
            return -1, "", "timeout"

    def get_status(self):
        try:
            return json.loads(self.run_admin("status", "--json", timeout=15)[1])
        except ValueError:
            return {}

    def wait_until_healthy(self, timeout=60):
        return wait_until(lambda: self.get_status().get("healthy"), timeout, 0.3)

    def get_copies(self, slot):
        """Returns the client addresses of the copies that own slot, the primary first."""
        connection = Connection(
            (self.get_host(min(self.processes)), self.port), ca_file=self.ca_file
        )
        ranges = connection.run_command("CLUSTER", "SLOTS")
        connection.close()
        return next(
            [(copy[0].decode(), copy[1]) for copy in entry[2:]]
            for entry in ranges
            if entry[0] <= slot <= entry[1]
        )

    def __enter__(self):
        try:
            if self.ca_file:
                names = ",".join(f"IP:{self.get_host(index)}" for index in self.indexes)
                subprocess.run(
                    [
                        "openssl",
                        "req",
                        "-x509",
                        "-newkey",
                        "ec",
                        "-pkeyopt",
                        "ec_paramgen_curve:P-256",
                        "-nodes",
                        "-days",
                        "900",
                        "-subj",
                        "/CN=pinkv",
                        "-addext",
                        f"subjectAltName={names},IP:127.0.0.1",
                        "-keyout",
                        f"{self.directory}/key.pem",
                        "-out",
                        self.ca_file,
                    ],
                    check=True,
                    capture_output=True,
                )
            self.start_etcd()
            command = [
                PINKV,
                "init",
                "--etcd",
                self.etcd_url,
                "--shards",
                str(self.shard_count),
                "--nodes",
                str(self.node_count),
            ]
            if not wait_until(
                lambda: subprocess.run(command, capture_output=True).returncode == 0, 30
            ):
                raise RuntimeError("pinkv init failed for 30 s")
            for index in self.indexes:
                self.start_node(index)
            if not self.wait_until_healthy():
                raise RuntimeError("the cluster is not healthy 60 s after its start")
            return self
        except BaseException:
            self.__exit__()
            raise

    def __exit__(self, *_):
        for process in [*self.processes.values(), self.etcd]:
            if process:
                process.kill()
                process.wait()
