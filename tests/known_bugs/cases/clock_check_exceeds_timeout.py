"""Promise C9: a request waits 8 s before it gets TRYAGAIN.

Trigger: both replicas pause, and SET EX reaches the primary 0.1 s later. Expected: TRYAGAIN after
8 s. Actual: after 30 s. The control pauses one replica.
"""

import time

from harness.resp import ReplyError
from multi_host_cluster import MultiHostCluster, run_script

MAX_DELAY_SECONDS = 20


def check_promise(arguments):
    with MultiHostCluster(node_flags={"--segment-size": "4MiB"}) as cluster:
        connection = cluster.connect_to_primary(0, 45)
        for replica in cluster.get_copies(0, "replica")[: 1 if arguments.control else 2]:
            cluster.pause_node(replica["node"])
        time.sleep(0.1)
        start_time = time.monotonic()
        [reply] = connection.execute_pipeline([("SET", "key", 1, "EX", 9)])
        delay_seconds = time.monotonic() - start_time
        is_refused = isinstance(reply, ReplyError) and reply.code == "TRYAGAIN"
        return is_refused and delay_seconds > MAX_DELAY_SECONDS, (
            f"SET EX returned {reply!r} after {delay_seconds:.1f} s"
        )


run_script(check_promise)
