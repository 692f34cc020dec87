"""A backup of a shard with lost data says "complete and verified", and deletes the last intact
instance of that data.

Promises (R1, R3, docs/damage.md): a backup has every acknowledged write, the earlier one stays
until the new one is complete, and lost data is recovered by restoring its slot.
Trigger: after a backup, one value is damaged on all three copies. The periodic backup runs again on
the same directory.
Expected: the command reports the loss and keeps the earlier backup, so `restore --slots` recovers
the value.
Actual: `backup`, `restore --verify-only` and `restore` exit 0 without a warning, and the key stays
`ERR data loss`.
With --control the second backup is omitted.
"""

import time

from harness import wait_until
from harness.resp import ReplyError, compute_slot
from operator_cluster import Cluster, InconclusiveError, run_check, run_pinkv
from recovery_steps import write_keys

KEY = "cart:1"
VALUE = b"unique cart content " * 20


def read_value(cluster):
    try:
        return cluster.create_client().execute_command("GET", KEY)
    except ReplyError as error:
        return str(error)


def damage_value_on_all_copies(cluster):
    for name in cluster.list_running_nodes():
        cluster.stop_process(name)
    damaged_count = 0
    for segment in cluster.directory.glob("n?/shard-0-*/*.values"):
        content = bytearray(segment.read_bytes())
        if (offset := content.find(VALUE)) >= 0:
            content[offset + 10] ^= 1
            segment.write_bytes(content)
            damaged_count += 1
    if damaged_count < 3:
        raise InconclusiveError(f"only {damaged_count} value segments hold the value")
    for name in cluster.executables:
        cluster.start_node(name)
    cluster.wait_until_healthy()
    wait_until(
        lambda: "DATA LOSS" in str(cluster.run_admin_command("verify", check=False)),
        "verify reports the loss",
        60,
        1,
    )


def check_promise(is_control):
    with Cluster(3, 1, ["--checkpoint-interval", "1s"]) as cluster:
        write_keys(cluster, [KEY], VALUE)
        write_keys(cluster, [f"session:{index}" for index in range(100)], "x" * 500)
        time.sleep(3)
        backup = cluster.directory / "backup"
        cluster.run_admin_command("backup", "--output-dir", backup)
        damage_value_on_all_copies(cluster)
        output = ""
        if not is_control:
            result = cluster.run_admin_command("backup", "--output-dir", backup, check=False)
            text = (result.stdout + result.stderr).strip()
            output = f"backup exited with {result.returncode}: {text!r}; "
        print(run_pinkv("restore", "--input-dir", backup, "--verify-only", check=False))
        print(
            cluster.run_admin_command(
                "restore",
                "--input-dir",
                backup,
                "--slots",
                compute_slot(KEY),
                "--replace",
                "--scratch-dir",
                cluster.directory,
                check=False,
            )
        )
        value = read_value(cluster)
        return value != VALUE, f"{output}GET after the restore: {value[:80]!r}"


if __name__ == "__main__":
    run_check(check_promise)
