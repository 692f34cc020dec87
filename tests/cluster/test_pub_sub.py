"""Messages between nodes, and through failures and moves."""

import re
import subprocess
import time
from contextlib import ExitStack
from pathlib import Path

import pytest

from harness import Connection, ReplyError, compute_slot, wait_until


@pytest.fixture
def connect():
    with ExitStack() as stack:
        yield lambda address: stack.enter_context(Connection(address))


def subscribe(connection, command, name):
    assert connection.execute_command(command, name)[:2] == [command.encode(), name.encode()]
    return connection


def read_payloads(connection, count):
    return [connection.read_reply()[-1].decode() for _ in range(count)]


def read_events_until(connection, last_payload):
    """Returns (channel, payload) for each message before the one with `last_payload`."""
    events = []
    while (message := connection.read_reply())[-1] != last_payload.encode():
        events.append((message[-2].decode(), message[-1].decode()))
    return events


def enable_events(cluster, connect, classes):
    connect(cluster.get_seeds()[0]).execute_command(
        "config", "set", "notify-keyspace-events", classes
    )
    for shard in (0, 1):
        for copy in cluster.get_copies(shard):
            wait_for_events_setting(connect(copy["address"]), classes)


def wait_for_events_setting(connection, classes):
    request = ("config", "get", "notify-keyspace-events")
    wait_until(
        lambda: connection.execute_command(*request)[1].decode() == classes, "the setting arrives"
    )


def test_each_subscriber_gets_each_message_once_and_in_order(cluster, connect):
    addresses = [*cluster.get_seeds(), *(copy["address"] for copy in cluster.get_copies(0))]
    subscribers = [subscribe(connect(address), "subscribe", "news") for address in addresses]
    subscribers += [subscribe(connect(address), "psubscribe", "n*s") for address in addresses]
    for address in addresses:
        payloads = [f"{address} {index}" for index in range(300)]
        replies = connect(address).execute_pipeline(("publish", "news", text) for text in payloads)
        assert set(replies) == {2}
        for subscriber in subscribers:
            assert read_payloads(subscriber, len(payloads)) == payloads
    for subscriber in subscribers:
        assert subscriber.execute_command("ping") == [b"pong", b""]


def test_a_node_gets_only_the_channels_of_its_subscribers(cluster, connect):
    def count_input_bytes():
        pid = cluster.get_pid(cluster.node_names[1])
        command = ["ss", "--tcp", "--info", "--processes", "--oneline"]
        lines = subprocess.check_output(command, text=True).splitlines()
        counts = (re.search(r"bytes_received:(\d+)", line) for line in lines if f"={pid}," in line)
        return sum(int(count[1]) for count in counts if count)

    publisher, subscriber = map(connect, cluster.get_seeds()[:2])
    subscribe(subscriber, "subscribe", "selected")
    payload = "x" * 2**20
    initial_bytes = count_input_bytes()
    publisher.execute_pipeline([("publish", "other", payload)] * 20)
    publisher.execute_command("publish", "selected", payload)
    assert read_payloads(subscriber, 1) == [payload]
    assert len(payload) <= count_input_bytes() - initial_bytes < 10 * len(payload)


def test_subscriptions_work_beside_a_paused_node_and_after_its_restart(cluster, connect):
    first, second, third = cluster.get_seeds()
    cluster.pause_node(cluster.node_names[2])
    subscriber = subscribe(connect(first), "subscribe", "news")
    connect(second).execute_command("publish", "news", "paused")
    assert read_payloads(subscriber, 1) == ["paused"]
    cluster.kill_node(cluster.node_names[2])
    cluster.start_node(cluster.node_names[2])

    def is_delivered():
        connect(third).execute_command("publish", "news", "restarted")
        subscriber.send_command("ping")
        is_message = subscriber.read_reply()[0] == b"message"
        return is_message and subscriber.read_reply()

    wait_until(is_delivered, "the restarted node has the subscription")


def test_shard_channels_follow_their_slot(cluster, connect):
    slot = compute_slot("room")
    source = cluster.find_shard(slot)
    subscribers = [
        subscribe(connect(copy["address"]), "ssubscribe", "room")
        for copy in cluster.get_copies(source)
    ]
    with pytest.raises(ReplyError, match="MOVED"):
        connect(cluster.get_primary(1 - source)["address"]).execute_command("ssubscribe", "room")
    client = cluster.create_client()
    for payload in ("before", "after"):
        client.execute_command("spublish", "room", payload)
        assert [read_payloads(subscriber, 1) for subscriber in subscribers] == [[payload]] * 3
        cluster.run_admin_command("failover", "--shard", source, "--wait")

    cluster.migrate_slots(slot, 1 - source)
    for subscriber in subscribers:
        assert subscriber.read_reply() == [b"sunsubscribe", b"room", 0]
        assert subscriber.execute_command("ping") == "PONG"
    subscriber = subscribe(cluster.connect_to_primary("room"), "ssubscribe", "room")
    client.execute_command("spublish", "room", "moved")
    assert read_payloads(subscriber, 1) == ["moved"]


