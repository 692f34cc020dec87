"""The metrics and health endpoints, and the alert rules."""

import http.client
import re
import subprocess
from pathlib import Path

from harness import wait_until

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


def test_health_reports_a_primary_without_quorum(cluster):
    node = get_primary_node(cluster)
    assert fetch_page(node, "/health") == (200, "ok\n")
    assert fetch_page(node, "/other")[0] == 404
    for other in cluster.get_status()["nodes"]:
        if other["name"] != node["name"]:
            cluster.kill_node(other["name"])
    wait_until(lambda: fetch_page(node, "/health")[0] == 503, "an unhealthy node")
    wait_until(lambda: "shard 0: " in fetch_page(node, "/health")[1], "the reason")
