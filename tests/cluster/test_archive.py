"""Backups in an object store, the continuous archive, and restores to a time."""

import json
import os
import re
import secrets
import shutil
import subprocess
import threading
import time
from datetime import UTC, datetime
from urllib.request import urlopen

import pytest

from harness import wait_until
from s3_servers import ACCESS_KEY_ID, BUCKET, SECRET_ACCESS_KEY, run_seaweedfs, run_unreliable_s3
from test_backup import assert_data, damage_file, make_value, write_data


@pytest.fixture(autouse=True)
def credentials_file(monkeypatch, tmp_path):
    """The processes get only these credentials, and neither a default endpoint nor a proxy."""
    for name in list(os.environ):
        if name.startswith("AWS_") or name.lower().endswith("_proxy"):
            monkeypatch.delenv(name)
    path = tmp_path / "credentials"
    keys = f"aws_access_key_id = {ACCESS_KEY_ID}\naws_secret_access_key = {SECRET_ACCESS_KEY}\n"
    path.write_text(f"[default]\n{keys}")
    monkeypatch.setenv("AWS_SHARED_CREDENTIALS_FILE", str(path))
    monkeypatch.setenv("AWS_CA_BUNDLE", str(tmp_path / "s3.pem"))
    return path


def format_time(seconds):
    return datetime.fromtimestamp(seconds, UTC).isoformat()


def get_restorable_end(build, *location):
    status = json.loads(build.run_pinkv("archive", "status", "--json", *location).stdout)
    return datetime.fromisoformat(status["restorable_until"]).timestamp()


def create_backup(cluster, *arguments):
    """Returns the number of bytes copied."""
    output = cluster.run_admin_command("backup", *arguments).stdout
    return int(re.search(r"(\d+) bytes were copied", output)[1])


def get_error(cluster, *arguments):
    result = cluster.run_admin_command(*arguments, check=False)
    assert result.returncode != 0
    return result.stderr


@pytest.mark.parametrize(
    "run_server",
    [run_unreliable_s3, pytest.param(run_seaweedfs, marks=pytest.mark.conda)],
)
def test_undoes_a_delete_from_s3(build, start_cluster, tmp_path, credentials_file, run_server):
    with run_server(tmp_path) as endpoint:
        location = ("--url", f"s3://{BUCKET}/shop/archive", "--endpoint", endpoint)
        cluster = start_cluster()
        write_data(cluster)
        cluster.run_admin_command("archive", "start", "--wait", *location)
        with cluster.create_client() as client:
            client.execute_command("SET", "order", "placed")
            time.sleep(1)
            time_before_delete = time.time()
            time.sleep(1)
        cluster.run_admin_command("flush", "--yes")
        wait_until(
            lambda: get_restorable_end(build, *location) > time_before_delete, "it is archived"
        )
        cluster.run_admin_command("restore", "--time", format_time(time_before_delete), *location)
        assert_data(cluster)
        with cluster.create_client() as client:
            assert client.execute_command("GET", "order") == b"placed"
        cluster.run_admin_command("archive", "stop")
        changes = build.run_pinkv("changes", *location, "--from", format_time(time_before_delete))
        assert '"operation":"flush"' in changes.stdout

        backups = ("--url", f"s3://{BUCKET}/backups", "--endpoint", endpoint)
        for _ in range(2):
            create_backup(cluster, "--keep-generations", 0, *backups)
        build.run_pinkv("restore", "--verify-only", *backups)
        assert build.run_pinkv("restore", "--list-generations", *backups).stdout.count("\n") == 1
        assert "NoSuchBucket" in get_error(
            cluster, "restore", "--url", "s3://absent/x", "--endpoint", endpoint
        )
        credentials_file.write_text("[default]\naws_access_key_id=x\naws_secret_access_key=y\n")
        assert "HTTP 403" in get_error(cluster, "backup", *backups)
        credentials_file.unlink()
        assert "no S3 credentials" in get_error(cluster, "backup", *backups)


def test_refuses_an_s3_server_of_an_unknown_authority(build, monkeypatch, tmp_path):
    monkeypatch.delenv("AWS_CA_BUNDLE")
    with run_unreliable_s3(tmp_path) as endpoint:
        location = ("--url", f"s3://{BUCKET}", "--endpoint", endpoint)
        assert "certificate" in build.run_pinkv("archive", "status", *location, check=False).stderr


@pytest.mark.skipif(os.geteuid() != 0, reason="needs root for a mount namespace")
def test_bundle_replaces_the_authorities_of_the_system(build, monkeypatch, tmp_path):
    system_directory, other_directory = tmp_path / "system", tmp_path / "other"
    system_directory.mkdir()
    other_directory.mkdir()
    with run_unreliable_s3(tmp_path) as endpoint, run_unreliable_s3(other_directory):
        shutil.copy(tmp_path / "s3.pem", system_directory / "ca-certificates.crt")
        subprocess.run(["openssl", "rehash", system_directory], check=True)
        script = 'mount --bind "$0" /etc/ssl/certs && exec "$@"'
        command = ["unshare", "--mount", "sh", "-c", script, system_directory, build.pinkv]
        command += ["archive", "status", "--url", f"s3://{BUCKET}", "--endpoint", endpoint]

        def get_status_error():
            return subprocess.run(command, capture_output=True, text=True, check=False).stderr

        monkeypatch.setenv("AWS_CA_BUNDLE", str(other_directory / "s3.pem"))
        assert "certificate" in get_status_error()
        monkeypatch.delenv("AWS_CA_BUNDLE")
        assert "holds no archive" in get_status_error()


