"""Promise: `memory` bounds the whole process.

Trigger: a client creates small streams until the node refuses growth.
Expected: the resident memory stays within `memory`.
Actual: it exceeds that by a fifth or more, so a cgroup with that limit would kill the node. The
control creates strings instead.
"""

import time

from disk_support import PrimaryClient
from harness.resp import ReplyError
from multi_host_cluster import MultiHostCluster, log_message, mount_disks, run_script
from process_support import (
    read_peak_mib,
)

TOLERANCE = 1.1
TIMEOUT_SECONDS = 200
KEYS_PER_SLOT = 500
ADD_STREAMS = "for index = 1, ARGV[1] do redis.call('XADD', KEYS[1] .. index, '*', 'f', 'v') end"
ADD_STRINGS = "for index = 1, ARGV[1] do redis.call('SET', KEYS[1] .. index, 'v') end"


def check_promise(arguments):
    with MultiHostCluster(
        node_flags={"--memory": f"{arguments.memory_mib}MiB"},
        prepare_node=mount_disks({"n1": 2000, "n2": 2000, "n3": 2000}),
    ) as cluster:
        client, deadline = PrimaryClient(cluster), time.monotonic() + TIMEOUT_SECONDS
        script = ADD_STRINGS if arguments.control else ADD_STREAMS
        key_count, reply = 0, None
        while not isinstance(reply, ReplyError):
            if time.monotonic() > deadline:
                raise TimeoutError(f"no write was refused after {key_count} keys")
            reply = client.execute_command("EVAL", script, 1, f"{{{key_count}}}", KEYS_PER_SLOT)
            key_count += KEYS_PER_SLOT
        log_message(f"after {key_count} keys: {reply}")
        time.sleep(5)
        peak_mib = max(read_peak_mib(cluster, name) for name in cluster.seeds)
        return peak_mib > TOLERANCE * arguments.memory_mib, (
            f"with memory={arguments.memory_mib}MiB and {key_count} keys, the peak was "
            f"{peak_mib} MiB"
        )


run_script(check_promise, lambda parser: parser.add_argument("--memory-mib", type=int, default=256))
