"""Queue libraries deliver everything that they have accepted, while their slot moves."""

import importlib
import json
import os
import signal
import subprocess
import threading
from contextlib import ExitStack, contextmanager
from functools import partial
from pathlib import Path

import pytest

from harness import compute_slot, wait_until
from harness.credentials import Credentials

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


@pytest.mark.conda
def test_celery_keeps_a_job_that_it_cannot_record_and_restores_jobs_without_watch(cluster):
    index_key = HASH_TAG + "unacked_index"
    with cluster.connect_to_primary(HASH_TAG) as connection:
        read_statistics = partial(connection.execute_command, "INFO", "ALL")
        queue = JobQueue(cluster, CELERY)
        with queue.run_process("produce"):
            wait_until(lambda: len(queue.queued) > 20, "jobs are queued")
        # As if a worker had taken this job and had died long ago.
        message = json.loads(connection.execute_command("RPOP", HASH_TAG + "celery"))
        entry = json.dumps([message, "", "celery"])
        connection.execute_command("HSET", HASH_TAG + "unacked", "tag", entry)
        connection.execute_command("ZADD", index_key, 1, "tag")
        with queue.run_process("work"):
            queue.wait_until_drained()
            assert b"cmdstat_watch" not in read_statistics()

            wait_until(lambda: not connection.execute_command("EXISTS", index_key), "all are done")
            connection.execute_command("SET", index_key, "not a sorted set")
            queue.queued.clear()
            queue.finished.clear()
            with queue.run_process("produce"):
                wait_until(
                    lambda: connection.execute_command("HLEN", HASH_TAG + "unacked"),
                    "the worker has tried to record a job",
                )
                connection.execute_command("DEL", index_key)
            queue.wait_until_drained()


@pytest.mark.conda
def test_celery_transport_returns_its_job_over_tls_after_a_failover(
    start_cluster, tmp_path, monkeypatch
):
    kombu = importlib.import_module("kombu")
    monkeypatch.syspath_prepend(Path(__file__).parents[2] / "clients")
    credentials = Credentials(tmp_path)
    monkeypatch.setenv("PINKV_TLS_CA_FILE", str(credentials.ca_file))
    monkeypatch.setenv("PINKV_ADMIN_PASSWORD", credentials.secrets["admin-password"])
    cluster = start_cluster(**credentials.get_tls_settings(), **credentials.get_secret_settings())
    connect = partial(
        kombu.Connection,
        f"redis://:{credentials.secrets['password']}@{cluster.get_seeds()[0]}",
        transport="pinkv_celery:Transport",
        transport_options={"polling_interval": 60},
        ssl={"ssl_ca_certs": str(credentials.ca_file)},
    )
    with connect() as connection:
        queue = connection.SimpleQueue("queue")
        queue.put("job")
        assert queue.get(timeout=60).payload == "job"
        # It leaves a BRPOP, which the failover redirects.
        with pytest.raises(queue.Empty):
            queue.get(timeout=0.1)
        cluster.run_admin_command("failover", "--shard", cluster.find_shard(SLOT), "--wait")
    with connect() as connection:
        assert connection.SimpleQueue("queue").qsize() == 1


@pytest.mark.parametrize(
    "command",
    [LARAVEL, pytest.param(CELERY, marks=pytest.mark.conda)],
    ids=["laravel", "celery"],
)
def test_no_job_is_lost_in_an_overload(cluster, command):
    flags = (
        f"--workload=top100 --slots={SLOT}-{SLOT} --members=2000 --keys=1000 --threads=1 "
        "--connections=900 --pipeline=64 --duration=10s --skip-read-back"
    )
    with start_workers(cluster, command) as queue:
        with queue.run_process("produce"):
            queue.wait_for_progress()
            cluster.start_load(*flags.split()).wait_for_report(check=False)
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
