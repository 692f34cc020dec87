"""Files that 0.3.0 wrote have no salt and no second index, until the scrubber has rewritten them.

Promises: D1, a copy with a damaged file keeps serving; G9, it never answers from damaged data.
Trigger: the cluster starts on the data of 0.3.0, with the damage that the argument names:
  index       Two bytes of a range index on n1.
  block       Two bytes of the block before that index.
  lost-write  On n1 a record is that of an older file, and its chunk has a flipped bit too. The
              same record is damaged on n2 and n3.
`--control` omits the damage.
"""

import ctypes
import io
import shutil
import time

from copy_directory import list_checkpoint_files

from commands_support import create_cluster
from harness import REPOSITORY_ROOT, ReplyError
from multi_host_cluster import flip_bits, run_script

ARCHIVE_PATH = REPOSITORY_ROOT / "tests/cluster/released/0.3.0.tar.xz"
BLOCK_BYTES = 4096
KEY = b"key:500"
OLD_VALUE, NEW_VALUE = b"500.1;" * 200, b"500.2;" * 200
# The kind, flags and slot of a record, and the sizes of its key and value.
HEADER_BYTES = 7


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


def damage_range_file(directory, distance_from_index):
    path = list_files(directory, ".range")[0]
    # The first entry of the directory follows the section count and its slot.
    entry = io.BytesIO(path.read_bytes()[-BLOCK_BYTES + 3 :])
    _, index_offset = read_varint(entry), read_varint(entry)
    for offset in (0, 1):
        flip_bits(path, index_offset + distance_from_index + offset)


def find_value(directory, value):
    return next(
        (path, offset)
        for path in list_files(directory, ".values")
        if (offset := path.read_bytes().find(value)) >= 0
    )


def lose_write(directory):
    path, offset = find_value(directory / "n1", NEW_VALUE)
    record_offset = offset - HEADER_BYTES - len(KEY)
    record = path.read_bytes()[record_offset:offset] + OLD_VALUE
    checksum = ctypes.CDLL("libxxhash.so.0").XXH3_64bits(record, ctypes.c_size_t(len(record)))
    with path.open("r+b") as file:
        file.seek(record_offset - 4)
        file.write(checksum.to_bytes(4, "little", signed=True) + record)
    flip_bits(path, offset + len(NEW_VALUE) + 8)
    for name in ("n2", "n3"):
        flip_bits(*find_value(directory / name, NEW_VALUE))


def check_promise(options):
    with create_cluster(shard_count=2) as cluster:
        cluster.stop_cluster()
        for name in ("etcd", *cluster.node_names):
            shutil.rmtree(cluster.directory / name)
        shutil.unpack_archive(ARCHIVE_PATH, cluster.directory)
        if options.control:
            pass
        elif options.damage == "lost-write":
            lose_write(cluster.directory)
        else:
            damage_range_file(cluster.directory / "n1", 20 if options.damage == "index" else -20)
        cluster.start_cluster()
        time.sleep(3)
        closed_count = int(".damaged" in cluster.read_log("n1"))
        try:
            value = cluster.create_client().execute_command("GET", KEY)
        except ReplyError as error:
            value = str(error)
    return closed_count > 0 or value == OLD_VALUE, f"closed: {closed_count}; GET: {value[:20]}"


run_script(
    check_promise,
    lambda parser: parser.add_argument("damage", choices=["index", "block", "lost-write"]),
)