def test_nothing_is_published_before_its_write_is_committed(cluster, connect):
    enable_events(cluster, connect, "$E")
    shard = cluster.find_shard(compute_slot("order"))
    primary = cluster.get_primary(shard)
    subscriber = subscribe(connect(primary["address"]), "psubscribe", "*")
    replica_nodes = [copy["node"] for copy in cluster.get_copies(shard, "replica")]
    script = "redis.call('publish', 'c', 'script'); return redis.call('incr', KEYS[1])"
    requests = [
        [("multi",), ("publish", "c", "block"), ("incr", "order"), ("exec",)],
        [("eval", script, 1, "order")],
        [("incr", "order"), ("publish", "c", "pipeline")],
    ]
    writers = [connect(primary["address"]) for _ in requests]
    marker = connect(primary["address"])
    for node in replica_nodes:
        cluster.pause_node(node)
    for writer, commands in zip(writers, requests, strict=True):
        for command in commands:
            writer.send_command(*command)
    wait_until(
        lambda: re.search(
            rb"cmdstat_eval:calls=1.*cmdstat_publish|cmdstat_publish.*cmdstat_eval:calls=1",
            marker.execute_command("info", "commandstats"),
            re.DOTALL,
        ),
        "the requests have started",
    )
    marker.execute_command("publish", "c", "paused")
    assert read_events_until(subscriber, "paused") == []
    for node in replica_nodes:
        cluster.resume_node(node)
    replies = [
        [writer.read_reply() for _ in commands]
        for writer, commands in zip(writers, requests, strict=True)
    ]
    expected = ["pipeline"]
    for name, reply in (
        ("block", replies[0][-1]),
        ("script", replies[1][0]),
        (None, replies[2][0]),
    ):
        if not isinstance(reply, ReplyError):
            expected += [name, "order"] if name else ["order"]
    assert sorted(read_payloads(subscriber, len(expected))) == sorted(expected)
    assert subscriber.execute_command("ping") == [b"pong", b""]


@pytest.mark.parametrize(
    "commands",
    [
        [("eval", "return redis.call('publish', 'c', 'announcement')", 0)],
        [("multi",), ("publish", "c", "announcement"), ("exec",)],
    ],
    ids=["script", "block"],
)
def test_a_message_of_a_request_without_keys_waits_for_earlier_writes(cluster, connect, commands):
    shard = cluster.find_shard(compute_slot("order"))
    address = cluster.get_primary(shard)["address"]
    subscriber = subscribe(connect(address), "subscribe", "c")
    writer, marker = connect(address), connect(address)
    replica_nodes = [copy["node"] for copy in cluster.get_copies(shard, "replica")]
    for node in replica_nodes:
        cluster.pause_node(node)
    for command in [("incr", "order"), *commands]:
        writer.send_command(*command)
    last_command = f"cmd={commands[-1][0]}".encode()
    wait_until(lambda: last_command in marker.execute_command("client", "list"), "it has started")
    marker.execute_command("publish", "c", "paused")
    assert read_events_until(subscriber, "paused") == []
    for node in replica_nodes:
        cluster.resume_node(node)
    assert read_payloads(subscriber, 1) == ["announcement"]


def test_a_message_follows_those_of_the_client_s_earlier_transaction(shared_cluster, connect):
    address = shared_cluster.get_primary(shared_cluster.find_shard(compute_slot("a")))["address"]
    subscriber = subscribe(connect(address), "subscribe", "sequence")
    script = "for index = 1, 20000 do redis.call('publish', 'sequence', index) end"
    connect(address).execute_pipeline([("eval", script, 1, "a"), ("publish", "sequence", "end")])
    assert len(read_events_until(subscriber, "end")) == 20000


