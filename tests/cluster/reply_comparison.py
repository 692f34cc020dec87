"""Sends each request to pinkv and to a reference server, and compares replies and wire types."""

import re
from typing import NamedTuple

from harness import Connection, encode_request

UNORDERED_COMMANDS = {"hgetall", "hkeys", "hvals", "smembers", "sunion", "sinter", "sdiff"}
# The two servers read their clocks at different instants.
TIME_TOLERANCES = {"ttl": 60, "expiretime": 60, "pttl": 60_000, "pexpiretime": 60_000}
MEMBER_LOOKUPS = {"hrandfield": "hget", "srandmember": "sismember", "zrandmember": "zscore"}
CONTENT_REQUESTS = [
    ["get"],
    ["hgetall"],
    ["smembers"],
    ["lrange", "0", "-1"],
    ["zrange", "0", "-1", "withscores"],
]
STREAM_TREE_FIELDS = {"radix-tree-keys", "radix-tree-nodes"}
STREAM_TIME_FIELDS = {"idle", "inactive", "seen-time", "active-time"}


class Reply(NamedTuple):
    wire_type: str
    value: object  # Text, a list of replies, or None.

    def flatten(self):
        if isinstance(self.value, list):
            return [text for element in self.value for text in element.flatten()]
        return [] if self.value is None else [self.value]

    def get_shape(self):
        if isinstance(self.value, list):
            return self.wire_type, [element.get_shape() for element in self.value]
        return self.wire_type, self.value is None


class WireConnection:
    """Follows MOVED and, unlike a client library, preserves the type of every reply."""

    def __init__(self, address, protocol):
        self.protocol = protocol
        self.connection = None
        self.connect(address)

    def connect(self, address):
        self.close()
        self.connection = Connection(address)
        if self.protocol:
            self.connection.execute_command("hello", self.protocol)

    def close(self):
        if self.connection:
            self.connection.close()

    def execute_command(self, *request):
        self.connection.socket.sendall(
            encode_request(*(text.encode("latin-1") for text in request))
        )
        reply = self.read_reply()
        if reply.wire_type == "-" and reply.value.startswith("MOVED "):
            self.connect(reply.value.split()[2])
            return self.execute_command(*request)
        return reply

    def read_reply(self):
        wire_type, payload = self.connection.read_token()
        if wire_type in ("_", "$-1", "*-1"):
            return Reply(wire_type, None)
        if wire_type in ("*", "~", "%", ">"):
            count = int(payload) * (2 if wire_type == "%" else 1)
            return Reply(wire_type, [self.read_reply() for _ in range(count)])
        return Reply(wire_type, payload.decode("latin-1"))


def group_elements(elements, size):
    return [elements[index : index + size] for index in range(0, len(elements), size)]


def is_equivalent_text(actual, expected):
    """Valkey prints some doubles with more digits than needed, and keeps -0 in some encodings."""
    if actual != expected and re.fullmatch(r"-?0|[-.\d]{17,}(e.*)?", expected):
        return float(actual) == float(expected)
    return actual == expected


def scan_collection(connection, request):
    """Returns an error reply, or the distinct members of a whole iteration."""
    name, key, cursor, *options = request
    group_size = 1 if name == "sscan" or options[-1:] in (["novalues"], ["noscores"]) else 2
    members = set()
    while True:
        reply = connection.execute_command(name, key, cursor, *options)
        if reply.wire_type == "-":
            return reply
        cursor, page = reply.value[0].value, reply.value[1]
        for member, *values in group_elements(page.value, group_size):
            # Valkey's ZSCAN prints 17 digits for a large sorted set.
            parse = float if name == "zscan" else str
            members.add((member, *[(value.wire_type, parse(value.value)) for value in values]))
        if cursor == "0":
            return members


def are_equivalent_replies(name, actual, expected):
    """Compares two unequal replies of the same shape."""
    texts = actual.flatten(), expected.flatten()
    if name.startswith(("z", "bz")):
        return all(map(is_equivalent_text, *texts))
    first, second = (sorted(group_elements(side, 2 if name == "hgetall" else 1)) for side in texts)
    return name in UNORDERED_COMMANDS and first == second


