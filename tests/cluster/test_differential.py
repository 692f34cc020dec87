"""Compares every command with a real Valkey, across a migration and a restart."""

import random
import re
from contextlib import ExitStack, closing

import pytest

from command_generator import (
    ALL_KEYS,
    KEYS_BY_TYPE,
    STREAM_TEMPLATES,
    CommandGenerator,
    list_generated_commands,
)
from harness import compute_slot
from lua_library_requests import generate_library_requests
from reply_comparison import ReplyComparison, WireConnection
from server_requests import (
    CLIENT_SETUPS,
    DESCRIPTIVE_REQUESTS,
    EXACT_REQUESTS,
    SCRIPTS,
    generate_client_filter,
    generate_pattern_request,
)
from test_differential_pushes import PUSH_REQUESTS

pytestmark = pytest.mark.conda

REQUESTS_PER_PHASE = 2500
REQUESTS_PER_CONTENT_CHECK = 250
RANGE_INDEX_ENCODINGS = {"hashtable", "quicklist", "skiplist"}


def compare_requests(comparison, generator):
    """Returns the encodings that pinkv's keys had."""
    encodings = set()
    for index in range(REQUESTS_PER_PHASE + 1):
        if index > 0:
            comparison.check_request(generator.generate_request())
        if index % REQUESTS_PER_CONTENT_CHECK == 0:
            for key in ALL_KEYS:
                comparison.check_content(key)
                encodings.add(comparison.pinkv.execute_command("object", "encoding", key).value)
    return encodings


@pytest.mark.parametrize(
    ("seed", "protocol", "name_count"), [(1, 2, 8), (2, 3, 8), (3, 2, 400), (4, 3, 200)]
)
def test_replies_match_valkey(cluster, valkey_address, seed, protocol, name_count):
    generator = CommandGenerator(seed, name_count)
    slot = compute_slot(ALL_KEYS[0])
    with (
        closing(WireConnection(cluster.get_seeds()[0], protocol)) as pinkv,
        closing(WireConnection(valkey_address, protocol)) as valkey,
    ):
        comparison = ReplyComparison(pinkv, valkey)
        encodings = compare_requests(comparison, generator)

        cluster.migrate_slots(slot, 1 - cluster.find_shard(slot))
        encodings |= compare_requests(comparison, generator)

        for name in cluster.node_names:
            cluster.kill_node(name)
        cluster.start_cluster()
        pinkv.connect(cluster.get_seeds()[0])
        encodings |= compare_requests(comparison, generator)
    assert encodings >= (RANGE_INDEX_ENCODINGS if name_count > 128 else {"listpack"})


@pytest.mark.parametrize(("seed", "protocol", "name_count"), [(7, 2, 8), (8, 3, 100)])
def test_stream_replies_match_valkey(cluster, valkey_address, seed, protocol, name_count):
    generator = CommandGenerator(seed, name_count, STREAM_TEMPLATES)
    slot = compute_slot(ALL_KEYS[0])
    with (
        closing(WireConnection(cluster.get_seeds()[0], protocol)) as pinkv,
        closing(WireConnection(valkey_address, protocol)) as valkey,
    ):
        comparison = ReplyComparison(pinkv, valkey)
        for _ in range(3):
            for key in KEYS_BY_TYPE["stream"]:
                comparison.check_request(["del", key])
                comparison.check_request(["xgroup", "create", key, "g1", "0", "mkstream"])
            for _ in range(2):
                compare_requests(comparison, generator)
                cluster.migrate_slots(slot, 1 - cluster.find_shard(slot))


def test_commands_on_paged_strings_match_valkey(cluster, valkey_address):
    generator = CommandGenerator(5, 8)
    offsets = random.Random(5)
    with (
        closing(WireConnection(cluster.get_seeds()[0], 3)) as pinkv,
        closing(WireConnection(valkey_address, 3)) as valkey,
    ):
        comparison = ReplyComparison(pinkv, valkey)
        requests = [generator.generate_request() for _ in range(REQUESTS_PER_PHASE)]
        for request in [*requests, ["pexpireat", ALL_KEYS[0], "1"]]:
            keys = [key for key in ALL_KEYS if key in request]
            # Each key that is absent or a string becomes a paged string.
            for key in keys:
                comparison.check_request(["setrange", key, str(offsets.randint(4096, 5000)), "x"])
            # Two such strings exceed the documented size limit of LCS.
            if request[0].lower() == "lcs" and keys:
                comparison.check_request(["set", keys[0], "axb"])
            comparison.check_request(request)
            for key in keys:
                comparison.check_content(key)


