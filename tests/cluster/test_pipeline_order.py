"""The order of a pipeline whose sender stalls."""

import time

import pytest

from harness import Connection, ReplyError


def test_rest_of_a_redirected_pipeline_does_not_execute_after_a_promotion(start_cluster):
    cluster = start_cluster(shard_count=1)
    replica = cluster.get_copies(0, "replica")[0]
    with Connection(replica["address"]) as connection:
        connection.send_command("APPEND", "key", "first")
        # The server cannot tell whether its client has read this.
        reply = connection.read_reply()
        assert isinstance(reply, ReplyError)
        assert reply.code == "MOVED"
        # Longer than the 5 s for which a promotion renews the redirect instead.
        time.sleep(8)
        cluster.run_admin_command("failover", "--shard", 0, "--to-node", replica["node"], "--wait")
        with pytest.raises(ConnectionError):
            connection.execute_command("APPEND", "key", "second")
    with cluster.create_client() as client:
        assert client.execute_command("GET", "key") is None


def test_rest_of_a_pipeline_is_redirected_after_an_immediate_promotion(start_cluster):
    cluster = start_cluster(shard_count=1)
    replica = cluster.get_copies(0, "replica")[0]
    with Connection(replica["address"]) as connection:
        connection.send_command("APPEND", "key", "first")
        assert isinstance(connection.read_reply(), ReplyError)
        cluster.run_admin_command("failover", "--shard", 0, "--to-node", replica["node"], "--wait")
        time.sleep(1)
        # A failover that takes over 5 s closes the connection.
        with pytest.raises((ReplyError, ConnectionError)):
            connection.execute_command("APPEND", "key", "second")
    with cluster.create_client() as client:
        assert client.execute_command("GET", "key") is None
