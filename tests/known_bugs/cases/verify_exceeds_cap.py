"""Promise B5: disk use for readers of a checkpoint stays under the cap.

Trigger: `pinkv verify` reads a checkpoint while overwrites make its files obsolete.
Expected: obsolete files that outlive a further checkpoint stay under `lease-cap` (8 MiB).
Actual (if the script exits 1): they exceed it, and no lease is listed. The control omits `verify`.
"""

import time
from collections import defaultdict

from retention_monitor import CopyMonitor, read_paused_snapshots

from multi_host_cluster import MIB, MultiHostCluster, log_message, run_script

CAP_MIB = 8


def check_promise(arguments):
    flags = {
        "--lease-cap": f"{CAP_MIB}MiB",
        "--segment-size": "1MiB",
        "--checkpoint-interval": "1s",
    }
    with MultiHostCluster(3, 1, flags) as cluster:
        load_flags = [
            "--workload",
            "set",
            "--keys",
            1_000_000,
            "--value-size",
            100,
            "--slots",
            "0-67",
            "--zipf",
            0,
            "--connections",
            8,
            "--pipeline",
            256,
            "--model-file",
            cluster.directory / "model",
        ]
        cluster.run_load("preload", *load_flags, "--duration", "10s", "--skip-read-back")
        cluster.start_load("load", *load_flags, "--duration", "60s")
        name = cluster.get_primary(0)["node"]
        monitors, max_bytes, verification = defaultdict(CopyMonitor), 0, None
        deadline = time.monotonic() + 40
        while time.monotonic() < deadline:
            if not arguments.control and (verification is None or verification.poll() is not None):
                verification = cluster.start_admin_command("verify", "verify")
            time.sleep(0.5)
            snapshots = read_paused_snapshots(cluster.processes[name].pid, cluster.directory / name)
            retained_bytes = sum(
                monitors[path].count_retained_bytes(snapshot)
                for path, snapshot in snapshots.items()
            )
            log_message(retained_bytes // MIB)
            max_bytes = max(max_bytes, retained_bytes)
        return max_bytes > CAP_MIB * MIB, f"retained at most {max_bytes / MIB:.1f} of {CAP_MIB} MiB"


run_script(check_promise)
