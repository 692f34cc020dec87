"""Steps that the recovery reproductions share."""

import json
import shutil
import time

from harness import wait_until
from operator_cluster import run_pinkv


def read_shard_record(cluster, shard_id):
    return json.loads(
        cluster.run_etcdctl("get", f"/pinkv/shards/{shard_id}", "--print-value-only").stdout
    )


def wait_for_voters(cluster, shard_id, expected_nodes):
    """Also waits until the running nodes have saved the shard record, which they do
    every 500 ms."""

    def has_expected_voters():
        members = read_shard_record(cluster, shard_id)["members"]
        return {member["node"] for member in members if member["is_voter"]} == set(expected_nodes)

    wait_until(has_expected_voters, f"the voters of shard {shard_id} are {expected_nodes}", 60, 0.2)
    time.sleep(1.5)


def write_keys(cluster, keys, value):
    client = cluster.create_client()
    for key in keys:
        client.execute_command("SET", key, value)


def count_mismatches(cluster, keys, expected_value):
    client = cluster.create_client()
    return sum(client.execute_command("GET", key) != expected_value for key in keys)


def recover_etcd(cluster, missing_nodes=(), flags=(), check=True):
    """Destroys etcd and `missing_nodes`, and runs steps 1 to 4 of the runbook "etcd has
    lost its data"."""
    cluster.stop_process("etcd")
    cluster.kill_processes()
    for name in ("etcd", "exports", *missing_nodes):
        shutil.rmtree(cluster.directory / name, ignore_errors=True)
    exports = cluster.directory / "exports"
    for name in set(cluster.executables) - set(missing_nodes):
        run_pinkv(
            "export-metadata",
            "--name",
            name,
            "--data-dir",
            cluster.directory / name,
            "--output-dir",
            exports,
            executable=cluster.executables[name],
        )
    cluster.start_etcd()
    missing_flags = [argument for name in missing_nodes for argument in ("--missing-node", name)]
    return run_pinkv(
        "recover-etcd",
        "--etcd",
        cluster.etcd_url,
        "--input-dir",
        exports,
        *missing_flags,
        *flags,
        check=check,
    )


def flip_footer_bit(path):
    """Changes one bit of the constant that ends a section file."""
    content = bytearray(path.read_bytes())
    content[-3] ^= 1
    path.write_bytes(content)
