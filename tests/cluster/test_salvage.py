"""The runbook for a shard whose copies are all damaged."""

import random
import shutil

import pytest

from harness import ReplyError, wait_until
from released_data import ARCHIVE_DIRECTORY

KEY_COUNT = 2000
MEMBER_COUNT = 5000


def make_value(index):
    return random.Random(index).randbytes(200)


def write_data_and_kill_nodes(cluster):
    """Returns the directory of each copy. Its log holds a change after the checkpoint."""
    with cluster.create_client() as client:
        for index in range(KEY_COUNT):
            client.execute_command("SET", f"key:{index}", make_value(index))
        members = [item for index in range(MEMBER_COUNT) for item in (index, f"player:{index}")]
        client.execute_command("ZADD", "board", *members)
        cluster.run_admin_command("verify")
        client.execute_command("ZINCRBY", "board", MEMBER_COUNT, "player:0")
        assert client.execute_command("SET", "last", 1)
    for name in cluster.node_names:
        cluster.kill_node(name)
    return sorted(cluster.directory.glob("n*/shard-0-*"))


def flip_bit(path, offset):
    content = bytearray(path.read_bytes())
    content[offset] ^= 1
    path.write_bytes(content)


def damage_value(directory, index):
    offsets = {
        path: path.read_bytes().find(make_value(index)) for path in directory.glob("*.values")
    }
    assert max(offsets.values()) >= 0
    for path, offset in offsets.items():
        if offset >= 0:
            flip_bit(path, offset)


def assert_data(cluster, lost_indexes):
    with cluster.create_client() as client:
        for index in range(KEY_COUNT):
            if index in lost_indexes:
                with pytest.raises(ReplyError, match="data loss"):
                    client.execute_command("INCR", f"key:{index}")
                client.execute_command("DEL", f"key:{index}")
            else:
                assert client.execute_command("GET", f"key:{index}") == make_value(index)
        assert client.execute_command("ZCARD", "board") == MEMBER_COUNT
        assert client.execute_command("ZRANK", "board", "player:0") == MEMBER_COUNT - 1
    cluster.run_admin_command("verify")


def test_salvage_merges_damaged_copies_into_a_backup(start_cluster, tmp_path):
    cluster = start_cluster(shard_count=1, checkpoint_interval="1h")
    directories = write_data_and_kill_nodes(cluster)
    for index, directory in enumerate(directories):
        for damaged_index in (index, (index + 1) % 3, 7):
            damage_value(directory, damaged_index)
    backup_directory = tmp_path / "salvaged"
    command = ("salvage", "--output-dir", backup_directory)
    result = cluster.build.run_pinkv(*command, *directories, check=False)
    assert result.returncode == 1
    lines = result.stdout.splitlines()
    assert [line for line in lines if line.startswith("loss:")] == [
        'loss: key "key:7" in slot 15047 is lost'
    ]
    assert f"Salvaged {KEY_COUNT + 1} keys" in lines[-1]
    assert "not empty" in cluster.build.run_pinkv(*command, *directories, check=False).stderr
    assert "not the directory of a copy" in (
        cluster.build.run_pinkv(*command, directories[0].parent, check=False).stderr
    )

    target = start_cluster(shard_count=2)
    target.run_admin_command("restore", "--input-dir", backup_directory)
    assert_data(target, {7})
    live_directory = next(target.directory.glob("n*/shard-0-*"))
    assert "stop its node" in cluster.build.run_pinkv(*command, live_directory, check=False).stderr


