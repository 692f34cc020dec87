"""Promises: RESTORE works at any size in bounded memory, and `memory` bounds the whole process.

Trigger: one RESTORE of Valkey's own 1.6 MB DUMP of a list of 60 million zeros, on nodes of 64 MiB.
Expected: it succeeds or fails within `memory`. Actual: it runs for over a minute, takes the nodes
above their `memory`, and gets other clients' writes refused. The control has a million elements.
"""

from commands_support import start_valkey
from harness import Connection
from multi_host_cluster import MultiHostCluster, WriteProbe, mount_disks, run_script
from process_support import (
    read_peak_mib,
)

MEMORY_MIB = 64
FILL_SCRIPT = (
    "local zeros = {} for index = 1, 5000 do zeros[index] = 0 end "
    "for _ = 1, ARGV[1] / 5000 do redis.call('RPUSH', 'list', unpack(zeros)) end"
)


def check_promise(arguments):
    flags = {"--segment-size": "4MiB", "--memory": f"{MEMORY_MIB}MiB"}
    disks = mount_disks({f"n{index}": 1300 for index in (1, 2, 3)})
    with MultiHostCluster(node_flags=flags, prepare_node=disks) as cluster:
        with start_valkey() as address, Connection(address, 120) as source:
            source.execute_command(
                "EVAL", FILL_SCRIPT, 0, 10**6 if arguments.control else 6 * 10**7
            )
            payload = source.execute_command("DUMP", "list")
        probe = WriteProbe(cluster, "counter")
        connection = cluster.connect_to_primary(0, timeout=400)
        [reply] = connection.execute_pipeline([("RESTORE", "list", 0, payload)])
        peaks = [read_peak_mib(cluster, name) for name in cluster.seeds]
        return max(peaks) > MEMORY_MIB, (
            f"RESTORE of {len(payload)} bytes replied {reply!r}; peak resident sizes {peaks} MiB; "
            f"{probe.stop_probe()}"
        )


run_script(check_promise)