def generate_algebra_request(generator, keys):
    """`keys` maps "s" and "z" to the valid inputs of the commands with that prefix."""
    prefix = generator.choice("szz")
    operation = generator.choice(["union", "inter", "diff"])
    suffix = generator.choice(["", "store", "card" if operation == "inter" else "store"])
    # An intersection that includes a small input is usually empty.
    choices = keys[prefix][-generator.choice([6, 100]) :]
    inputs = generator.choices(choices, k=generator.choice([1, 2, 3, 5, 30]))
    request = [prefix + operation + suffix, *(["{a}result"] if suffix == "store" else [])]
    request += [str(len(inputs)), *inputs] if prefix == "z" or suffix == "card" else inputs
    if suffix == "card":
        return [*request, "limit", generator.choice(["0", "1", "200", "3000"])]
    if prefix == "z" and operation != "diff":
        weights = ["1", "0.1", "-3.7", "1e-9", "1e15", "0"] * 3 + ["inf", "-inf"]
        request += ["weights", *generator.choices(weights, k=len(inputs))]
        request += ["aggregate", generator.choice(["sum", "sum", "min", "max"])]
    return [*request, "withscores"] if prefix == "z" and not suffix else request


def test_algebra_of_many_inputs_matches_valkey(cluster, valkey_address):
    """The rounding of a sum shows the order of its terms. Large inputs span several windows."""
    generator = random.Random(6)
    keys = {"s": [], "z": []}
    with (
        closing(WireConnection(cluster.get_seeds()[0], 3)) as pinkv,
        closing(WireConnection(valkey_address, 3)) as valkey,
    ):
        comparison = ReplyComparison(pinkv, valkey)
        for index, member_count in enumerate([0, 1, 5, 60, 128, 128, 129, 700, 3000, 5000, 5000]):
            for prefix in "sz":
                key = f"{{a}}{prefix}{index}"
                request = [f"{prefix}add", key]
                for number in generator.sample(range(6000), member_count):
                    score = generator.choice([generator.uniform(-9, 9)] * 50 + [0, "inf", "-inf"])
                    request += [str(score), f"m{number}"] if prefix == "z" else [f"m{number}"]
                comparison.check_request(request)
                keys["z"].append(key)
            keys["s"].append(f"{{a}}s{index}")
        for _ in range(150):
            request = generate_algebra_request(generator, keys)
            comparison.check_request(request)
            if request[0].endswith("store"):
                comparison.check_content("{a}result")


@pytest.mark.parametrize("protocol", [2, 3])
def test_scripts_and_server_commands_match_valkey(start_cluster, valkey_address, protocol):
    generator = random.Random(protocol)
    requests = [
        *DESCRIPTIVE_REQUESTS,
        *(["eval", source, "2", "a", "{a}b", "1", "x"] for source in SCRIPTS),
        *(generate_pattern_request(generator) for _ in range(5000)),
        *generate_library_requests(generator),
        ["flushall"],
        *EXACT_REQUESTS,
    ]
    address = start_cluster(shard_count=1).get_primary(0)["address"]
    differences = []
    with (
        closing(WireConnection(address, protocol)) as pinkv,
        closing(WireConnection(valkey_address, protocol)) as valkey,
    ):
        for request in requests:
            actual, expected = pinkv.execute_command(*request), valkey.execute_command(*request)
            if request in DESCRIPTIVE_REQUESTS:
                actual, expected = actual.wire_type, expected.wire_type
            if actual != expected:
                differences.append(f"{request}: got {actual}, expected {expected}")
    assert not differences, "\n".join(differences[:40])


def apply_client_filter(address, words):
    """Returns the replies of CLIENT LIST and CLIENT KILL, for the connections of CLIENT_SETUPS."""
    with ExitStack() as stack:

        def connect():
            return stack.enter_context(closing(WireConnection(address, 3)))

        caller = connect()
        # The server may not have noticed yet that earlier connections are closed.
        caller.execute_command("client", "kill", "type", "normal")
        values = {"SERVER": address}
        for index, requests in enumerate(CLIENT_SETUPS):
            client = connect()
            values[f"ID{index}"] = client.execute_command("client", "id").value
            values[f"ADDRESS{index}"] = "{}:{}".format(*client.connection.socket.getsockname())
            for request in requests:
                client.execute_command(*request)
        words = [values.get(word, word) for word in words]
        listed = caller.execute_command("client", "list", *words)
        if listed.wire_type != "-":
            fields = r" name=(\S*) .* flags=(\w+) capa=(\w*) .* watch=(\d+) "
            listed = re.findall(fields, listed.value)
        return listed, caller.execute_command("client", "kill", *words)


