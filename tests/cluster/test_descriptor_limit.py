"""Nodes whose data files or clients outnumber their descriptors."""

import random
import resource
import shlex
import socket
import time
from contextlib import ExitStack

from harness import Build, wait_until
from harness.resp import Connection, encode_request

DESCRIPTOR_LIMIT = 200
KEY_COUNT = 600


def create_limited_build(build, directory):
    script = directory / "pinkv"
    program = shlex.quote(str(build.pinkv))
    script.write_text(f'#!/bin/sh\nulimit -n {DESCRIPTOR_LIMIT}\nexec {program} "$@"\n')
    script.chmod(0o755)
    return Build(directory)


def test_node_serves_more_files_than_it_has_descriptors(start_cluster, tmp_path):
    cluster = start_cluster(shard_count=1, segment_size="64KiB")
    generator = random.Random(1)
    values = {}

    def write_keys(numbers):
        client = cluster.create_client()
        for number in numbers:
            values[f"key:{number}"] = value = generator.randbytes(32 * 1024)
            client.execute_command("SET", f"key:{number}", value)

    write_keys(range(KEY_COUNT))
    for name in cluster.node_names:
        cluster.kill_node(name)
        assert len(list((cluster.directory / name).rglob("*.values"))) > DESCRIPTOR_LIMIT
    cluster.build = create_limited_build(cluster.build, tmp_path)
    for name in cluster.node_names:
        cluster.start_node(name)
    cluster.wait_until_healthy()

    write_keys(generator.choices(range(KEY_COUNT), k=KEY_COUNT))
    client = cluster.create_client()
    wrong_keys = [key for key in values if client.execute_command("GET", key) != values[key]]
    assert wrong_keys == []
    cluster.run_admin_command("verify")


def test_idle_clients_leave_descriptors_for_files_and_nodes(start_cluster, tmp_path):
    cluster = start_cluster(shard_count=1, segment_size="64KiB")
    cluster.build = create_limited_build(cluster.build, tmp_path)
    cluster.stop_cluster()
    cluster.start_cluster()
    with ExitStack() as resources:
        client = resources.enter_context(cluster.create_client())
        client.execute_command("SET", "key", "value")
        primary = cluster.get_primary(0)
        host, port = primary["address"].split(":")
        for _ in range(DESCRIPTOR_LIMIT + 50):
            resources.enter_context(socket.create_connection((host, int(port))))
        wait_until(
            lambda: "refuses new clients" in cluster.read_log(primary["node"]), "the condition"
        )
        for number in range(50):
            assert client.execute_command("SET", f"{{key}}{number}", "v" * 32 * 1024) == "OK"
        assert "Too many open files" not in cluster.read_log(primary["node"])


def test_cached_data_files_are_closed_for_new_clients(start_cluster, tmp_path):
    cluster = start_cluster(shard_count=1, segment_size="64KiB")
    cluster.build = create_limited_build(cluster.build, tmp_path)
    cluster.stop_cluster()
    cluster.start_cluster()
    generator = random.Random(1)
    with ExitStack() as resources:
        connection = resources.enter_context(cluster.connect_to_primary("key"))
        address = cluster.get_primary(0)["address"]
        keys = [f"{{key}}{number}" for number in range(KEY_COUNT)]
        for key in keys:
            connection.execute_command("SET", key, generator.randbytes(32 * 1024))
        for key in keys:
            connection.execute_command("GET", key)
        # Data files hold 100 of the 150 descriptors that they share with clients.
        for _ in range(70):
            client = resources.enter_context(Connection(address))
            assert client.execute_command("PING") == "PONG"


def test_copy_stays_open_through_a_brief_lack_of_descriptors(start_cluster):
    cluster = start_cluster(shard_count=1, segment_size="64KiB")
    node = cluster.get_primary(0)["node"]
    pid = cluster.get_pid(node)
    limits = resource.prlimit(pid, resource.RLIMIT_NOFILE)
    with cluster.connect_to_primary("key") as connection:
        connection.execute_command("PING")
        resource.prlimit(pid, resource.RLIMIT_NOFILE, (0, limits[1]))
        # These need more log segments than the copy has prepared.
        connection.socket.sendall(encode_request("SET", "key", "v" * 32 * 1024) * 16)
        time.sleep(0.2)
        resource.prlimit(pid, resource.RLIMIT_NOFILE, limits)
        connection.read_reply()
    cluster.wait_until_healthy()
    assert "has stopped" not in cluster.read_log(node)
