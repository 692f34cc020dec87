"""phpredis reports each refusal as an exception, and remains usable."""

import subprocess
import time
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path

import pytest

from harness import Connection, ReplyError, compute_slot
from harness.credentials import Credentials

PROGRAM = Path(__file__).parent / "queue_clients" / "phpredis_steps.php"
KEY = "counter"
WAITER_COUNT = 300


@pytest.fixture(params=["default", "persistent"])
def cluster(request, start_cluster, tmp_path, monkeypatch):
    if request.param == "default":
        return start_cluster()
    credentials = Credentials(tmp_path)
    monkeypatch.setenv("PINKV_ADMIN_PASSWORD", credentials.secrets["admin-password"])
    monkeypatch.setenv("PERSISTENT_CLIENT_PASSWORD", credentials.secrets["password"])
    return start_cluster(**credentials.get_secret_settings())


@pytest.fixture
def run_step(cluster):
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    with subprocess.Popen(["php", PROGRAM, KEY, *cluster.get_seeds()], text=True, **pipes) as php:

        def run_step(step):
            print(step, file=php.stdin, flush=True)
            return php.stdout.readline().strip()

        yield run_step


@contextmanager
def overload_key(address):
    """Holds KEY for at most 5 s, behind so many requests that it refuses further ones."""
    with ExitStack() as stack:
        holder, killer, *waiters = (
            stack.enter_context(Connection(address)) for _ in range(WAITER_COUNT + 2)
        )
        holder.send_command("EVAL", "repeat until false", 1, KEY)
        time.sleep(0.1)
        for waiter in waiters:
            waiter.send_command("GET", KEY)
        time.sleep(0.5)
        yield
        with suppress(ReplyError):
            killer.execute_command("SCRIPT", "KILL")
        for connection in (holder, *waiters):
            connection.read_reply()


def test_refusal_is_an_exception(cluster, run_step):
    address = cluster.get_primary(cluster.find_shard(compute_slot(KEY)))["address"]
    assert run_step("script") == "1"
    for step in ("get", "script", "block"):
        # On a busy machine, a request can miss the overload and execute.
        for _ in range(5):
            with overload_key(address):
                result = run_step(step)
            assert result not in ("false", "[false]"), step
            if result == "exception":
                break
        assert result == "exception", step
        assert run_step("script").isdigit(), step


def abandon_watches(address, keys):
    """Returns whether any WATCH has succeeded."""
    with ExitStack() as stack:
        connections = [stack.enter_context(Connection(address)) for _ in range(200)]
        for connection in connections:
            connection.send_command("WATCH", *keys)
        return "OK" in [connection.read_reply() for connection in connections]


def test_watch_beyond_the_limit_is_an_exception(cluster, run_step):
    address = cluster.get_primary(cluster.find_shard(compute_slot(KEY)))["address"]
    # Each size of watch leaves room for smaller ones.
    for key_count in (64, 16, 4, 1):
        keys = [f"{{{KEY}}}{index}" for index in range(key_count)]
        while abandon_watches(address, keys):
            pass
    assert run_step("watch") == "exception"


def test_redirected_block_leaves_no_connection_inside_multi(cluster, run_step):
    assert run_step("block") == "[1]"
    slot = compute_slot(KEY)
    shard = cluster.find_shard(slot)
    cluster.migrate_slots(slot, 1 - shard)
    assert run_step("block") == "exception"
    cluster.migrate_slots(slot, shard)
    assert run_step("script") == "2"
    assert run_step("block") == "[3]"