def test_client_filters_match_valkey(start_cluster, valkey_address):
    generator = random.Random(1)
    address = start_cluster(shard_count=1).get_primary(0)["address"]
    filters = [generate_client_filter(generator) for _ in range(400)]
    for words in [["type", "replica", "type", "normal"], *filters]:
        expected = apply_client_filter(valkey_address, words)
        assert apply_client_filter(address, words) == expected, words


def test_restore_reads_the_payloads_of_valkey(shared_cluster, valkey_address):
    long_text = random.Random(1).randbytes(100).decode("latin-1")
    with (
        closing(WireConnection(shared_cluster.get_seeds()[0], 3)) as pinkv,
        closing(WireConnection(valkey_address, 3)) as valkey,
    ):
        comparison = ReplyComparison(pinkv, valkey)
        for name, *arguments in [
            ["set", "-70000"],
            ["hset", long_text, "300", "1", long_text],
            ["sadd", long_text, "1"],
            ["zadd", "inf", long_text, "0.1", "5"],
            ["set", "x" * 100 + long_text * 900],
            ["hset", "field", "1", "-5000", "text" * 15, "", "70000000000"],
            ["hset", *(f"sku{index // 2}" for index in range(200))],
            ["sadd", "1", "-9223372036854775808"],
            ["sadd", "a", "-4096", "8000000"],
            ["zadd", "-inf", "a", "1e-320", "5", "1e300", "b", "12", "c"],
            ["rpush", "1", "", "-5000", "text" * 15],
            ["rpush", *(f"job{index}" for index in range(5000)), long_text * 900, "7"],
            ["hsetex", "ex", "100", "fields", "1", "a", "b"],
        ]:
            valkey.execute_command("del", "dumped")
            valkey.execute_command(name, "dumped", *arguments)
            payload = valkey.execute_command("dump", "dumped").value
            reply = pinkv.execute_command("restore", "dumped", "0", payload, "replace")
            assert reply.value == "OK"
            comparison.check_content("dumped")


def test_every_command_and_subcommand_is_compared(shared_cluster):
    with closing(WireConnection(shared_cluster.get_seeds()[0], 3)) as connection:
        names = set(connection.execute_command("command", "list").flatten())
    generator = CommandGenerator(1, 8)
    generated = [generator.generate_request() for _ in range(3 * REQUESTS_PER_PHASE)]
    requests = [*generated, *EXACT_REQUESTS, *DESCRIPTIVE_REQUESTS, ["restore"], *PUSH_REQUESTS]
    compared = {"|".join(request[:count]).lower() for request in requests for count in (1, 2)}
    # Valkey lacks these.
    uncompared = {name.partition("|")[0] for name in names - compared}
    assert uncompared == {"pinkv", "nodeauth", "nodesubscribe"}


def test_command_table_matches_valkey_and_the_generator(shared_cluster, valkey_address):
    def describe_commands(address):
        """Maps each name to its arity, flags, key positions and ACL categories."""
        with closing(WireConnection(address, 3)) as connection:
            rows = connection.execute_command("command").value
        rows += [
            row
            for parent in rows
            if parent.value[0].value[0] == "x"
            for row in parent.value[9].value
        ]
        return {row.value[0].value: [field.flatten() for field in row.value[1:7]] for row in rows}

    actual = describe_commands(shared_cluster.get_seeds()[0])
    expected = describe_commands(valkey_address)
    data_commands = {
        name
        for name, (_, flags, first_key, _, _, categories) in actual.items()
        if (first_key != ["0"] or "movablekeys" in flags)
        and not {"@transaction", "@scripting", "@pubsub"} & set(categories)
    }
    # ReplyComparison follows each DUMP with a RESTORE.
    parent_names = {name.partition("|")[0] for name in data_commands}
    assert parent_names == list_generated_commands() | {"restore"}
    for name in data_commands:
        assert actual[name] == expected[name], name
