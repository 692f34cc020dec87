"""Promise: a long command locks only its keys, and does not stall its node.

Trigger: one HTTL that names a field with a value of 60 MiB 200 times.
Expected: the command succeeds or fails, while the port answers PING and the primary keeps its role.
Actual: the event loop stops for seconds, and the shard fails over.
The control uses a value of 1 KiB.
"""

import threading
import time
from contextlib import suppress

from harness.resp import Connection
from multi_host_cluster import MIB, MultiHostCluster, execute_until_accepted, run_script

MAX_PING_SECONDS = 1


def check_promise(arguments):
    with MultiHostCluster(node_flags={"--memory": "2GiB"}) as cluster:
        value = b"x" * (1024 if arguments.control else 60 * MIB)
        execute_until_accepted(cluster.create_client(), 30, "HSET", "hash", "field", value)
        cluster.wait_until_healthy()
        address = cluster.get_primary(0)["address"]
        client, observer = Connection(address), Connection(address)
        command = ("HTTL", "hash", "FIELDS", 200, *["field"] * 200)
        time.sleep(3)
        first_epoch = cluster.get_shard(0)["epoch"]

        def execute_command():
            with suppress(OSError):
                client.execute_pipeline([command])

        thread, max_ping_seconds = threading.Thread(target=execute_command), 0
        thread.start()
        end_time = time.monotonic() + 2
        while thread.is_alive() or time.monotonic() < end_time:
            start_time = time.monotonic()
            observer.execute_command("PING")
            max_ping_seconds = max(max_ping_seconds, time.monotonic() - start_time)
            time.sleep(0.01)
        failover_count = cluster.get_shard(0)["epoch"] - first_epoch
        return max_ping_seconds > MAX_PING_SECONDS or failover_count > 0, (
            f"{command[0]}: PING took up to {max_ping_seconds:.2f} s; {failover_count} new epochs"
        )


run_script(check_promise)
