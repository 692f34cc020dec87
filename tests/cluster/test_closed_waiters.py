"""A blocked client that has closed its connection consumes nothing, however it closed."""

import fcntl
import os
import signal
import socket
import ssl
import termios
from contextlib import suppress

import pytest

from harness import Connection, wait_until
from harness.credentials import Credentials
from harness.resp import encode_request

VALUE = b"x" * 1000


@pytest.fixture
def start_primary(start_cluster, tmp_path, monkeypatch):
    def start(uses_tls):
        credentials = Credentials(tmp_path)
        settings = credentials.get_tls_settings() if uses_tls else {}
        cluster = start_cluster(shard_count=1, spare_node_count=0, **settings)
        if uses_tls:
            monkeypatch.setenv("PINKV_TLS_CA_FILE", str(credentials.ca_file))
        [address] = (copy["address"] for copy in cluster.get_copies(0) if copy["role"] == "primary")
        return address

    return start


def wait_for_blocked_count(observer, count):
    expected = b"blocked_clients:%d\r\n" % count
    wait_until(
        lambda: expected in observer.execute_command("INFO", "clients"), expected.decode(), 20
    )


def is_sent(connection):
    return fcntl.ioctl(connection.socket, termios.TIOCOUTQ, bytes(4)) == bytes(4)


def send_fin(connection):
    connection.socket.shutdown(socket.SHUT_WR)


def send_close_notify(connection):
    """Leaves TCP open, as Python's asyncio does."""
    wait_until(lambda: is_sent(connection), "the kernel has sent the requests")
    connection.socket.setblocking(False)
    # It then reads, and finds either nothing or the error reply.
    with pytest.raises(ssl.SSLError):
        connection.socket.unwrap()


@pytest.mark.parametrize("uses_tls", [False, True])
def test_closed_waiter_consumes_nothing(start_primary, uses_tls):
    address = start_primary(uses_tls)
    with Connection(address) as producer:
        for request_count in (0, 1, 600, 8000):
            with Connection(address, 20) as waiter:
                waiter.send_command("BLPOP", "jobs", 0)
                wait_for_blocked_count(producer, 1)
                waiter.socket.sendall(encode_request("SET", "other", VALUE) * request_count)
                (send_close_notify if uses_tls else send_fin)(waiter)
                wait_for_blocked_count(producer, 0)
                producer.execute_command("RPUSH", "jobs", "job")
                assert producer.execute_command("LPOP", "jobs") == b"job"


@pytest.mark.parametrize("close", [send_close_notify, send_fin])
def test_close_in_the_turn_of_a_push_consumes_nothing(start_primary, close):
    address = start_primary(uses_tls=True)
    with Connection(address) as producer, Connection(address) as waiter:
        information = producer.execute_command("INFO", "server")
        process_id = int(information.partition(b"process_id:")[2].split()[0])
        waiter.send_command("BLPOP", "jobs", 0)
        wait_for_blocked_count(producer, 1)
        os.kill(process_id, signal.SIGSTOP)
        try:
            # The node then reads the producer's socket first.
            producer.send_command("PING")
            close(waiter)
            producer.send_command("RPUSH", "jobs", "job")
        finally:
            os.kill(process_id, signal.SIGCONT)
        assert [producer.read_reply(), producer.read_reply()] == ["PONG", 1]
        wait_for_blocked_count(producer, 0)
        assert producer.execute_command("LPOP", "jobs") == b"job"


def test_requests_behind_a_tls_waiter_run_in_order(start_primary):
    address = start_primary(uses_tls=True)
    with Connection(address) as producer, Connection(address, 20) as waiter:
        waiter.send_command("BLPOP", "jobs", 0)
        wait_for_blocked_count(producer, 1)
        payloads = [b"%d" % index + VALUE for index in range(3000)]
        waiter.socket.sendall(b"".join(encode_request("ECHO", payload) for payload in payloads))
        producer.execute_command("RPUSH", "jobs", "job")
        assert waiter.read_reply() == [b"jobs", b"job"]
        assert [waiter.read_reply() for _ in payloads] == payloads


def test_close_notify_ends_a_running_request(start_primary):
    address = start_primary(uses_tls=True)
    with Connection(address) as observer, Connection(address) as waiter:
        waiter.send_command("WAIT", 3, 0)
        wait_for_blocked_count(observer, 1)
        send_close_notify(waiter)
        wait_for_blocked_count(observer, 0)


def test_requests_before_close_notify_are_answered(start_primary):
    host, _, port = start_primary(uses_tls=True).rpartition(":")
    incoming, outgoing = ssl.MemoryBIO(), ssl.MemoryBIO()
    context = ssl.create_default_context(cafile=os.environ["PINKV_TLS_CA_FILE"])
    session = context.wrap_bio(incoming, outgoing, server_hostname=host)
    with socket.create_connection((host, int(port)), 20) as transport:

        def exchange_until_done(operation):
            while True:
                with suppress(ssl.SSLWantReadError):
                    return operation()
                if outgoing.pending:
                    transport.sendall(outgoing.read())
                data = transport.recv(65536)
                assert data, "the server closed the connection"
                incoming.write(data)

        exchange_until_done(session.do_handshake)
        session.write(encode_request("INCR", "counter"))
        with pytest.raises(ssl.SSLWantReadError):
            session.unwrap()
        assert exchange_until_done(session.read) == b":1\r\n"
