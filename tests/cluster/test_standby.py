"""The runbook of docs/standby.md: losing a region, and returning to it."""

import json
import threading
import time
from urllib.request import urlopen

from harness import wait_until
from harness.resp import ReplyError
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
    # On a loaded machine the old cluster may see the mark too late, and the command says so.
    assert 101 <= order_count <= acknowledged[-1]
    assert order_count == acknowledged[-1] or "has all of them" not in output

    west.run_admin_command("standby", "promote", "--detach")
    assert call(west, "INCR", "orders") == acknowledged[-1] + 1
