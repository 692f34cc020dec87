"""Fills the value cache of a primary."""

import itertools
import time

from multi_host_cluster import MIB, MultiHostCluster, execute_commands, mount_disks
from process_support import read_resident_mib

CACHED_VALUE = b"x" * 4000


def create_cluster(memory_mib):
    """The disks are in memory, and have room for more data than `memory_mib`."""
    flags = {
        "--memory": f"{memory_mib}MiB",
        "--segment-size": "16MiB",
        "--checkpoint-interval": "5s",
    }
    disks = mount_disks(dict.fromkeys(("n1", "n2", "n3"), 4096))
    return MultiHostCluster(node_flags=flags, prepare_node=disks)


def fill_value_cache(cluster, memory_mib):
    """Writes `memory_mib` of values to shard 0, and reads them until its cache is full."""
    node_name = cluster.get_primary(0)["node"]
    keys = [f"session:{index}" for index in range(memory_mib * MIB // len(CACHED_VALUE))]
    with cluster.connect_to_primary(0) as connection:
        execute_commands(connection, (("SET", key, CACHED_VALUE) for key in keys), 2000)
        deadline = time.monotonic() + 100
        for index in itertools.cycle(range(0, len(keys), 2000)):
            connection.execute_pipeline(("STRLEN", key) for key in keys[index : index + 2000])
            if read_resident_mib(cluster, node_name) >= memory_mib * 0.97 - 40:
                return
            if time.monotonic() > deadline:
                return
