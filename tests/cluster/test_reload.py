"""SIGHUP, and limits, secrets and certificates that change under a running node."""

import os
import random
import re
import shutil
import signal
import ssl
import subprocess
import time
from datetime import UTC, datetime, timedelta
from pathlib import Path

import pytest

from harness import Connection, ReplyError, reserve_ports, wait_until
from harness.credentials import Credentials

MIB = 2**20


def list_conditions(cluster, name):
    return [item for item in cluster.get_status()["conditions"] if item["name"] == name]


def wait_for_condition(cluster, name, expected_detail):
    def is_raised_everywhere():
        details = [item["detail"] for item in list_conditions(cluster, name)]
        return [expected_detail in detail for detail in details] == [True] * 3

    wait_until(is_raised_everywhere, f"every node reports {name}")


def fetch_certificates(cluster):
    """Returns the distinct certificates that the seed ports present."""
    addresses = (seed.split(":") for seed in cluster.get_seeds())
    return {ssl.get_server_certificate((host, int(port))) for host, port in addresses}


def reload_configuration(cluster, path, text):
    def count_reloads():
        return [cluster.read_log(name).count("the reload has finished") for name in names]

    names = [*filter(cluster.is_running, cluster.node_names)]
    expected_counts = [count + 1 for count in count_reloads()]
    path.write_text(text)
    for name in names:
        os.kill(cluster.get_pid(name), signal.SIGHUP)
    wait_until(lambda: count_reloads() == expected_counts, "every node has reloaded")


