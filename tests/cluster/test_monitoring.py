"""The metrics and health endpoints, and the alert rules."""

import http.client
import itertools
import json
import re
import resource
import socket
import subprocess
import time
from contextlib import ExitStack
from pathlib import Path

import pytest

from harness import Connection, compute_slot, wait_until

ALERT_RULES = Path(__file__).parents[2] / "packaging" / "alerts.yml"
METRICS_PORT_OFFSET = 9


def fetch_page(node, path):
    host, port = node["address"].split(":")
    connection = http.client.HTTPConnection(host, int(port) + METRICS_PORT_OFFSET, timeout=30)
    connection.request("GET", path)
    response = connection.getresponse()
    return response.status, response.read().decode()


def get_primary_node(cluster):
    name = cluster.get_primary(0)["node"]
    return next(node for node in cluster.get_status()["nodes"] if node["name"] == name)


def run_etcdctl(cluster, *arguments):
    command = ["etcdctl", f"--endpoints=http://127.0.0.1:{cluster.ports[1]}", *arguments]
    return subprocess.run(command, check=True, capture_output=True, text=True).stdout


def expect_condition(cluster, node, name, detail):
    """Checks that an unhealthy condition appears in /health, /metrics, status and the log."""
    pattern = re.compile(f"{name}: .*{detail}")
    wait_until(lambda: pattern.search(fetch_page(node, "/health")[1]), f"{name} is raised")
    assert fetch_page(node, "/health")[0] == 503
    metrics = fetch_page(node, "/metrics")[1]
    assert f'pinkv_condition{{name="{name}",severity="unhealthy"' in metrics
    assert f'pinkv_unhealthy_total{{name="{name}"}}' in metrics
    assert not cluster.is_healthy()
    text = cluster.run_admin_command("status", check=False).stdout
    assert re.search(f"{name} +unhealthy .*{detail}", text), text
    assert f"condition {name} raised" in cluster.read_log(node["name"])


def expect_recovery(cluster, node, name):
    wait_until(lambda: fetch_page(node, "/health")[0] == 200, f"{name} is cleared")
    assert f"condition {name} cleared" in cluster.read_log(node["name"])
    cluster.wait_until_healthy()


def test_alert_rules_fire():
    subprocess.run(["promtool", "check", "rules", ALERT_RULES], check=True)
    subprocess.run(
        ["promtool", "test", "rules", Path(__file__).with_name("alerts_test.yml")], check=True
    )


def test_metrics_are_valid_and_cover_the_alert_rules(start_cluster):
    cluster = start_cluster(max_transfer_rate="1MB")
    with cluster.create_client() as client:
        for index in range(30):
            client.execute_command("SET", f"{{foo}}{index}", bytes(1_000_000))
        for _ in range(50):
            client.execute_command("INCR", "bar")
    node = get_primary_node(cluster)
    cluster.run_admin_command("migrate", "--slots", 12182, "--to-shard", 0)

    def fetch_metrics_of_move():
        text = fetch_page(node, "/metrics")[1]
        return text if 'type="migration"' in text else None

    text = wait_until(fetch_metrics_of_move, "the migration's metrics")
    subprocess.run(["promtool", "check", "metrics"], input=text, text=True, check=True)
    assert set(re.findall(r"pinkv_\w+", ALERT_RULES.read_text())) <= set(
        re.findall(r"pinkv_\w+", text)
    )
    samples = dict(line.rsplit(" ", 1) for line in text.splitlines() if not line.startswith("#"))
    assert float(samples['pinkv_copy_requests_total{shard="0"}']) >= 50
    assert float(samples['pinkv_copy_commit_wait_seconds_count{shard="0"}']) >= 50
    assert float(samples["pinkv_log_write_seconds_count{}"]) >= 50

    def sum_samples(pattern):
        return sum(float(value) for name, value in samples.items() if re.search(pattern, name))

    request_seconds = sum_samples(r'duration_seconds_sum.*"0".*"string",access="write"')
    stage_seconds = sum_samples(r'stage_seconds_total.*"0",access="write"')
    assert stage_seconds == pytest.approx(request_seconds, rel=0.01)
    assert sum_samples(r'stage_seconds_total.*"0",access="write",stage="commit"') > 0


