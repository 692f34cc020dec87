"""Fixtures for tests on real processes. A node that crashes fails the test that started it."""

import itertools
from contextlib import ExitStack, contextmanager
from pathlib import Path

import pytest

from harness import Build, LocalCluster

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


@pytest.fixture(scope="session")
def build(pytestconfig):
    return Build(pytestconfig.getoption("--build-dir").resolve())


@contextmanager
def run_checked_cluster(build, node_count=3, shard_count=2, spare_node_count=2, **node_settings):
    node_flags = itertools.chain.from_iterable(
        (f"--{name.replace('_', '-')}", value)
        for name, value in (DEFAULT_NODE_SETTINGS | node_settings).items()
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
        yield lambda **options: clusters.enter_context(run_checked_cluster(build, **options))


@pytest.fixture
def cluster(start_cluster):
    """Three nodes and two shards."""
    return start_cluster()


@pytest.fixture(scope="session")
def shared_cluster(build):
    """Like `cluster`, for tests that change no topology and use their own keys."""
    with run_checked_cluster(build) as cluster:
        yield cluster
