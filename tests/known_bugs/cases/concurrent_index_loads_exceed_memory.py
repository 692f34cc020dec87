"""Promise: `memory` bounds the whole process.

Trigger: a node with `memory` of 256 MiB has 12 copies, whose indexes take 60% of that. It is
replaced by an equal, empty node (`--trigger replace`), or restarted (`--trigger restart`). No
client is connected meanwhile. Expected: the new process stays within `memory`. Actual: all copies
load their key indexes at the same time, each with its own temporary buffers, and the peak resident
size is up to twice `memory`. The control moves the same copies by `drain-node`, two at a time.
"""

import signal

from multi_host_cluster import MIB, MultiHostCluster, run_script, wait_until
from process_support import (
    read_peak_mib,
    read_resident_mib,
)

# A container's limit is at least `memory` / 0.85, so a larger peak causes an OOM kill there.
TOLERATED_RATIO = 1 / 0.85


def add_arguments(parser):
    parser.add_argument("--trigger", choices=["replace", "restart"], default="replace")
    parser.add_argument("--memory-mib", type=int, default=256)
    parser.add_argument("--shard-count", type=int, default=12)
    parser.add_argument("--key-count", type=int, default=4_000_000)


def check_promise(arguments):
    node_flags = {
        "--memory": f"{arguments.memory_mib}MiB",
        "--segment-size": "8MiB",
        "--checkpoint-interval": "5s",
    }
    with MultiHostCluster(shard_count=arguments.shard_count, node_flags=node_flags) as cluster:
        cluster.run_load(
            "load",
            *("--workload", "set", "--keys", arguments.key_count, "--value-size", 12),
            *("--connections", 4, "--pipeline", 512, "--duration", "0s", "--skip-read-back"),
        )
        # It makes every copy take a checkpoint.
        cluster.run_admin_command("verify", check=False)
        cluster.wait_until_healthy()
        index_bytes = sum(
            copy["index_memory_bytes"]
            for shard in cluster.get_status()["shards"]
            for copy in shard["copies"]
            if copy["node"] == "n3"
        )
        if arguments.control:
            node, action = cluster.add_node(), "drain-node"
            cluster.run_admin_command("drain-node", "n3", "--wait")
        elif arguments.trigger == "replace":
            node, action = cluster.add_node(), "replace-node"
            cluster.run_admin_command("replace-node", "n3", node, "--wait")
        else:
            node, action = "n3", "a restart"
            cluster.kill_node(node, signal.SIGTERM)
            cluster.start_node(node)
            wait_until(
                lambda: cluster.read_log(node).count("opened copy") >= 2 * arguments.shard_count,
                f"{node} has opened its copies",
            )
        cluster.wait_until_healthy()
        peak_mib, resident_mib = read_peak_mib(cluster, node), read_resident_mib(cluster, node)
        return peak_mib > TOLERATED_RATIO * arguments.memory_mib, (
            f"after {action}, {node} had a peak of {peak_mib} MiB and now has {resident_mib} MiB; "
            f"memory={arguments.memory_mib} MiB, indexes={index_bytes // MIB} MiB"
        )


run_script(check_promise, add_arguments)
