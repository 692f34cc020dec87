"""Promises: one wrong clock is tolerated, and `status` says why an operation waits.

Trigger: one node's clock is 5 s ahead, so it has handed over its primaries. The operator runs
`pinkv failover --shard ID` without --to-node.
Expected: the other replica takes over, or the command names the clock as the cause.
Actual: the command selects the node with the wrong clock, because it has the fewest primaries. The
primary never hands over to it, and the operation fails after 30 s without a cause.
The control leaves the clock correct.
"""

import time

from multi_host_cluster import MultiHostCluster, run_script, wait_until
from shifted_clocks import create_clock_environment, set_clock_offset

SHIFTED_NODE = "n3"
CLOCK_OFFSET_SECONDS = 5


def check_promise(arguments):
    with MultiHostCluster(
        shard_count=3,
        node_flags={"--segment-size": "4MiB"},
        prepare_node=lambda cluster, name: create_clock_environment(cluster, name, 0),
    ) as cluster:

        def list_primary_nodes():
            return [
                copy["node"]
                for shard in cluster.get_status()["shards"]
                for copy in shard["copies"]
                if copy["role"] == "primary"
            ]

        if not arguments.control:
            set_clock_offset(cluster, SHIFTED_NODE, CLOCK_OFFSET_SECONDS)
            wait_until(lambda: SHIFTED_NODE not in list_primary_nodes(), "the handover")
        time.sleep(3)
        cluster.wait_until_healthy()
        result = cluster.run_admin_command("failover", "--shard", 0, check=False)
        last_line = (result.stderr if result.returncode else result.stdout).splitlines()[-1]
        is_unexplained = result.returncode != 0 and "clock" not in result.stdout + result.stderr
        return is_unexplained, f"exit_code={result.returncode}: {last_line}"


run_script(check_promise)
