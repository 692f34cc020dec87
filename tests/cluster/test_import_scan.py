"""`pinkv import run --scan`, for a source that forbids PSYNC."""

import signal

import pytest

from harness import compute_slot, wait_until
from harness.importer import get_import_status
from harness.valkey import run_valkey_cluster
from import_support import (
    count_snapshots,
    execute_commands,
    finish_and_compare,
    list_shop_commands,
    read_error,
    read_info,
)
from key_states import assert_equal_keys, read_pinkv_keys

pytestmark = pytest.mark.conda


@pytest.mark.parametrize("version", [None, 7, 8])
def test_source_without_psync_says_so_and_is_scanned(
    cluster, start_source, start_importer, version
):
    source = start_source("--rename-command", "PSYNC", "", version=version)
    execute_commands(source, list_shop_commands("shop:"))
    message = read_error(start_importer(cluster, source))
    assert "refuses PSYNC" in message
    assert "--scan" in message
    importer = start_importer(cluster, source, "--scan")
    importer.wait_for_state()
    finish_and_compare(cluster, [importer], [source])
    assert count_snapshots(source) == 0


def test_collection_above_the_limit_of_a_payload_is_copied_through_faults(
    cluster, source, start_importer
):
    script = "for i = 1, 70000 do redis.call('RPUSH', KEYS[1], i .. string.rep('x', 1000)) end"
    source.execute_command("EVAL", script, 1, "history")
    importer = start_importer(cluster, source, "--scan")
    client = cluster.create_client()
    for inject_fault in (
        importer.restart_importer,
        lambda: source.execute_command("CLIENT", "KILL", "TYPE", "normal"),
        lambda: cluster.run_admin_command(
            "failover", "--shard", cluster.find_shard(compute_slot("history"))
        ),
    ):
        wait_until(lambda: client.execute_command("LLEN", "history"), "a part has arrived")
        inject_fault()
    finish_and_compare(cluster, [importer], [source])


def test_restarted_importer_keeps_a_complete_scan(cluster, source, start_importer):
    source.execute_command("SET", "cart", 1)
    importer = start_importer(cluster, source, "--scan")
    importer.wait_for_state()
    importer.restart_importer()
    wait_until(lambda: importer.read_log().count("1 following") >= 2, "both have reported")
    cluster.run_admin_command("import", "finish")
    assert read_info(source, "commandstats")["cmdstat_dump"].startswith("calls=1,")


@pytest.mark.parametrize(
    "commands",
    [
        [("HINCRBY", "cart", "sku", 1)],
        [("MULTI",), ("DEL", "session"), ("EXEC",)],
        [("EVAL", "redis.call('EXPIRE', KEYS[1], 3600)", 1, "cart")],
    ],
)
def test_write_after_the_scan_began_fails_it_and_the_next_scan_starts_anew(
    cluster, source, start_importer, commands
):
    execute_commands(source, [("HSET", "cart", "sku", 1), ("SET", "session", 1)])
    importer = start_importer(cluster, source, "--scan")
    importer.wait_for_state()
    execute_commands(source, [("HGETALL", "cart"), ("EVAL_RO", "return 1", 1, "cart")])
    execute_commands(source, commands)
    assert "the source was written during the copy" in read_error(importer)
    assert cluster.run_admin_command("import", "finish", check=False).returncode == 1
    importer.restart_importer()
    importer.wait_for_state()
    finish_and_compare(cluster, [importer], [source])


def test_finish_detects_a_write_that_a_stopped_importer_has_missed(cluster, source, start_importer):
    source.execute_command("SET", "cart", 1)
    importer = start_importer(cluster, source, "--scan")
    importer.wait_for_state()
    importer.kill_importer()
    source.execute_command("SET", "cart", 1)
    result = cluster.run_admin_command("import", "finish", check=False)
    assert "was written, or has restarted, since its scan began" in result.stderr
    assert get_import_status(cluster)["state"] != "finished"


def test_shard_that_fails_over_is_scanned_again(cluster, start_importer, tmp_path):
    with run_valkey_cluster(tmp_path) as servers:
        for server, tag in zip(servers, "bca", strict=False):
            execute_commands(server, list_shop_commands(f"{{{tag}}}", large_count=100))
        importer = start_importer(cluster, servers[0], "--scan")
        importer.wait_for_state()
        importer.process.send_signal(signal.SIGSTOP)
        servers[3].execute_command("CLUSTER", "FAILOVER")
        wait_until(servers[3].is_primary, "the replica has taken over")
        servers[3].execute_command("DEL", "{b}queue")
        importer.process.send_signal(signal.SIGCONT)
        wait_until(lambda: not servers[0].is_primary(), "the old primary follows")
        finish_and_compare(cluster, [importer], servers)


def test_other_databases_of_every_primary_are_reported(cluster, start_importer, tmp_path):
    with run_valkey_cluster(tmp_path, replica_count=0, flags=("--cluster-databases", 2)) as servers:
        execute_commands(servers[2], [("SELECT", 1), ("SET", "a", 2)])
        assert "1 keys in db1" in read_error(start_importer(cluster, servers[0], "--scan"))


def test_pinkv_can_be_the_source_but_not_of_itself(start_cluster, start_importer):
    source, target = start_cluster(), start_cluster()
    client = source.create_client()
    for key in ["plain", "{tag}key", "open{brace", "{}empty}"]:
        client.execute_command("SADD", key, *range(20_001))
    expected = read_pinkv_keys(source)
    url = f"redis://{source.get_seeds()[1]}"
    importer = start_importer(source, url, "--scan")
    assert importer.wait_for_exit() != 0
    assert "needs an empty cluster" in importer.read_log()

    start_importer(target, url, "--scan").wait_for_state()
    target.run_admin_command("import", "finish")
    assert_equal_keys(read_pinkv_keys(target), expected)
    assert_equal_keys(read_pinkv_keys(source), expected)
