"""Expiry under wrong clocks and slow scripts. libfaketime shifts the clocks of single nodes."""

import os
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from harness import Connection, ReplyError, wait_until
from harness.resp import compute_slot

DAY_SECONDS = 86400
JUMP_SECONDS = 90 * DAY_SECONDS
# How long a step of most clocks must last before a shard follows it.
STEP_DELAY_SECONDS = 60
SIGNAL_KEY_COUNT = 120
# Computes until it finds a signal key. Each poll locks its key, so the next one uses another.
RENEWAL_SCRIPT = """
for index = 1, tonumber(ARGV[1]) do
    for iteration = 1, 1e5 * 1.1 ^ index do end
    if redis.call('EXISTS', '{s}signal' .. index) == 1 then break end
end
local count = 0
for index = 1, tonumber(ARGV[2]) do count = count + redis.call('PERSIST', '{s}' .. index) end
return count
"""


class ShiftedClocks:
    """Restarts every node of a cluster with a wall clock that a file controls."""

    def __init__(self, cluster):
        self.cluster = cluster
        [library] = Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1")
        self._environment = {
            "LD_PRELOAD": str(library),
            "FAKETIME_NO_CACHE": "1",
            "FAKETIME_DONT_FAKE_MONOTONIC": "1",
            "NO_FAKE_STAT": "1",
            "ASAN_OPTIONS": os.environ.get("ASAN_OPTIONS", "") + ":verify_asan_link_order=0",
        }
        for name in cluster.node_names:
            self.set_offset(name, 0)
            cluster.kill_node(name)
        self.start_nodes(cluster.node_names)
        cluster.wait_until_healthy()

    def set_offset(self, name, offset_seconds):
        temporary_file = self.cluster.directory / "offset.tmp"
        temporary_file.write_text(f"{offset_seconds:+d}\n")
        temporary_file.replace(self._get_offset_file(name))

    def start_nodes(self, names):
        for name in names:
            with pytest.MonkeyPatch.context() as patch:
                patch.setenv("FAKETIME_TIMESTAMP_FILE", str(self._get_offset_file(name)))
                for variable, value in self._environment.items():
                    patch.setenv(variable, value)
                self.cluster.start_node(name)

    def _get_offset_file(self, name):
        return self.cluster.directory / f"{name}.offset"


def check_new_deadlines(client):
    client.execute_command("SET", "{cart}absolute", "1", "EXAT", int(time.time()) + 3600)
    assert client.execute_command("GET", "{cart}absolute") == b"1"
    start_time = time.time()
    client.execute_command("SET", "{cart}relative", "1", "EX", 3600)
    deadline = client.execute_command("PEXPIRETIME", "{cart}relative") / 1000
    assert start_time - 1 < deadline - 3600 < time.time() + 1
    client.execute_command("SET", "{cart}lock", "1", "PX", 500)
    wait_until(lambda: client.execute_command("EXISTS", "{cart}lock") == 0, "the lock expires", 10)


def list_conditions(cluster):
    return {(entry["name"], entry["node"]) for entry in cluster.get_status()["conditions"]}


@pytest.mark.parametrize("offset_seconds", [JUMP_SECONDS, -JUMP_SECONDS])
def test_primary_with_a_wrong_clock_keeps_carts_and_hands_over(start_cluster, offset_seconds):
    cluster = start_cluster(shard_count=1)
    clocks = ShiftedClocks(cluster)
    client = cluster.create_client()
    client.execute_command("SET", "cart", "items", "EX", 30 * DAY_SECONDS)
    node = cluster.get_primary(0)["node"]

    clocks.set_offset(node, offset_seconds)
    assert client.execute_command("GET", "cart") == b"items"
    check_new_deadlines(client)
    wait_until(lambda: ("wrong_clock", node) in list_conditions(cluster), "status names the node")
    wait_until(
        lambda: [copy for copy in cluster.get_copies(0, "primary") if copy["node"] != node],
        "the primary hands over",
    )

    clocks.set_offset(node, 0)
    wait_until(lambda: ("wrong_clock", node) not in list_conditions(cluster), "the warning ends")
    check_new_deadlines(client)
    assert client.execute_command("GET", "cart") == b"items"


