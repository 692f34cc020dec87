"""A cluster under two checked loads, with moves running."""

import random
from contextlib import closing, contextmanager

from harness import wait_until
from history.checker import check_history
from history.mover import MOVE_KINDS
from history.recorder import Recorder

LOAD_FLAGS = (
    *("--data-size", "4MB", "--members", 20_000, "--rate", 2000, "--replica-reads"),
    *("--threads", 1, "--connections", 2, "--duration", "1h", "--timeout", "120s"),
)


class FaultRun:
    def __init__(self, cluster, recorder, seed):
        self.cluster = cluster
        self.recorder = recorder
        self.generator = random.Random(seed)

    def choose_node(self, role="primary"):
        """Returns a node that has a copy in `role`."""
        shard_id = self.generator.randrange(self.cluster.shard_count)
        return self.generator.choice(self.cluster.get_copies(shard_id, role))["node"]


def wait_until_settled(cluster):
    def is_settled():
        status = cluster.get_status()
        states = {operation["state"] for operation in status["operations"]}
        return status["healthy"] and not states & {"queued", "running"}

    wait_until(is_settled, "the cluster is healthy and every operation has finished")


@contextmanager
def run_checked_load(
    cluster, seed=1, move_kinds=MOVE_KINDS, load_flags=(), has_faults=True, **recorder_options
):
    """The body must end its faults. The cluster must then recover with no violation."""
    # By default pinkv-bench itself disconnects a slow former primary, with unknown outcomes.
    timeout_flags = () if has_faults else ("--replica-timeout", "15s")
    load = cluster.start_load(*(load_flags or LOAD_FLAGS), *timeout_flags, "--random-seed", seed)
    load.wait_for_measurement()
    directory = cluster.directory / "history"
    recorder = Recorder(
        cluster.get_seeds(), directory, seed, move_kinds=move_kinds, **recorder_options
    )
    with closing(recorder):
        recorder.start_recording()
        try:
            recorder.wait_for_writes()
            yield FaultRun(cluster, recorder, seed)
            recorder.wait_for_writes()
            recorder.wait_for_moves()
            recorder.finish_recording()
            wait_until_settled(cluster)
        except TimeoutError as error:
            error.add_note(cluster.run_admin_command("status", "--all", check=False).stdout)
            raise
    load_report = load.stop_load(check=False)
    report = check_history(directory, has_faults=has_faults)
    print(report.format_summary())
    assert not report.violations, report.format_summary()
    assert report.operation_counts["replica read acknowledged"] > 0
    assert load_report["passed"], load_report["examples"]
    assert load_report["errors"] == 0, load_report["examples"]
    assert has_faults or load_report["unknown_outcomes"] == 0, load_report["examples"]
    cluster.run_admin_command("verify")
