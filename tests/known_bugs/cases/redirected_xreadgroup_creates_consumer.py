"""Promise: a write that is answered MOVED never executes.

Trigger: a new consumer waits in XREADGROUP BLOCK, and the shard's primary hands over.
Expected: the command gets MOVED and leaves no trace.
Actual: it gets MOVED, and the new primary has the consumer.
In the control a replica redirects the command before it waits.
"""

import time

from harness.resp import Connection, ReplyError
from multi_host_cluster import MultiHostCluster, run_script
from verdict import INCONCLUSIVE


def check_promise(arguments):
    with MultiHostCluster() as cluster:
        connection = cluster.connect_to_primary(0)
        connection.execute_command("XGROUP", "CREATE", "stream", "group", "$", "MKSTREAM")
        if arguments.control:
            connection = Connection(cluster.get_copies(0, "replica")[0]["address"])
        connection.send_command(
            "XREADGROUP", "GROUP", "group", "worker", "BLOCK", 0, "STREAMS", "stream", ">"
        )
        time.sleep(0.5)
        cluster.run_admin_command("failover", "--shard", 0)
        reply = connection.read_reply()
        if not (isinstance(reply, ReplyError) and reply.code == "MOVED"):
            return INCONCLUSIVE, f"XREADGROUP got {reply!r}"
        cluster.wait_until_healthy()
        consumers = cluster.connect_to_primary(0).execute_command(
            "XINFO", "CONSUMERS", "stream", "group"
        )
        return bool(consumers), f"XREADGROUP got {reply}; consumers: {consumers}"


run_script(check_promise)
