"""Promise G12: when most clocks return from a jump, new TTLs work at once.

Trigger: all nodes start with clocks that are 90 days ahead, and then both replicas' clocks return.
Expected: SET EXAT with a deadline in an hour stores its key, or gets TRYAGAIN. Actual: until the
primary's next poll it answers OK and stores nothing. The control waits for that poll.
"""

import time

from multi_host_cluster import MultiHostCluster, run_script
from shifted_clocks import create_clock_environment, set_clock_offset

JUMP_SECONDS = 90 * 86400


def prepare_node(cluster, name):
    return create_clock_environment(cluster, name, JUMP_SECONDS)


def check_promise(arguments):
    flags = {"--segment-size": "4MiB"}
    with MultiHostCluster(node_flags=flags, prepare_node=prepare_node) as cluster:
        connection = cluster.connect_to_primary(0)
        for replica in cluster.get_copies(0, "replica"):
            set_clock_offset(cluster, replica["node"], 0)
        if arguments.control:
            time.sleep(1)
        replies = connection.execute_pipeline(
            [("SET", "cart", "1", "EXAT", int(time.time()) + 3600), ("EXISTS", "cart")]
        )
        is_lost = not isinstance(replies[0], Exception) and replies[1] == 0
        return is_lost, f"SET and EXISTS returned {replies}"


run_script(check_promise)
