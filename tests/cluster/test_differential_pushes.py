"""Compares subscriptions, keyspace events and invalidations with those of a real Valkey."""

import itertools
import random
import shlex
from contextlib import ExitStack, closing

import pytest

from command_generator import CommandGenerator
from harness import encode_request
from reply_comparison import ReplyComparison, WireConnection

pytestmark = pytest.mark.conda

SUBSCRIBER_REQUESTS = """
    subscribe a | subscribe a b '' | psubscribe a* | psubscribe '?' [ab] | ssubscribe a
    ssubscribe a {a}b | ssubscribe a b | unsubscribe | unsubscribe a c | punsubscribe
    punsubscribe a* | sunsubscribe
    sunsubscribe a | ping | ping x | ping x y | get a | publish a own | spublish a own | subscribe
    pubsub numpat | reset
"""
PUBLISHER_REQUESTS = """
    publish a 1 | publish ab 2 | publish b '' | spublish a 3 | spublish {a}b 4 | pubsub numpat
    pubsub numsub a b | pubsub numsub | pubsub shardnumsub a | pubsub channels a* | pubsub x
    pubsub shardchannels a | pubsub channels a b | multi | exec | exec
    eval "return redis.call('publish', 'a', 5)" 0 | eval "return redis.call('spublish', 'a', 6)" 1 a
    eval_ro "return redis.pcall('publish', 'a', 7).err" 1 a
"""
TRACKING_REQUESTS = """
    client tracking on | client tracking off | client tracking on optin | client tracking on optout
    client tracking on noloop | client tracking on bcast prefix {k}a | client tracking on prefix x
    client tracking on bcast prefix {k}b prefix z noloop | client tracking on optin optout
    client tracking on bcast optin | client tracking on redirect 99999 | client tracking maybe
    client caching yes ; get {k}a ; get {k}b | client caching no ; get {k}a ; client trackinginfo
    client caching yes ; multi ; get {k}a ; get {k}b ; exec | client getredir | client trackinginfo
    get {k}a | get {k}b | mget {k}a {k}b | hgetall {k}h | exists {k}h | get {k}a | set {k}a own
    eval "return redis.call('get', KEYS[1])" 1 {k}b
"""
WRITER_REQUESTS = """
    set {k}a 1 | append {k}b 1 | del {k}a | hincrby {k}h f 1 | hdel {k}h g | setnx {k}a 2
    expire {k}b 1000 | eval "return redis.call('set', KEYS[1], 3)" 1 {k}a
"""


def parse_requests(text):
    return [shlex.split(request) for request in text.replace("\n", "|").split("|") if request]


# The commands that this file compares.
PUSH_REQUESTS = [
    *parse_requests(SUBSCRIBER_REQUESTS + PUBLISHER_REQUESTS + TRACKING_REQUESTS),
    ["config", "set"],
]


@pytest.fixture
def connect_pair(start_cluster, valkey_address):
    """Returns connections to pinkv and to Valkey."""
    address = start_cluster(shard_count=1).get_primary(0)["address"]
    with ExitStack() as stack:
        yield lambda protocol: [
            stack.enter_context(closing(WireConnection(server, protocol)))
            for server in (address, valkey_address)
        ]


def send_request(connection, request):
    """A ";" separates the commands of a pipeline."""
    groups = itertools.groupby(request, lambda word: word == ";")
    commands = [encode_request(*words) for is_separator, words in groups if not is_separator]
    connection.connection.socket.sendall(b"".join(commands))


def read_until_marker(connection):
    """Returns everything that precedes the reply to a new PING."""
    send_request(connection, ["ping", "marker"])
    replies = []
    while (reply := connection.read_reply()).flatten()[-1:] != ["marker"]:
        replies.append(reply)
    return replies


def normalize_replies(replies):
    """Patterns match, and UNSUBSCRIBE without a name proceeds, in the order of a hash table."""
    names = sorted(repr((reply.get_shape(), reply.flatten()[:2])) for reply in replies)
    return names, sorted(text for reply in replies for text in reply.flatten())