def write_values(connection, size_bytes):
    values = random.Random(1)
    for index in range(size_bytes // MIB):
        commands = [("SET", f"{index}:{part}", values.randbytes(2048)) for part in range(512)]
        assert set(connection.execute_pipeline(commands)) == {"OK"}


def test_transfer_rates_apply_to_a_running_sync(start_cluster, tmp_path):
    path = tmp_path / "pinkv.toml"
    path.write_text("")
    cluster = start_cluster(shard_count=1, config=path)
    connection = cluster.connect_to_primary("key")
    write_values(connection, 8 * MIB)
    checkpoint_count = cluster.get_primary(0)["checkpoint_count"]

    def has_checkpointed():
        connection.execute_command("INCR", "key")
        return cluster.get_primary(0)["checkpoint_count"] > checkpoint_count + 1

    def list_syncs():
        return [item for item in cluster.get_status()["operations"] if item["type"] == "sync"]

    wait_until(has_checkpointed, "the values are in a checkpoint")
    receiver = cluster.add_node()
    # At this rate the sync would take 14 minutes.
    reload_configuration(cluster, path, "max-transfer-rate = '10KB'\n")
    cluster.run_admin_command("replace-node", "n1", receiver)
    wait_until(lambda: any(sync["bytes_total"] for sync in list_syncs()), "the sync starts")
    time.sleep(3)
    assert [sync["bytes_done"] < 4 * MIB for sync in list_syncs()] == [True]

    reload_configuration(cluster, path, "min-transfer-rate = '50MB'\n")
    assert not list_conditions(cluster, "restart_required")
    wait_until(
        lambda: "n1" not in [copy["node"] for copy in cluster.get_copies(0)], "n1 is replaced"
    )
    cluster.wait_until_healthy()
    cluster.run_admin_command("verify")


def test_lower_lease_cap_revokes_unless_the_file_is_invalid(start_cluster, tmp_path):
    path = tmp_path / "pinkv.toml"
    path.write_text("")
    cluster = start_cluster(shard_count=1, config=path)
    replica = cluster.get_copies(0, "replica")[0]["node"]
    cluster.kill_node(replica)
    connection = cluster.connect_to_primary("key")
    write_values(connection, 16 * MIB)

    def list_node_values(field):
        return [node[field] for node in cluster.get_status()["nodes"] if node["up"]]

    def has_log_lease():
        connection.execute_command("INCR", "key")
        leases = cluster.get_status()["leases"]
        return any(item["holder"] == replica and item["pinned_bytes"] > 8 * MIB for item in leases)

    wait_until(has_log_lease, "the stopped replica pins 8 MiB")
    reload_configuration(cluster, path, "lease-cap = '2MiB'\nmemory = 'much'\n")
    wait_until(lambda: len(list_conditions(cluster, "reload_failed")) == 2, "the file is refused")
    default_cap_bytes = max(10240 * MIB, shutil.disk_usage(tmp_path).total // 10)
    assert set(list_node_values("lease_cap_bytes")) <= {default_cap_bytes}
    wait_until(has_log_lease, "the lease is still there")

    reload_configuration(cluster, path, "lease-cap = '2MiB'\n")
    wait_until(lambda: list_node_values("lease_cap_bytes") == [2 * MIB] * 2, "the cap is lower")
    wait_until(lambda: max(list_node_values("lease_bytes")) <= 2 * MIB, "the leases fit")
    wait_until(lambda: any(list_node_values("leases_revoked")), "the revocation is counted")
    for _ in range(5):
        write_values(connection, 4 * MIB)
        assert max(list_node_values("lease_bytes")) <= 2 * MIB
    cluster.start_node(replica)
    cluster.wait_until_healthy()
    cluster.run_admin_command("verify")


def test_memory_limit_falls_and_rises(start_cluster, tmp_path):
    path = tmp_path / "pinkv.toml"
    path.write_text("memory = '1GiB'\n")
    cluster = start_cluster(shard_count=1, config=path, memory=None)
    connection = cluster.connect_to_primary("key")
    status_path = Path(f"/proc/{cluster.get_pid(cluster.get_primary(0)['node'])}/status")

    def read_resident_bytes():
        return int(re.search(r"VmRSS:\s+(\d+)", status_path.read_text())[1]) * 1024

    write_values(connection, 128 * MIB)
    assert read_resident_bytes() > 128 * MIB
    reload_configuration(cluster, path, "memory = '128MiB'\n")
    assert b"maxmemory:%d\r" % (128 * MIB) in connection.execute_command("INFO", "memory")
    if cluster.build.directory.name == "release":  # A sanitizer multiplies the resident size.
        wait_until(lambda: read_resident_bytes() < 128 * MIB, "the caches have shrunk")

    for batch in range(500):
        keys = (f"{{a}}{batch}:{index}" for index in range(1000))
        connection.execute_command("MSET", *(part for key in keys for part in (key, 1)))
    reload_configuration(cluster, path, "memory = '32MiB'\n")
    wait_for_condition(cluster, "memory_full", f"memory is {32 * MIB}")
    reload_configuration(cluster, path, "memory = '1GiB'\n")
    wait_until(lambda: not list_conditions(cluster, "memory_full"), "the indexes fit")
    wait_until(lambda: connection.execute_pipeline([("SET", "key", 1)]) == ["OK"], "writes work")


def test_sighup_during_startup_is_handled_afterwards(build, tmp_path):
    configuration, log = tmp_path / "pinkv.toml", tmp_path / "node.log"
    os.mkfifo(configuration)
    command = [build.pinkv, "node", "--config", configuration]
    with (
        reserve_ports(20) as ports,
        log.open("w") as output,
        subprocess.Popen(command, cwd=tmp_path, stderr=output) as node,
    ):
        try:
            # The node has opened its configuration file, and waits for the content.
            with configuration.open("w") as pipe:
                node.send_signal(signal.SIGHUP)
                pipe.write(f"name='a'\ndata-dir='a'\nthreads=1\nport={ports[0]}\n")
                pipe.write(f"etcd='127.0.0.1:{ports[1]}'\n")
            wait_until(
                lambda: node.poll() or "the reload has finished\n" in log.read_text(), "a reload"
            )
            node.terminate()
            assert node.wait(60) == 0
        finally:
            node.kill()


def test_sighup_applies_the_configuration_file_under_load(start_loaded_cluster, tmp_path):
    configuration = tmp_path / "pinkv.toml"
    configuration.write_text("log-level = 'error'\n")
    cluster = start_loaded_cluster(config=configuration)
    process_ids = [*map(cluster.get_pid, cluster.node_names)]
    configuration.write_text("log-level = 'info'\nzone = 'b'\n")
    for process_id in process_ids * 20:
        os.kill(process_id, signal.SIGHUP)
    wait_for_condition(cluster, "restart_required", "zone has changed")
    assert all("applied the setting log-level" in cluster.read_log(n) for n in cluster.node_names)
    assert [node["pid"] for node in cluster.get_status()["nodes"]] == process_ids


def test_bad_password_file_keeps_the_old_password(start_cluster, tmp_path, monkeypatch):
    credentials = Credentials(tmp_path)
    monkeypatch.setenv("PINKV_ADMIN_PASSWORD", credentials.secrets["admin-password"])
    cluster = start_cluster(**credentials.get_secret_settings())
    path = tmp_path / "password"
    with Connection(cluster.get_seeds()[0]) as connection:
        path.write_text("#\nreplacement\n")
        wait_for_condition(cluster, "reload_failed", f"{path} is ambiguous: line 1")
        assert connection.execute_command("AUTH", credentials.secrets["password"]) == "OK"
        for password in ("#", "replacement"):
            with pytest.raises(ReplyError, match="WRONGPASS"):
                connection.execute_command("AUTH", password)
        assert f"{path} is ambiguous" in cluster.read_log("n1")
        assert "replacement" not in cluster.read_log("n1")

        path.write_text("replacement\r\n")
        wait_until(lambda: not list_conditions(cluster, "reload_failed"), "the file is accepted")
    with Connection(cluster.get_seeds()[0]) as connection:
        assert connection.execute_command("AUTH", "replacement") == "OK"


def test_certificate_renewed_by_a_symbolic_link_outlives_the_old_one(
    start_cluster, tmp_path, monkeypatch
):
    credentials = Credentials(tmp_path)
    monkeypatch.setenv("PINKV_TLS_CA_FILE", str(credentials.ca_file))

    def publish_certificate(version, remaining_time):
        """Uses the layout of a Kubernetes secret volume."""
        (tmp_path / version).mkdir()
        now = datetime.now(UTC)
        credentials.create_certificate(f"{version}/tls", "IP:127.0.0.1")
        credentials.set_validity(f"{version}/tls", now - timedelta(days=1), now + remaining_time)
        (tmp_path / "..data_tmp").symlink_to(version)
        (tmp_path / "..data_tmp").replace(tmp_path / "..data")
        expected = {(tmp_path / "..data/tls.crt").read_text()}
        return lambda: fetch_certificates(cluster) == expected

    publish_certificate("first", timedelta(hours=1))
    for name in ("tls.crt", "tls.key"):
        (tmp_path / name).symlink_to(f"..data/{name}")
    cluster = start_cluster(
        tls_ca_file=credentials.ca_file,
        tls_cert_file=tmp_path / "tls.crt",
        tls_key_file=tmp_path / "tls.key",
    )
    wait_for_condition(cluster, "certificate_expiring", "tls.crt expires at")
    client = cluster.create_client()
    assert client.execute_command("INCR", "key") == 1

    wait_until(publish_certificate("second", timedelta(seconds=10)), "a short-lived certificate")
    for name in cluster.node_names:
        wait_until(lambda name=name: "certificate_expired raised" in cluster.read_log(name), name)
    assert client.execute_command("INCR", "key") == 2

    wait_until(publish_certificate("third", timedelta(days=1)), "the renewed certificate")
    wait_until(lambda: not cluster.get_status()["conditions"], "the conditions are cleared")
    cluster.restart_node(cluster.get_primary(0)["node"])
    cluster.wait_until_healthy()
    assert cluster.create_client().execute_command("INCR", "key") == 3