@pytest.mark.parametrize("damage", ["missing_segment", "truncated_segment", "damaged_writes"])
def test_salvage_reports_a_lost_end_of_the_log(start_cluster, tmp_path, damage):
    cluster = start_cluster(shard_count=1, checkpoint_interval="1h")
    client = cluster.create_client()
    client.execute_command("SET", "counter", "earlier")
    for index in range(12):
        client.execute_command("SET", f"filler:{index}", bytes(100_000))
    client.execute_command("SET", "counter", "current")
    client.execute_command("SET", "spans_blocks", b"beginning" + bytes(10_000))
    primary = cluster.get_primary(0)["node"]
    for name in cluster.node_names:
        cluster.pause_node(name)
    for name in cluster.node_names:
        cluster.kill_node(name)
    [directory] = (cluster.directory / primary).glob("shard-0-*")
    cluster.build.run_pinkv("salvage", "--output-dir", tmp_path / "intact", directory)

    [path] = (path for path in directory.glob("*.log") if b"current" in path.read_bytes())
    content = path.read_bytes()
    if damage == "missing_segment":
        path.unlink()
    elif damage == "truncated_segment":
        path.write_bytes(content[: content.index(b"current") // 4096 * 4096])
    else:
        path.write_bytes(content.replace(b"current", b"damaged").replace(b"beginning", b"_" * 9))
    command = ("salvage", "--output-dir", tmp_path / "salvaged", directory)
    result = cluster.build.run_pinkv(*command, check=False)
    assert result.returncode == 1
    assert "loss: the writes after log address" in result.stdout

    target = start_cluster(shard_count=1)
    target.run_admin_command("restore", "--input-dir", tmp_path / "salvaged")
    with pytest.raises(ReplyError, match="data loss"):
        target.create_client().execute_command("GET", "counter")
    target.run_admin_command("accept-loss", "--slots", "0-16383")
    assert target.create_client().execute_command("GET", "counter") == b"earlier"


def test_shard_is_recovered_from_a_damaged_copy(start_cluster):
    cluster = start_cluster(shard_count=1, checkpoint_interval="1h")
    directories = write_data_and_kill_nodes(cluster)
    for directory in directories:
        for offset in (8, 30):  # The checksum and the content. Either identifies the duplicate.
            flip_bit(directory / "manifest", offset)
    for name in cluster.node_names:
        cluster.start_node(name)
    wait_until(
        lambda: len(list(cluster.directory.glob("n*/*.damaged"))) == 3, "all copies are set aside"
    )
    wait_until(
        lambda: (
            "its damaged copy" in cluster.run_admin_command("recover-shard", 0, check=False).stderr
        ),
        "the command names a damaged copy",
    )
    error = cluster.run_admin_command("recover-shard", 0, "--from-node", "n9", check=False).stderr
    assert "no complete copy of shard 0 is reachable on n9" in error
    cluster.run_admin_command("recover-shard", 0, "--accept-data-loss", "--wait", timeout=120)
    cluster.wait_until_healthy()
    assert_data(cluster, set())
    assert len(list(cluster.directory.glob("n*/*.damaged"))) == 3
    assert {condition["name"] for condition in cluster.get_status()["conditions"]} >= {
        "copy_damaged"
    }


def test_salvage_of_released_copies_with_missing_files(start_cluster, tmp_path):
    """A manifest of 0.3.0 does not tell whether a missing file held keys or members."""
    shutil.unpack_archive(ARCHIVE_DIRECTORY / "0.3.0.tar.xz", tmp_path)
    copies = [next((tmp_path / name).glob("shard-0-*")) for name in ("n1", "n2")]
    complete_cluster, cluster = (start_cluster(shard_count=1) for _ in range(2))
    cluster.build.run_pinkv("salvage", "--output-dir", tmp_path / "complete", *copies)
    complete_cluster.run_admin_command("restore", "--input-dir", tmp_path / "complete")
    for directory, pattern in zip(copies, ("*.values", "*.range"), strict=True):
        for path in directory.glob(pattern):
            path.unlink()
    command = ("salvage", "--output-dir", tmp_path / "salvaged", *copies)
    assert cluster.build.run_pinkv(*command, check=False).returncode == 1

    with complete_cluster.connect_to_primary("key") as primary:
        expected = {
            key: primary.execute_command("DUMP", key)
            for key in primary.execute_command("KEYS", "*")
        }

    def count_errors():
        error_count = 0
        with cluster.connect_to_primary("key") as primary:
            for key, payload in expected.items():
                try:
                    assert primary.execute_command("DUMP", key) == payload
                except ReplyError as error:
                    if "data loss" not in str(error):
                        raise
                    error_count += 1
        return error_count

    cluster.run_admin_command("restore", "--input-dir", tmp_path / "salvaged")
    assert count_errors() > 0
    cluster.run_admin_command("restore", "--input-dir", tmp_path / "salvaged/guesses", "--replace")
    cluster.run_admin_command("accept-loss", "--slots", "0-16383")
    assert count_errors() == 0
