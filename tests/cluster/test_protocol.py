"""Handshakes, topology replies and malformed input on every kind of port."""

import random
import socket
from contextlib import closing, suppress

import pytest

from harness import Connection, ReplyError, compute_slot, encode_request
from reply_comparison import WireConnection

MALFORMED_REQUESTS = [
    b"*abc\r\n",
    b"*99999999999\r\n",
    b"*1\r\n:1\r\n",
    b"*1\r\n$-5\r\n",
    b"*1\r\n$99999999999\r\n",
    b"*1\r\n$4\r\nPINGxx",
    b'ECHO "unbalanced\r\n',
]
HANDSHAKE_REQUESTS = [
    "client setinfo lib-name example",
    "client setinfo lib-ver 1.0",
    "client setinfo unknown value",
    "client getname",
    "client setname example",
    "client getname",
    "client id",
    "client info",
    "hello 4",
    "select 0",
    "ping",
    "readonly",
    "info",
    "command count",
    "command getkeys set key value",
    "command info unknown",
    "cluster info",
    "cluster nodes",
    "cluster myid",
]


@pytest.fixture
def addresses(shared_cluster):
    """Every seed port and every client port."""
    shared_cluster.wait_until_healthy()
    copies = [copy for shard in shared_cluster.get_status()["shards"] for copy in shard["copies"]]
    return shared_cluster.get_seeds() + [copy["address"] for copy in copies]


def connect_to_owner(cluster, key):
    return Connection(cluster.get_primary(cluster.find_shard(compute_slot(key)))["address"])


@pytest.mark.parametrize("request_bytes", MALFORMED_REQUESTS)
def test_malformed_request_closes_only_its_connection(addresses, request_bytes):
    for address in addresses:
        with Connection(address) as other_connection, Connection(address) as connection:
            connection.socket.sendall(b"PING\r\n" + request_bytes)
            assert connection.read_reply() == "PONG"
            assert str(connection.read_reply()).startswith("ERR Protocol error")
            with pytest.raises(ConnectionError):
                connection.read_reply()
            assert other_connection.execute_command("PING") == "PONG"


def test_truncated_and_random_input_changes_no_data(shared_cluster):
    generator = random.Random(1)
    request = encode_request("SET", "truncated", "value")
    inputs = [request[:length] for length in range(1, len(request))]
    inputs += [generator.randbytes(generator.randrange(1, 2000)) for _ in range(30)]
    for data in inputs:
        with connect_to_owner(shared_cluster, "truncated") as connection:
            connection.socket.sendall(data)
            with suppress(OSError):
                connection.socket.shutdown(socket.SHUT_WR)
            with suppress(ConnectionError):
                while True:
                    assert isinstance(connection.read_reply(), ReplyError)
    assert shared_cluster.create_client().execute_command("EXISTS", "truncated") == 0


def test_pipeline_with_a_transaction_is_answered_in_order(shared_cluster):
    increment = ("INCR", "pipelined")
    commands = [*[increment] * 1000, ("MULTI",), increment, increment, ("EXEC",), ("PING",)]
    with connect_to_owner(shared_cluster, "pipelined") as connection:
        replies = connection.execute_pipeline(commands)
    assert replies == [*range(1, 1001), "OK", "QUEUED", "QUEUED", [1001, 1002], "PONG"]


def test_every_port_lists_the_same_reachable_copies(shared_cluster, addresses):
    ids = {}
    for address in addresses:
        with Connection(address) as connection:
            ids[address] = connection.execute_command("CLUSTER", "MYID")
    assert len(set(ids.values())) == len(addresses)
    expected = {key: value for key, value in ids.items() if key not in shared_cluster.get_seeds()}

    for address in addresses:
        with Connection(address) as connection:
            connection.execute_command("HELLO", 3)
            assert b"cluster_enabled:1" in connection.execute_command("INFO")
            assert b"cluster_state:ok" in connection.execute_command("CLUSTER", "INFO")
            command_count = connection.execute_command("COMMAND", "COUNT")
            assert len(connection.execute_command("COMMAND")) == command_count
            assert expected == {
                f"{host.decode()}:{port}": node_id
                for slot_range in connection.execute_command("CLUSTER", "SLOTS")
                for host, port, node_id, _ in slot_range[2:]
            }
            assert expected == {
                f"{node[b'ip'].decode()}:{node[b'port']}": node[b"id"]
                for shard in connection.execute_command("CLUSTER", "SHARDS")
                for node in shard[b"nodes"]
            }
            lines = connection.execute_command("CLUSTER", "NODES").splitlines()
            assert sum(b"myself" in line for line in lines) == 1
            assert expected == {
                fields[1].partition(b"@")[0].decode(): fields[0]
                for fields in map(bytes.split, lines)
            }


def convert_to_dictionary(reply):
    names = (name.value for name in reply.value[::2])
    return dict(zip(names, reply.value[1::2], strict=True))


def list_field_types(reply):
    fields = convert_to_dictionary(reply)
    return reply.wire_type, [(name, value.wire_type) for name, value in fields.items()]


def collect_reply_shapes(address, protocol):
    """Returns the field names and wire types of the replies that clients parse on connecting."""
    with closing(WireConnection(address, protocol)) as connection:
        execute = connection.execute_command
        shapes = {text: execute(*text.split()).get_shape() for text in HANDSHAKE_REQUESTS}
        shard = execute("cluster", "shards").value[0]
        slot_range = execute("cluster", "slots").value[0]
        command = execute("command", "info", "get").value[0]
        return shapes | {
            "hello fields": list_field_types(execute("hello")),
            "shard": list_field_types(shard),
            "shard node": list_field_types(convert_to_dictionary(shard)["nodes"].value[0]),
            "slot range": [element.get_shape() for element in slot_range.value[:3]],
            "command": [element.wire_type for element in command.value],
        }


@pytest.mark.conda
@pytest.mark.parametrize("protocol", [None, 2, 3])
def test_handshake_and_topology_have_the_shapes_of_valkey(addresses, valkey_address, protocol):
    expected = collect_reply_shapes(valkey_address, protocol)
    for address in addresses:
        assert collect_reply_shapes(address, protocol) == expected


def test_cross_slot_request_that_arrives_alone_is_answered(shared_cluster):
    connection = shared_cluster.connect_to_primary("{first}key")
    with pytest.raises(ReplyError, match="CROSSSLOT"):
        connection.execute_command("MGET", "{first}key", "{second}key")
