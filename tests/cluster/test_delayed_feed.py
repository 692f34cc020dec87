"""Under pipelined writes, one replica gets the log late. No client may notice."""

import itertools
from contextlib import suppress

import pytest

from harness import Connection, wait_until

PIPELINE_SIZE = 8
# Enough commits for the primary to choose its prompt replica.
COMMIT_COUNT = 50


@pytest.mark.parametrize("replica_index", [0, 1])
def test_either_replica_commits_alone_serves_reads_and_survives_the_primary(
    start_cluster, replica_index
):
    cluster = start_cluster(shard_count=1)
    primary = cluster.connect_to_primary("counter")
    replica = cluster.get_copies(0, "replica")[replica_index]
    counter_values = itertools.count(1)

    def increment_counter():
        for _ in range(COMMIT_COUNT):
            replies = primary.execute_pipeline([("INCR", "counter")] * PIPELINE_SIZE)
            assert replies == list(itertools.islice(counter_values, PIPELINE_SIZE))
        return replies[-1]

    with Connection(replica["address"]) as reader:
        reader.execute_command("READONLY")
        last_value = increment_counter()
        assert int(reader.execute_command("GET", "counter")) == last_value

    increment_counter()
    assert primary.execute_command("WAIT", 2, 0) == 2

    increment_counter()
    cluster.pause_node(replica["node"])
    increment_counter()
    cluster.resume_node(replica["node"])
    cluster.wait_until_healthy()

    last_value = increment_counter()
    cluster.kill_node(cluster.get_primary(0)["node"])
    client = cluster.create_client()

    def read_counter():
        # The port of the killed node may still accept a connection.
        with suppress(OSError):
            return client.execute_command("GET", "counter")

    assert int(wait_until(read_counter, "a successor answers", timeout=120)) == last_value
