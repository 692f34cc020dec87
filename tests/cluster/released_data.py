"""Archives the data directories, etcd data and backup of a release, for test_released_data.py.

PYTHONPATH=tools python3 tests/cluster/released_data.py BUILD_DIRECTORY VERSION
"""

import fcntl
import sys
import tarfile
import time
from contextlib import contextmanager
from pathlib import Path

from harness import Build, LocalCluster, compute_slot

ARCHIVE_DIRECTORY = Path(__file__).parent / "released"
DATA_DIRECTORY_NAMES = ("etcd", "n1", "n2", "n3")
BACKUP_DIRECTORY_NAME = "backup"
KEY_COUNT = 900
MEMBER_COUNTS = {"small": 6, "large": 1500}
PAGED_OFFSET = 20_000
EXPIRY_MILLIS = 4_000_000_000_000
NODE_FLAGS = ("--segment-size", "1MiB", "--memory", "256MiB")


@contextmanager
def lock_archive(version):
    """Two clusters on the data of one archive would share its ports and its cluster id."""
    with (ARCHIVE_DIRECTORY / f"{version}.tar.xz").open("rb") as archive:
        fcntl.flock(archive, fcntl.LOCK_EX)
        yield


def make_value(index, version):
    return f"{index}.{version};".encode() * 200


def get_final_version(index):
    """Index 3n is deleted, 3n + 1 is written once, and 3n + 2 is overwritten."""
    return index % 3 or None


def write_version(client, version):
    for index in range(KEY_COUNT):
        if version == 1 or get_final_version(index) == version:
            client.execute_command("SET", f"key:{index}", make_value(index, version))
        elif get_final_version(index) is None:
            client.execute_command("DEL", f"key:{index}")
        else:
            client.execute_command("PEXPIREAT", f"key:{index}", EXPIRY_MILLIS)
    for size, member_count in MEMBER_COUNTS.items():
        for index in range(member_count):
            member = f"member:{index}"
            if version == 1 or get_final_version(index) == version:
                client.execute_command("ZADD", f"{{{size}}}board", index * version, member)
                client.execute_command("HSET", f"{{{size}}}hash", member, version)
                client.execute_command("SADD", f"set:{size}", member)
            elif get_final_version(index) is None:
                client.execute_command("ZREM", f"{{{size}}}board", member)
                client.execute_command("HDEL", f"{{{size}}}hash", member)
                client.execute_command("SREM", f"set:{size}", member)


def assert_data(client):
    for index in range(KEY_COUNT):
        version = get_final_version(index)
        key = f"key:{index}"
        assert client.execute_command("GET", key) == (version and make_value(index, version))
        expiry = {None: -2, 1: EXPIRY_MILLIS, 2: -1}[version]
        assert client.execute_command("PEXPIRETIME", key) == expiry
    for size, member_count in MEMBER_COUNTS.items():
        indexes = [index for index in range(member_count) if get_final_version(index)]
        members = {f"member:{index}".encode(): index for index in indexes}
        ranking = sorted(
            (index * get_final_version(index), name) for name, index in members.items()
        )
        board = client.execute_command("ZRANGE", f"{{{size}}}board", 0, -1, "WITHSCORES")
        assert list(zip(map(float, board[1::2]), board[::2], strict=True)) == ranking
        fields = client.execute_command("HGETALL", f"{{{size}}}hash")
        assert dict(zip(fields[::2], map(int, fields[1::2]), strict=True)) == {
            name: get_final_version(index) for name, index in members.items()
        }
        assert sorted(client.execute_command("SMEMBERS", f"set:{size}")) == sorted(members)


def write_paged_string(client, version):
    """Since 0.2.0, an edited string over 4 KiB is stored in pages."""
    client.execute_command("SETRANGE", "{large}paged", version * PAGED_OFFSET, b"x" * PAGED_OFFSET)
    client.execute_command("SETRANGE", "{large}paged", version, str(version))


def assert_paged_string(client):
    expected = b"\x0012".ljust(PAGED_OFFSET, b"\0") + b"x" * 2 * PAGED_OFFSET
    assert client.execute_command("GET", "{large}paged") == expected


def create_archive(build, path):
    """Version 1 ends in checkpoint files, some of them imported, and version 2 in the log."""
    with LocalCluster(build, node_flags=(*NODE_FLAGS, "--checkpoint-interval", "1s")) as cluster:
        write_version(cluster.create_client(), 1)
        write_paged_string(cluster.create_client(), 1)
        time.sleep(3)
        slot = compute_slot("large")
        cluster.migrate_slots(f"{slot - 200}-{slot + 200}", 1 - cluster.find_shard(slot))
        cluster.stop_cluster()
        cluster.start_cluster(*NODE_FLAGS, "--checkpoint-interval", "1h")
        write_version(cluster.create_client(), 2)
        write_paged_string(cluster.create_client(), 2)
        backup_directory = cluster.directory / BACKUP_DIRECTORY_NAME
        cluster.run_admin_command("backup", "--output-dir", backup_directory)
        # The backup took a checkpoint, so this puts the same results into the log again.
        write_version(cluster.create_client(), 1)
        write_version(cluster.create_client(), 2)
        assert_data(cluster.create_client())
        assert_paged_string(cluster.create_client())
        for name in reversed(DATA_DIRECTORY_NAMES):
            cluster.kill_node(name)
        with tarfile.open(path, "w:xz", preset=9) as archive:
            for name in (*DATA_DIRECTORY_NAMES, BACKUP_DIRECTORY_NAME):
                archive.add(cluster.directory / name, name)


if __name__ == "__main__":
    create_archive(Build(Path(sys.argv[1]).resolve()), ARCHIVE_DIRECTORY / f"{sys.argv[2]}.tar.xz")
