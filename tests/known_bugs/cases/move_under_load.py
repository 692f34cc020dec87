"""Bug 140. Promises B4, B5, B6, B10, B11 and B12.

Trigger: a rate-limited sync or migration, or a paused replica, under constant overwrites.
Expected: the move finishes within --timeout, leased files exist, and the files that only leases
keep stay under --cap-mib. pinkv-bench checks every reply. The control runs 10 writes/s.
"""

import time
from collections import defaultdict

from retention_monitor import CopyMonitor, read_paused_snapshots

from multi_host_cluster import (
    MIB,
    MultiHostCluster,
    WriteProbe,
    find_hash_tag,
    log_message,
    measure_directory_bytes,
    run_script,
)


def add_arguments(parser):
    parser.add_argument("--move", choices=["sync", "migration", "stall"], default="sync")
    parser.add_argument("--shards", type=int, default=1)
    parser.add_argument("--workload", default="set")
    parser.add_argument("--keys", type=int, default=100_000)
    parser.add_argument("--members", type=int, default=100_000)
    parser.add_argument("--value-size", default="1000")
    parser.add_argument("--rate", type=int, default=2000)
    parser.add_argument("--transfer-rate", default="4MB")
    parser.add_argument("--cap-mib", type=int, default=8)
    parser.add_argument("--segment-size", default="1MiB")
    parser.add_argument("--timeout", type=int, default=150)


def check_promise(arguments):
    flags = {
        "--lease-cap": f"{arguments.cap_mib}MiB",
        "--segment-size": arguments.segment_size,
        "--checkpoint-interval": "3s",
        "--max-transfer-rate": arguments.transfer_rate,
        "--min-transfer-rate": arguments.transfer_rate,
        "--memory": "400MiB",
    }
    is_migration = arguments.move == "migration"
    with MultiHostCluster(3, 2 if is_migration else arguments.shards, flags) as cluster:
        slots = "0-67" if arguments.shards == 1 else "0-16383"
        load_flags = [
            "--workload",
            arguments.workload,
            "--keys",
            arguments.keys,
            "--members",
            arguments.members,
            "--value-size",
            arguments.value_size,
            "--slots",
            slots,
            "--zipf",
            0,
            "--connections",
            4,
            "--model-file",
            cluster.directory / "model",
        ]
        cluster.run_load("preload", *load_flags, "--duration", "0s", "--skip-read-back")
        load = cluster.start_load(
            "load",
            *load_flags,
            "--duration",
            f"{arguments.timeout + 30}s",
            "--rate",
            10 if arguments.control else arguments.rate,
        )
        time.sleep(6)
        probe = WriteProbe(cluster, find_hash_tag(0, 67) + "counter")
        start_time, paused_node = time.monotonic(), None
        if is_migration:
            cluster.run_admin_command("migrate", "--slots", slots, "--to-shard", 1)
        elif arguments.move == "sync":
            cluster.run_admin_command("replace-node", "n3", cluster.add_node())
        else:
            cluster.pause_node(paused_node := "n3")
        monitors, violations = defaultdict(CopyMonitor), []
        max_retained_bytes, is_finished = 0, False
        while not is_finished and time.monotonic() - start_time < arguments.timeout:
            time.sleep(3)
            if paused_node and time.monotonic() - start_time > 30:
                cluster.resume_node(paused_node)
                paused_node = None
            for name in set(cluster.seeds) - {paused_node}:
                try:
                    snapshots = read_paused_snapshots(
                        cluster.processes[name].pid, cluster.directory / name
                    )
                except AssertionError as error:
                    violations.append(str(error)[:200])
                    continue
                max_retained_bytes = max(
                    max_retained_bytes,
                    sum(
                        monitors[path].count_retained_bytes(item)
                        for path, item in snapshots.items()
                    ),
                )
            status = cluster.get_status()
            operations = [
                (
                    item["type"],
                    item["state"],
                    item["attempt"],
                    item["bytes_done"] // MIB,
                    item["bytes_total"] // MIB,
                    item["detail"][:100],
                )
                for item in status["operations"]
                if item["type"] != "replace-node"
            ]
            is_finished = status["healthy"] and all(
                item["state"] not in ("running", "queued") for item in status["operations"]
            )
            log_message(
                operations,
                [
                    measure_directory_bytes(cluster.directory / name) // MIB
                    for name in cluster.seeds
                ],
            )
        elapsed_seconds = time.monotonic() - start_time
        probe_summary = probe.stop_probe()
        load.send_signal(2)
        load.wait(120)
        log_message(cluster.read_log("load")[-1200:])
        if is_finished and (result := cluster.run_admin_command("verify", check=False)).returncode:
            violations.append(result.stdout + result.stderr)
        violations += probe.violations
        revoked_count = sum(node["leases_revoked"] for node in status["nodes"])
        return (
            not is_finished or max_retained_bytes > arguments.cap_mib * MIB or bool(violations),
            f"finished={is_finished} after {elapsed_seconds:.0f} s, {revoked_count} revocations, "
            f"retained at most {max_retained_bytes / MIB:.1f} of {arguments.cap_mib} MiB, "
            f"{operations[:2]}, load exit code {load.returncode}, {violations[:2]}; "
            f"{probe_summary}",
        )


if __name__ == "__main__":
    run_script(check_promise, add_arguments)