def compare_conversation(pairs, requests, generator):
    """`pairs[0]` gets pushes. Valkey's come at once, and show how many pinkv has yet to send."""
    history = []
    for _ in range(3000):
        index = generator.randrange(2)
        request = generator.choice(requests[index])
        history = [*history[-30:], " ".join(request)]
        if index == 1:
            actual, expected = (connection.execute_command(*request) for connection in pairs[1])
            assert normalize_replies([actual]) == normalize_replies([expected]), history
        else:
            for connection in pairs[0]:
                send_request(connection, request)
        pinkv, valkey = pairs[0]
        # It sends the invalidations for prefixes at the end of its turn.
        expected = read_until_marker(valkey) + read_until_marker(valkey)
        pinkv.connection.socket.settimeout(10)
        try:
            actual = [pinkv.read_reply() for _ in expected] + read_until_marker(pinkv)
        except TimeoutError:
            pytest.fail(f"{history}: expected {expected}")
        assert normalize_replies(actual) == normalize_replies(expected), "\n".join(history)


@pytest.mark.parametrize("protocol", [2, 3])
def test_subscriptions_match_valkey(connect_pair, protocol):
    requests = [parse_requests(SUBSCRIBER_REQUESTS), parse_requests(PUBLISHER_REQUESTS)]
    compare_conversation(
        [connect_pair(protocol), connect_pair(3)], requests, random.Random(protocol)
    )


def test_invalidations_match_valkey(connect_pair):
    # Without any tracking client, pinkv would forget the reads that precede TRACKING OFF.
    for connection in connect_pair(3):
        connection.execute_command("client", "tracking", "on")
    requests = [parse_requests(TRACKING_REQUESTS), parse_requests(WRITER_REQUESTS)]
    compare_conversation([connect_pair(3), connect_pair(3)], requests, random.Random(1))


def test_redirected_invalidations_match_valkey(connect_pair):
    replies = []
    for target, reader in zip(connect_pair(2), connect_pair(2), strict=True):
        target_id = target.execute_command("client", "id").value
        target.execute_command("subscribe", "__redis__:invalidate")
        reader.execute_command("client", "tracking", "on", "redirect", target_id)
        for request in (["get", "a"], ["set", "a", "1"], ["flushall"]):
            reader.execute_command(*request)
        replies.append([target.read_reply(), target.read_reply()])
    assert replies[0] == replies[1]


def is_documented_difference(request):
    """A BITFIELD that may only extend its string, or an MSETEX that may store expired keys."""
    words = {word.lower() for word in request}
    return {"bitfield", "fail"} <= words or ("msetex" in words and words & {"exat", "pxat"})


@pytest.mark.parametrize(("seed", "name_count"), [(1, 8), (2, 300)])
def test_keyspace_events_match_valkey(connect_pair, seed, name_count):
    generator = CommandGenerator(seed, name_count)
    writers, subscribers = connect_pair(3), connect_pair(3)
    comparison = ReplyComparison(*writers)
    for classes in ("KEg$lshzxetdm", "Zx", "xKgn"):
        comparison.check_request(["config", "set", "notify-keyspace-events", classes])
        comparison.check_request(["config", "get", "notify-keyspace-events"])
    comparison.check_request(["config", "set", "notify-keyspace-events", "EAn"])
    for subscriber in subscribers:
        subscriber.execute_command("psubscribe", "*")
    differences = {}
    for _ in range(6000):
        request = generator.generate_request()
        # Their comparisons send further writes to one server.
        if request[0] in ("spop", "dump") or is_documented_difference(request):
            continue
        comparison.check_request(request)
        events = []
        for writer, subscriber in zip(writers, subscribers, strict=True):
            # A message of a transaction follows the events of the earlier ones.
            writer.execute_command("eval", "redis.call('publish', 'c', 'end')", "1", "k")
            events.append([])
            while (message := subscriber.read_reply().flatten()[2:]) != ["c", "end"]:
                events[-1].append((message[0].partition(":")[2], message[1]))
        if events[0] != events[1]:
            differences[request[0], *(name for name, _ in events[0])] = (request[:12], *events)
    assert not differences, "\n".join(map(str, differences.values()))
