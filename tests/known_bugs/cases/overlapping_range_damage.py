"""Promises B1, A2 and D1: damage in different data on each copy loses nothing.

Setup: a sorted set with 50,000 members in one range run, and 20 later members in a second run.
Trigger: in the ordering by score, one byte of an old member is damaged on n1 and one byte of a
later member on n2. n3 loses its disk. Every member is still stored intact on n1 or n2.
Expected: every member is readable. Actual: ranks answer `ERR data loss` permanently.
The control omits the damage on n2.
"""

import shutil
import time

from copy_directory import list_checkpoint_files

from multi_host_cluster import (
    MultiHostCluster,
    execute_commands,
    flip_bits,
    log_message,
    run_script,
)


def damage_value(cluster, name, value):
    """The ordering by score follows the one by member."""
    [(path, offset)] = (
        (path, offset)
        for path in list_checkpoint_files(cluster.get_copy_directory(name, 0))
        if path.suffix == ".range" and (offset := path.read_bytes().rfind(value)) >= 0
    )
    flip_bits(path, offset, 0xFF)
    log_message(f"damaged {path} ({path.stat().st_size} bytes) at offset {offset}")


def check_promise(arguments):
    with MultiHostCluster(node_flags={"--checkpoint-interval": "2s"}) as cluster:
        connection, members = cluster.connect_to_primary(0), {}
        for prefix, count in (("old", 50_000), ("new", 20)):
            batch = {
                f"{prefix}{index}": b"%s-value-%08d" % (prefix.encode(), index)
                for index in range(count)
            }
            execute_commands(
                connection, [("ZADD", "set", 0, member) for member in batch.values()], 5000
            )
            members |= batch
            time.sleep(6)
        for name in cluster.seeds:
            cluster.kill_node(name)
        damage_value(cluster, "n1", members["old25000"])
        if not arguments.control:
            damage_value(cluster, "n2", members["new10"])
        shutil.rmtree(cluster.directory / "n3")
        for name in cluster.seeds:
            cluster.start_node(name)
        cluster.wait_until_healthy()
        verification = cluster.run_admin_command("verify", check=False)
        time.sleep(25)
        [reply] = cluster.connect_to_primary(0).execute_pipeline([("ZRANGE", "set", 0, -1)])
        return reply != sorted(members.values()), (
            f"ZRANGE: {str(reply)[:100]}; verify exited with {verification.returncode}"
        )


run_script(check_promise)
