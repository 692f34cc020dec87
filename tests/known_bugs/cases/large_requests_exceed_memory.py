"""Promise O7: a node's resident size stays below `memory`.

Trigger: two clients each SET a value of 60 MiB at once, on nodes of 128 MiB.
Expected: each node stays below that, or the requests are refused. Actual: the minimum of the
client memory admits both. The control has values of 1 MiB.
"""

import os
from concurrent.futures import ThreadPoolExecutor

from multi_host_cluster import MIB, MultiHostCluster, run_script

MEMORY_MIB = 128


def check_promise(arguments):
    value = os.urandom((1 if arguments.control else 60) * MIB)
    with MultiHostCluster(node_flags={"--memory": f"{MEMORY_MIB}MiB"}) as cluster:

        def set_value(key):
            return cluster.connect_to_primary(0).execute_pipeline([("SET", key, value)])

        with ThreadPoolExecutor() as executor:
            replies = list(executor.map(set_value, ("a", "b")))
        peak_kib = max(int(cluster.read_process_status(n)["VmHWM"][0]) for n in cluster.seeds)
    peak_mib = peak_kib // 1024
    return peak_mib > MEMORY_MIB, f"a node peaked at {peak_mib} of {MEMORY_MIB} MiB: {replies}"


run_script(check_promise)
