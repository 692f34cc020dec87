"""Promise: a migration ends a shard subscription with `sunsubscribe`, so that a cluster client
subscribes again on the new owner, as it does on Valkey.

Trigger: `pinkv migrate` of the channel's slot, while ioredis clients only subscribe to it, as those
of Socket.IO's sharded adapter do.
Expected: each client gets later messages. Actual: `sunsubscribe` is sent before the other nodes
list the new owner. ioredis reads CLUSTER SLOTS once, finds no change, and gets no further message
and no error. The control migrates another slot.
"""

import subprocess
import threading
import time
from collections import defaultdict
from pathlib import Path

from multi_host_cluster import MultiHostCluster, mount_disks, run_script
from slot_support import migrate_slot
from verdict import INCONCLUSIVE

CLIENT_PATH = Path(__file__).parents[1] / "support/ioredis_subscribers.mjs"
PROCESS_COUNT, CLIENTS_PER_PROCESS = 4, 1
CLIENT_COUNT = PROCESS_COUNT * CLIENTS_PER_PROCESS
CHANNEL = "prices"
MIGRATION_COUNT = 15
TIMEOUT_SECONDS = 20


def check_promise(arguments):
    disks = mount_disks({f"n{index}": 4096 for index in range(1, 5)})
    with MultiHostCluster(4, 3, {"--segment-size": "4MiB"}, prepare_node=disks) as cluster:
        publisher, receivers = cluster.create_client(), defaultdict(set)

        def read_messages(process_index, process):
            for line in process.stdout:
                client, message = line.split()
                receivers[message].add((process_index, client))

        def count_receivers(message):
            deadline = time.monotonic() + TIMEOUT_SECONDS
            while len(receivers[message]) < CLIENT_COUNT and time.monotonic() < deadline:
                publisher.execute_command("SPUBLISH", CHANNEL, message)
                time.sleep(0.1)
            return len(receivers[message])

        command = ["node", CLIENT_PATH, ",".join(cluster.get_seeds()), str(CLIENTS_PER_PROCESS)]
        processes = [
            subprocess.Popen([*command, CHANNEL], stdout=subprocess.PIPE, text=True)
            for _ in range(PROCESS_COUNT)
        ]
        try:
            for entry in enumerate(processes):
                threading.Thread(target=read_messages, args=entry, daemon=True).start()
            if count_receivers("0") < CLIENT_COUNT:
                return INCONCLUSIVE, "not every client has subscribed"
            for number in range(1, MIGRATION_COUNT + 1):
                migrate_slot(cluster, "other" if arguments.control else CHANNEL)
                if (count := count_receivers(str(number))) < CLIENT_COUNT:
                    return True, (
                        f"after migration {number}, {CLIENT_COUNT - count} of {CLIENT_COUNT} "
                        f"subscribers got no message for {TIMEOUT_SECONDS} s"
                    )
                time.sleep(0.5)
        finally:
            for process in processes:
                process.kill()
        return False, f"all {CLIENT_COUNT} subscribers followed {MIGRATION_COUNT} migrations"


run_script(check_promise)
