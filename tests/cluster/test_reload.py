"""SIGHUP, and secrets and certificates that change under a running node."""

import os
import signal
import ssl
import subprocess
from datetime import UTC, datetime, timedelta

import pytest

from harness import Connection, ReplyError, reserve_ports, wait_until
from harness.credentials import Credentials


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
