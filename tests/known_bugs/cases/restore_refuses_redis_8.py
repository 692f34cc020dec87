"""pinkv refuses every payload of Redis 8.8, so the cutover from it copies no key.

Promise: K6 (pinkv restores the strings, hashes, sets and sorted sets that Redis 6 to 8 dump) and
K7.
Trigger: tools/copy-keys from Redis 8.8, whose DUMP has RDB version 14.
Expected: four keys are copied.
Actual: each fails with "DUMP payload version or checksum are wrong".
With --control the source is Valkey.

Needs Redis 8.8 or later in $REDIS_8_SERVER (conda-forge: redis-server=8), and valkey-server in PATH
or $VALKEY_SERVER.
"""

import os
import subprocess
import sys

from commands_support import create_cluster, run_check, start_valkey
from harness import Connection

WRITES = [["SET", "a", 1], ["HSET", "b", "f", 1], ["SADD", "c", "m"], ["ZADD", "d", 1, "m"]]
READS = [["GET", "a"], ["HGETALL", "b"], ["SMEMBERS", "c"], ["ZRANGE", "d", 0, -1, "WITHSCORES"]]


def check_cutover(is_control):
    if not is_control:
        os.environ["VALKEY_SERVER"] = os.environ["REDIS_8_SERVER"]
    with create_cluster() as cluster, start_valkey() as address, Connection(address) as source:
        source.execute_pipeline(WRITES)
        rdb_version = int.from_bytes(source.execute_command("DUMP", "a")[-10:-8], "little")
        urls = [f"redis://{address}", f"redis://{cluster.get_seeds()[0]}"]
        result = subprocess.run(
            [sys.executable, "tools/copy-keys", *urls], capture_output=True, text=True, timeout=60
        )
        client = cluster.create_client()
        is_equal = all(
            client.execute_command(*read) == source.execute_command(*read) for read in READS
        )
    return not is_equal, (
        f"the source dumps RDB {rdb_version}; copy-keys printed {result.stdout.strip()!r} and "
        f"{result.stderr.splitlines()[:1]}"
    )


run_check(check_cutover)
