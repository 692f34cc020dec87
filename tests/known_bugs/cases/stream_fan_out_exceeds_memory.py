"""Promise: `memory` bounds the process, and replies count as client memory.

Trigger: 1,500 clients wait in XREAD on one stream, on a node with 1 GiB. One entry of 1 MiB is
added.
Expected: each reader gets the entry or an error, and the node keeps its memory bound and its role.
Actual: all readers run in one turn of the event loop. Each copies the entry before the memory
check, and a refused one keeps that buffer, uncharged, until the XADD commits. The process exceeds
its memory, and stalls until the shard fails over.
The control adds an entry of 16 KiB.
"""

import time
from contextlib import suppress

from harness.resp import Connection
from multi_host_cluster import MIB, MultiHostCluster, WriteProbe, run_script
from process_support import raise_open_file_limit, read_peak_mib

MEMORY_MIB = 1024
READER_COUNT = 1500


def check_promise(arguments):
    raise_open_file_limit()
    with MultiHostCluster(node_flags={"--memory": f"{MEMORY_MIB}MiB"}) as cluster:
        primary, first_epoch = cluster.get_primary(0), cluster.get_shard(0)["epoch"]
        readers = [Connection(primary["address"]) for _ in range(READER_COUNT)]
        for reader in readers:
            reader.send_command("XREAD", "BLOCK", 0, "STREAMS", "stream", 0)
        time.sleep(1)
        probe, value = (
            WriteProbe(cluster, "unrelated"),
            b"x" * (MIB // 64 if arguments.control else MIB),
        )
        with suppress(OSError):
            Connection(primary["address"]).execute_pipeline([("XADD", "stream", "*", "f", value)])
        served_count = 0
        for reader in readers:
            with suppress(ConnectionError):
                served_count += isinstance(reader.read_reply(), list)
        probe_summary = probe.stop_probe()
        peak_mib = read_peak_mib(cluster, primary["node"])
        failover_count = cluster.get_shard(0)["epoch"] - first_epoch
        return peak_mib > MEMORY_MIB or failover_count > 0, (
            f"peak RSS {peak_mib} MiB with memory={MEMORY_MIB} MiB; {failover_count} new epochs; "
            f"{served_count} readers got the entry; unrelated key: {probe_summary}"
        )


run_script(check_promise)
