"""Commands whose results exceed one transaction, and are therefore logged in many batches."""

from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import ReplyError, compute_slot, wait_until

MEMBER_COUNT = 300_000


@pytest.fixture
def connection(cluster):
    """To the primary of the sorted set "z", in which member N has the score N."""
    connection = cluster.connect_to_primary("z")
    connection.execute_pipeline(
        ("ZADD", "z", *(first + index // 2 for index in range(2000)))
        for first in range(0, MEMBER_COUNT, 1000)
    )
    return connection


def test_results_are_exact_after_a_restart(cluster, connection):
    replies = connection.execute_pipeline(
        [
            ("COPY", "z", "{z}copy"),
            ("PEXPIREAT", "{z}copy", 2**42),
            ("ZREMRANGEBYRANK", "{z}copy", 10, 150_009),
            ("ZUNIONSTORE", "{z}union", 2, "z", "{z}copy"),
            ("ZINTERSTORE", "{z}intersection", 2, "z", "{z}copy", "WEIGHTS", 1, 2),
            ("ZDIFFSTORE", "z", 2, "z", "{z}copy"),
        ]
    )
    assert replies == [1, 1, 150_000, MEMBER_COUNT, 150_000, 150_000]
    connection.execute_command("RESTORE", "{z}restored", 0, connection.execute_command("DUMP", "z"))
    for name in cluster.node_names:
        cluster.kill_node(name)
    cluster.start_cluster()

    removed = {member: member for member in range(10, 150_010)}
    kept = [*range(10), *range(150_010, MEMBER_COUNT)]
    connection = cluster.connect_to_primary("z")
    for key, expected in {
        "z": removed,
        "{z}restored": removed,
        "{z}copy": {member: member for member in kept},
        "{z}union": removed | {member: 2 * member for member in kept},
        "{z}intersection": {member: 3 * member for member in kept},
    }.items():
        numbers = list(map(int, connection.execute_command("ZRANGE", key, 0, -1, "WITHSCORES")))
        assert dict(zip(numbers[::2], numbers[1::2], strict=True)) == expected, key
    assert connection.execute_pipeline([("PEXPIRETIME", "{z}copy"), ("DBSIZE",)]) == [2**42, 5]
    cluster.run_admin_command("verify")


def test_refused_transaction_discards_a_logged_result(cluster, connection):
    block = [("MULTI",), ("COPY", "z", "{z}copy"), ("ZPOPMIN", "z", MEMBER_COUNT), ("EXEC",)]
    assert "more than 131072 members" in str(connection.execute_pipeline(block)[-1])
    with pytest.raises(ReplyError, match="more than 131072 members"):
        connection.execute_command("ZREM", "z", *range(140_000))
    replies = connection.execute_pipeline([("KEYS", "*"), ("DBSIZE",), ("ZCARD", "z")])
    assert replies == [[b"z"], 1, MEMBER_COUNT]
    cluster.run_admin_command("verify")


@pytest.mark.parametrize("fault", ["kill", "failover", "migration"])
def test_interrupted_command_is_atomic(cluster, connection, fault):
    slot = compute_slot("z")
    shard = cluster.find_shard(slot)
    primary = cluster.get_primary(shard)
    client = cluster.create_client()
    with ThreadPoolExecutor() as executor:
        # The many inputs keep the command running until the fault.
        reply = executor.submit(client.execute_command, "ZUNIONSTORE", "{z}sum", 40, *["z"] * 40)
        wait_until(
            lambda: cluster.get_primary(shard)["end_address"] > primary["end_address"] + 2**20,
            "a part of the result is logged",
        )
        assert connection.execute_pipeline([("KEYS", "*"), ("DBSIZE",)]) == [[b"z"], 1]
        if fault == "kill":
            cluster.restart_node(primary["node"])
        elif fault == "failover":
            cluster.run_admin_command("failover", "--shard", shard, "--wait")
        else:
            cluster.migrate_slots(slot, 1 - shard)
    cluster.wait_until_healthy()
    if fault == "kill":
        assert isinstance(reply.exception(), OSError)
        assert client.execute_command("EXISTS", "{z}sum") == 0
    else:
        assert reply.result() == MEMBER_COUNT
        assert client.execute_command("ZCOUNT", "{z}sum", 4000, 8_000_000) == 199_901
    connection = cluster.connect_to_primary("z")
    wait_until(lambda: b"expires=0" in connection.execute_command("INFO"), "the anchor is deleted")
    cluster.run_admin_command("verify")
