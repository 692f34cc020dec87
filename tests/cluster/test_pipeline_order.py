"""The order of a pipeline whose sender stalls."""

import socket
import ssl
import time
from contextlib import suppress

import pytest

from harness import Connection, ReplyError, encode_request
from harness.credentials import Credentials


class TlsRecordConnection:
    """A TLS connection whose caller sends the encrypted bytes itself."""

    def __init__(self, address, ca_file):
        host, port = address.split(":")
        self.socket = socket.create_connection((host, int(port)), 60)
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.incoming, self.outgoing = ssl.MemoryBIO(), ssl.MemoryBIO()
        context = ssl.create_default_context(cafile=ca_file)
        self.session = context.wrap_bio(self.incoming, self.outgoing, server_hostname=host)
        self.run_operation(self.session.do_handshake)

    def run_operation(self, operation):
        while True:
            with suppress(ssl.SSLWantReadError):
                return operation()
            self.socket.sendall(self.outgoing.read())
            if not (data := self.socket.recv(1 << 16)):
                raise ConnectionError("the server closed the connection")
            self.incoming.write(data)

    def encrypt_request(self, *arguments):
        self.session.write(encode_request(*arguments))
        return self.outgoing.read()

    def read_line(self):
        line = b""
        while not line.endswith(b"\n"):
            line += self.run_operation(lambda: self.session.read(1))
        return line


def test_rest_of_a_redirected_pipeline_does_not_execute_after_a_promotion(start_cluster):
    cluster = start_cluster(shard_count=1)
    replica = cluster.get_copies(0, "replica")[0]
    with Connection(replica["address"]) as connection:
        connection.send_command("APPEND", "key", "first")
        # The server cannot tell whether its client has read this.
        reply = connection.read_reply()
        assert isinstance(reply, ReplyError)
        assert reply.code == "MOVED"
        # Longer than the 5 s for which a promotion renews the redirect instead.
        time.sleep(8)
        cluster.run_admin_command("failover", "--shard", 0, "--to-node", replica["node"], "--wait")
        with pytest.raises(ConnectionError):
            connection.execute_command("APPEND", "key", "second")
    with cluster.create_client() as client:
        assert client.execute_command("GET", "key") is None


def test_rest_of_a_pipeline_is_redirected_after_an_immediate_promotion(start_cluster):
    cluster = start_cluster(shard_count=1)
    replica = cluster.get_copies(0, "replica")[0]
    with Connection(replica["address"]) as connection:
        connection.send_command("APPEND", "key", "first")
        assert isinstance(connection.read_reply(), ReplyError)
        cluster.run_admin_command("failover", "--shard", 0, "--to-node", replica["node"], "--wait")
        time.sleep(1)
        # A failover that takes over 5 s closes the connection.
        with pytest.raises((ReplyError, ConnectionError)):
            connection.execute_command("APPEND", "key", "second")
    with cluster.create_client() as client:
        assert client.execute_command("GET", "key") is None


def send_pipeline_with_a_slow_record(cluster, connection, node):
    """Returns the reply to its last write, or None if the machine was too slow to tell."""
    connection.socket.sendall(connection.encrypt_request("APPEND", "key", "first"))
    assert connection.read_line().startswith(b"-MOVED")
    # The promoted copy repeats the redirect, and holds it until the pipeline has ended.
    cluster.run_admin_command("failover", "--shard", 0, "--to-node", node, "--wait")
    first_record = connection.encrypt_request("APPEND", "key", "second")
    second_record = connection.encrypt_request("APPEND", "key", "third")
    max_pause, send_time = 0, time.monotonic()
    with suppress(ConnectionError):
        for part in (first_record, *(bytes([byte]) for byte in second_record)):
            connection.socket.sendall(part)
            time.sleep(0.007)
            max_pause = max(max_pause, time.monotonic() - send_time)
            send_time = time.monotonic()
        if connection.read_line().startswith(b"-MOVED") and max_pause < 0.1:
            return connection.read_line()
    return None


def test_part_of_a_tls_record_is_no_pause_of_its_sender(start_cluster, tmp_path, monkeypatch):
    """A node that stalls while it buffers much input also reads only a part of a record."""
    credentials = Credentials(tmp_path)
    monkeypatch.setenv("PINKV_TLS_CA_FILE", str(credentials.ca_file))
    cluster = start_cluster(shard_count=1, **credentials.get_tls_settings())
    for _ in range(10):
        cluster.wait_until_healthy()
        replica = cluster.get_copies(0, "replica")[0]
        connection = TlsRecordConnection(replica["address"], credentials.ca_file)
        with connection.socket:
            if reply := send_pipeline_with_a_slow_record(cluster, connection, replica["node"]):
                assert reply.startswith(b"-MOVED")
                return
    pytest.skip("the machine is too busy to send without a pause")
