"""Promise C5: DBSIZE counts the keys of a healthy shard.

Trigger: clients repeat overlapping scripts, each on a key of its own, while other keys of that slot
expire. Expected: a count. Actual: TRYAGAIN after 8 s. In the control, no key expires.
"""

import itertools
import threading
import time
from contextlib import suppress

from harness.resp import ReplyError
from multi_host_cluster import MultiHostCluster, run_script

SCRIPT = "for i = 1, tonumber(ARGV[1]) do end return redis.call('INCR', KEYS[1])"


def start_client(cluster, commands, interval_seconds=0):
    connection = cluster.connect_to_primary(0)

    def send_commands():
        with suppress(OSError):
            for command in commands:
                connection.execute_pipeline([command])
                time.sleep(interval_seconds)

    threading.Thread(target=send_commands, daemon=True).start()


def check_promise(arguments):
    ttl_seconds = 3600 if arguments.control else 1
    with MultiHostCluster(node_flags={"--segment-size": "4MiB"}) as cluster:
        connection = cluster.connect_to_primary(0, 15)
        writes = (("SET", f"{{a}}{index}", 1, "EX", ttl_seconds) for index in itertools.count())
        start_client(cluster, writes, 0.005)
        # Scripts of equal length can end together, which lets the count pass.
        for loop_count in (17_000_000, 23_000_000, 31_000_000):
            command = ("EVAL", SCRIPT, 1, f"{{a}}counter{loop_count}", loop_count)
            start_client(cluster, itertools.repeat(command))
            time.sleep(0.11)
        for _ in range(3):
            time.sleep(1.5)
            try:
                key_count = connection.execute_command("DBSIZE")
            except ReplyError as error:
                if "kept the expiry of a key undecided" not in str(error):
                    raise
                return True, f"DBSIZE failed with {error}"
        return False, f"DBSIZE returned {key_count}"


run_script(check_promise)
