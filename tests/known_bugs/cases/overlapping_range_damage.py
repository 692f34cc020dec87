"""Promises B1, A2 and D1: damage in different data on each copy loses nothing.

Setup: a hash with 50,000 fields in one range run, and 20 later fields in a second run.
Trigger: one byte of an old field is damaged on n1, one byte of a later field on n2, and n3 loses
its disk. Every field is still stored intact on n1 or n2.
Expected: every field is readable. Actual: fields answer `ERR data loss` permanently.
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
        if path.suffix == ".range" and (offset := path.read_bytes().find(value)) >= 0
    )
    flip_bits(path, offset, 0xFF)
    log_message(f"damaged {path} ({path.stat().st_size} bytes) at offset {offset}")


def check_promise(arguments):
    with MultiHostCluster(node_flags={"--checkpoint-interval": "2s"}) as cluster:
        connection, fields = cluster.connect_to_primary(0), {}
        for prefix, count in (("old", 50_000), ("new", 20)):
            batch = {
                f"{prefix}{index}": b"%s-value-%08d" % (prefix.encode(), index)
                for index in range(count)
            }
            execute_commands(connection, [("HSET", "hash", *pair) for pair in batch.items()], 5000)
            fields |= batch
            time.sleep(6)
        for name in cluster.seeds:
            cluster.kill_node(name)
        damage_value(cluster, "n1", fields["old25000"])
        if not arguments.control:
            damage_value(cluster, "n2", fields["new10"])
        shutil.rmtree(cluster.directory / "n3")
        for name in cluster.seeds:
            cluster.start_node(name)
        cluster.wait_until_healthy()
        verification = cluster.run_admin_command("verify", check=False)
        time.sleep(25)
        connection, names, failures = cluster.connect_to_primary(0), list(fields), []
        for index in range(0, len(names), 1000):
            batch = names[index : index + 1000]
            replies = connection.execute_pipeline([("HGET", "hash", name) for name in batch])
            failures += [
                (name, reply)
                for name, reply in zip(batch, replies, strict=False)
                if reply != fields[name]
            ]
        return bool(failures), (
            f"{len(failures)} fields are unreadable {failures[:1]}; verify "
            f"exited with {verification.returncode}"
        )


run_script(check_promise)
