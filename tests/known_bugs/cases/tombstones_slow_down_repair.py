"""Promise: damage is repaired while serving.

Trigger: 50,000 capped streams without hash tags have each trimmed one entry. Then one byte of one
stream's entry is damaged on the primary. The replicas are intact.
Expected: the stream is readable again after the rewrite of one small file, in about a second.
Actual: the repair copies all range tombstones of the run once per slot, which takes minutes of CPU
time. The stream answers TRYAGAIN meanwhile. The control uses a MAXLEN that trims nothing.
"""

import time

from harness.resp import ReplyError
from multi_host_cluster import (
    MultiHostCluster,
    execute_commands,
    flip_bits,
    log_message,
    mount_disks,
    run_script,
)
from process_support import read_cpu_seconds

STREAM_COUNT = 50_000
STREAM_LENGTH = 10
MAX_REPAIR_CPU_SECONDS = 15
DAMAGED_VALUE = b"the-damaged-value"
ADD_ENTRIES = "for index = 1, ARGV[1] do redis.call('XADD', KEYS[1], '*', 'event', 'old') end"


def check_promise(arguments):
    max_length = 1000 if arguments.control else STREAM_LENGTH
    keys = [f"feed:{index}" for index in range(STREAM_COUNT)]
    with MultiHostCluster(
        node_flags={"--memory": "2GiB"},
        prepare_node=mount_disks({"n1": 2000, "n2": 2000, "n3": 2000}),
    ) as cluster:
        with cluster.connect_to_primary(0) as connection:
            execute_commands(connection, (("EVAL", ADD_ENTRIES, 1, k, STREAM_LENGTH) for k in keys))
            cluster.run_admin_command("verify")  # It makes each copy take a checkpoint.
            values = [DAMAGED_VALUE] + [b"new"] * (STREAM_COUNT - 1)
            execute_commands(
                connection,
                (
                    ("XADD", k, "MAXLEN", max_length, "*", "event", v)
                    for k, v in zip(keys, values, strict=True)
                ),
            )
            cluster.run_admin_command("verify")
        log_message(f"wrote {STREAM_COUNT} streams")
        node = cluster.get_primary(0)["node"]
        directory = cluster.get_copy_directory(node, 0)
        cluster.kill_node(node)  # The restart empties its cache.
        for path in directory.glob("*.range"):
            if (offset := path.read_bytes().find(DAMAGED_VALUE)) >= 0:
                flip_bits(path, offset)
        cluster.start_node(node)
        cluster.wait_until_healthy()
        cluster.run_admin_command("failover", "--shard", 0, "--to-node", node)

        log_message(f"{node} is the primary again")
        process, start_time = cluster.processes[node], time.monotonic()
        initial_cpu_seconds = read_cpu_seconds(process.pid)
        while True:
            with cluster.connect_to_primary(0) as connection:
                command = ("XREVRANGE", keys[0], "+", "-", "COUNT", 1)
                [reply] = connection.execute_pipeline([command])
            cpu_seconds = read_cpu_seconds(process.pid) - initial_cpu_seconds
            evidence = (
                f"after {time.monotonic() - start_time:.1f} s, and {cpu_seconds:.1f} s of the "
                f"primary's CPU time, XREVRANGE replied {reply!r}"
            )
            if not isinstance(reply, ReplyError):
                if "damaged" not in cluster.read_log(node):
                    raise RuntimeError("the node has not met the damage")
                return False, evidence
            if cpu_seconds > MAX_REPAIR_CPU_SECONDS:
                return True, evidence
            if time.monotonic() - start_time > 150:
                raise TimeoutError(evidence)
            time.sleep(0.2)


run_script(check_promise)
