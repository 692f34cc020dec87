"""Promises G10 and G14: with one wrong clock, a TTL command waits for one more round trip.

Trigger: a replica's wall clock is 2 s ahead, and that replica pauses. Expected: SET NX PX 1500
returns at once. Actual: it takes 2 s, and a second client gets the lock immediately afterwards.
In the control, the paused replica's clock is right.
"""

import time

from multi_host_cluster import MultiHostCluster, run_script
from shifted_clocks import create_clock_environment, set_clock_offset

TTL_MILLISECONDS = 1500


def prepare_node(cluster, name):
    return create_clock_environment(cluster, name, 0)


def check_promise(arguments):
    flags = {"--segment-size": "4MiB"}
    with MultiHostCluster(node_flags=flags, prepare_node=prepare_node) as cluster:
        connection = cluster.connect_to_primary(0, 15)
        replica = cluster.get_copies(0, "replica")[0]["node"]
        set_clock_offset(cluster, replica, 0 if arguments.control else 2)
        time.sleep(3)
        cluster.pause_node(replica)
        start_time = time.monotonic()
        first_reply = connection.execute_command("SET", "lock", "A", "NX", "PX", TTL_MILLISECONDS)
        delay_milliseconds = (time.monotonic() - start_time) * 1000
        second_reply = connection.execute_command("SET", "lock", "B", "NX", "PX", TTL_MILLISECONDS)
        return delay_milliseconds > TTL_MILLISECONDS and first_reply == second_reply == "OK", (
            f"SET NX returned {first_reply} after {delay_milliseconds:.0f} ms, then {second_reply}"
        )


run_script(check_promise)
