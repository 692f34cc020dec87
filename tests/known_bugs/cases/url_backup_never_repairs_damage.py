"""Promise: damage is repaired without an operator, even if every copy has damage in different data.

Trigger: one bit flips in a different value on each copy. Then `backup --url` runs.
Expected: the source repairs its file and the backup succeeds, as with --output-dir. Actual: every
attempt fails on the chunk, no repair starts, the command gives up after 60 s, and `status` reports
a healthy cluster. The control damages nothing.
"""

import os
import time

from multi_host_cluster import execute_commands, flip_bits, run_script
from object_store_support import create_cluster, create_directory


def damage_value(cluster, node, value):
    paths = list(cluster.get_copy_directory(node, 0).glob("*.values"))
    offsets = {path: offset for path in paths if (offset := path.read_bytes().find(value)) >= 0}
    if not offsets:
        raise RuntimeError(f"no value segment of {node} has the value")
    for path, offset in offsets.items():
        flip_bits(path, offset + 500)


def check_promise(arguments):
    with create_cluster(1, {"--checkpoint-interval": "2s"}) as cluster:
        values = [os.urandom(1000) for _ in range(3000)]
        with cluster.connect_to_primary(0) as connection:
            execute_commands(connection, (("SET", f"k{i}", v) for i, v in enumerate(values)))
        time.sleep(8)
        for node, value in zip([] if arguments.control else cluster.seeds, values, strict=False):
            damage_value(cluster, node, value)

        url = f"file://{create_directory()}/backups"
        result = cluster.run_admin_command("backup", "--url", url, check=False)
        conditions = [condition["name"] for condition in cluster.get_status()["conditions"]]
        error = result.stderr.rpartition("pinkv:")[2] if result.returncode != 0 else ""
        return result.returncode != 0, f"{result.stdout}{error} conditions={conditions}"


run_script(check_promise)
