"""The pinkv command, with valid and invalid input."""

import select
import socket
import subprocess
import threading
from contextlib import ExitStack
from pathlib import Path

import pytest

from harness import ClusterClient, compute_slot, reserve_ports, wait_until

STATUS_FIELDS = {
    "nodes": {
        "name": str,
        "address": str,
        "up": bool,
        "pid": int,
        "data_dir": str,
        "lease_bytes": int,
        "lease_cap_bytes": int,
        "leases_revoked": int,
    },
    "shards": {"id": int, "epoch": int, "slots": list, "copies": list},
    "copies": {"node": str, "address": str, "role": str, "lag_bytes": int},
    "leases": {"node": str, "shard": int, "holder": str, "address": int, "pinned_bytes": int},
    "operations": {
        "id": str,
        "type": str,
        "state": str,
        "attempt": int,
        "bytes_done": int,
        "bytes_total": int,
    },
}
# With --check, nothing is opened or contacted.
CHECK_NODE = "node --check --name a --data-dir data --etcd http://127.0.0.1:1 --port 2000"


def assert_failure(result, exit_code, expected_text):
    assert result.returncode == exit_code, result.stderr
    assert expected_text in result.stderr


@pytest.mark.parametrize(
    ("arguments", "exit_code", "expected_text"),
    [
        ("", 2, "subcommand"),
        ("unknown-command", 2, "unknown-command"),
        ("node --check", 2, "name"),
        (f"{CHECK_NODE} --memory 1MiB", 2, "memory"),
        (f"{CHECK_NODE} --checkpoint-interval 5", 2, "checkpoint-interval"),
        (f"{CHECK_NODE} --port 70000", 2, "port"),
        (f"{CHECK_NODE} --min-transfer-rate fast", 2, "min-transfer-rate"),
        (f"{CHECK_NODE} --lease-cap 10", 2, "has no unit"),
        (f"{CHECK_NODE} --config=~/pinkv.toml", 2, "starts with ~"),
        ("local down --dir=~/cluster", 2, "starts with ~"),
        ("local up --dir DIR -- --tls-ca-file=~/ca.crt", 2, "starts with ~"),
        ("init --shards 4", 2, "--etcd"),
        ("init --etcd http://127.0.0.1:1 --shards 0", 2, "--shards"),
        ("local up", 2, "--dir"),
        ("local up --dir DIR --nodes 2", 2, "--nodes"),
        ("local up --dir DIR -- --memory many", 2, "memory"),
        ("local up --dir DIR -- --name a", 2, "--name"),
        ("local down --dir DIR", 1, "holds no local cluster"),
        ("local add-node --dir DIR", 1, "holds no local cluster"),
        ("local start-node n1 --dir DIR", 1, "holds no local cluster"),
    ],
)
def test_invalid_arguments_are_named(build, tmp_path, arguments, exit_code, expected_text):
    words = [tmp_path if word == "DIR" else word for word in arguments.split()]
    assert_failure(build.run_pinkv(*words, check=False), exit_code, expected_text)
    assert list(tmp_path.glob("*.pid")) == []


@pytest.mark.parametrize(
    ("arguments", "exit_code", "expected_text"),
    [
        ("status --yaml", 2, "--yaml"),
        ("status --admin-password-file=~/password", 2, "starts with ~"),
        ("backup --output-dir=$HOME/backup", 2, "has a variable"),
        ("migrate --slots 5", 2, "--to-shard"),
        ("migrate --slots 9-5 --to-shard 0", 2, "9-5"),
        ("migrate --slots 16384 --to-shard 0", 2, "16384"),
        ("migrate --slots 5 --to-shard 9", 1, "no shard"),
        ("replace-node n1 n9", 1, "n9"),
        ("replace-node n9 n1", 1, "n9"),
        ("replace-node n1 n1", 1, "cannot replace itself"),
        ("replace-node n1 n2", 1, "shard"),
        ("failover --shard 9", 1, "no shard"),
        ("failover --shard 0 --to-node n9", 1, "n9"),
        ("verify --shard 9", 1, "verification failed"),
    ],
)
def test_invalid_operation_changes_nothing(shared_cluster, arguments, exit_code, expected_text):
    result = shared_cluster.run_admin_command(*arguments.split(), check=False)
    assert_failure(result, exit_code, expected_text)
    assert shared_cluster.get_status()["operations"] == []


@pytest.mark.parametrize(
    ("arguments", "expected_text"),
    [("start-node n9", "n1 to n3"), ("up --shards 7", "created with 2")],
)
def test_local_command_must_match_the_cluster(build, shared_cluster, arguments, expected_text):
    command = ("local", *arguments.split(), "--dir", shared_cluster.directory)
    assert_failure(build.run_pinkv(*command, check=False), 1, expected_text)


def test_unwritable_output_is_an_error(build, shared_cluster):
    command = [build.pinkv, "status", "--seed", shared_cluster.get_seeds()[0]]
    with Path("/dev/full").open("w") as output:
        result = subprocess.run(command, stdout=output, stderr=subprocess.PIPE, text=True)
    assert result.returncode == 1
    assert "cannot write to standard output" in result.stderr


