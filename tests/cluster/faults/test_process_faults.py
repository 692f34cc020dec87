"""Processes are killed, paused and restarted under load, while moves run."""

import fcntl
import re
import signal
import time
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import ExitStack

import pytest
from copy_directory import list_copy_directories
from fault_run import run_checked_load
from retention_monitor import wait_until_paused

from harness import Connection, ReplyError, wait_until
from history.backup import BackupTarget

ROUND_COUNT = 4


@pytest.fixture(params=[1, 2], ids="seed{}".format)
def start_run(request, start_cluster):
    cluster = start_cluster(node_count=4, shard_count=3, spare_node_count=0)
    return lambda **options: run_checked_load(cluster, request.param, **options)


@pytest.mark.parametrize("signal_name", ["SIGKILL", "SIGTERM"])
def test_shards_serve_while_a_node_is_down(start_run, signal_name):
    with start_run() as run:
        for _ in range(ROUND_COUNT):
            run.cluster.wait_until_healthy()
            name = run.choose_node()
            run.cluster.kill_node(name, signal.Signals[signal_name])
            run.recorder.wait_for_writes()
            run.cluster.start_node(name)
            time.sleep(run.generator.uniform(0, 2))


def test_shards_serve_while_a_node_is_paused(start_run):
    with start_run() as run:
        for _ in range(ROUND_COUNT):
            run.cluster.wait_until_healthy()
            name = run.choose_node()
            run.cluster.pause_node(name)
            run.recorder.wait_for_writes()
            run.cluster.resume_node(name)
            time.sleep(run.generator.uniform(0, 2))


def test_planned_operations_leave_no_outcome_unknown(start_run):
    with start_run(has_faults=False) as run:
        for _ in range(ROUND_COUNT):
            run.recorder.wait_for_moves()


def test_rolling_restart_leaves_no_outcome_unknown(start_run):
    with start_run(has_faults=False, move_kinds=["migrate"]) as run:
        for name in run.cluster.node_names:
            run.cluster.kill_node(name, signal.SIGTERM)
            run.cluster.start_node(name)
            run.cluster.wait_until_healthy()


def test_backups_during_crashes_have_every_acknowledged_write(start_run, start_cluster, tmp_path):
    scratch_cluster = start_cluster(shard_count=1, spare_node_count=0)
    target = BackupTarget(scratch_cluster.build, tmp_path, scratch_cluster.get_seeds())
    with start_run(backup_target=target) as run:
        for _ in range(2 * ROUND_COUNT):
            time.sleep(run.generator.uniform(0, 2))
            run.cluster.restart_node(run.choose_node())
            run.recorder.wait_for_writes()


def test_primary_answers_no_read_that_it_cannot_confirm(start_cluster):
    """To the primary, paused replicas look like replicas that have elected its successor."""
    cluster = start_cluster(shard_count=1)

    def check_unconfirmed_read():
        """Returns None if the primary noticed its lost quorum first, and never executed GET."""
        cluster.wait_until_healthy()
        cluster.create_client().execute_command("SET", "key", "value")
        primary = cluster.get_primary(0)
        with (
            Connection(primary["address"]) as connection,
            Connection(primary["address"]) as observer,
            ExitStack() as stack,
        ):
            for name in set(cluster.node_names) - {primary["node"]}:
                cluster.pause_node(name)
                stack.callback(cluster.resume_node, name)
                wait_until_paused(cluster.get_pid(name))
            connection.socket.settimeout(3)
            refusal = "^(CLUSTERDOWN|TRYAGAIN|timed out)"
            with pytest.raises((ReplyError, TimeoutError), match=refusal):
                connection.execute_command("GET", "key")
            # `oll` counts the replies of executed requests that await their confirmation.
            return re.search(rb" oll=1 .* cmd=get ", observer.execute_command("CLIENT", "LIST"))

    wait_until(check_unconfirmed_read, "the primary executes GET and withholds its reply", 120)


def test_overlapping_crashes_and_pauses(start_run):
    with start_run() as run:
        cluster = run.cluster
        faults = [
            (cluster.kill_node, cluster.start_node),
            (cluster.pause_node, cluster.resume_node),
        ]
        recoveries = {}
        for _ in range(40):
            name = run.generator.choice([*cluster.node_names, *recoveries, *recoveries])
            if name in recoveries:
                recoveries.pop(name)(name)
            else:
                inject_fault, recoveries[name] = run.generator.choice(faults)
                inject_fault(name)
            time.sleep(run.generator.uniform(0, 0.7))
        for name, recover_node in recoveries.items():
            recover_node(name)


def test_all_nodes_and_etcd_are_killed_at_once(start_run):
    with start_run() as run:
        for _ in range(ROUND_COUNT):
            time.sleep(run.generator.uniform(0, 2))
            for inject_fault in (run.cluster.pause_node, run.cluster.kill_node):
                for name in (*run.cluster.node_names, "etcd"):
                    inject_fault(name)
            run.cluster.start_cluster()
            run.recorder.wait_for_writes()


def test_shards_serve_without_etcd(start_run):
    with start_run(move_kinds=()) as run:
        for inject_fault in (run.cluster.pause_node, run.cluster.kill_node):
            inject_fault("etcd")
            time.sleep(6)
            run.recorder.wait_for_writes()
        run.cluster.start_cluster()


def test_shards_fail_over_without_etcd(start_run):
    with start_run(move_kinds=()) as run:
        first_node = run.choose_node()
        run.cluster.kill_node("etcd")
        for name in run.generator.sample(run.cluster.node_names, len(run.cluster.node_names)):
            run.cluster.pause_node(name)
            time.sleep(run.generator.uniform(0.3, 2))
            run.cluster.resume_node(name)
            run.recorder.wait_for_writes()
        run.cluster.kill_node(first_node)
        run.recorder.wait_for_writes()
        run.cluster.start_cluster()


def test_etcd_executes_delayed_requests_after_a_pause(start_run):
    with start_run() as run:
        for _ in range(ROUND_COUNT):
            name = run.choose_node()
            run.cluster.kill_node(name)
            time.sleep(run.generator.uniform(0, 0.05))
            run.cluster.pause_node("etcd")
            time.sleep(run.generator.uniform(1, 5))
            run.cluster.resume_node("etcd")
            run.cluster.start_node(name)
            run.recorder.wait_for_writes()


def test_restart_waits_for_the_writes_of_a_killed_process(cluster):
    """A pending write keeps its file description, and thereby the lock that the node took on it."""
    path = min(list_copy_directories(cluster.directory / "n1")[0].glob("*.log"))
    with ThreadPoolExecutor() as executor, path.open("rb") as file:
        with pytest.raises(BlockingIOError):
            fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
        cluster.kill_node("n1")
        fcntl.flock(file, fcntl.LOCK_SH)
        restart = executor.submit(cluster.start_node, "n1")
        assert not wait([restart], timeout=3).done
    restart.result()
    cluster.wait_until_healthy()