def test_health_reports_a_primary_without_quorum(cluster):
    node = get_primary_node(cluster)
    assert fetch_page(node, "/health") == (200, "ok\n")
    assert fetch_page(node, "/other")[0] == 404
    for other in cluster.get_status()["nodes"]:
        if other["name"] != node["name"]:
            cluster.kill_node(other["name"])
    wait_until(lambda: fetch_page(node, "/health")[0] == 503, "an unhealthy node")
    wait_until(lambda: "shard 0: " in fetch_page(node, "/health")[1], "the reason")


def test_health_reports_an_etcd_alarm_and_an_outage(cluster):
    node = get_primary_node(cluster)

    def fetch_etcd_status():
        [member] = json.loads(run_etcdctl(cluster, "endpoint", "status", "--write-out=json"))
        return member["Status"]

    def count_steal_time_steps():
        """On a busy host, a node writes its record at most once for each rise of 10%."""
        records = run_etcdctl(cluster, "get", "--prefix", "/pinkv/nodes/")
        return sum(map(int, re.findall(r'"stolen_cpu_percent":(\d+)', records))) // 10

    step_count = count_steal_time_steps()
    raft_index = fetch_etcd_status()["raftIndex"]
    time.sleep(5)  # Each node checks etcd at least once.
    write_count = fetch_etcd_status()["raftIndex"] - raft_index
    assert write_count <= count_steal_time_steps() - step_count

    # etcdctl cannot raise an alarm.
    member_id = fetch_etcd_status()["header"]["member_id"]
    gateway = http.client.HTTPConnection("127.0.0.1", cluster.ports[1], timeout=30)
    alarm = {"action": "ACTIVATE", "memberID": str(member_id), "alarm": "NOSPACE"}
    gateway.request("POST", "/v3/maintenance/alarm", json.dumps(alarm))
    assert gateway.getresponse().status == 200
    assert "database space exceeded" in cluster.get_status()["etcd_detail"]
    expect_condition(cluster, node, "etcd_refuses_writes", "NOSPACE")
    assert fetch_page(node, "/ready") == (200, "ok\n")
    run_etcdctl(cluster, "alarm", "disarm")
    expect_recovery(cluster, node, "etcd_refuses_writes")

    cluster.pause_node("etcd")
    expect_condition(cluster, node, "etcd_unavailable", "etcd at 127.0.0.1")
    cluster.resume_node("etcd")
    expect_recovery(cluster, node, "etcd_unavailable")


def test_health_reports_the_memory_limit(start_cluster):
    cluster = start_cluster(shard_count=1, memory="32MiB")
    node = get_primary_node(cluster)
    connection = cluster.connect_to_primary("a")
    # A checkpoint frees a little index memory, so only a refusal that outlasts two is permanent.
    accepted_time = time.monotonic()
    for first in itertools.count(step=2000):
        requests = (("SET", f"{{a}}{index}", "v") for index in range(first, first + 2000))
        if "OK" in connection.execute_pipeline(requests):
            accepted_time = time.monotonic()
        elif time.monotonic() > accepted_time + 5:
            break
    expect_condition(cluster, node, "writes_refused", "memory limit")
    expect_condition(cluster, node, "memory_full", "the indexes take")
    assert connection.execute_command("FLUSHALL") == "OK"
    expect_recovery(cluster, node, "memory_full")


def test_health_reports_a_port_that_cannot_accept_clients(cluster):
    primary = cluster.get_primary(cluster.find_shard(compute_slot("a")))
    pid = cluster.get_pid(primary["node"])
    limits = resource.prlimit(pid, resource.RLIMIT_NOFILE)
    descriptor_count = len(list(Path(f"/proc/{pid}/fd").iterdir()))
    resource.prlimit(pid, resource.RLIMIT_NOFILE, (descriptor_count + 5, limits[1]))
    host, port = primary["address"].split(":")
    with ExitStack() as clients:
        for _ in range(30):
            clients.enter_context(socket.create_connection((host, int(port))))
        message = f"condition connections_refused raised: port {port} refuses new clients"
        wait_until(lambda: message in cluster.read_log(primary["node"]), "the condition")
        resource.prlimit(pid, resource.RLIMIT_NOFILE, limits)
    cluster.wait_until_healthy()
    with Connection(primary["address"]) as connection:
        assert connection.execute_command("PING") == "PONG"
