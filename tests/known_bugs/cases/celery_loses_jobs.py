"""Promise: Celery, configured as documented, loses no job in planned moves or in an overload.

Trigger: four planned failovers while workers return delayed jobs to the queue, as they do after a
redirect and, with `--event shutdown`, when they stop. With `--event overload`, leaderboard reads
saturate the queue's shard for 30 s. Expected: every job runs or stays in the store, and no worker
crashes. The control omits the failovers and the reads.
"""

import base64
import json
import signal
import subprocess
import tempfile
import threading
import time
from contextlib import suppress
from pathlib import Path

from harness.resp import compute_slot
from multi_host_cluster import BUILD_DIRECTORY, MultiHostCluster, run_script, wait_until

QUEUE, UNACKED = "{jobs}celery", "{jobs}unacked"
APPLICATION = ["build/conda/bin/python3.11", "tests/known_bugs/support/celery_application.py"]
DELAYED_JOB_COUNT, FAILOVER_COUNT = 600, 4


class Workers:
    def __init__(self, seeds):
        self.seeds, self.finished, self.processes, self.readers = seeds, set(), [], []
        self.log_path = Path(tempfile.mkdtemp()) / "workers.log"

    def queue_jobs(self, mode, job_count):
        subprocess.run([*APPLICATION, mode, str(job_count), *self.seeds], check=True)

    def start_workers(self, count):
        for _ in range(count):
            command = [*APPLICATION, "work", f"worker{len(self.processes)}", *self.seeds]
            with self.log_path.open("a") as log:
                process = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=log)
            self.processes.append(process)
            numbers = map(int, process.stdout)
            reader = threading.Thread(target=self.finished.update, args=[numbers], daemon=True)
            self.readers.append(reader)
            reader.start()
        wait_until(lambda: self.count_lines(" ready.") == len(self.processes), "they are ready")

    def count_lines(self, text):
        return self.log_path.read_text(errors="replace").count(text)

    def stop_workers(self):
        for process in self.processes:
            process.send_signal(signal.SIGTERM)
        for process, reader in zip(self.processes, self.readers, strict=True):
            with suppress(subprocess.TimeoutExpired):
                process.wait(60)
            reader.join(5)


def run_failovers(cluster, workers, arguments):
    workers.start_workers(1)
    workers.queue_jobs("delay", DELAYED_JOB_COUNT)
    client = cluster.create_client()
    wait_until(
        lambda: client.execute_command("HLEN", UNACKED) == DELAYED_JOB_COUNT,
        "the first worker holds all delayed jobs",
    )
    workers.queue_jobs("produce", 400)
    workers.start_workers(2)
    if arguments.event == "shutdown":
        workers.processes[0].send_signal(signal.SIGTERM)
        wait_until(lambda: workers.count_lines("Restoring"), "it returns its jobs", interval=0.01)
    for _ in range(0 if arguments.control else FAILOVER_COUNT):
        cluster.run_admin_command("failover", "--shard", 0, "--wait")
        time.sleep(0.3)
    time.sleep(15)
    return range(-DELAYED_JOB_COUNT, 400)


def run_overload(workers, arguments):
    workers.queue_jobs("produce", 1500)
    workers.start_workers(4)
    slot = compute_slot(QUEUE)
    flags = (
        f"--workload=top100 --slots={slot}-{slot} --members=2000 --keys=1000 --threads=1 "
        "--connections=900 --pipeline=64 --duration=30s --skip-read-back"
    )
    command = [BUILD_DIRECTORY / "pinkv-bench", "--seed", ",".join(workers.seeds), *flags.split()]
    if not arguments.control:
        subprocess.run(command, stdout=subprocess.DEVNULL, check=False)
    time.sleep(3)
    return range(1500)


def check_promise(arguments):
    with MultiHostCluster(node_flags={"--segment-size": "4MiB"}) as cluster:
        workers = Workers(cluster.get_seeds())
        if arguments.event == "overload":
            expected = run_overload(workers, arguments)
        else:
            expected = run_failovers(cluster, workers, arguments)
        workers.stop_workers()
        client = cluster.create_client()
        messages = [
            *map(json.loads, client.execute_command("LRANGE", QUEUE, 0, -1)),
            *(json.loads(entry)[0] for entry in client.execute_command("HVALS", UNACKED)),
        ]
    stored = {json.loads(base64.b64decode(message["body"]))[0][0] for message in messages}
    lost_count = len(set(expected) - workers.finished - stored)
    crash_count = workers.count_lines("Unrecoverable")
    return lost_count + crash_count > 0, (
        f"{lost_count} of {len(expected)} jobs are lost, and {crash_count} workers crashed"
    )


run_script(
    check_promise,
    lambda parser: parser.add_argument(
        "--event", choices=("failover", "shutdown", "overload"), default="failover"
    ),
)
