"""An import and an export stay with their Redis while a server with other data answers."""

import signal

import pytest

from harness import wait_until
from harness.importer import get_import_status
from harness.valkey import run_valkey_cluster
from import_support import count_snapshots, finish_and_compare, read_error, wait_until_applied
from test_export import Export

pytestmark = pytest.mark.conda


@pytest.fixture
def servers(start_source):
    primary = start_source()
    replica = start_source("--replicaof", "127.0.0.1", primary.port)
    wait_until(replica.has_synced, "the replica has synced")
    return primary, replica


def format_url(servers):
    return "redis://" + ",".join(server.address for server in servers)


def fail_over(primary, replica):
    """The primary restarts from the snapshot that this saves."""
    primary.execute_command("SAVE")
    primary.kill_server()
    replica.execute_command("REPLICAOF", "NO", "ONE")


def wait_for_refusal(cluster, server):
    def read_problem():
        return get_import_status(cluster)["shards"][0]["error"] or ""

    wait_until(lambda: f"{server.address} is not a successor" in read_problem(), "it is refused")


def test_import_keeps_its_keys_until_the_operator_selects_the_former_primary(
    cluster, servers, start_importer
):
    former, successor = servers
    former.execute_command("SET", "old", 1)
    importer = start_importer(cluster, format_url(servers))
    importer.wait_for_state()
    fail_over(former, successor)
    successor.execute_command("SET", "new", 1)
    client = cluster.create_client()
    wait_until(lambda: client.execute_command("GET", "new"), "it follows the successor")
    wait_until_applied(cluster, successor)
    former.start_server()
    successor.kill_server()
    wait_for_refusal(cluster, former)

    importer.restart_importer()
    assert f"{former.address} is not a successor of {successor.address}" in read_error(importer)
    result = cluster.run_admin_command("import", "finish", check=False)
    assert (result.returncode, "is not the server that" in result.stderr) == (1, True)
    assert client.execute_command("GET", "new") == b"1"

    importer = start_importer(cluster, former)
    wait_until(lambda: count_snapshots(former) == 1, "it takes a snapshot")
    importer.wait_for_state()
    finish_and_compare(cluster, [importer], [former])


@pytest.mark.parametrize("sees_crash", [False, True])
def test_paused_importer_prefers_the_promoted_replica_to_the_restarted_primary(
    cluster, servers, start_importer, sees_crash
):
    former, successor = servers
    importer = start_importer(cluster, format_url(servers))
    importer.wait_for_state()
    if sees_crash:
        former.kill_server()
        wait_until(
            lambda: get_import_status(cluster)["shards"][0]["primary"] == successor.address,
            "it turns to the replica",
        )
    importer.process.send_signal(signal.SIGSTOP)
    former.kill_server()
    successor.execute_command("REPLICAOF", "NO", "ONE")
    successor.execute_command("SET", "new", 1)
    former.start_server()
    importer.process.send_signal(signal.SIGCONT)
    client = cluster.create_client()
    wait_until(lambda: client.execute_command("GET", "new"), "it follows the successor")
    wait_until_applied(cluster, successor)
    finish_and_compare(cluster, [importer], [successor], "--from", format_url([successor]))


def test_import_does_not_take_a_restarted_replica_for_a_promoted_one(
    cluster, start_source, start_importer
):
    """Its snapshot has the followed history, but its configuration lacks `replicaof`."""
    primary, replica = servers = start_source(), start_source()
    replica.execute_command("REPLICAOF", "127.0.0.1", primary.port)
    wait_until(replica.has_synced, "the replica has synced")
    importer = start_importer(cluster, format_url(servers))
    importer.wait_for_state()
    replica.execute_command("SAVE")
    replica.kill_server()
    primary.execute_command("SET", "new", 1)
    wait_until_applied(cluster, primary)
    replica.start_server()
    primary.kill_server()
    wait_for_refusal(cluster, replica)
    assert cluster.create_client().execute_command("GET", "new") == b"1"


def test_import_does_not_follow_another_cluster_at_a_known_address(
    cluster, start_importer, tmp_path
):
    with run_valkey_cluster(tmp_path, shard_count=1, replica_count=1) as (primary, replica):
        primary.execute_command("SET", "cart", 1)
        start_importer(cluster, format_url([primary, replica])).wait_for_state()
        primary.kill_server()
        replica.execute_command("CLUSTER", "RESET", "HARD")
        replica.execute_command("CLUSTER", "ADDSLOTSRANGE", 0, 16383)
        wait_until(
            lambda: "same cluster" in (get_import_status(cluster)["shards"][0]["error"] or ""),
            "it is refused",
        )
        assert cluster.create_client().execute_command("GET", "cart") == b"1"


def test_export_waits_for_a_stalled_target_instead_of_its_former_primary(
    cluster, servers, tmp_path
):
    former, successor = servers
    export, client = Export(cluster, tmp_path, servers), cluster.create_client()
    with export.follow() as process:
        client.execute_command("SET", "old", 1)
        wait_until(lambda: successor.execute_command("GET", "old"), "the replica has the key")
        fail_over(former, successor)
        client.execute_command("SET", "new", 1)
        wait_until(lambda: successor.execute_command("GET", "new"), "it writes to the successor")
        former.start_server()
        assert "have separate data" in export.request_finish(check=False).stderr

        successor.send_signal(signal.SIGSTOP)
        client.execute_command("SET", "late", 1)
        export.wait_for_output(f"{former.address} is not a successor", process)
        successor.send_signal(signal.SIGCONT)
        assert former.execute_command("EXISTS", "new", "late") == 0
        former.execute_command("REPLICAOF", "127.0.0.1", successor.port)
        export.servers = [successor]
        export.finish_and_compare(process)


def test_failover_command_promotes_a_real_replica_and_not_the_importer(
    cluster, start_source, start_importer
):
    """FAILOVER takes the first replica that has acknowledged the whole stream."""
    primary, replica = start_source("--repl-ping-replica-period", 3600), start_source()
    replica.kill_server()
    importer = start_importer(cluster, format_url([primary, replica]))
    importer.wait_for_state()
    replica.start_server()
    replica.execute_command("REPLICAOF", "127.0.0.1", primary.port)
    wait_until(replica.has_synced, "the replica has synced")
    primary.execute_command("SET", "old", 1)
    wait_until_applied(cluster, primary)
    replica.send_signal(signal.SIGSTOP)
    primary.execute_command("SET", "new", 1)
    wait_until_applied(cluster, primary)
    primary.execute_command("FAILOVER")
    replica.send_signal(signal.SIGCONT)
    wait_until(replica.is_primary, "the replica is promoted")
    replica.execute_command("SET", "late", 1)
    finish_and_compare(cluster, [importer], [replica])


def test_shutdown_of_the_source_does_not_wait_for_the_importer(
    cluster, start_source, start_importer
):
    source = start_source("--shutdown-timeout", 3600)
    start_importer(cluster, source).wait_for_state()
    source.execute_command("SET", "cart", 1)
    wait_until_applied(cluster, source)
    with pytest.raises(OSError, match="closed"):
        source.execute_command("SHUTDOWN")