def test_messages_that_await_a_stalled_commit_take_bounded_memory(start_cluster, connect):
    cluster = start_cluster(shard_count=1)
    primary = cluster.get_primary(0)
    publisher = connect(primary["address"])
    for copy in cluster.get_copies(0, "replica"):
        cluster.pause_node(copy["node"])
    script = "for _ = 1, 16 do redis.call('publish', 'c', string.rep('x', 2^20)) end"
    for _ in range(60):
        publisher.send_command("eval", script, 1, "key")
    # Without a limit the node reaches 1 GB within this time, unless the machine is slow.
    time.sleep(3)
    status = Path(f"/proc/{cluster.get_pid(primary['node'])}/status").read_text()
    assert int(re.search(r"VmHWM:\s*(\d+) kB", status)[1]) < 500_000


def test_a_subscriber_that_does_not_read_is_disconnected(cluster, connect):
    first, second, _ = cluster.get_seeds()
    slow, fast = (subscribe(connect(first), "subscribe", "news") for _ in range(2))
    publisher = connect(second)
    for _ in range(100):
        publisher.execute_command("publish", "news", b"x" * 2**20)
        assert len(fast.read_reply()[2]) == 2**20
    assert connect(first).execute_command("pubsub", "numsub", "news") == [b"news", 1]
    with pytest.raises(ConnectionError):
        read_payloads(slow, 100)


def test_keys_that_nobody_reads_expire_with_an_event_after_a_restart(cluster, connect):
    enable_events(cluster, connect, "xE")
    client = cluster.create_client()
    keys = {f"cart:{index}" for index in range(500)}
    for key in keys:
        client.execute_command("set", key, "items")
    cluster.stop_cluster()
    cluster.start_cluster()
    cluster.run_admin_command("failover", "--shard", 0, "--wait")
    channel = "__keyevent@0__:expired"
    seed_subscriber = subscribe(connect(cluster.get_seeds()[0]), "subscribe", channel)
    subscribers = [
        subscribe(connect(copy["address"]), "subscribe", channel) for copy in cluster.get_copies(0)
    ]
    client = cluster.create_client()
    for key in keys:
        client.execute_command("pexpire", key, 100)
    assert sorted(read_payloads(seed_subscriber, len(keys))) == sorted(keys)
    [slots] = (shard["slots"] for shard in cluster.get_status()["shards"] if shard["id"] == 0)
    shard_keys = [key for key in keys if any(a <= compute_slot(key) <= b for a, b in slots)]
    for subscriber in subscribers:
        assert sorted(read_payloads(subscriber, len(shard_keys))) == sorted(shard_keys)
        assert subscriber.execute_command("ping") == [b"pong", b""]


def test_the_setting_of_the_node_applies_until_a_client_sets_one(start_cluster, connect):
    cluster = start_cluster(notify_keyspace_events="Egx")
    wait_for_events_setting(connect(cluster.get_seeds()[1]), "gxE")
    enable_events(cluster, connect, "")
    with pytest.raises(ReplyError, match="supports only 'notify-keyspace-events', not 'maxmemory'"):
        connect(cluster.get_seeds()[0]).execute_command("config", "set", "maxmemory", "1")


def test_commands_of_spring_indexed_sessions(cluster, connect):
    """Those of RedisIndexedSessionRepository at its start, a save, a logout and an expiry."""
    seed = connect(cluster.get_seeds()[0])
    assert seed.execute_command("config", "get", "notify-keyspace-events")[1] == b""
    assert seed.execute_command("config", "set", "notify-keyspace-events", "Egx") == "OK"
    for shard in (0, 1):
        wait_for_events_setting(connect(cluster.get_primary(shard)["address"]), "gxE")
    subscriber = connect(cluster.get_seeds()[0])
    subscribe(subscriber, "psubscribe", "spring:session:event:0:created:*")
    for event in ("del", "expired"):
        subscribe(subscriber, "subscribe", f"__keyevent@0__:{event}")
    client = cluster.create_client()
    minute_key, principal_key = "spring:session:expirations:60000", "spring:session:index:alice"
    for session, event in (("first", "del"), ("second", "expired")):
        key, expiry_key = (f"spring:session:sessions:{part}{session}" for part in ("", "expires:"))
        client.execute_command("hmset", key, "maxInactiveInterval", 1)
        client.execute_command("sadd", principal_key, session)
        client.execute_command("publish", f"spring:session:event:0:created:{session}", session)
        assert read_payloads(subscriber, 1) == [session]
        client.execute_command("sadd", minute_key, f"expires:{session}")
        client.execute_command("pexpire", minute_key, 10**6)
        assert client.execute_command("append", expiry_key, "") == 0
        client.execute_command("pexpire", expiry_key, 200 if event == "expired" else 10**6)
        client.execute_command("pexpire", key, 10**6)
        if event == "del":
            client.execute_command("del", expiry_key)
        assert subscriber.read_reply()[1:] == [
            b"__keyevent@0__:" + event.encode(),
            expiry_key.encode(),
        ]
        assert client.execute_command("hgetall", key) == [b"maxInactiveInterval", b"1"]

    # The cleanup of each minute reads the keys that were due, so that a lazy server expires them.
    due_names = client.execute_command("smembers", minute_key)
    assert sorted(due_names) == [b"expires:first", b"expires:second"]
    assert client.execute_command("del", minute_key) == 1
    for name in due_names:
        assert client.execute_command("exists", f"spring:session:sessions:{name.decode()}") == 0
    assert read_payloads(subscriber, 1) == [minute_key]


