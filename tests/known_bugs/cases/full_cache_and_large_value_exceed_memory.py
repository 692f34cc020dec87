"""Promise: `memory` bounds the whole process; only nodes of under 1 GiB are exempt.

Trigger: nodes with 1 GiB have more data than memory, so their caches are full. One client then SETs
one value of 60 MiB. Expected: each node stays below `memory`, or the request is refused. Actual:
the client memory and the write memory are admitted on top of the caches, which leave about 35 MiB
and shrink only afterwards. The control does not fill the caches.
"""

import os
import time

from cache_support import create_cluster, fill_value_cache
from multi_host_cluster import MIB, run_script
from process_support import (
    read_peak_mib,
    read_resident_mib,
)

MEMORY_MIB = 1024


def check_promise(arguments):
    with create_cluster(MEMORY_MIB) as cluster:
        node_name = cluster.get_primary(0)["node"]
        if not arguments.control:
            fill_value_cache(cluster, MEMORY_MIB)
        initial_mib = read_resident_mib(cluster, node_name)
        with cluster.connect_to_primary(0) as connection:
            replies = connection.execute_pipeline([("SET", "report", os.urandom(60 * MIB))])
        time.sleep(2)
        peak_mib = max(read_peak_mib(cluster, name) for name in cluster.seeds)
    return peak_mib > MEMORY_MIB, (
        f"the primary had {initial_mib} MiB; a node peaked at {peak_mib} of {MEMORY_MIB} MiB: "
        f"{replies}"
    )


run_script(check_promise)
