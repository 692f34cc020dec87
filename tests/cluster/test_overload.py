"""A saturated event loop. bench/overload measures the waits; this checks that nothing starves."""

import json
import os
import tempfile

import pytest

from harness import wait_until
from harness.resp import Connection

pytestmark = pytest.mark.quiet_machine


@pytest.fixture
def memory_directory():
    with tempfile.TemporaryDirectory(dir="/dev/shm") as directory:
        try:
            os.close(os.open(f"{directory}/probe", os.O_CREAT | os.O_RDWR | os.O_DIRECT))
        except OSError:
            pytest.skip("direct I/O on tmpfs needs Linux 6.6")
        yield directory


def get_checkpoint_count(cluster, node, shard_id):
    with Connection(cluster.get_seeds()[cluster.node_names.index(node)]) as connection:
        copies = json.loads(connection.execute_command("PINKV", "NODE-STATUS"))["copies"]
    return next(copy["store"]["checkpoint_count"] for copy in copies if copy["shard"] == shard_id)


# Small values test the port's share. Large ones test the checkpoints', on tmpfs: a disk that others
# use would limit their writer, and the ratio would compare that disk with the processor.
@pytest.mark.parametrize(
    ("value_size", "min_write_ratio", "uses_disk"), [("64", 2 / 3, True), ("64-1024", 1 / 2, False)]
)
def test_saturating_reads_depose_no_primary_and_stop_no_checkpoint(
    request, monkeypatch, value_size, min_write_ratio, uses_disk
):
    if not uses_disk:
        monkeypatch.setattr(tempfile, "tempdir", request.getfixturevalue("memory_directory"))
    start_cluster = request.getfixturevalue("start_cluster")  # Stops before that directory goes.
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
