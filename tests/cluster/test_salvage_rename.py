"""Salvage of a collection whose rename has an unreadable tombstone."""

from harness import ReplyError

MEMBER_COUNT = 2000


def test_salvage_keeps_a_renamed_collection_under_its_new_name(start_cluster, tmp_path):
    cluster = start_cluster(shard_count=1, checkpoint_interval="1h")
    members = [f"player:{index}".encode() for index in range(MEMBER_COUNT)]
    with cluster.create_client() as client:
        arguments = [item for pair in enumerate(members) for item in pair]
        client.execute_command("ZADD", "{board}:old", *arguments)
        cluster.run_admin_command("verify")
        client.execute_command("RENAME", "{board}:old", "{board}:new")
        cluster.run_admin_command("verify")
    for name in cluster.node_names:
        cluster.kill_node(name)
    copy_directory = min(cluster.directory.glob("n*/shard-0-*"))
    segments = [
        path for path in copy_directory.glob("*.values") if b"{board}:new" in path.read_bytes()
    ]
    assert segments
    for path in segments:
        path.write_bytes(path.read_bytes()[:-4096] + bytes(4096))

    backup_directory = tmp_path / "salvaged"
    cluster.build.run_pinkv("salvage", "--output-dir", backup_directory, copy_directory)
    target = start_cluster(shard_count=1)
    target.run_admin_command("restore", "--input-dir", backup_directory)
    with target.create_client() as client:
        assert client.execute_command("ZRANGE", "{board}:new", 0, -1) == members
        assert client.execute_command("EXISTS", "{board}:old") == 0


def test_salvage_of_two_copies_survives_both_names_of_a_paged_string(start_cluster, tmp_path):
    cluster = start_cluster(shard_count=1, checkpoint_interval="1h")
    primary = cluster.get_primary(0)["node"]
    older_node = cluster.get_copies(0, "replica")[0]["node"]
    with cluster.connect_to_primary("intact") as client:
        client.execute_command("SET", "intact", "saved")
        client.execute_command("SET", "{events}:old", "x" * 5000)
        client.execute_command("APPEND", "{events}:old", "y")
        assert client.execute_command("WAIT", 2, 60_000) == 2
        cluster.kill_node(older_node)
        client.execute_command("RENAME", "{events}:old", "{events}:new")
        for index in range(3):
            client.execute_command("SET", f"{{events}}:{index}", "saved")
            cluster.run_admin_command("verify", check=False)
    for name in set(cluster.node_names) - {older_node}:
        cluster.kill_node(name)
    copies = [min((cluster.directory / name).glob("shard-0-*")) for name in (older_node, primary)]
    max(copies[1].glob("*.values")).unlink()

    output = cluster.build.run_pinkv("salvage", "--output-dir", tmp_path, *copies, check=False)
    assert "Salvaged" in output.stdout
    target = start_cluster(shard_count=1)
    for directory in (tmp_path, tmp_path / "guesses"):
        target.run_admin_command("restore", "--input-dir", directory, "--replace")
    target.run_admin_command("accept-loss", "--slots", "0-16383")
    replies = set()
    for key in ("{events}:old", "{events}:new"):
        try:
            replies.add(target.create_client().execute_command("GET", key))
        except ReplyError as error:
            replies.add(str(error).partition(":")[0])
    assert replies == {b"x" * 5000 + b"y", "ERR data loss"}
    assert target.create_client().execute_command("GET", "intact") == b"saved"
