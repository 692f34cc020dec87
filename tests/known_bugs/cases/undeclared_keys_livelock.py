"""Short scripts that use each other's keys as undeclared keys abort each other without end.

Promise: C16 and C17. A script is restarted while another request has locked an undeclared key, but
some request must make progress.
Trigger: CONNECTION_COUNT connections run a two-command transfer script between two keys of one
slot. Each declares its source key only. One other request suspends once, for a few milliseconds.
Expected: every script succeeds once that request has ended.
Actual: no script commits. Each key's lock is always granted to a script that then aborts at the
other key. The scripts fail with TRYAGAIN after 8 s.
With --control the scripts declare both keys.
"""

import os
import selectors
import time
from collections import Counter

from commands_support import create_cluster, run_check
from harness import Connection, ReplyError

CONNECTION_COUNT = int(os.environ.get("CONNECTION_COUNT", "200"))
KEYS = ["{t}a", "{t}b"]
TRIGGER_SECONDS = 2
DURATION_SECONDS = 22
MAX_STALL_SECONDS = 5
TRANSFER_SCRIPT = "redis.call('DECR', KEYS[1]) return redis.call('INCR', KEYS[2] or ARGV[1])"
SUSPENDING_SCRIPT = "for index = 1, 3e6 do end"


def check_progress(is_control):
    with create_cluster() as cluster, selectors.DefaultSelector() as selector:
        address = cluster.get_primary(0)["address"]
        for index in range(CONNECTION_COUNT):
            keys = KEYS if index % 2 == 0 else KEYS[::-1]
            request = ["EVAL", TRANSFER_SCRIPT, 2 if is_control else 1, *keys]
            connection = Connection(address)
            connection.execute_command(*request)
            selector.register(connection.socket, selectors.EVENT_READ, (connection, request))
        for entry in selector.get_map().values():
            connection, request = entry.data
            connection.send_command(*request)
        trigger_connection = Connection(address)
        is_triggered = False
        reply_counts = Counter()
        start_time = success_time = time.monotonic()
        stall_seconds = 0.0
        while time.monotonic() < start_time + DURATION_SECONDS:
            if not is_triggered and time.monotonic() > start_time + TRIGGER_SECONDS:
                trigger_connection.send_command("EVAL", SUSPENDING_SCRIPT, 2, *KEYS)
                is_triggered = True
            for entry, _ in selector.select(0.1):
                connection, request = entry.data
                reply = connection.read_reply()
                connection.send_command(*request)
                if isinstance(reply, ReplyError):
                    reply_counts[reply.code] += 1
                else:
                    reply_counts["success"] += 1
                    success_time = time.monotonic()
            stall_seconds = max(stall_seconds, time.monotonic() - success_time)
    return stall_seconds > MAX_STALL_SECONDS or reply_counts["TRYAGAIN"] > 0, (
        f"{CONNECTION_COUNT} connections in {DURATION_SECONDS} s: {dict(reply_counts)}; "
        f"longest time without any successful script: {stall_seconds:.1f} s"
    )


run_check(check_progress)