def are_equivalent_stream_reports(actual, expected, field_name=None):
    """For XINFO and XPENDING, whose times differ. `field_name` is the preceding element."""
    if field_name in STREAM_TREE_FIELDS or actual == expected:
        return True
    if isinstance(actual.value, list):
        names = [None, *(element.value for element in actual.value)]
        # A pending entry is an ID, possibly a consumer, a time and a delivery count.
        if [element.wire_type for element in actual.value] in (list("$::"), list("$$::")):
            names[-3] = "idle"
        names = [name if isinstance(name, str) else None for name in names]
        return all(map(are_equivalent_stream_reports, actual.value, expected.value, names))
    if field_name not in STREAM_TIME_FIELDS or actual.wire_type != ":":
        return False
    times = int(actual.value), int(expected.value)
    return min(times) >= 0 and max(times) - min(times) <= TIME_TOLERANCES["pttl"]


class ReplyComparison:
    def __init__(self, pinkv, reference):
        self.pinkv = pinkv
        self.reference = reference

    def check_request(self, request):
        name = request[0]
        if name.endswith("scan"):
            actual = scan_collection(self.pinkv, request)
            assert actual == scan_collection(self.reference, request), request
            return
        actual, expected = (
            self.pinkv.execute_command(*request),
            self.reference.execute_command(*request),
        )
        context = f"{request}: got {actual}, expected {expected}"
        assert actual.get_shape() == expected.get_shape(), context
        if actual == expected:
            return
        if actual.wire_type == "-":
            # Valkey routes by a leniently parsed numkeys, which pinkv rejects first.
            assert expected.value.startswith("CROSSSLOT"), context
            assert re.search("numkeys|not an integer", actual.value), context
        elif name.removeprefix("h") in TIME_TOLERANCES:
            for times in zip(map(int, actual.flatten()), map(int, expected.flatten()), strict=True):
                tolerance = TIME_TOLERANCES[name.removeprefix("h")] if min(times) > 0 else 0
                assert max(times) - min(times) <= tolerance, context
        elif name in MEMBER_LOOKUPS:
            self.check_sample(request, actual)
        elif name == "spop":
            self.reference.execute_command("sadd", request[1], *expected.flatten())
            removed = self.reference.execute_command("srem", request[1], *actual.flatten())
            assert int(removed.value) == len(actual.flatten()), context
        elif name in ("xinfo", "xpending"):
            assert are_equivalent_stream_reports(actual, expected), context
        elif name == "dump":
            self.check_payload(request[1], actual.value)
        else:
            assert are_equivalent_replies(name, actual, expected), context

    def check_payload(self, key, payload):
        """Each server in turn restores pinkv's payload, while the other has the original."""
        for connection in (self.reference, self.pinkv):
            expiry = max(int(connection.execute_command("pexpiretime", key).value), 0)
            options = ("replace", "absttl")
            reply = connection.execute_command("restore", key, str(expiry), payload, *options)
            assert reply.value == "OK", (key, payload)
            self.check_content(key)

    def check_sample(self, request, sample):
        name, key, *options = request
        members = group_elements(sample.flatten(), 2 if len(options) == 2 else 1)
        if options and int(options[0]) > 0:
            assert len({member[0] for member in members}) == len(members), request
        for member, *value in members:
            stored = self.reference.execute_command(MEMBER_LOOKUPS[name], key, member)
            assert stored.value is not None, (request, member)
            assert stored != Reply(":", "0"), (request, member)
            assert not value or is_equivalent_text(value[0], stored.value), (request, member)

    def check_content(self, key):
        for name, *arguments in [["pexpiretime"], *CONTENT_REQUESTS]:
            self.check_request([name, key, *arguments])
        if fields := self.reference.execute_command("hkeys", key).value:
            names = [field.value for field in fields] if isinstance(fields, list) else ["x"]
            self.check_request(["hpexpiretime", key, "fields", str(len(names)), *names])
        self.check_request(["xinfo", "stream", key, "full", "count", "0"])
