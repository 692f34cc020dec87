"""Two wrong bytes in the last block before a range index close the copy at its next start.

Promise D1: a copy with a damaged range run keeps serving, even if all copies have different damage.
Trigger: three hashes have fields of 16 KiB. On each copy two bits flip in the last value of another
hash, and the nodes restart. `--control` flips no bit. `--paged-string` uses large strings instead.
Expected: each copy repairs the block from another one, as in 0.3.0.
Actual: all copies close as damaged, and the shard is down.
"""

import random
import time

from multi_host_cluster import MultiHostCluster, execute_commands, flip_bits, run_script, wait_until


def check_promise(options):
    with MultiHostCluster(node_flags={"--checkpoint-interval": "2s"}) as cluster:
        names = list(cluster.seeds)
        values = {name: [random.randbytes(16384) for _ in range(22)] for name in names}
        if options.paged_string:
            values = {name: [random.randbytes(16384) for _ in range(128)] for name in names}
            commands = [("APPEND", name, value) for name in names for value in values[name]]
        else:
            commands = [
                ("HSET", name, *field) for name in names for field in enumerate(values[name])
            ]
        execute_commands(cluster.connect_to_primary(0), commands)
        time.sleep(6)
        for name in names:
            cluster.kill_node(name)
        for name in names:
            paths = cluster.get_copy_directory(name, 0).glob("*.range")
            offset, path = max(
                (path.read_bytes().find(value[8000:8032]), path)
                for path in paths
                for value in values[name]
            )
            assert offset > 0
            if not options.control:
                flip_bits(path, offset)
                flip_bits(path, offset + 1)
            cluster.start_node(name)

        def list_closed_copies():
            return sorted(path.parent.name for path in cluster.directory.glob("n*/*.damaged"))

        wait_until(
            lambda: len(list_closed_copies()) == 3 or cluster.get_status()["healthy"],
            "the copies are open or closed",
        )
        if closed := list_closed_copies():
            return (
                True,
                f"closed on {closed}: {cluster.run_admin_command('status', check=False).stdout}",
            )
        client = cluster.create_client()
        for name in names:
            if options.paged_string:
                assert client.execute_command("GET", name) == b"".join(values[name])
            else:
                assert client.execute_command("HMGET", name, *range(22)) == values[name]
        return False, "all copies opened, and all values are correct"


run_script(check_promise, lambda parser: parser.add_argument("--paged-string", action="store_true"))
