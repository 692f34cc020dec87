"""The runbooks for a shard that cannot seal and for the loss of etcd's data."""

import json
import os
import shutil
import socket
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from etcd_process import run_etcd_alone
from harness import CommandError, compute_slot, wait_until


def list_load_flags(cluster):
    flags = "--keys=5000 --members=5000 --connections=4 --threads=1 --warmup=0"
    return [*flags.split(), f"--model-file={cluster.directory / 'model'}"]


def write_data(cluster):
    cluster.start_load(*list_load_flags(cluster), "--duration=1s", "--rate=1000").wait_for_report()


def check_data(cluster):
    report = cluster.start_load(*list_load_flags(cluster), "--duration=0").wait_for_report()
    assert report["read_back"] == "complete"


def export_node(cluster, name):
    flags = ("--name", name, "--data-dir", cluster.directory / name)
    cluster.build.run_pinkv(
        "export-metadata", *flags, "--output-dir", cluster.directory / "exports"
    )


def export_all_nodes(cluster):
    cluster.stop_cluster()
    for name in cluster.node_names:
        export_node(cluster, name)


def name_loss(cluster):
    def run_dry_run():
        return cluster.run_admin_command("recover-shard", 0, check=False).stderr

    wait_until(lambda: "With --accept-data-loss" in run_dry_run(), "the dry run names a loss")


def recover_shard(cluster):
    name_loss(cluster)
    cluster.run_admin_command("recover-shard", 0, "--accept-data-loss", "--wait", timeout=120)


def run_refusing_node(cluster, name):
    """Returns the error with which the node exits."""
    with run_etcd_alone(cluster) as (url, _):
        flags = ("--name", name, "--data-dir", cluster.directory / name, "--etcd", url)
        limits = ("--threads", 1, "--memory", "128MiB")
        result = cluster.build.run_pinkv(
            "node", *flags, *limits, "--port", cluster.ports[0], check=False
        )
    assert result.returncode != 0
    return result.stderr


def recover_from_exports(cluster, *flags):
    with run_etcd_alone(cluster) as (url, run_etcdctl):
        assert run_etcdctl("del", "--prefix", "/pinkv/")
        cluster.build.run_pinkv(
            "recover-etcd", "--etcd", url, "--input-dir", cluster.directory / "exports", *flags
        )


def test_shard_is_recovered_from_one_restarted_copy(start_cluster):
    cluster = start_cluster(shard_count=1)
    write_data(cluster)
    cluster.run_admin_command("verify")
    command = ("recover-shard", 0, "--accept-data-loss", "--wait")
    refusal = cluster.run_admin_command(*command, check=False).stderr
    assert "can seal" in refusal
    assert "replace-node" in refusal
    survivor = cluster.get_copies(0, "replica")[0]["node"]
    for name in cluster.node_names:
        cluster.kill_node(name)
    cluster.start_node(survivor)
    cluster.add_node()
    cluster.add_node()
    wait_until(
        lambda: "are lost" in cluster.run_admin_command("recover-shard", 0, check=False).stderr,
        "the command names the possible loss",
    )
    assert not cluster.get_status()["shards"][0]["serving"]
    cluster.run_admin_command(*command, timeout=120)
    check_data(cluster)
    write_data(cluster)
    cluster.start_cluster()
    assert {copy["node"] for copy in cluster.get_copies(0)} == {survivor, "n4", "n5"}
    check_data(cluster)
    cluster.run_admin_command("verify")


def test_recovery_of_one_shard_fails_no_request_of_another(start_loaded_cluster):
    cluster = start_loaded_cluster("--slots=8192-16383", node_count=6)
    with cluster.create_client() as client:
        client.execute_command("SET", "b", "in shard 0")
    cluster.run_admin_command("verify")
    for copy in (cluster.get_copies(0, "replica")[0], cluster.get_primary(0)):
        cluster.kill_node(copy["node"])
    recover_shard(cluster)
    assert cluster.create_client().execute_command("GET", "b") == b"in shard 0"


