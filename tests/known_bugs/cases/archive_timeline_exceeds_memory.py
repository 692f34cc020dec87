"""Promise: a node stays within its `memory`, and an archive does not delay writes.

Trigger: while an archive runs, 350 slots of an almost empty cluster migrate one at a time, as a
resharding script moves them. Repeating `archive start` then only advances the next retention pass,
which otherwise runs every ten minutes.
Expected: every node stays within `memory`. Actual: each pass builds restore plans whose total size
grows faster than the number of migrations, without yielding its event loop.
The control moves the same slots in one migration.
"""

import subprocess
import tempfile
import time

from multi_host_cluster import WriteProbe, find_hash_tag, log_message, run_script
from object_store_support import create_cluster, create_directory
from process_support import (
    read_peak_mib,
)

MEMORY_MIB = 96


def check_promise(arguments):
    # The size also grows with the migrations per snapshot, so a busy disk must not slow them.
    tempfile.tempdir = str(create_directory())
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=1g", "tmpfs", tempfile.tempdir], check=True)
    with create_cluster(2, {"--memory": f"{MEMORY_MIB}MiB"}) as cluster:
        start_command = ("archive", "start", "--url", f"file://{create_directory()}/archive")
        cluster.run_admin_command(*start_command, "--wait")
        slots = range(100, 100 + arguments.migrations)
        for part in [f"{slots[0]}-{slots[-1]}"] if arguments.control else slots:
            cluster.run_admin_command("migrate", "--slots", part, "--to-shard", 1, "--wait")
        log_message("the slots have migrated")
        probes = [WriteProbe(cluster, find_hash_tag(slot, slot)) for slot in (0, 16383)]
        time.sleep(3)
        cluster.run_admin_command(*start_command, "--retention", "36d")
        time.sleep(15)
        for probe in probes:
            log_message(probe.stop_probe())
        if exited := [name for name in cluster.seeds if not cluster.is_running(name)]:
            return True, f"nodes {exited} have exited"
        peaks = {name: read_peak_mib(cluster, name) for name in cluster.seeds}
        return max(peaks.values()) > MEMORY_MIB, (
            f"peak resident MiB with memory={MEMORY_MIB} MiB: {peaks}; longest write gap "
            f"{max(probe.max_gap_seconds for probe in probes):.2f} s"
        )


def add_arguments(parser):
    parser.add_argument("--migrations", type=int, default=350, help="number of migrated slots")


run_script(check_promise, add_arguments)
