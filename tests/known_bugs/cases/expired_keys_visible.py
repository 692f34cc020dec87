"""Promise G5: every command is linearizable, on replicas too.

Trigger: a READONLY GET is sent to a replica 2 ms after the key's PXAT deadline; and DBSIZE is sent
after GET has reported keys expired.
Expected: nil, and a count without the expired keys. Actual: the value, and a count with them.
The script also counts keys that expire early or reappear. The control waits 200 ms and 5 s.
"""

import time

from harness.resp import Connection
from multi_host_cluster import MultiHostCluster, execute_commands, run_script

ROUND_COUNT = 100
KEY_COUNT = 100_000


def get_unix_millis():
    return time.time() * 1000


def sleep_until(unix_millis):
    time.sleep(max(0, unix_millis - get_unix_millis()) / 1000)


def check_promise(arguments):
    with MultiHostCluster() as cluster:
        [shard_id] = cluster.list_shard_ids()
        primary = cluster.connect_to_primary(shard_id)
        replica = Connection(cluster.get_copies(shard_id, "replica")[0]["address"])
        replica.execute_command("READONLY")
        late_count = early_count = revived_count = 0
        for index in range(ROUND_COUNT):
            deadline = int(get_unix_millis()) + 30
            primary.execute_command("SET", "late", "1", "PXAT", deadline)
            sleep_until(deadline - 2)
            value = replica.execute_command("GET", "late")
            early_count += value is None and get_unix_millis() < deadline - 1
            sleep_until(deadline + (200 if arguments.control else 2))
            late_count += replica.execute_command("GET", "late") is not None
            primary.execute_command("SET", "revived", "1", "PX", 10)
            first, second = (primary, replica) if index % 2 else (replica, primary)
            while first.execute_command("GET", "revived") is not None:
                pass
            revived_count += second.execute_command("GET", "revived") is not None
        deadline = int(get_unix_millis()) + 8000
        execute_commands(
            primary,
            [("SET", f"k{index}", "1", "PXAT", deadline) for index in range(KEY_COUNT)],
            2000,
        )
        sleep_until(deadline + (5000 if arguments.control else 20))
        value, key_count = execute_commands(primary, [("GET", "k0"), ("DBSIZE",)])
        return late_count + early_count + revived_count + key_count > 0, (
            f"of {ROUND_COUNT} rounds: {late_count} late replica reads, {early_count} early "
            f"expiries, {revived_count} revived keys; after the common deadline GET={value}, "
            f"DBSIZE={key_count}"
        )


run_script(check_promise)