@pytest.mark.parametrize("is_first_demoted", [True, False])
def test_a_surviving_primary_is_recovered_without_a_loss(start_loaded_cluster, is_first_demoted):
    cluster = start_loaded_cluster("--key-prefix=concurrent", shard_count=1, has_faults=True)
    write_data(cluster)
    lost_nodes = [copy["node"] for copy in cluster.get_copies(0, "replica")]
    for name in lost_nodes:
        cluster.kill_node(name)
        if is_first_demoted:
            wait_until(lambda: cluster.get_copies(0, "learner"), "the first replica is demoted")
    for _ in lost_nodes:
        cluster.add_node()
    dry_run = cluster.run_admin_command("recover-shard", 0, check=False).stderr
    # Two voters may have elected without etcd, which the command cannot rule out.
    assert ("loses no acknowledged write" if is_first_demoted else "are lost") in dry_run
    cluster.run_admin_command("recover-shard", 0, "--accept-data-loss", "--wait", timeout=120)
    for name in lost_nodes:
        cluster.run_admin_command("drain-node", name)
    cluster.wait_until_healthy()
    check_data(cluster)


@pytest.mark.parametrize("has_snapshot", [True, False])
def test_etcd_is_rebuilt_without_losing_a_write(start_loaded_cluster, has_snapshot):
    def export_metadata(name, check=True):
        flags = ("--name", name, "--data-dir", directory / name, "--output-dir", exports)
        return cluster.build.run_pinkv("export-metadata", *flags, check=check)

    cluster = start_loaded_cluster("--key-prefix=concurrent", node_count=4, has_faults=True)
    directory = cluster.directory
    exports = directory / "exports"
    assert export_metadata("n1", check=False).returncode == 1
    write_data(cluster)
    cluster.stop_cluster()
    shutil.copytree(directory / "etcd", directory / "snapshot")
    stale_records = (directory / "n1" / "metadata").read_bytes()
    cluster.start_cluster()
    cluster.run_admin_command("drain-node", "n1", "--wait")
    cluster.migrate_slots("0-4000", 1)
    write_data(cluster)
    cluster.stop_cluster()
    shutil.rmtree(directory / "etcd")

    if has_snapshot:
        (directory / "snapshot").rename(directory / "etcd")
        cluster.build.run_pinkv("local", "up", "--dir", directory, "--timeout=10s", check=False)
        assert "etcd has lost writes" in cluster.read_log("n2")
        assert not cluster.is_running("n2")
        # The result must not depend on how recently the nodes saved the records.
        for name in cluster.node_names:
            (directory / name / "metadata").write_bytes(stale_records)
    else:
        shutil.rmtree(directory / "n4")
    for name in cluster.node_names:
        if (directory / name).exists():
            export_metadata(name)

    with run_etcd_alone(cluster) as (url, run_etcdctl):
        command = ["recover-etcd", "--etcd", url, "--input-dir", exports]
        error = cluster.build.run_pinkv(*command, check=False).stderr
        if has_snapshot:
            assert "etcdctl del --prefix /pinkv/" in error
            assert run_etcdctl("del", "--prefix", "/pinkv/")
        else:
            assert "--missing-node n4" in error
            command += ["--missing-node", "n4"]
        cluster.build.run_pinkv(*command)
    cluster.start_cluster()
    check_data(cluster)
    assert cluster.find_shard(0) == 1
    cluster.migrate_slots("0-100", 0)
    cluster.run_admin_command("verify")