def test_restores_a_prefix_after_every_node_is_destroyed(build, start_cluster, tmp_path):
    location = ("--url", f"file://{tmp_path}/archive")
    source = start_cluster()
    source.run_admin_command("archive", "start", "--wait", *location)
    write_data(source)
    ack_times, is_stopping = [], threading.Event()

    def write_sequence():
        with source.create_client() as client:
            while not is_stopping.is_set():
                client.execute_command("ZADD", "sequence", len(ack_times), len(ack_times))
                ack_times.append(time.time())

    writer = threading.Thread(target=write_sequence)
    writer.start()
    source.migrate_slots("0-16383", 0)
    source.run_admin_command("failover", "--shard", 0, "--wait")
    moved_time = time.time()
    wait_until(lambda: get_restorable_end(build, *location) > moved_time + 1, "it is archived")
    host, port = source.get_seeds()[source.node_names.index(source.get_primary(0)["node"])].split(
        ":"
    )
    metrics = urlopen(f"http://{host}:{int(port) + 9}/metrics").read().decode()
    assert 'pinkv_archive_restorable{shard="0"} 1' in metrics
    is_stopping.set()
    writer.join()
    for name in source.node_names:
        source.kill_node(name)

    target = start_cluster(shard_count=3)
    target.run_admin_command("restore", *location)
    assert_data(target)
    with target.create_client() as client:
        numbers = [int(member) for member in client.execute_command("ZRANGE", "sequence", 0, -1)]
    assert numbers == list(range(len(numbers)))
    assert len(numbers) >= sum(ack_time < moved_time for ack_time in ack_times) > 0
    late_time = format_time(time.time() + 60)
    assert "the latest restorable time is" in get_error(
        target, "restore", "--time", late_time, *location
    )
    assert "Add --replace" in get_error(target, "restore", *location)


def test_encrypted_backup_is_incremental_and_needs_its_key(start_cluster, tmp_path):
    for name in ("key", "other-key"):
        (tmp_path / name).write_text(secrets.token_hex(32))
    url = ("--url", f"file://{tmp_path}/backups")
    location = (*url, "--encryption-key-file", tmp_path / "key")
    source = start_cluster(checkpoint_interval="1h", segment_size="16MiB")
    write_data(source)
    assert create_backup(source, *location) > 2_000_000
    assert create_backup(source, *location) < 100_000
    for path in (tmp_path / "backups").rglob("*"):
        assert path.is_dir() or not re.search(b"player:|siphash-", path.read_bytes())

    target = start_cluster(shard_count=3)
    assert "pass --encryption-key-file" in get_error(target, "restore", *url)
    other_key = ("--encryption-key-file", tmp_path / "other-key")
    assert "another key" in get_error(target, "restore", *url, *other_key)
    assert "another cluster" in get_error(target, "backup", *location)
    assert "needs another URL" in get_error(source, "archive", "start", *location)
    assert "only backups" in get_error(target, "restore", "--time", format_time(0), *location)
    target.run_admin_command("restore", *location)
    assert_data(target)

    damaged_path = damage_file(tmp_path / "backups", "*.0")
    assert damaged_path.name in get_error(target, "restore", "--verify-only", *location)
    assert damaged_path.name in get_error(target, "restore", "--replace", *location)
    with target.create_client() as client:
        assert client.execute_command("GET", "key:1") == make_value(1)
    wait_until(lambda: not list(target.directory.rglob("*restore*")), "the scratch files are gone")


def test_clone_does_not_continue_the_archive(build, start_cluster, tmp_path):
    location = ("--url", f"file://{tmp_path}/archive")
    cluster = start_cluster(shard_count=1)
    cluster.run_admin_command("archive", "start", "--wait", *location)
    cluster.stop_cluster()
    shutil.copytree(cluster.directory, tmp_path / "clone")
    cluster.start_cluster()
    cluster.create_client().execute_command("SET", "owner", "original")
    write_time = time.time()
    wait_until(lambda: get_restorable_end(build, *location) > write_time + 3, "it is archived")
    cluster.stop_cluster()

    shutil.rmtree(cluster.directory)
    shutil.copytree(tmp_path / "clone", cluster.directory)
    cluster.start_cluster()
    for _ in range(6):
        cluster.wait_until_healthy()
        cluster.run_admin_command("failover", "--shard", 0, "--wait")
    cluster.create_client().execute_command("SET", "owner", "clone")
    wait_until(lambda: "is a clone" in json.dumps(cluster.get_status()), "it is reported", 60)

    target = start_cluster(shard_count=1)
    target.run_admin_command("restore", *location)
    assert target.create_client().execute_command("GET", "owner") == b"original"
