"""A saturated event loop. bench/overload measures the waits; this checks that nothing starves."""

import json

import pytest

from harness import wait_until
from harness.resp import Connection


def get_checkpoint_count(cluster, node, shard_id):
    with Connection(cluster.get_seeds()[cluster.node_names.index(node)]) as connection:
        copies = json.loads(connection.execute_command("PINKV", "NODE-STATUS"))["copies"]
    return next(copy["store"]["checkpoint_count"] for copy in copies if copy["shard"] == shard_id)


# Small values test the port's share. Large ones test the checkpoints', but a shared disk can limit
# their writer too.
@pytest.mark.parametrize(("value_size", "min_write_ratio"), [("64", 2 / 3), ("64-1024", 1 / 2)])
def test_saturating_reads_depose_no_primary_and_stop_no_checkpoint(
    start_cluster, value_size, min_write_ratio
):
    cluster = start_cluster(threads=1, segment_size="1MiB", memory="1GiB", checkpoint_interval="1h")
    node = cluster.get_primary(0)["node"]
    if cluster.get_primary(1)["node"] != node:
        cluster.run_admin_command("failover", "--shard", 1, "--to-node", node, "--wait")
    epochs = [shard["epoch"] for shard in cluster.get_status()["shards"]]
    flags = "--duration=1h --timeout=120s --threads=2 --members=2000 --keys=20000 --zipf=0"
    loads = [
        cluster.start_load(*flags.split(), *case.split())
        for case in (
            "--workload=set --slots=8192-16383 --connections=16 --pipeline=64 "
            f"--value-size={value_size}",
            "--workload=top100 --slots=0-8191 --connections=900 --key-prefix=other",
        )
    ]
    for load in loads:
        load.wait_for_measurement()

    expected_count = get_checkpoint_count(cluster, node, 1) + 20
    wait_until(
        lambda: get_checkpoint_count(cluster, node, 1) >= expected_count, "20 checkpoints", 120
    )
    for load in loads:
        load.end_measurement()
    writer, reader = reports = [load.wait_for_report() for load in loads]
    # The ports get equal time, and a SET takes a fraction of the time of a top 100.
    read_rate = reader["total"]["reads"]["per_second"]
    assert writer["total"]["writes"]["per_second"] > min_write_ratio * read_rate
    for report in reports:
        assert report["errors"] == report["refusals"] == report["unknown_outcomes"] == 0
    assert [shard["epoch"] for shard in cluster.get_status()["shards"]] == epochs
