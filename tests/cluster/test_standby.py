"""The runbook of docs/standby.md: losing a region, and returning to it."""

import itertools
import json
import threading
import time
from urllib.request import urlopen

from harness import wait_until
from harness.resp import ReplyError
from key_states import assert_equal_keys, read_pinkv_keys
from test_backup import assert_data, write_data


def get_standby_status(cluster):
    return json.loads(cluster.run_admin_command("standby", "status", "--json").stdout)


def get_error(cluster, *arguments):
    result = cluster.run_admin_command(*arguments, check=False)
    assert result.returncode != 0
    return result.stderr


def call(cluster, *command):
    with cluster.create_client() as client:
        return client.execute_command(*command)


def refuses_writes(cluster):
    try:
        call(cluster, "DEL", "absent")
    except ReplyError as error:
        return error.code == "READONLY"
    return False


def test_planned_switch_waits_for_outdated_slots(start_cluster, tmp_path):
    url = ("--url", f"file://{tmp_path}/east")
    east, west = start_cluster(shard_count=1), start_cluster(shard_count=1)
    east.run_admin_command("archive", "start", "--wait", *url)
    west.run_admin_command("standby", "start", "--wait", *url)
    call(east, "SET", "b", "in the backup")
    east.run_admin_command("backup", "--output-dir", tmp_path / "backup")
    # The log goes on, but the next snapshot cannot create its directory.
    obstacle = tmp_path / f"east/shards/0/files/{2:012}"
    obstacle.parent.mkdir(exist_ok=True)
    obstacle.touch()
    restore_flags = ("--input-dir", tmp_path / "backup", "--slots", "0-9000", "--replace")
    east.run_admin_command("restore", *restore_flags)
    call(east, "SET", "b", "after the restore")
    wait_until(lambda: get_standby_status(west)["outdated_slots"], "it has seen the restore")
    assert "outdated slots 0-9000" in get_error(west, "standby", "promote", "--force")
    assert not refuses_writes(east)
    obstacle.unlink()
    west.run_admin_command("standby", "promote", "--force", "--wait")
    assert call(west, "GET", "b") == b"after the restore"


def test_follows_the_archive_of_another_standby(start_cluster, tmp_path):
    clusters = [start_cluster(shard_count=1) for _ in range(3)]
    for index, (source, standby) in enumerate(itertools.pairwise(clusters)):
        url = ("--url", f"file://{tmp_path}/{index}")
        source.run_admin_command("archive", "start", "--wait", *url)
        standby.run_admin_command("standby", "start", "--wait", *url)
    first, _, last = clusters
    with first.connect_to_primary("{a}") as connection:
        for index in range(10):
            commands = [
                ("SADD", f"{{a}}set{index}", *range(index, 3000)),
                ("RPUSH", f"{{a}}list{index}", *range(index, 3000)),
            ]
            connection.execute_pipeline([["MULTI"], *commands, ["EXEC"]])
        connection.execute_command("SET", "{a}last", 1)
    wait_until(lambda: call(last, "EXISTS", "{a}last"), "the last write has arrived")
    assert_equal_keys(read_pinkv_keys(last), read_pinkv_keys(first))
    # A load would hide a wrong write.
    assert not any("must load slots" in last.read_log(name) for name in last.node_names)


def test_loses_a_region_and_returns_to_it(build, start_cluster, tmp_path):
    east_url, west_url = (("--url", f"file://{tmp_path}/{name}") for name in ("east", "west"))
    east, west = start_cluster(), start_cluster(shard_count=3)
    east.run_admin_command("archive", "start", "--wait", *east_url)
    assert "own archive" in get_error(east, "standby", "start", *east_url)
    assert "not a standby" in get_error(west, "standby", "promote")
    write_data(east)
    west.run_admin_command("standby", "start", "--wait", *east_url)
    east.migrate_slots("0-16383", 0)
    west.migrate_slots("0-8000", 2)
    west.run_admin_command("failover", "--shard", 2, "--wait")
    call(east, "INCRBY", "orders", 100)
    wait_until(lambda: call(west, "GET", "orders") == b"100", "the standby has the write")
    assert refuses_writes(west)
    wait_until(lambda: get_standby_status(west)["lag_seconds"] is not None, "it reports its lag")
    seed = west.get_seeds()[west.node_names.index(west.get_primary(2)["node"])]
    host, port = seed.split(":")
    metrics_url = f"http://{host}:{int(port) + 9}/metrics"
    wait_until(
        lambda: b'pinkv_standby_lag_seconds{shard="2"}' in urlopen(metrics_url).read(),
        "it has the metric",
    )

    for name in east.node_names:
        east.kill_node(name)
    west.run_admin_command("standby", "promote", "--wait")
    assert get_standby_status(west)["state"] == "promoted"
    assert_data(west)
    assert call(west, "INCR", "orders") == 101
    west.run_admin_command("archive", "start", "--wait", *west_url)
    assert "A standby was promoted" in build.run_pinkv("archive", "status", *east_url).stdout

    for name in east.node_names:
        east.start_node(name)
    east.wait_until_healthy()
    wait_until(lambda: refuses_writes(east), "the old cluster has seen the mark")
    assert "another URL" in get_error(east, "archive", "start", *east_url)
    assert "has been promoted" in get_error(east, "standby", "start", *west_url)
    east.run_admin_command("standby", "start", "--replace", "--wait", *west_url)

    acknowledged = []

    def write_until_refused():
        connection = west.create_client()
        while True:
            try:
                acknowledged.append(connection.execute_command("INCR", "orders"))
            except ReplyError as error:
                if error.code == "READONLY":
                    return
            time.sleep(0.002)

    writer = threading.Thread(target=write_until_refused, daemon=True)
    writer.start()
    output = east.run_admin_command("standby", "promote", "--force", "--wait").stdout
    writer.join(60)
    assert not writer.is_alive()
    assert_data(east)
    order_count = call(east, "INCRBY", "orders", 0)
    assert order_count == acknowledged[-1]
    assert "has all of them" in output

    west.run_admin_command("standby", "promote", "--detach")
    assert call(west, "INCR", "orders") == acknowledged[-1] + 1