def test_flags_override_the_configuration_file(build, tmp_path):
    path = tmp_path / "pinkv.toml"
    command = (*CHECK_NODE.split(), "--config", path)
    path.write_text('zone = "east"\nthreads = 3\n')
    settings = build.run_pinkv(*command, "--threads", 5).stdout
    assert "east" in settings
    assert "threads = 5" in settings
    path.write_text("thraeds = 3\n")
    assert_failure(build.run_pinkv(*command, check=False), 2, "thraeds")


def test_unreachable_seed_and_occupied_port_are_named(build, tmp_path):
    with reserve_ports(100) as ports:
        seed = f"127.0.0.1:{ports[0]}"
        assert_failure(build.run_pinkv("status", "--seed", seed, check=False), 1, seed)
        with socket.create_server(("127.0.0.1", ports[0])):
            command = ("local", "up", "--dir", tmp_path, "--port", ports[0])
            assert_failure(build.run_pinkv(*command, check=False), 1, seed)
    assert list(tmp_path.glob("*.pid")) == []


def test_status_asks_another_node_if_its_seed_fails_after_the_selection(start_cluster):
    cluster = start_cluster(shard_count=1)
    host, port = cluster.get_seeds()[0].split(":")

    def forward_one_connection(listener):
        with listener:
            client, _ = listener.accept()
        with client, socket.create_connection((host, port)) as node:
            peers = {client: node, node: client}
            while data := (source := select.select(peers, [], [])[0][0]).recv(65536):
                peers[source].sendall(data)

    listener = socket.create_server(("127.0.0.1", 0))
    seed = f"127.0.0.1:{listener.getsockname()[1]}"
    threading.Thread(target=forward_one_connection, args=[listener], daemon=True).start()
    assert '"shards"' in cluster.build.run_pinkv("status", "--json", "--seed", seed).stdout


def test_init_and_node_form_a_cluster(build, tmp_path):
    with reserve_ports(100) as ports, ExitStack() as processes:

        def start_process(*command):
            process = processes.enter_context(subprocess.Popen(command, cwd=tmp_path))
            processes.callback(process.kill)

        url, peer_url = (f"http://127.0.0.1:{port}" for port in ports[:2])
        etcd_log = tmp_path / "etcd.log"
        etcd_log.touch()
        start_process(
            "etcd",
            "--logger=zap",
            f"--log-outputs={etcd_log}",
            f"--listen-client-urls={url}",
            f"--advertise-client-urls={url}",
            f"--listen-peer-urls={peer_url}",
            f"--initial-advertise-peer-urls={peer_url}",
            f"--initial-cluster=default={peer_url}",
        )
        wait_until(lambda: "serving client traffic" in etcd_log.read_text(), "etcd serves")
        seed_ports = ports[20:80:20]
        for port in seed_ports:
            flags = f"--name=n{port} --data-dir=n{port} --etcd={url} --port={port} --threads=1"
            start_process(build.pinkv, "node", *flags.split())
        for _ in range(2):
            build.run_pinkv("init", "--etcd", url, "--shards", 2, "--nodes", 3)
        result = build.run_pinkv("init", "--etcd", url, "--shards", 3, check=False)
        assert_failure(result, 1, "already initialized with 2 shards")
        with ClusterClient([f"127.0.0.1:{port}" for port in seed_ports]) as client:
            assert client.execute_command("INCR", "counter") == 1


def test_status_describes_a_failover_and_a_stopped_node(cluster):
    target = cluster.get_copies(0, "replica")[0]["node"]
    cluster.run_admin_command("failover", "--shard", 0, "--to-node", target)
    cluster.wait_until_healthy()
    assert cluster.get_primary(0)["node"] == target

    status = cluster.get_status()
    status["copies"] = status["shards"][0]["copies"]
    for name, fields in STATUS_FIELDS.items():
        assert status[name], name
        for element in status[name]:
            assert {field: type(element[field]) for field in fields} == fields
    assert [shard["slots"] for shard in status["shards"]] == [[[0, 8191]], [[8192, 16383]]]
    assert sorted(copy["role"] for copy in status["copies"]) == ["primary", "replica", "replica"]
    assert [node["pid"] for node in status["nodes"]] == [*map(cluster.get_pid, cluster.node_names)]

    cluster.kill_node("n1")
    status = cluster.get_status()
    assert not status["healthy"]
    assert (status["nodes"][0]["up"], status["nodes"][0]["pid"]) == (False, None)
    assert "down" in cluster.run_admin_command("status").stdout
    assert cluster.run_admin_command("verify", check=False).returncode == 1


def test_migration_continues_after_the_command_exits(cluster):
    client = cluster.create_client()
    keys = [f"key:{index}" for index in range(200)]
    for key in keys:
        client.execute_command("SET", key, key)
    cluster.run_admin_command("migrate", "--slots", "4000-9000,100", "--to-shard", 1)
    wait_until(
        lambda: [item["state"] for item in cluster.get_status()["operations"]] == ["succeeded"],
        "the migration has succeeded",
    )
    assert cluster.get_status()["shards"][1]["slots"] == [[100, 100], [4000, 16383]]
    assert any(4000 <= compute_slot(key) < 8192 for key in keys)
    assert [client.execute_command("GET", key).decode() for key in keys] == keys
    assert "Verified 2 shards" in cluster.run_admin_command("verify").stdout