@pytest.mark.parametrize("prefix", ["", "s"])
def test_commands_of_the_redisson_lock(shared_cluster, prefix):
    """The lock waits for the replicas that INFO reports, and the unlock publishes to a waiter."""
    name = f"{prefix}redisson-lock"
    channel, latch = (f"redisson_{part}:{{{name}}}" for part in ("lock__channel", "unlock_latch"))
    lock = """
        local is_free = redis.call('exists', KEYS[1]) == 0
        if not is_free and redis.call('hexists', KEYS[1], ARGV[1]) == 0 then
            return redis.call('pttl', KEYS[1])
        end
        redis.call('hincrby', KEYS[1], ARGV[1], 1)
        redis.call('pexpire', KEYS[1], 300000)"""
    unlock = """
        local earlier_result = redis.call('get', KEYS[3])
        if earlier_result then return tonumber(earlier_result) end
        redis.call('del', KEYS[1])
        redis.call(ARGV[1], KEYS[2], 0)
        redis.call('set', KEYS[3], 1, 'px', 300000)
        return 1"""
    with (
        shared_cluster.connect_to_primary(name) as client,
        shared_cluster.connect_to_primary(name) as waiter,
    ):
        assert client.execute_command("pubsub", "shardnumsub") == []
        probes = client.execute_pipeline([("wait", 0, 0), ("waitaof", 0, 0, 0)])
        assert [type(reply) for reply in probes] == [int, list]
        info = client.execute_command("info", "all")
        assert b"\r\naof_enabled:1\r\n" in info
        assert b"\r\nconnected_slaves:2\r\n" in info
        wait = ("waitaof", 1, 2, 0)
        assert client.execute_pipeline([("eval", lock, 1, name, "owner"), wait]) == [None, [1, 2]]
        subscribe(waiter, f"{prefix}subscribe", channel)
        ttl, copy_counts = client.execute_pipeline([("eval", lock, 1, name, "waiter"), wait])
        assert ttl > 0
        assert copy_counts == [1, 2]
        unlock_request = ("eval", unlock, 3, name, channel, latch, f"{prefix}publish")
        assert client.execute_pipeline([unlock_request, wait]) == [1, [1, 2]]
        assert read_payloads(waiter, 1) == ["0"]
        assert client.execute_command("eval", lock, 1, name, "waiter") is None
        assert client.execute_command(*unlock_request) == 1
        assert client.execute_command("hkeys", name) == [b"waiter"]


@pytest.mark.parametrize("field_count", [2, 500])
def test_an_expired_field_has_an_event_an_invalidation_and_ends_a_watch(
    cluster, connect, field_count
):
    enable_events(cluster, connect, "gxE")
    address = cluster.get_primary(cluster.find_shard(compute_slot("cart")))["address"]
    subscriber, writer, watcher, reader = (connect(address) for _ in range(4))
    subscribe(subscriber, "psubscribe", "*")
    reader.execute_command("hello", 3)
    reader.execute_command("client", "tracking", "on", "bcast")
    fields = range(field_count)
    writer.execute_command("hset", "cart", *(part for field in fields for part in (field, 1)))
    watcher.execute_pipeline([("hpexpire", "cart", 300, "fields", 1, 0), ("watch", "cart")])
    is_watched = watcher.execute_command("hexists", "cart", 0)
    assert subscriber.read_reply()[2:] == [b"__keyevent@0__:hexpired", b"cart"]
    assert [reader.read_reply() for _ in range(3)] == [[b"invalidate", [b"cart"]]] * 3
    assert not is_watched or watcher.execute_pipeline([("multi",), ("exec",)])[1] is None

    writer.execute_command("hpexpire", "cart", 50, "fields", field_count, *fields)
    events = [subscriber.read_reply()[2] for _ in range(2)]
    assert events == [b"__keyevent@0__:hexpired", b"__keyevent@0__:del"]
