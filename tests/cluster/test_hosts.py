"""Nodes on several hosts, which are loopback addresses here, and a second cluster on one etcd."""

import re
import shutil
import socketserver
import threading
import urllib.request
from contextlib import ExitStack, suppress
from pathlib import Path

import pytest

from harness import Connection, reserve_ports, wait_until
from harness.credentials import Credentials
from harness.process import run_process

PORTS_PER_NODE = 20
METRICS_PORT_OFFSET = 9


def get_etcd_url(cluster):
    return f"http://127.0.0.1:{cluster.ports[1]}"


def list_hosts(cluster):
    """For each shard, the sorted hosts of its members."""
    return [
        sorted(copy["address"].partition(":")[0] for copy in shard["copies"])
        for shard in cluster.get_status()["shards"]
    ]


@pytest.fixture
def start_node(build, tmp_path):
    """Starts a node outside `pinkv local`, and returns its process and the path of its log."""
    with ExitStack() as resources:

        def start(cluster, name, *flags):
            port = resources.enter_context(reserve_ports(PORTS_PER_NODE))[0]
            command = [build.pinkv, "node", f"--name={name}", f"--port={port}", "--threads=1"]
            command += [f"--data-dir={tmp_path / str(port)}", f"--etcd={get_etcd_url(cluster)}"]
            log_path = tmp_path / f"{port}.log"
            return resources.enter_context(run_process([*command, *flags], log_path)), log_path

        yield start


def test_copies_spread_to_new_hosts_under_load(start_node, start_loaded_cluster):
    cluster = start_loaded_cluster()
    status_text = cluster.run_admin_command("status").stdout
    assert "2 of 2 shards have several copies on one host" in status_text
    assert "add a node on another host" in status_text

    start_node(cluster, "second", "--bind=127.0.0.2")
    expected_hosts = [["127.0.0.1", "127.0.0.1", "127.0.0.2"]] * 2
    wait_until(lambda: list_hosts(cluster) == expected_hosts, "the shards are on two hosts")
    wait_until(
        lambda: "copies_share_host" in cluster.run_admin_command("status").stdout,
        "the condition is raised",
    )

    start_node(cluster, "third", "--bind=127.0.0.3")
    expected_hosts = [["127.0.0.1", "127.0.0.2", "127.0.0.3"]] * 2
    wait_until(lambda: list_hosts(cluster) == expected_hosts, "the shards are on three hosts")
    assert cluster.get_status()["placement_detail"] == ""


def test_host_id_overrides_the_address(start_node, start_cluster, monkeypatch):
    cluster = start_cluster(shard_count=1)
    start_node(cluster, "second", "--bind=127.0.0.2", "--host-id=machine")
    wait_until(lambda: list_hosts(cluster) == [["127.0.0.1"] * 2 + ["127.0.0.2"]], "the move")
    monkeypatch.setenv("PINKV_HOST_ID", "machine")
    start_node(cluster, "third", "--bind=127.0.0.3")
    wait_until(lambda: len(cluster.get_status()["nodes"]) == 5, "the node has registered")
    cluster.wait_until_healthy()
    status = cluster.get_status()
    assert "cannot be spread" in status["placement_detail"]
    assert [node["host_id"] for node in status["nodes"]] == [""] * 3 + ["machine"] * 2
    assert {node["boot_id"] for node in status["nodes"]} == {""}


def test_node_beyond_loopback_registers_its_boot_id(start_node, start_cluster):
    cluster = start_cluster(shard_count=1)
    # This short form leads to 127.0.0.1, but counts as a name.
    start_node(cluster, "second", "--advertise=127.1")
    wait_until(lambda: len(cluster.get_status()["nodes"]) == 4, "the node has registered")
    boot_id = Path("/proc/sys/kernel/random/boot_id").read_text().strip()
    assert cluster.get_status()["nodes"][3]["boot_id"] == boot_id


def test_name_of_a_paused_node_is_free_only_after_its_disk_is_declared_lost(
    start_node, start_cluster
):
    cluster = start_cluster(shard_count=1)
    assert cluster.create_client().execute_command("INCR", "counter") == 1
    refusal = cluster.run_admin_command("drain-node", "n3", "--disk-lost", check=False)
    assert refusal.returncode == 1
    assert "its disk is not lost" in refusal.stderr

    cluster.pause_node("n3")
    process, log_path = start_node(cluster, "n3")
    assert process.wait(timeout=60) == 1
    assert "pinkv drain-node n3 --disk-lost" in log_path.read_text()

    cluster.kill_node("n3")
    output = cluster.run_admin_command("drain-node", "n3", "--disk-lost", "--wait").stdout
    assert "No drain was started" in output
    start_node(cluster, "n3")
    cluster.wait_until_healthy()
    assert cluster.create_client().execute_command("INCR", "counter") == 2


def test_drain_of_a_lost_disk_rebuilds_its_copies(start_cluster):
    cluster = start_cluster(node_count=4, shard_count=2)
    cluster.kill_node("n3")
    output = cluster.run_admin_command("drain-node", "n3", "--disk-lost", "--wait").stdout
    assert "Declared the disk of n3 lost" in output
    cluster.wait_until_healthy()
    assert [node["disk_lost"] for node in cluster.get_status()["nodes"]] == [0, 0, 1, 0]


