"""A lasting shortage of descriptors marks intact voters as damaged, and the shard never returns.

Promises: B1, G2, G14, D11 and M5 (a lack of descriptors means `connections_refused`).
Trigger: each node has a limit of 1,024 descriptors and about 150 data files. A client pool keeps
930 idle connections to every seed port for 100 s, and then closes them. No disk or process fails.
Expected: no copy is marked as damaged, and the shard serves again once the connections are closed.
Actual: the copies fail together, retry with the same delays, and reach their 15th failure together.
Each sees no superseded voter yet, so each renames itself to *.damaged and starts empty.
If the primary's copy stays open, only the two replicas are discarded, and the shard recovers.
Control: the same connections for 15 s.
"""

import resource
import socket
import time

from harness.resp import ClusterClient, ReplyError
from migration_support import Cluster, run_script, wait_until
from verdict import IS_CONTROL

CONNECTIONS_PER_NODE = 930
SHORTAGE_SECONDS = 15 if IS_CONTROL else 100
RECOVERY_TIMEOUT = 45


class LimitedCluster(Cluster):
    def _start_process(self, name, command, environment=None):
        prefix = [] if name == "etcd" else ["prlimit", "--nofile=1024:1024"]
        super()._start_process(name, [*prefix, *command], environment)


def read_key(cluster, key):
    try:
        with ClusterClient(cluster.get_seeds(), 10) as client:
            return client.execute_command("GET", key)
    except (OSError, ReplyError) as error:
        return repr(error)


def check_promise():
    hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
    with LimitedCluster(3, 1, {"segment-size": "1MiB"}) as cluster:
        cluster.load_commands(("SET", f"key{index}", "x" * 8000) for index in range(20000))
        cluster.load_commands([("SET", "cart", "items")])
        cluster.wait_until_healthy()
        time.sleep(3)
        writer = cluster.connect_to_primary(0)
        idle_sockets = [
            socket.create_connection((cluster.get_host(name), cluster.port))
            for _ in range(CONNECTIONS_PER_NODE)
            for name in cluster.node_names
        ]
        deadline = time.monotonic() + SHORTAGE_SECONDS
        try:
            while time.monotonic() < deadline:
                writer.execute_command("SET", "key0", "x" * 3_000_000)  # Needs a new log segment.
        except (OSError, ReplyError):
            time.sleep(max(0, deadline - time.monotonic()))
        damaged_nodes = sorted(path.parent.name for path in cluster.directory.glob("n*/*.damaged"))
        for idle_socket in idle_sockets:
            idle_socket.close()
        try:
            wait_until(lambda: read_key(cluster, "cart") == b"items", "GET", RECOVERY_TIMEOUT)
        except TimeoutError:
            print(cluster.run_admin_command("status", check=False).stdout)
        reply = read_key(cluster, "cart")
        return bool(damaged_nodes) or reply != b"items", (
            f"intact copies marked as damaged on {damaged_nodes}; after the connections were "
            f"closed, "
            f"GET cart returns {reply!r}"
        )


run_script(check_promise)
