"""The unsalted files of version 0.3.0: a lost disk write in them, and their conversion."""

import ctypes
import io
import re
import shutil

import pytest

from faults.copy_directory import list_checkpoint_files
from harness import ReplyError, wait_until
from released_data import (
    ARCHIVE_DIRECTORY,
    DATA_DIRECTORY_NAMES,
    assert_data,
    lock_archive,
    make_value,
)

KEY = b"key:500"
OUTDATED_VALUE, CURRENT_VALUE = make_value(500, 1), make_value(500, 2)
# The kind, flags and slot of a record, and the sizes of its key and value.
HEADER_BYTES = 7
CHECKSUM_BYTES = 4
BLOCK_BYTES = 4096
SALTED_DIRECTORY_MARKER = 16_385


@pytest.fixture(autouse=True)
def archive_lock():
    with lock_archive("0.3.0"):
        yield


@pytest.fixture
def stopped_cluster(cluster):
    cluster.stop_cluster()
    for name in DATA_DIRECTORY_NAMES:
        shutil.rmtree(cluster.directory / name)
    shutil.unpack_archive(ARCHIVE_DIRECTORY / "0.3.0.tar.xz", cluster.directory)
    return cluster


def find_text(node_directory, text):
    """Returns the path of a value segment that contains `text`, and its offset."""
    return next(
        (path, offset)
        for copy_directory in sorted(node_directory.glob("shard-*"))
        for path in list_checkpoint_files(copy_directory)
        if path.suffix == ".values" and (offset := path.read_bytes().find(text)) >= 0
    )


def flip_bit(path, offset):
    content = bytearray(path.read_bytes())
    content[offset] ^= 1
    path.write_bytes(content)


def lose_write(node_directory):
    """Gives KEY its outdated record, with a valid checksum, and damages the rest of its chunk."""
    path, offset = find_text(node_directory, CURRENT_VALUE)
    record_offset = offset - HEADER_BYTES - len(KEY)
    record = path.read_bytes()[record_offset:offset] + OUTDATED_VALUE
    checksum = ctypes.CDLL("libxxhash.so.0").XXH3_64bits(record, ctypes.c_size_t(len(record)))
    with path.open("r+b") as file:
        file.seek(record_offset - CHECKSUM_BYTES)
        file.write(checksum.to_bytes(CHECKSUM_BYTES, "little", signed=True) + record)
    flip_bit(path, offset + len(CURRENT_VALUE) + 8)


def read_varint(stream):
    [byte] = stream.read(1)
    return byte if byte < 128 else byte - 128 + 128 * read_varint(stream)


def find_first_index(content):
    """Returns the tag of the first section of a salted file whose directory takes one block."""
    directory = io.BytesIO(content[-BLOCK_BYTES:])
    assert read_varint(directory) == SALTED_DIRECTORY_MARKER
    directory.read(4)  # The salt.
    read_varint(directory)  # The section count.
    directory.read(2)  # The slot.
    read_varint(directory)  # The section size.
    return read_varint(directory)


def convert_files(cluster):
    """Ends with a restart, which empties the caches."""
    cluster.start_cluster("--scrub-interval", "1s")
    expected = "No copy has a file of an older format"
    wait_until(lambda: expected in cluster.run_admin_command("status").stdout, expected)
    cluster.stop_cluster()


def assert_key_is_lost(cluster):
    with pytest.raises(ReplyError, match="data loss"):
        cluster.create_client().execute_command("GET", KEY)
    assert not list(cluster.directory.glob("n*/shard-*.damaged"))


@pytest.mark.parametrize("is_read_first", [True, False])
def test_lost_write_is_an_error_before_and_after_the_conversion(stopped_cluster, is_read_first):
    cluster = stopped_cluster
    lose_write(cluster.directory / "n1")
    for name in ("n2", "n3"):
        flip_bit(*find_text(cluster.directory / name, CURRENT_VALUE))
    if is_read_first:
        cluster.start_cluster()
        assert cluster.get_status()["older_formats"]["file_count"] > 0
        assert_key_is_lost(cluster)
        cluster.stop_cluster()
    convert_files(cluster)
    cluster.start_cluster()
    assert_key_is_lost(cluster)


def test_converted_files_have_all_data_and_the_counts_of_lost_collections(stopped_cluster):
    cluster = stopped_cluster
    convert_files(cluster)
    cluster.start_cluster()
    assert_data(cluster.create_client())
    cluster.run_admin_command("verify")
    cluster.stop_cluster()
    for name in cluster.node_names:
        for path in (cluster.directory / name).glob("shard-*/*.values"):
            for match in re.finditer(rb"(?s)\{small\}hash.{0,8}member", path.read_bytes()):
                flip_bit(path, match.end())
    cluster.start_cluster()
    client = cluster.create_client()
    with pytest.raises(ReplyError, match="data loss"):
        client.execute_command("HGETALL", "{small}hash")
    assert client.execute_command("HLEN", "{small}hash") == 4


def test_damage_in_and_before_an_index_closes_no_converted_copy(stopped_cluster):
    cluster = stopped_cluster
    convert_files(cluster)
    paths = list((cluster.directory / "n1").glob("shard-*/*.range"))
    assert paths
    for path in paths:
        content = bytearray(path.read_bytes())
        index_offset = find_first_index(content)
        for offset in range(max(0, index_offset - 1200), index_offset + 8):
            content[offset] ^= 1
        path.write_bytes(content)
    cluster.start_cluster()
    cluster.run_admin_command("verify")
    assert_data(cluster.create_client())
    assert not list(cluster.directory.glob("n*/shard-*.damaged"))
    assert not any(path.exists() for path in paths), "a damaged file was not replaced"
