"""`restore` writes a loss marker into a cluster with 0.2.0 nodes; reading that key then closes
their copies.

Promise (R9): a format is written only once every node has its level.
Trigger: a 0.3.0 backup with one loss marker is restored into a cluster in a rolling upgrade, with
one of three nodes upgraded (with --no-upgrade: none). A client reads the key once on each copy.
Expected: `restore` refuses or omits the key, and the shard's other keys stay readable.
Actual: each 0.2.0 node takes the marker for corruption and closes its copy as damaged, so the shard
cannot seal.
With --control all nodes of the target are upgraded. Needs PINKV_0_2_BUILD_DIR.
"""

import os
import signal
import sys
import time
from pathlib import Path

from backup_replaces_last_intact_value import KEY, VALUE, damage_value_on_all_copies

from harness.resp import Connection, ReplyError, compute_slot
from operator_cluster import PINKV, Cluster, run_check
from recovery_steps import count_mismatches, write_keys

OTHER_KEYS = [f"session:{index}" for index in range(100)]


def check_promise(is_control):
    with Cluster(3, 1, ["--checkpoint-interval", "1s"]) as source:
        write_keys(source, [KEY], VALUE)
        write_keys(source, OTHER_KEYS, "x" * 500)
        time.sleep(3)
        damage_value_on_all_copies(source)
        backup = source.directory / "backup"
        source.run_admin_command("backup", "--output-dir", backup, check=False)
        source.kill_processes()
        with Cluster(3, 1, executable=Path(os.environ["PINKV_0_2_BUILD_DIR"]) / "pinkv") as target:
            for name in (
                ["n1", "n2", "n3"] if is_control else [] if "--no-upgrade" in sys.argv else ["n3"]
            ):
                target.stop_process(name, signal.SIGTERM)
                target.start_node(name, PINKV)
                target.wait_until_registered(name)
                target.wait_until_healthy()
            write_keys(target, OTHER_KEYS, "saved")
            restore = target.run_admin_command(
                "restore",
                "--input-dir",
                backup,
                "--slots",
                compute_slot(KEY),
                "--scratch-dir",
                target.directory,
                check=False,
            )
            assert "no finished backup" not in restore.stderr, restore.stderr
            time.sleep(1)
            connections = [Connection(copy["address"]) for copy in target.get_shard(0)["copies"]]
            for connection in connections:
                connection.execute_command("READONLY")
            for connection in connections:
                connection.send_command("GET", KEY)
            time.sleep(5)
            closed_nodes = [
                name for name in sorted(target.executables) if "is damaged" in target.read_log(name)
            ]
            try:
                absent_count = count_mismatches(target, OTHER_KEYS, b"saved")
                outcome = f"{absent_count} of {len(OTHER_KEYS)} other keys are absent"
            except (ReplyError, OSError) as error:
                outcome = f"other keys fail with {error!r}"
            print(
                target.get_shard(0)["detail"],
                [
                    str(path.relative_to(target.directory))
                    for path in target.directory.glob("n?/shard-*")
                ],
            )
            return (
                bool(closed_nodes),
                f"restore exited with {restore.returncode}; copies closed as damaged: "
                f"{closed_nodes}; {outcome}",
            )


if __name__ == "__main__":
    run_check(check_promise)
