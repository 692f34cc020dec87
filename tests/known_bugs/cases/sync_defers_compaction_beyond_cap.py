"""Promises B5 and B11 (disk use for leases stays under the cap, and must not fill the disk) and L8.
Requires root for tmpfs.

Setup: 100 MB of live values under overwrites, `lease-cap` 8 MiB, and equal disks on which that
load runs indefinitely.
Trigger: a slow full sync (`replace-node` to a node with a low `max-transfer-rate`).
Expected: the source uses at most the cap (plus 12 MiB of tolerance) more than the other copies, or
the sync is aborted. Actual: compaction skips leased files, so their garbage stays on disk without
being charged. The source becomes `disk-full` and is demoted while its lease reports 0 bytes.
The control runs the same load without the sync.
"""

import time

from multi_host_cluster import (
    MIB,
    MultiHostCluster,
    WriteProbe,
    describe_operations,
    log_message,
    measure_directory_bytes,
    mount_disks,
    run_script,
)

CAP_MIB = 8
TOLERANCE_MIB = 12
NODE_NAMES = ["n1", "n2", "n3"]


def add_arguments(parser):
    parser.add_argument("--disk-mib", type=int, default=220)
    parser.add_argument("--duration", type=int, default=70)
    parser.add_argument("--dead-node", action="store_true", help="kill the replaced node first")


def check_promise(arguments):
    flags = {
        "--lease-cap": f"{CAP_MIB}MiB",
        "--segment-size": "1MiB",
        "--memory": "300MiB",
        "--checkpoint-interval": "3s",
    }
    disks = mount_disks(dict.fromkeys(NODE_NAMES, arguments.disk_mib))
    with MultiHostCluster(3, 1, flags, prepare_node=disks) as cluster:
        load_flags = [
            "--workload",
            "set",
            "--keys",
            25_000,
            "--value-size",
            4000,
            "--slots",
            "0-67",
            "--zipf",
            0,
            "--connections",
            4,
            "--model-file",
            cluster.directory / "model",
        ]
        cluster.run_load("preload", *load_flags, "--duration", "0s", "--skip-read-back")
        cluster.start_load(
            "load", *load_flags, "--duration", f"{arguments.duration + 20}s", "--rate", 700
        )
        probe = WriteProbe(cluster, "counter")
        replaced_node = cluster.get_copies(0, "replica")[0]["node"]
        if arguments.dead_node:
            cluster.kill_node(replaced_node)
        if not arguments.control:
            new_node = cluster.add_node({"--max-transfer-rate": "200KB"})
            cluster.run_admin_command("replace-node", replaced_node, new_node)
        names = list(filter(cluster.is_running, NODE_NAMES))
        deadline = time.monotonic() + arguments.duration
        max_excess_mib, full_nodes = 0, {}
        while time.monotonic() < deadline:
            time.sleep(2)
            status = cluster.get_status()
            sizes = [measure_directory_bytes(cluster.directory / name) // MIB for name in names]
            max_excess_mib = max(max_excess_mib, max(sizes) - sorted(sizes)[-2])
            nodes = [node for node in status["nodes"] if node["name"] in names]
            full_nodes |= {node["name"]: node["lease_bytes"] for node in nodes if node["disk_full"]}
            log_message(
                sizes,
                [(node["lease_bytes"], node["leases_revoked"]) for node in nodes],
                full_nodes,
                describe_operations(status),
            )
        log_message(cluster.run_admin_command("status", check=False).stdout)
        return max_excess_mib > CAP_MIB + TOLERANCE_MIB or bool(full_nodes), (
            f"one copy used {max_excess_mib} MiB more than the next (cap {CAP_MIB} MiB); disk-full "
            f"nodes and their lease bytes: {full_nodes}; {describe_operations(status)}; "
            f"{probe.stop_probe()}"
        )


run_script(check_promise, add_arguments)
