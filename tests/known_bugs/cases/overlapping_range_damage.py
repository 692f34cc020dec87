"""Promises B1, A2 and D1: damage in different data on each copy loses nothing.

Setup: a hash with 50,000 fields in one range run, and 120 later fields in a second run. The log
then overwrites one of the later fields.
Trigger: its previous value is damaged on n1 and n2, and n3 loses its disk. The bytes of every
current field are still intact, but no copy can rebuild the block, so nothing proves them.
Expected: every field is readable. Actual: some answer `ERR data loss` permanently.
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
    [(path, offset)] = (
        (path, offset)
        for path in list_checkpoint_files(cluster.get_copy_directory(name, 0))
        if path.suffix == ".range" and (offset := path.read_bytes().rfind(value)) >= 0
    )
    flip_bits(path, offset, 0xFF)
    log_message(f"damaged {path} ({path.stat().st_size} bytes) at offset {offset}")


def check_promise(arguments):
    with MultiHostCluster(node_flags={"--checkpoint-interval": "1h"}) as cluster:
        connection, members = cluster.connect_to_primary(0), {}
        for prefix, count in (("old", 50_000), ("new", 120)):
            batch = {
                f"{prefix}{index}": b"%s-%08d" % (prefix.encode(), index) for index in range(count)
            }
            execute_commands(
                connection, [("HSET", "hash", *field) for field in batch.items()], 5000
            )
            members |= batch
            cluster.run_admin_command("verify")  # Takes a checkpoint.
        previous_value, members["new10"] = members["new10"], b"overwritten"
        connection.execute_command("HSET", "hash", "new10", members["new10"])
        for name in cluster.seeds:
            cluster.kill_node(name)
        for name in ("n1",) if arguments.control else ("n1", "n2"):
            damage_value(cluster, name, previous_value)
        shutil.rmtree(cluster.directory / "n3")
        for name in cluster.seeds:
            cluster.start_node(name)
        cluster.wait_until_healthy()
        verification = cluster.run_admin_command("verify", check=False)
        time.sleep(25)
        [reply] = cluster.connect_to_primary(0).execute_pipeline([("HMGET", "hash", *members)])
        return reply != list(members.values()), (
            f"HMGET: {str(reply)[:100]}; verify exited with {verification.returncode}"
        )


run_script(check_promise)
