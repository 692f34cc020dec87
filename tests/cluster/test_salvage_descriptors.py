"""A salvage that lacks descriptors must not take intact files for damaged ones."""

import random
import subprocess


def test_salvage_with_few_descriptors_fails_or_loses_nothing(start_cluster, tmp_path):
    cluster = start_cluster(shard_count=1, segment_size="64KiB")
    with cluster.create_client() as client:
        for index in range(100):
            client.execute_command("SET", f"key:{index}", random.Random(index).randbytes(20_000))
    cluster.run_admin_command("verify")
    cluster.stop_cluster()
    directories = sorted(cluster.directory.glob("n*/shard-0-*"))
    success_count = 0
    for limit in (*range(8, 80, 2), 1024):
        command = ["prlimit", f"--nofile={limit}", cluster.build.pinkv, "salvage"]
        command += ["--output-dir", tmp_path / str(limit), *directories]
        result = subprocess.run(command, capture_output=True, text=True, check=False)
        if result.returncode == 0:
            assert "Salvaged 100 keys" in result.stdout, limit
            assert "unreadable" not in result.stdout, limit
            success_count += 1
        else:
            assert result.stderr.count("pinkv: error:") == 1, limit
    assert success_count > 0