def test_declaration_for_a_running_node_starts_no_drain(start_cluster):
    cluster = start_cluster(node_count=4, shard_count=1)
    assert cluster.create_client().execute_command("INCR", "counter") == 1
    voters = sorted(copy["node"] for copy in cluster.get_copies(0))
    replaced_node = voters[0]
    for stop_node in (cluster.pause_node, cluster.kill_node):
        for name in cluster.node_names:
            stop_node(name)
    shutil.rmtree(cluster.directory / replaced_node)
    for name in cluster.node_names:
        cluster.start_node(name)
    wait_until(
        lambda: "copy_missing" in cluster.run_admin_command("status", check=False).stdout,
        f"{replaced_node} reports its missing copy",
    )
    output = cluster.run_admin_command("drain-node", replaced_node, "--disk-lost", "--wait").stdout
    cluster.wait_until_healthy()
    assert not any(node["retired"] for node in cluster.get_status()["nodes"])
    assert sorted(copy["node"] for copy in cluster.get_copies(0)) == voters
    assert "No drain was started" in output
    assert cluster.create_client().execute_command("INCR", "counter") == 2


def test_copy_on_a_new_host_takes_the_frequent_values(start_node, start_cluster):
    cluster = start_cluster(shard_count=1, checkpoint_interval="200ms")
    values = {f"key{index}": f"{index:04}".encode() * 1000 for index in range(2000)}
    with cluster.connect_to_primary("key0") as primary:
        for key, value in values.items():
            primary.execute_command("SET", key, value)
        for _ in range(12):
            primary.execute_pipeline(("GETRANGE", key, 0, 0) for key in values)

    start_node(cluster, "second", "--bind=127.0.0.2")
    wait_until(lambda: list_hosts(cluster) == [["127.0.0.1"] * 2 + ["127.0.0.2"]], "the move")
    node = next(node for node in cluster.get_status()["nodes"] if node["name"] == "second")
    metrics_port = int(node["address"].partition(":")[2]) + METRICS_PORT_OFFSET

    def get_metric(name):
        with urllib.request.urlopen(f"http://127.0.0.1:{metrics_port}/metrics") as response:
            return float(re.search(rf"^pinkv_{name}\S* (.*)", response.read().decode(), re.M)[1])

    value_bytes = sum(map(len, values.values()))
    wait_until(lambda: get_metric("copy_cache_memory_bytes") > value_bytes, "the cache is warm")
    copy = next(copy for copy in cluster.get_copies(0) if copy["node"] == "second")
    with Connection(copy["address"]) as replica:
        replica.execute_command("READONLY")
        assert {key: replica.execute_command("GET", key) for key in values} == values
    assert get_metric("copy_cold_reads_total") < len(values) / 2


def test_second_cluster_on_one_etcd_is_refused(build, start_node, start_cluster, tmp_path):
    def create_credentials(name):
        (tmp_path / name).mkdir()
        return Credentials(tmp_path / name).directory / "cluster-secret"

    def check_refusal(name, *flags):
        process, log_path = start_node(cluster, name, *flags)
        assert process.wait(timeout=60) == 1
        assert "to create another cluster, use another etcd" in log_path.read_text()

    cluster = start_cluster(cluster_secret_file=create_credentials("first"))
    assert cluster.create_client().execute_command("INCR", "counter") == 1
    addresses = [node["address"] for node in cluster.get_status()["nodes"]]

    output = build.run_pinkv("init", "--etcd", get_etcd_url(cluster), "--shards=2", "--nodes=5")
    assert "--nodes 5 is ignored" in output.stdout
    assert "at least 3 nodes" in output.stdout

    other_secret = f"--cluster-secret-file={create_credentials('second')}"
    check_refusal("n1", other_secret)
    check_refusal("unused-name", other_secret)
    check_refusal("n2")
    # An original node that cannot answer keeps its name too.
    cluster.pause_node("n3")
    check_refusal("n3", other_secret)
    cluster.resume_node("n3")

    cluster.wait_until_healthy()
    assert [node["address"] for node in cluster.get_status()["nodes"]] == addresses
    assert cluster.create_client().execute_command("INCR", "counter") == 2


def test_name_stays_with_a_server_that_refuses_the_newcomer(start_node, cluster):
    """The server stands for a node of release 0.2.0, which publishes no proof of its secret."""

    class RefusingHandler(socketserver.BaseRequestHandler):
        def handle(self):
            self.request.sendall(b"-NOAUTH Authentication required.\r\n")

    class RefusingServer(socketserver.ThreadingTCPServer):
        allow_reuse_address = True

    def bind_server():
        # The kernel closes a killed node's listener a little after the process has exited.
        with suppress(OSError):
            return RefusingServer((host, int(port)), RefusingHandler)
        return None

    host, _, port = cluster.get_seeds()[2].partition(":")
    cluster.kill_node("n3")
    with wait_until(bind_server, "the seed port is free") as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        process, log_path = start_node(cluster, "n3")
        exit_code = process.wait(timeout=60)
        server.shutdown()
    assert exit_code == 1
    assert "does not accept this node's credentials" in log_path.read_text()

    cluster.run_admin_command("drain-node", "n3", "--disk-lost")
    process, log_path = start_node(cluster, "n3")
    wait_until(lambda: "opened copy" in log_path.read_text(), "the newcomer replaces the dead node")
