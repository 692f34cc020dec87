"""Reads every key of some servers, in a form that is equal for equal data in pinkv and Valkey."""

from harness import Connection, ReplyError

READ_COMMANDS = {
    "string": ("GET",),
    "hash": ("HGETALL",),
    "set": ("SMEMBERS",),
    "zset": ("ZRANGE", 0, -1, "WITHSCORES"),
    "list": ("LRANGE", 0, -1),
    "stream": ("XRANGE", "-", "+"),
}
PIPELINE_SIZE = 500


def make_dict(pairs):
    return dict(zip(pairs[::2], pairs[1::2], strict=True))


def read_stream_state(connection, key):
    """It omits the times of consumers, which no command can set."""
    stream = make_dict(connection.execute_command("XINFO", "STREAM", key, "FULL", "COUNT", 0))
    groups = [make_dict(group) for group in stream[b"groups"]]
    return [
        [
            stream[name]
            for name in (b"last-generated-id", b"max-deleted-entry-id", b"entries-added")
        ],
        *(
            (
                [
                    group[name]
                    for name in (b"name", b"last-delivered-id", b"entries-read", b"pending")
                ],
                [make_dict(consumer)[b"name"] for consumer in group[b"consumers"]],
            )
            for group in groups
        ),
    ]


def normalize_value(connection, key, kind, value):
    if kind == "hash":
        fields = value[::2]
        deadlines = []
        for index in range(0, len(fields), 5000):
            part = fields[index : index + 5000]
            command = ("HPEXPIRETIME", key, "FIELDS", len(part), *part)
            [reply] = connection.execute_pipeline([command])
            deadlines += [-1] * len(part) if isinstance(reply, ReplyError) else reply
        return dict(zip(fields, zip(value[1::2], deadlines, strict=True), strict=True))
    if kind == "zset":
        return list(zip(value[::2], map(float, value[1::2]), strict=True))
    if kind == "stream":
        return value, read_stream_state(connection, key)
    return set(value) if kind == "set" else value


def list_keys(connection):
    keys, cursor = set(), None
    while cursor != b"0":
        cursor, page = connection.execute_command("SCAN", cursor or 0, "COUNT", 5000)
        keys.update(page)
    return sorted(keys)


def read_keys(connection, keys):
    """Returns the type, the deadline and the value of each of `keys` that exists."""
    states = {}
    for index in range(0, len(keys), PIPELINE_SIZE):
        part = keys[index : index + PIPELINE_SIZE]
        types = connection.execute_pipeline(("TYPE", key) for key in part)
        kinds = {key: kind for key, kind in zip(part, types, strict=True) if kind != "none"}
        deadlines = connection.execute_pipeline(("PEXPIRETIME", key) for key in kinds)
        values = connection.execute_pipeline(
            (READ_COMMANDS[kind][0], key, *READ_COMMANDS[kind][1:]) for key, kind in kinds.items()
        )
        for (key, kind), deadline, value in zip(kinds.items(), deadlines, values, strict=True):
            states[key] = (kind, deadline, normalize_value(connection, key, kind, value))
    return states


def read_all_keys(connections):
    """`connections` yields one for each primary, and they are closed afterwards."""
    states = {}
    for connection in connections:
        with connection:
            states |= read_keys(connection, list_keys(connection))
    return states


def read_pinkv_keys(cluster):
    shard_ids = [shard["id"] for shard in cluster.get_status()["shards"]]
    return read_all_keys(Connection(cluster.get_primary(id_)["address"]) for id_ in shard_ids)


def read_valkey_keys(servers):
    return read_all_keys(server.connect() for server in servers if server.is_primary())


def assert_equal_keys(actual, expected):
    different_keys = [key for key in actual | expected if actual.get(key) != expected.get(key)]
    assert not different_keys, "\n".join(
        f"{key}:\n  actual   {actual.get(key)!s:.1500}\n  expected {expected.get(key)!s:.1500}"
        for key in different_keys[:3]
    )
