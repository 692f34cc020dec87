"""Data that an earlier release stored opens in this build."""

import shutil

import pytest

from harness.ports import DEFAULT_PORTS
from released_data import (
    ARCHIVE_DIRECTORY,
    BACKUP_DIRECTORY_NAME,
    DATA_DIRECTORY_NAMES,
    assert_data,
    assert_paged_string,
    lock_archive,
    write_version,
)

pytestmark = pytest.mark.parametrize("version", ["0.1.0", "0.2.0", "0.3.0", "0.4.0"])


def extract_archive(version, directory):
    shutil.unpack_archive(ARCHIVE_DIRECTORY / f"{version}.tar.xz", directory)


def assert_release_data(cluster, version):
    assert_data(cluster.create_client())
    if version != "0.1.0":
        assert_paged_string(cluster.create_client())


@pytest.fixture
def archive_lock(version):
    with lock_archive(version):
        yield


@pytest.mark.usefixtures("archive_lock")
def test_released_data_directories_open_and_move(cluster, version):
    cluster.stop_cluster()
    for name in DATA_DIRECTORY_NAMES:
        shutil.rmtree(cluster.directory / name)
    extract_archive(version, cluster.directory)
    cluster.start_cluster()
    # Otherwise a copy could answer the clients of a concurrent test whose node is down.
    for _, _, *copies in cluster.create_client().execute_command("CLUSTER", "SLOTS"):
        assert all(port in cluster.ports or port not in DEFAULT_PORTS for _, port, *_ in copies)
    assert_release_data(cluster, version)
    cluster.run_admin_command("verify")

    cluster.run_admin_command("replace-node", "n1", cluster.add_node(), "--wait")
    cluster.migrate_slots("0-4000", 1)
    assert_release_data(cluster, version)
    write_version(cluster.create_client(), 1)
    write_version(cluster.create_client(), 2)
    assert_release_data(cluster, version)
    cluster.run_admin_command("verify")


def test_released_backup_is_restored(cluster, version, tmp_path):
    extract_archive(version, tmp_path)
    cluster.run_admin_command("restore", "--input-dir", tmp_path / BACKUP_DIRECTORY_NAME)
    assert_release_data(cluster, version)
    cluster.run_admin_command("verify")
