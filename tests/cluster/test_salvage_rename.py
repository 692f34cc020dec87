"""Salvage of a collection whose rename has an unreadable tombstone."""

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
