"""Promise: a shard serves while its primary and one other voter reach each other.

Trigger: default settings and no fault. One client appends with XADD MAXLEN 1 to each of 500,000
small streams, five times over. Each trim leaves a range tombstone.
Expected: merges run in the background, and the shard keeps its primary.
Actual: a merge processes all tombstones in one step. The copy answers no PING for a second or more
of CPU time, its peers suspect it, and the shard fails over repeatedly. The control uses a MAXLEN
that trims nothing. The verdict counts CPU time, so that a busy machine does not cause it.
"""

import threading
import time
from pathlib import Path

from harness.resp import Connection, ReplyError
from multi_host_cluster import MultiHostCluster, log_message, mount_disks, run_script
from process_support import read_cpu_seconds

SLOT_COUNT = 5000
ROUND_COUNT = 5
PIPELINE_LENGTH = 20
MAX_BLOCKED_CPU_SECONDS = 0.7
ADD_ENTRIES = """for index = 1, 100 do
  redis.call('XADD', KEYS[1] .. index, 'MAXLEN', ARGV[1], '*', 'event', 'a value of some bytes')
end"""


def measure_thread_cpu_seconds(pid):
    thread_ids = [path.name for path in Path(f"/proc/{pid}/task").iterdir()]
    return {tid: read_cpu_seconds(f"{pid}/task/{tid}") for tid in thread_ids}


class PingProbe(threading.Thread):
    """Records the most CPU time that one thread of a node used while a PING was unanswered."""

    def __init__(self, address, pid):
        super().__init__(daemon=True)
        self.address, self.pid, self.blocked_cpu_seconds = address, pid, 0.0
        self.start()

    def run(self):
        while True:
            try:
                with Connection(self.address) as connection:
                    while True:
                        before = measure_thread_cpu_seconds(self.pid)
                        connection.execute_command("PING")
                        after = measure_thread_cpu_seconds(self.pid)
                        used = max(after[key] - before[key] for key in before.keys() & after.keys())
                        self.blocked_cpu_seconds = max(self.blocked_cpu_seconds, used)
                        time.sleep(0.05)
            except (OSError, ValueError):
                time.sleep(0.05)


def append_to_streams(cluster, max_length):
    connection = cluster.connect_to_primary(0)
    for first in range(0, SLOT_COUNT, PIPELINE_LENGTH):
        commands = [
            ("EVAL", ADD_ENTRIES, 1, f"{{user{index}}}", max_length)
            for index in range(first, first + PIPELINE_LENGTH)
        ]
        while commands:
            try:
                replies = connection.execute_pipeline(commands)
                commands = [
                    c for c, r in zip(commands, replies, strict=True) if isinstance(r, ReplyError)
                ]
                if commands:
                    connection = cluster.connect_to_primary(0)
            except (OSError, IndexError):
                time.sleep(0.2)
                connection = cluster.connect_to_primary(0)


def check_promise(arguments):
    with MultiHostCluster(
        node_flags={"--memory": "2GiB"},
        prepare_node=mount_disks({"n1": 2000, "n2": 2000, "n3": 2000}),
    ) as cluster:
        probes = [
            PingProbe(copy["address"], cluster.processes[copy["node"]].pid)
            for copy in cluster.get_copies(0)
        ]
        first_epoch = cluster.get_shard(0)["epoch"]
        for round_index in range(ROUND_COUNT):
            append_to_streams(cluster, 1000 if arguments.control else 1)
            blocked_seconds = max(probe.blocked_cpu_seconds for probe in probes)
            election_count = cluster.get_shard(0)["epoch"] - first_epoch
            evidence = (
                f"after round {round_index}: {election_count} new epochs; a PING waited for "
                f"{blocked_seconds:.2f} s of its node's CPU time"
            )
            log_message(evidence)
            if blocked_seconds > MAX_BLOCKED_CPU_SECONDS and election_count > 0:
                return True, evidence
        return blocked_seconds > MAX_BLOCKED_CPU_SECONDS, evidence


run_script(check_promise)