def test_nodes_refuse_records_that_were_rebuilt_from_outdated_exports(cluster):
    def export_metadata(exports):
        cluster.stop_cluster()
        for name in cluster.node_names:
            flags = ("--name", name, "--data-dir", directory / name, "--output-dir", exports)
            cluster.build.run_pinkv("export-metadata", *flags)

    def recover_etcd(exports):
        with run_etcd_alone(cluster) as (url, run_etcdctl):
            assert run_etcdctl("del", "--prefix", "/pinkv/")
            cluster.build.run_pinkv("recover-etcd", "--etcd", url, "--input-dir", exports)

    def assert_nodes_refuse():
        counts = [cluster.read_log(name).count("outdated exports") for name in cluster.node_names]
        result = cluster.build.run_pinkv("local", "up", "--dir", directory, check=False)
        assert result.returncode != 0
        assert sum(
            cluster.read_log(name).count("outdated exports") for name in cluster.node_names
        ) > sum(counts)

    def migrate_and_save(slots):
        cluster.migrate_slots(slots, 1)
        encoded_range = f"[{slots.replace('-', ',')}]".encode()
        paths = [directory / name / "metadata" for name in cluster.node_names]
        wait_until(
            lambda: all(encoded_range in path.read_bytes() for path in paths),
            "every node has saved the new route",
        )

    directory = cluster.directory
    export_metadata(directory / "outdated")
    cluster.start_cluster()
    write_data(cluster)
    migrate_and_save("0-100")
    export_metadata(directory / "current")
    recover_etcd(directory / "outdated")
    assert_nodes_refuse()

    recover_etcd(directory / "current")
    cluster.start_cluster()
    check_data(cluster)
    migrate_and_save("200-300")
    cluster.stop_cluster()
    # Once the cluster has run on them, the same exports are outdated too.
    recover_etcd(directory / "current")
    assert_nodes_refuse()


def test_unreadable_last_copy_of_one_shard_does_not_block_another(start_cluster):
    cluster = start_cluster(node_count=3, shard_count=2, spare_node_count=0)
    assert cluster.find_shard(compute_slot("key")) == 1
    cluster.create_client().execute_command("SET", "key", "value")
    cluster.run_admin_command("verify")  # Every copy has the write.
    read_saved_records(cluster)  # With older records, the dry run words the loss differently.
    cluster.stop_cluster()
    for path in (cluster.directory / "n1").glob("shard-0-*/manifest*"):
        path.write_bytes(bytes(path.stat().st_size))
    flags = ("--name", "n1", "--data-dir", cluster.directory / "n1")
    cluster.build.run_pinkv(
        "export-metadata", *flags, "--output-dir", cluster.directory / "exports"
    )
    missing_nodes = ("--missing-node", "n2", "n3")
    with pytest.raises(CommandError, match="no dry run has named the loss in shard 0"):
        recover_from_exports(cluster, "--accept-data-loss", *missing_nodes)
    with pytest.raises(CommandError, match="shard 1 on n2 and n3 are missing"):
        recover_from_exports(cluster, *missing_nodes)
    recover_from_exports(cluster, "--accept-data-loss", *missing_nodes)
    for name in ("n2", "n3"):
        shutil.rmtree(cluster.directory / name)
    # Shard 0 stays down, so this command would wait for its timeout and then stop the cluster.
    command = [cluster.build.pinkv, "local", "up", "--dir", cluster.directory, "--timeout=90s"]
    with subprocess.Popen(command) as startup:
        try:
            assert cluster.create_client().execute_command("GET", "key") == b"value"
        finally:
            startup.kill()


def read_saved_records(cluster):
    paths = [cluster.directory / name / "metadata" for name in cluster.node_names]
    wait_until(
        lambda: all(path.exists() and b'"is_voter":true' in path.read_bytes() for path in paths),
        "every node has saved the shard",
    )
    return {path: path.read_bytes() for path in paths}


