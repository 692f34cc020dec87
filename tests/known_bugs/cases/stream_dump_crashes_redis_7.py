"""Promise: Redis 7.2 or later restores the DUMP payload of a stream.

Trigger: a stream entry has a value of exactly 16,378 bytes, so its listpack element has 16,383.
Expected: Redis 7.4 restores the payload and returns the entries, or DUMP refuses it.
Actual: DUMP writes that element's back length in 2 bytes, as Valkey 9.1 does, but labels the
payload RDB version 11. Redis 7 expects 3 bytes. It accepts the RESTORE, and crashes at the first
XRANGE.
The control uses 16,379 bytes.
"""

import os
from pathlib import Path

from commands_support import start_valkey
from harness.resp import Connection, ReplyError
from multi_host_cluster import MultiHostCluster, run_script


def check_promise(arguments):
    program = Path("build/redis-7.4/bin/redis-server").resolve()
    os.environ["VALKEY_SERVER"] = str(program)
    value_bytes = 16379 if arguments.control else 16378
    with MultiHostCluster() as cluster, start_valkey() as redis_address:
        source, target = cluster.connect_to_primary(0), Connection(redis_address)
        source.execute_command("XADD", "stream", "1-1", "field", b"x" * value_bytes)
        source.execute_command("XADD", "stream", "2-1", "field", "value")
        try:
            payload = source.execute_command("DUMP", "stream")
        except ReplyError as error:
            return False, f"DUMP was refused: {error}"
        expected = source.execute_command("XRANGE", "stream", "-", "+")
        step = "RESTORE"
        try:
            target.execute_command("RESTORE", "stream", 0, payload)
            step = "XRANGE"
            actual = target.execute_command("XRANGE", "stream", "-", "+")
        except (ReplyError, OSError) as error:
            return True, f"{step} on Redis 7 with a value of {value_bytes} bytes: {error!r}"
        return actual != expected, f"Redis 7 returned equal entries: {actual == expected}"


run_script(check_promise)
