"""Fixtures for tests on real processes. A node that crashes fails the test that started it."""

import itertools
import subprocess
from contextlib import ExitStack, contextmanager
from pathlib import Path

import pytest

from harness import Build, Connection, LocalCluster, reserve_ports, wait_until
from import_support import source, start_importer, start_source  # noqa: F401

# Small sizes make a short test roll segments, take checkpoints and truncate the log.
DEFAULT_NODE_SETTINGS = {
    "threads": 2,
    "memory": "256MiB",
    "segment_size": "1MiB",
    "checkpoint_interval": "2s",
}
PRINTED_LOG_LENGTH = 10_000


def pytest_addoption(parser):
    parser.addoption(
        "--build-dir", type=Path, default=Build().directory, help="directory of the executables"
    )
    parser.addoption("--previous-build-dir", type=Path, help="the same for the previous release")


@pytest.fixture(scope="session")
def build(pytestconfig):
    return Build(pytestconfig.getoption("--build-dir").resolve())


@contextmanager
def run_checked_cluster(build, node_count=3, shard_count=2, spare_node_count=2, **node_settings):
    node_flags = itertools.chain.from_iterable(
        (f"--{name.replace('_', '-')}", value)
        for name, value in (DEFAULT_NODE_SETTINGS | node_settings).items()
        if value is not None
    )
    with LocalCluster(build, node_count, shard_count, [*node_flags], spare_node_count) as cluster:
        yield cluster
        for name in cluster.node_names:
            print(f"--- {name}.log\n{cluster.read_log(name)[-PRINTED_LOG_LENGTH:]}")
        if crashes := cluster.find_crashes():
            pytest.fail("\n".join(crashes), pytrace=False)


@pytest.fixture
def start_cluster(build):
    """A factory, as in start_cluster(node_count=4, shard_count=1, max_transfer_rate="1MB")."""
    with ExitStack() as clusters:
        yield lambda build=build, **options: clusters.enter_context(
            run_checked_cluster(build, **options)
        )


@pytest.fixture
def start_loaded_cluster(start_cluster):
    """Like start_cluster. After the test, every answer and every copy's content is checked.

    No request may fail, unless `has_faults` is set.
    """
    started = []

    def start(*load_flags, has_faults=False, **options):
        cluster = start_cluster(**options)
        flags = "--keys=5000 --members=5000 --connections=4 --threads=1 --duration=1h --rate=500"
        if not has_faults:
            # Otherwise the generator itself abandons the writes that a slow handover holds.
            flags += " --replica-timeout=30s"
        load = cluster.start_load(*flags.split(), *load_flags)
        load.wait_for_measurement()
        started.append((cluster, load, has_faults))
        return cluster

    yield start
    for cluster, load, has_faults in started:
        report = load.stop_load()
        assert report["read_back"] == "complete"
        for name in ("errors", "refusals", "timeouts", "unknown_outcomes"):
            assert has_faults or report[name] == 0, f"{name}: {report['examples']}"
        cluster.wait_until_healthy()
        cluster.run_admin_command("verify")


@pytest.fixture
def cluster(start_cluster):
    """Three nodes and two shards."""
    return start_cluster()


@pytest.fixture(scope="session")
def shared_cluster(build):
    """Like `cluster`, for tests that change no topology and use their own keys."""
    with run_checked_cluster(build) as cluster:
        yield cluster


@pytest.fixture
def valkey_address(tmp_path):
    """One Valkey server in cluster mode that owns every slot."""
    log_file = tmp_path / "valkey.log"
    log_file.touch()
    with reserve_ports(2) as (port, bus_port):
        flags = f"--bind 127.0.0.1 --port {port} --cluster-enabled yes --cluster-port {bus_port}"
        command = ["valkey-server", *flags.split(), "--save", "", "--logfile", log_file]
        address = f"127.0.0.1:{port}"
        with subprocess.Popen(command, cwd=tmp_path) as server:
            try:
                wait_until(lambda: "Ready to accept" in log_file.read_text(), "Valkey listens")
                with Connection(address) as connection:
                    connection.execute_command("cluster", "addslotsrange", "0", "16383")
                wait_until(lambda: "state changed: ok" in log_file.read_text(), "Valkey serves")
                yield address
            finally:
                server.kill()
