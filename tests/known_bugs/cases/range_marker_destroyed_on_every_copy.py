"""A shard is down if the block of a range loss marker is destroyed on every copy.

Promise: D5, data that no copy can read fails only the requests that need it.
Trigger: members of a hash are marked as lost. While all nodes are down, four bytes of the
marker's block are damaged on each. `--control` damages one byte, which a restart corrects.
"""

import io
import time

from copy_directory import list_checkpoint_files

from commands_support import create_cluster, run_check
from harness import ReplyError
from multi_host_cluster import flip_bits

BLOCK_BYTES = 4096
LOST_VALUE = b"value-002500"
MARKER_COLLECTION_ID = b"\xff" * 9 + b"\x01"  # The varint 2^64 - 1 in a group index.
# From the last bytes of a block's last key to the end of the block.
KEY_END_DISTANCE = 20


def read_varint(stream):
    [byte] = stream.read(1)
    return byte if byte < 128 else byte - 128 + 128 * read_varint(stream)


def find_marker_offset(content):
    entry = io.BytesIO(content[-BLOCK_BYTES:])
    read_varint(entry)  # The marker of a salted directory.
    entry.read(7)  # The salt, the section count and the first section's slot.
    _, index_offset = read_varint(entry), read_varint(entry)
    return index_offset - KEY_END_DISTANCE


def restart_with_damage(cluster, pattern, find_offset, byte_count):
    cluster.run_admin_command("verify", check=False)  # Takes a checkpoint.
    for name in cluster.node_names:
        cluster.kill_node(name)
    for name in cluster.node_names:
        [directory] = (cluster.directory / name).glob("shard-*")
        [path] = (
            path
            for path in list_checkpoint_files(directory)
            if path.suffix == ".range" and pattern in path.read_bytes()
        )
        offset = find_offset(path.read_bytes())
        for index in range(byte_count):
            flip_bits(path, offset + index, 0x55)
        cluster.start_node(name)


def check_promise(is_control):
    with create_cluster() as cluster:
        fields = [part for index in range(5000) for part in (index, f"value-{index:06}")]
        cluster.create_client().execute_command("HSET", "hash", *fields)
        restart_with_damage(cluster, LOST_VALUE, lambda content: content.find(LOST_VALUE), 40)
        cluster.wait_until_healthy()
        restart_with_damage(
            cluster, MARKER_COLLECTION_ID, find_marker_offset, 1 if is_control else 4
        )
        deadline = time.monotonic() + 25
        while not any(".damaged" in cluster.read_log(name) for name in cluster.node_names):
            if time.monotonic() > deadline:
                try:
                    value = cluster.create_client().execute_command("HGET", "hash", 2500)
                except ReplyError as error:
                    if "data loss" in str(error):
                        return False, "no copy was closed"
                    raise
                raise RuntimeError(f"HGET of a lost field returned {value!r}")
            time.sleep(1)
        return True, "a copy was closed"


run_check(check_promise)
