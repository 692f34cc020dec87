"""redis-cli, redis_exporter and Prometheus on a running cluster."""

import http.client
import json
import math
import os
import re
import subprocess
import time
import urllib.parse
from contextlib import contextmanager

from harness import REPOSITORY_ROOT, compute_slot, reserve_ports, wait_until
from test_monitoring import METRICS_PORT_OFFSET, fetch_page

DASHBOARD = REPOSITORY_ROOT / "packaging" / "dashboard.json"


@contextmanager
def run_process(*command, **options):
    with subprocess.Popen([*map(str, command)], text=True, **options) as process:
        try:
            yield process
        finally:
            process.kill()


def fetch_local_page(port, path):
    """Returns None until the server is ready."""
    connection = http.client.HTTPConnection("127.0.0.1", port, timeout=30)
    try:
        connection.request("GET", path)
    except ConnectionError:
        return None
    response = connection.getresponse()
    return None if response.status == 503 else response.read().decode()


def get_primary_address(cluster, key):
    return cluster.get_primary(cluster.find_shard(compute_slot(key)))["address"]


def test_redis_cli_reports_statistics_and_the_largest_keys(cluster):
    connection = cluster.connect_to_primary("a")
    members = [f"member{index:06}" for index in range(5000)]
    connection.execute_command("SET", "{a}string", bytes(10_000))
    connection.execute_command("SET", "{a}paged", bytes(100_000))
    connection.execute_command("APPEND", "{a}paged", bytes(100_000))
    connection.execute_command("HSET", "{a}cart", "sku", "x" * 50)
    connection.execute_command("SADD", "{a}set", *members)
    connection.execute_command("ZADD", "{a}board", *(part for m in members for part in (1.5, m)))
    for key, payload_bytes in {
        "{a}string": 10_000,
        "{a}paged": 200_000,
        "{a}cart": 53,
        "{a}set": 12 * 5000,
        "{a}board": 2 * 14 * 5000,
    }.items():
        usage = connection.execute_command("MEMORY", "USAGE", key)
        assert payload_bytes < usage < 1.2 * payload_bytes + 50, key
        assert connection.execute_command("MEMORY", "USAGE", key, "SAMPLES", 0) == usage

    command = ["redis-cli", "-u", f"redis://{get_primary_address(cluster, 'a')}"]
    summary = subprocess.check_output([*command, "--memkeys"], text=True)
    assert re.search(r"Biggest string found .*\{a\}paged.* has 2000\d\d bytes", summary)
    assert re.search(r"Biggest +zset found .*\{a\}board", summary)
    with run_process("stdbuf", "-oL", *command, "--stat", stdout=subprocess.PIPE) as process:
        row = [process.stdout.readline() for _ in range(3)][-1]
    assert re.fullmatch(r"5 +[\d.]+[KM] +\d+ +0 +\d+ \(\+0\) +\d+ *\n", row)


def test_redis_exporter_scrapes_without_errors(cluster):
    connection = cluster.connect_to_primary("a")
    connection.execute_pipeline([("SET", "a", 1), ("GET", "a"), ("GET", "{a}b"), ("HLEN", "a")])
    with (
        reserve_ports(1) as (port,),
        run_process(
            "prometheus-redis-exporter",
            f"-redis.addr=redis://{get_primary_address(cluster, 'a')}",
            f"-web.listen-address=127.0.0.1:{port}",
            "-check-single-keys=a",
            stderr=subprocess.PIPE,
        ) as exporter,
    ):
        text = wait_until(lambda: fetch_local_page(port, "/metrics"), "the exporter answers")
        exporter.kill()
        assert "level=error" not in exporter.stderr.read()
    assert {
        "redis_up 1",
        'redis_commands_total{cmd="get"} 2',
        'redis_commands_failed_calls_total{cmd="hlen"} 1',
        'redis_errors_total{err="WRONGTYPE"} 1',
        'redis_latency_percentiles_usec_count{cmd="set"} 1',
        'redis_db_keys{db="db0"} 1',
        "redis_keyspace_hits_total 2",
        "redis_keyspace_misses_total 1",
        "redis_expired_keys_total 0",
        "redis_blocked_clients 0",
    } - set(text.splitlines()) == set()
    assert re.search(r"^redis_memory_used_rss_bytes [1-9]", text, re.MULTILINE)


def test_every_dashboard_query_has_data(start_cluster, tmp_path):
    cluster = start_cluster(max_transfer_rate="1MB")
    client = cluster.create_client()
    nodes = cluster.get_status()["nodes"]
    assert "pinkv_last_backup_timestamp_seconds{} 0\n" in fetch_page(nodes[0], "/metrics")[1]
    start_time = time.time()
    assert cluster.run_admin_command("backup", "--output-dir", tmp_path / "backup").stdout
    for index in range(100):
        client.execute_command("SET", f"{{foo}}{index}", os.urandom(1_000_000))
    cluster.run_admin_command("migrate", "--slots", compute_slot("foo"), "--to-shard", 0)

    ports = [int(node["address"].split(":")[1]) + METRICS_PORT_OFFSET for node in nodes]
    job = {"job_name": "pinkv", "static_configs": [{"targets": [f"127.0.0.1:{p}" for p in ports]}]}
    configuration = {"global": {"scrape_interval": "1s"}, "scrape_configs": [job]}
    (tmp_path / "prometheus.yml").write_text(json.dumps(configuration))
    queries = {
        target["expr"]
        for panel in json.loads(DASHBOARD.read_text())["panels"]
        for target in panel.get("targets", [])
    }
    results = {}

    def run_query(query):
        for name, value in {"$job": "pinkv", "$shard": ".*", "$__rate_interval": "1m"}.items():
            query = query.replace(name, value)
        text = fetch_local_page(port, "/api/v1/query?" + urllib.parse.urlencode({"query": query}))
        if text is None:
            return []
        reply = json.loads(text)
        assert reply["status"] == "success", query
        values = (float(series["value"][1]) for series in reply["data"]["result"])
        return [value for value in values if math.isfinite(value)]

    def have_all_queries_data():
        client.execute_command("SET", "bar", "secret", "PX", 1)
        client.execute_command("STRLEN", "{foo}0")
        results.update({query: run_query(query) for query in queries if not results.get(query)})
        return all(results.values())

    with (
        reserve_ports(1) as (port,),
        run_process(
            "prometheus",
            f"--config.file={tmp_path}/prometheus.yml",
            f"--storage.tsdb.path={tmp_path}/series",
            f"--web.listen-address=127.0.0.1:{port}",
        ),
    ):
        try:
            wait_until(have_all_queries_data, "every query has data")
        finally:
            print("Without data:", [query for query in queries if not results.get(query)])
        [backup_time] = run_query("max(pinkv_last_backup_timestamp_seconds)")
        wait_until(lambda: any(run_query("pinkv_copy_expired_keys_total")), "an expired key")
    assert start_time - 1 <= backup_time <= time.time()
    pages = "".join(fetch_page(node, "/metrics")[1] for node in nodes)
    assert "foo" not in pages
    # A query with `or` has data even if its metric does not exist.
    names = set(re.findall(r"pinkv_\w+", DASHBOARD.read_text()))
    assert {name for name in names if "_move_" not in name} <= set(re.findall(r"pinkv_\w+", pages))
