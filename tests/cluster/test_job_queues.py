"""Queue libraries deliver everything that they have accepted, while their slot moves."""

import os
import signal
import subprocess
import threading
from contextlib import ExitStack, contextmanager
from pathlib import Path

import pytest

from harness import compute_slot, wait_until

CLIENT_DIRECTORY = Path(__file__).parent / "queue_clients"
HASH_TAG = "{jobs}"
SLOT = compute_slot(HASH_TAG)
LARAVEL = ["php", CLIENT_DIRECTORY / "laravel.php"]
CELERY = ["python3.11", CLIENT_DIRECTORY / "celery_app.py"]
BULLMQ = ["node", CLIENT_DIRECTORY / "bullmq.mjs"]
SOCKET_IO = ["node", CLIENT_DIRECTORY / "socket_io.mjs"]


class JobQueue:
    """Runs the producers and workers of one application, and collects the numbers they print."""

    def __init__(self, cluster, command):
        self.cluster = cluster
        self.command = command
        self.queued = []
        self.finished = []

    @contextmanager
    def run_process(self, role):
        numbers = self.queued if role == "produce" else self.finished
        command = [*self.command, role, *self.cluster.get_seeds()]
        process = subprocess.Popen(
            command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, start_new_session=True
        )
        reader = threading.Thread(target=lambda: numbers.extend(map(int, process.stdout)))
        reader.start()
        with process:
            try:
                yield
                assert process.poll() is None
            finally:
                process.stdin.close()
                reader.join(60)
                os.killpg(process.pid, signal.SIGKILL)

    def wait_for_progress(self):
        minimum = len(self.finished) + 100
        wait_until(lambda: len(self.finished) > minimum, "workers run jobs")

    def wait_until_drained(self):
        wait_until(lambda: set(self.queued) <= set(self.finished), "every job has run", 90)

    def get_primary(self):
        return self.cluster.get_primary(self.cluster.find_shard(SLOT))["node"]

    def run_planned_moves(self):
        cluster = self.cluster
        self.wait_for_progress()
        cluster.run_admin_command("failover", "--shard", cluster.find_shard(SLOT), "--wait")
        self.wait_for_progress()
        cluster.migrate_slots(SLOT, 1 - cluster.find_shard(SLOT))
        self.wait_for_progress()
        cluster.run_admin_command("replace-node", self.get_primary(), cluster.add_node(), "--wait")
        self.wait_for_progress()


@contextmanager
def start_workers(cluster, command):
    queue = JobQueue(cluster, command)
    with ExitStack() as workers:
        for _ in range(2):
            workers.enter_context(queue.run_process("work"))
        yield queue


@pytest.mark.parametrize("command", [LARAVEL, BULLMQ], ids=["laravel", "bullmq"])
def test_no_job_is_lost(cluster, command):
    with start_workers(cluster, command) as queue:
        with queue.run_process("produce"):
            queue.run_planned_moves()
            cluster.kill_node(queue.get_primary())
            queue.wait_for_progress()
            queue.wait_for_progress()
        queue.wait_until_drained()


@pytest.mark.conda
def test_celery_loses_no_job(cluster):
    with start_workers(cluster, CELERY) as queue:
        with queue.run_process("produce"):
            queue.run_planned_moves()
        queue.wait_until_drained()

        # Celery takes a job by BRPOP alone, so a crash between the pop's commit and its reply would
        # lose that job. The workers are therefore blocked at this one.
        cluster.kill_node(queue.get_primary())
        queue.queued.clear()
        queue.finished.clear()
        with queue.run_process("produce"):
            queue.wait_for_progress()
        queue.wait_until_drained()


def test_socket_io_streams_adapter_delivers_every_broadcast_in_order(cluster):
    queue = JobQueue(cluster, SOCKET_IO)
    with queue.run_process("work"):
        with queue.run_process("produce"):
            queue.run_planned_moves()
            cluster.kill_node(queue.get_primary())
            queue.wait_for_progress()
            queue.wait_for_progress()
        queue.wait_until_drained()
    # ioredis repeats an XADD whose reply was lost in the crash.
    assert queue.finished == sorted(queue.finished)