@pytest.mark.parametrize("is_survivors_file_damaged", [False, True])
def test_recovery_that_no_node_has_saved_keeps_the_abandoned_copies(
    start_cluster, is_survivors_file_damaged
):
    cluster = start_cluster(shard_count=1, node_count=5, checkpoint_interval="1h")
    cluster.create_client().execute_command("SET", "key", "kept")
    cluster.run_admin_command("verify")
    saved_records = read_saved_records(cluster)
    survivor, replica = (copy["node"] for copy in cluster.get_copies(0, "replica"))
    abandoned = [replica, cluster.get_primary(0)["node"]]
    connection = cluster.connect_to_primary("abandoned")
    cluster.kill_node(survivor)
    connection.execute_command("SET", "abandoned", "only on two copies")
    for name in abandoned:
        cluster.pause_node(name)
    for name in abandoned:
        cluster.kill_node(name)
    cluster.start_node(survivor)
    recover_shard(cluster)
    cluster.wait_until_healthy()
    cluster.connect_to_primary("later").execute_command("SET", "later", "kept")
    cluster.stop_cluster()

    for path, content in saved_records.items():
        path.write_bytes(content)
    if is_survivors_file_damaged:
        # Only the survivor's log is left to show the recovery.
        (cluster.directory / survivor / "metadata").write_bytes(b"damaged")
        for name in set(cluster.node_names) - {survivor, *abandoned}:
            [manifest] = (cluster.directory / name).glob("shard-0-*/manifest")
            manifest.write_bytes(b"damaged")
    export_all_nodes(cluster)
    recover_from_exports(cluster)
    if is_survivors_file_damaged:
        with run_etcd_alone(cluster) as (url, _):
            command = [
                "etcdctl",
                "--endpoints",
                url,
                "get",
                "--print-value-only",
                "/pinkv/shards/0",
            ]
            output = subprocess.check_output(command, env=os.environ | {"ETCDCTL_API": "3"})
        voters = {member["node"] for member in json.loads(output)["members"] if member["is_voter"]}
        assert voters == set(cluster.node_names) - set(abandoned)
        return
    cluster.start_cluster()
    client = cluster.create_client()
    values = [client.execute_command("GET", key) for key in ("key", "abandoned", "later")]
    assert values == [b"kept", None, b"kept"]
    for name in abandoned:
        segments = wait_until(
            lambda name=name: list((cluster.directory / name).glob("shard-0-*.retained/*.log")),
            f"{name} has retained its copy",
            timeout=30,
        )
        assert any(b"only on two copies" in path.read_bytes() for path in segments)


def test_unsaved_elections_are_not_taken_for_a_recovery(start_cluster):
    cluster = start_cluster(shard_count=1, checkpoint_interval="1h")
    saved_records = read_saved_records(cluster)
    for _ in range(2):
        cluster.run_admin_command("failover", "--shard", 0, "--wait")
    cluster.wait_until_healthy()
    outdated, truncated = (copy["node"] for copy in cluster.get_copies(0, "replica"))
    missing = cluster.get_primary(0)["node"]
    connection = cluster.connect_to_primary("key")
    cluster.kill_node(outdated)
    connection.execute_command("SET", "key", "acknowledged")
    cluster.kill_node(truncated)
    cluster.wipe_node(missing)
    for path in (cluster.directory / truncated).glob("shard-0-*/*.log"):
        os.truncate(path, 4096)
    cluster.stop_cluster()
    for name in (outdated, truncated):
        path = cluster.directory / name / "metadata"
        path.write_bytes(saved_records[path])
        export_node(cluster, name)
    recover_from_exports(cluster, "--missing-node", missing)
    with run_etcd_alone(cluster):
        for name in (outdated, truncated, missing):
            cluster.start_node(name)
        wait_until(
            lambda: "lost after recover-etcd" in cluster.read_log(outdated),
            "the outdated copy has failed to seal",
        )
        assert not cluster.get_status()["shards"][0]["serving"]


def test_waiting_for_a_recovery_outlives_its_seed(start_cluster):
    cluster = start_cluster(shard_count=1, max_transfer_rate="1MB")
    cluster.create_client().execute_command("SET", "large", os.urandom(4_000_000))
    cluster.run_admin_command("verify")
    lost_nodes = [cluster.get_copies(0, "replica")[0]["node"], cluster.get_primary(0)["node"]]
    cluster.add_node()
    seed_node = cluster.add_node()
    cluster.run_admin_command("drain-node", seed_node, "--wait")
    seed = cluster.get_seeds()[-1]
    for name in lost_nodes:
        cluster.kill_node(name)
    name_loss(cluster)
    command = ("recover-shard", 0, "--accept-data-loss", "--wait", "--seed", seed)
    with ThreadPoolExecutor() as executor:
        recovery = executor.submit(cluster.build.run_pinkv, *command)
        wait_until(lambda: "restarts from" in cluster.read_log(seed_node), "the recovery starts")
        # The node logs that before it replies.
        time.sleep(1)
        cluster.kill_node(seed_node)
        recovery.result()
    assert cluster.create_client().execute_command("STRLEN", "large") == 4_000_000


