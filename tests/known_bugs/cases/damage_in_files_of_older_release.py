"""Files that 0.3.0 wrote have no salt and no second index, until they have been converted.

Promises: D1, a copy with a damaged file keeps serving; D5, member counts work on lost data.
Trigger: the cluster starts on the data of 0.3.0, with the damage that the argument names:
  index       Two bytes at the first collection id of a range index on n1.
  block       Entries of the block before that index, while n2 and n3 stay down.
  collection  One byte of a small hash, on every copy.
`--control` omits the damage.
"""

import io
import re
import shutil
import time

from copy_directory import list_checkpoint_files

from commands_support import create_cluster
from harness import REPOSITORY_ROOT, ReplyError
from multi_host_cluster import flip_bits, run_script

ARCHIVE_PATH = REPOSITORY_ROOT / "tests/cluster/released/0.3.0.tar.xz"
BLOCK_BYTES = 4096
SMALL_HASH_MEMBER_COUNT = 4


def read_varint(stream):
    [byte] = stream.read(1)
    return byte if byte < 128 else byte - 128 + 128 * read_varint(stream)


def list_files(directory, suffix):
    return [
        path
        for copy_directory in sorted(directory.glob("shard-*"))
        for path in list_checkpoint_files(copy_directory)
        if path.suffix == suffix
    ]


def damage_range_file(directory, distances_from_index):
    path = list_files(directory, ".range")[0]
    # The first entry of the directory follows the section count and its slot.
    entry = io.BytesIO(path.read_bytes()[-BLOCK_BYTES + 3 :])
    _, index_offset = read_varint(entry), read_varint(entry)
    for distance in distances_from_index:
        flip_bits(path, index_offset + distance)


def check_start_without_peers(cluster, is_control):
    shutil.copytree(cluster.directory / "n1", cluster.directory / "released")
    cluster.start_cluster()
    for name in cluster.node_names:
        cluster.kill_node(name)
    shutil.rmtree(cluster.directory / "n1")
    (cluster.directory / "released").rename(cluster.directory / "n1")
    if not is_control:
        damage_range_file(cluster.directory / "n1", range(-1200, -18))
    cluster.start_node("n1")
    deadline = time.monotonic() + 60
    while ".damaged" not in cluster.read_log("n1"):
        if time.monotonic() > deadline:
            return False, "no copy was closed"
        time.sleep(1)
    return True, "a copy was closed"


def check_count_of_lost_collection(cluster, is_control):
    for name in [] if is_control else cluster.node_names:
        records = [
            (path, match.end())
            for path in list_files(cluster.directory / name, ".values")
            for match in re.finditer(rb"(?s)\{small\}hash.{0,8}member", path.read_bytes())
        ]
        if not records:
            raise RuntimeError(f"no value segment of {name} has the hash")
        for path, offset in records:
            flip_bits(path, offset)
    cluster.start_cluster()
    cluster.run_admin_command("verify", check=False)
    try:
        count = cluster.create_client().execute_command("HLEN", "{small}hash")
    except ReplyError as error:
        if "data loss" not in str(error):
            raise
        return True, f"HLEN failed: {error}"
    return count != SMALL_HASH_MEMBER_COUNT, f"HLEN returned {count}"


def check_promise(options):
    with create_cluster(shard_count=2) as cluster:
        cluster.stop_cluster()
        for name in ("etcd", *cluster.node_names):
            shutil.rmtree(cluster.directory / name)
        shutil.unpack_archive(ARCHIVE_PATH, cluster.directory)
        if options.damage == "block":
            return check_start_without_peers(cluster, options.control)
        if options.damage == "collection":
            return check_count_of_lost_collection(cluster, options.control)
        if not options.control:
            damage_range_file(cluster.directory / "n1", (4, 5))
        cluster.start_cluster()
        time.sleep(3)
        closed_count = int(".damaged" in cluster.read_log("n1"))
    return closed_count > 0, f"closed: {closed_count}"


run_script(
    check_promise,
    lambda parser: parser.add_argument("damage", choices=["index", "block", "collection"]),
)
