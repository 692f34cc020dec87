"""Promise: `export --finish` has every acknowledged write, and depends on no clock.

Trigger: the clock of the export's machine is an hour behind or ahead, or with --nodes, the nodes'
clocks jump an hour ahead and are corrected. The last write follows an upload.
Expected: the finish succeeds, and the target has that write. The control shifts no clock.
"""

import time
from contextlib import suppress

from harness.resp import Connection, ReplyError
from multi_host_cluster import PINKV, MultiHostCluster, run_script, wait_until
from shifted_clocks import create_clock_environment, set_clock_offset

OFFSET_SECONDS = 3600


def add_arguments(parser):
    parser.add_argument("--nodes", action="store_true", help="shift the nodes' clocks instead")


def call_server(address, *command):
    with suppress(OSError), Connection(address) as connection:
        return connection.execute_command(*command)


def shift_node_clocks(cluster, offset_seconds):
    def has_shard_time_followed():
        with (
            suppress(OSError, ReplyError, IndexError),
            cluster.connect_to_primary(0, 15) as primary,
        ):
            return abs(int(primary.execute_command("TIME")[0]) - time.time() - offset_seconds) < 5

    for name in cluster.seeds:
        set_clock_offset(cluster, name, offset_seconds)
    wait_until(has_shard_time_followed, f"the shard's time is off by {offset_seconds} s", 100, 1)


def finish_export(cluster, index, offset_seconds, shifts_nodes):
    """Returns the evidence of a failure, or None."""
    client, archive = cluster.create_client(), cluster.directory / "archive"
    name, port = f"export{index}", cluster.ports[30 + index]
    address = f"127.0.0.1:{port}"
    server_flags = ("--bind", "127.0.0.1", "--port", port, "--save", "")
    cluster.start_process(f"target{index}", ["valkey-server", *server_flags])
    wait_until(lambda: call_server(address, "PING"), "the target answers")
    target = ("--to", f"redis://{address}")
    command = [PINKV, "export", "--url", f"file://{archive}", *target, "--follow"]
    environment = create_clock_environment(cluster, name, offset_seconds)
    cluster.start_process(name, [*command, "--scratch-dir", cluster.directory], environment)
    wait_until(lambda: "loaded 16384 slots" in cluster.read_log(name), "the export follows")
    if shifts_nodes:
        shift_node_clocks(cluster, OFFSET_SECONDS)
        client.execute_command("SET", "during the jump", 1)
        wait_until(lambda: call_server(address, "EXISTS", "during the jump"), "it is exported")
        shift_node_clocks(cluster, 0)
    time.sleep(3)
    paths = set(archive.rglob("*"))
    wait_until(lambda: set(archive.rglob("*")) - paths, "an upload", 30, 0.001)
    client.execute_command("SET", name, "paid")
    result = cluster.run_pinkv("export", *target, "--finish", "--timeout", 60, check=False)
    value = call_server(address, "GET", name)
    if result.returncode == 0 and value == b"paid":
        return None
    return f"offset_seconds={offset_seconds}: the target has {value}; {result.stderr!r}"


def check_promise(arguments):
    def prepare_node(cluster, name):
        return create_clock_environment(cluster, name, 0)

    shifts_nodes = arguments.nodes and not arguments.control
    offsets = [0] if arguments.nodes or arguments.control else [-OFFSET_SECONDS, OFFSET_SECONDS]
    node_flags = {"--segment-size": "4MiB"}
    with MultiHostCluster(node_flags=node_flags, prepare_node=prepare_node) as cluster:
        url = f"file://{cluster.directory}/archive"
        cluster.run_admin_command("archive", "start", "--url", url, "--wait")
        for index, offset_seconds in enumerate(offsets):
            if evidence := finish_export(cluster, index, offset_seconds, shifts_nodes):
                return True, evidence
        return False, "each finish had the last write"


run_script(check_promise, add_arguments)