def test_node_without_copies_refuses_outdated_exports(start_cluster):
    cluster = start_cluster(shard_count=1, node_count=4)
    [spare_node] = set(cluster.node_names) - {copy["node"] for copy in cluster.get_copies(0)}
    export_all_nodes(cluster)
    cluster.start_cluster()
    cluster.run_admin_command("add-shard", "--wait")
    cluster.run_admin_command("remove-shard", 1, "--wait")
    spare_directory = cluster.directory / spare_node
    wait_until(lambda: not any(spare_directory.glob("shard-*")), "the spare node has no copy")
    wait_until(
        lambda: b'"removed_shards":[1]' in (spare_directory / "metadata").read_bytes(),
        "the spare node has saved the removal",
    )
    cluster.stop_cluster()
    recover_from_exports(cluster)
    assert "outdated exports" in run_refusing_node(cluster, spare_node)


def test_nodes_refuse_a_restored_snapshot_that_is_newer_than_their_records(start_cluster):
    cluster = start_cluster(shard_count=1)
    cluster.create_client().execute_command("SET", "key", "saved")
    cluster.stop_cluster()
    snapshot = cluster.directory / "snapshot.db"
    with run_etcd_alone(cluster) as (_, run_etcdctl):
        for _ in range(20):
            assert run_etcdctl("put", "unrelated", "value")
        assert run_etcdctl("snapshot", "save", snapshot)
    shutil.rmtree(cluster.directory / "etcd")
    peer_url = f"http://127.0.0.1:{cluster.ports[2]}"
    flags = [f"--data-dir={cluster.directory / 'etcd'}", f"--initial-cluster=default={peer_url}"]
    assert run_etcdctl(
        "snapshot", "restore", snapshot, *flags, f"--initial-advertise-peer-urls={peer_url}"
    )
    assert "restored from a snapshot" in run_refusing_node(cluster, "n1")
    # Entries without a revision make the restored log look old enough.
    with run_etcd_alone(cluster):
        for _ in range(60):
            assert run_etcdctl("del", "absent")
    assert "restored from a snapshot" in run_refusing_node(cluster, "n1")

    export_all_nodes(cluster)
    recover_from_exports(cluster)
    for _ in range(2):
        cluster.start_cluster()
        assert cluster.create_client().execute_command("GET", "key") == b"saved"
        cluster.stop_cluster()


def test_stale_node_refuses_a_rollback_that_another_node_has_detected(start_cluster):
    cluster = start_cluster(shard_count=1)
    directory = cluster.directory
    cluster.stop_cluster()
    # To n1, this is the same as having been down since the backup of etcd's directory.
    for name in ("etcd", "n1"):
        shutil.copytree(directory / name, directory / "backup" / name)
    cluster.start_cluster()
    cluster.run_admin_command("add-shard", "--wait")
    wait_until(
        lambda: b"/pinkv/shards/1" in (directory / "n2" / "metadata").read_bytes(),
        "n2 has saved the new shard",
    )
    cluster.stop_cluster()
    for name in ("etcd", "n1"):
        shutil.rmtree(directory / name)
        (directory / "backup" / name).rename(directory / name)
    cluster.build.run_pinkv("local", "up", "--dir", directory, "--timeout=10s", check=False)
    # Only the first node that detects the rollback writes a report.
    error = run_refusing_node(cluster, "n1")
    assert "node n2 reports" in error or "node n3 reports" in error


@pytest.mark.parametrize(
    "command",
    [("migrate", "--slots", 0, "--to-shard", 0), ("recover-shard", 0, "--accept-data-loss")],
)
def test_unanswered_command_reports_an_unknown_outcome(build, command):
    def answer_only_queries(listener):
        reply = b'{"revision":1,"seeds":[],"shards":[0],"format_level":6}'
        while True:
            with listener.accept()[0] as connection:
                if command[0].encode() in connection.recv(4096):
                    return
                connection.sendall(b"$%d\r\n%b\r\n" % (len(reply), reply))

    with socket.create_server(("127.0.0.1", 0)) as listener, ThreadPoolExecutor() as executor:
        listener.settimeout(60)
        executor.submit(answer_only_queries, listener)
        seed = f"127.0.0.1:{listener.getsockname()[1]}"
        result = build.run_pinkv(*command, "--seed", seed, check=False)
    assert "the outcome is unknown" in result.stderr