def test_two_voters_that_start_with_different_clocks_wait_for_a_third_node(start_cluster):
    cluster = start_cluster(shard_count=1)
    clocks = ShiftedClocks(cluster)
    cluster.create_client().execute_command("SET", "cart", "items", "EX", 30 * DAY_SECONDS)
    primary = cluster.get_primary(0)["node"]
    replica, lost_replica = (copy["node"] for copy in cluster.get_copies(0, "replica"))
    cluster.kill_node(lost_replica)
    wait_until(lambda: cluster.get_copies(0, "learner"), "the lost replica is demoted")

    for name in (primary, replica):
        cluster.kill_node(name)
    clocks.set_offset(primary, JUMP_SECONDS)
    clocks.start_nodes([primary, replica])

    def execute_on_primary(*command):
        with Connection(cluster.get_primary(0)["address"]) as connection:
            return connection.execute_pipeline([command])[0]

    wait_until(lambda: cluster.get_copies(0, "primary"), "the shard has a primary")
    wait_until(lambda: execute_on_primary("SET", "plain", 1) == "OK", "the shard serves")
    assert "TRYAGAIN" in str(execute_on_primary("SET", "session", 1, "EX", 60))
    reply = execute_on_primary("GET", "cart")
    assert reply == b"items" or "TRYAGAIN" in str(reply)

    clocks.start_nodes([lost_replica])
    wait_until(lambda: ("wrong_clock", primary) in list_conditions(cluster), "the third decides")
    client = cluster.create_client()
    assert client.execute_command("GET", "cart") == b"items"
    check_new_deadlines(client)


def test_short_jump_of_all_clocks_expires_nothing(start_cluster):
    cluster = start_cluster(shard_count=1)
    clocks = ShiftedClocks(cluster)
    client = cluster.create_client()
    client.execute_command("SET", "cart", "items", "EX", 30 * DAY_SECONDS)
    for offset_seconds in (JUMP_SECONDS, 0):
        for name in cluster.node_names:
            clocks.set_offset(name, offset_seconds)
        time.sleep(1)
    assert client.execute_command("GET", "cart") == b"items"
    check_new_deadlines(client)


def test_deadlines_work_again_after_all_clocks_have_jumped_and_returned(cluster):
    clocks = ShiftedClocks(cluster)
    client = cluster.create_client()
    client.execute_command("SET", "cart", "items", "EX", 30 * DAY_SECONDS)
    client.execute_command("SET", "{cart}year", "1", "EX", 365 * DAY_SECONDS)
    for name in cluster.node_names:
        clocks.set_offset(name, JUMP_SECONDS)
    time.sleep(STEP_DELAY_SECONDS)
    wait_until(lambda: client.execute_command("GET", "cart") is None, "the cart expires")
    for name in cluster.node_names:
        clocks.set_offset(name, 0)
    wait_until(
        lambda: client.execute_command("TTL", "{cart}year") > 364 * DAY_SECONDS, "time goes back"
    )

    for _ in range(2):
        assert client.execute_command("GET", "cart") is None
        check_new_deadlines(client)
        slot = compute_slot("cart")
        cluster.migrate_slots(slot, 1 - cluster.find_shard(slot))
    cluster.run_admin_command("verify")


def test_primary_lists_no_expired_key(start_cluster):
    connection = start_cluster(shard_count=1).connect_to_primary("foo")
    commands = {
        ("KEYS", "*"): [],
        ("SCAN", 0): [b"0", []],
        ("RANDOMKEY",): None,
        ("CLUSTER", "GETKEYSINSLOT", compute_slot("foo"), 1): [],
    }
    for command, expected in [*commands.items()] * 20:
        connection.execute_command("SET", "foo", "bar", "PX", 1)
        time.sleep(0.004)
        assert connection.execute_command(*command) == expected


@pytest.mark.parametrize("declares_keys", [True, False])
def test_slow_script_renews_the_keys_that_were_alive_at_its_start(start_cluster, declares_keys):
    cluster = start_cluster(shard_count=1)
    connection = cluster.connect_to_primary("{s}")
    names = [f"{{s}}{index}" for index in range(1, 201)]
    keys = names if declares_keys else ["{s}"]
    # The deadlines are 5 ms apart, and all pass while the script computes.
    setup = "for i = 1, 200 do redis.call('SET', '{s}' .. i, 1, 'PX', 1000 + 5 * i) end"
    with Connection(cluster.get_copies(0, "replica")[0]["address"]) as replica:
        replica.execute_command("READONLY")
        signal_writers = [cluster.connect_to_primary("{s}") for _ in range(SIGNAL_KEY_COUNT)]
        # In one pipeline, the script starts right after the setup.
        commands = [
            ("EVAL", setup, 1, "{s}"),
            ("SET", "other", "1", "PX", 2000),
            ("SET", "started", "1"),
            ("EVAL", RENEWAL_SCRIPT, len(keys), *keys, SIGNAL_KEY_COUNT, len(names)),
        ]
        with ThreadPoolExecutor() as executor:
            renewal = executor.submit(connection.execute_pipeline, commands)
            wait_until(lambda: replica.execute_command("GET", "started"), "the setup commits")
            wait_until(lambda: replica.execute_command("GET", "other") is None, "a key expires")
            with pytest.raises(ReplyError, match="MOVED"):
                replica.execute_command("GET", names[0])
            assert not renewal.done()
            for index, writer in enumerate(signal_writers, 1):
                writer.send_command("SET", f"{{s}}signal{index}", "1")
            assert renewal.result()[-1] == len(names)
        assert replica.execute_command("EXISTS", *names) == len(names)
