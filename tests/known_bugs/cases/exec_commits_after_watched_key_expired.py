"""EXEC takes effect after its watched key has been reported as expired.

Promise: G5 (linearizable, on replicas too), C2, C4, C1 (expiry of a watched key aborts EXEC).
Trigger: a watched lock key expires while a long MULTI block (ZUNIONSTORE, SET) executes. A second
client gets null for the lock from the primary, and afterwards reads the guarded key on a replica.
Expected: either EXEC returns null, or that read returns the new value.
Actual: the lock is absent, then the guarded key is old, and then EXEC succeeds.
With --declared there is no WATCH; the block reads the lock key instead, as a fencing script does.
With --control the block has no ZUNIONSTORE, so it does not span the deadline.
"""

import sys
import time

from commands_support import create_cluster, run_check
from harness import Connection


def check_watched_expiry(is_control):
    is_declared = "--declared" in sys.argv
    with create_cluster() as cluster:
        owner, observer = cluster.connect_to_primary("a"), cluster.connect_to_primary("a")
        replica = Connection(cluster.get_copies(cluster.find_shard(0), "replica")[0]["address"])
        replica.execute_command("READONLY")
        members = [field for index in range(100_000) for field in (index, f"player{index}")]
        owner.execute_command("ZADD", "{a}scores", *members)
        outcomes = []
        for index in range(10):
            lock_key = f"{{a}}lock{index}"
            owner.execute_command("SET", "{a}state", "old")
            owner.execute_command("SET", lock_key, "owner", "PX", 300)
            if not is_declared:
                owner.execute_command("WATCH", lock_key)
            ttl_millis = owner.execute_command("PTTL", lock_key)
            if ttl_millis < 50:
                continue
            commands = [("MULTI",)] + [("ZUNIONSTORE", "{a}total", 1, "{a}scores")] * (
                not is_control
            )
            commands += [("SET", "{a}state", "new")] + [("GET", lock_key)] * is_declared
            owner.execute_pipeline(commands)
            time.sleep((ttl_millis - 30) / 1000)
            owner.send_command("EXEC")
            while observer.execute_command("GET", lock_key) is not None:
                pass
            state = replica.execute_command("GET", "{a}state")
            reply = owner.read_reply()
            outcomes.append((state, isinstance(reply, list) and reply[-1] is not None))
    if not outcomes:
        raise RuntimeError("every lock expired before its WATCH")
    count = outcomes.count((b"old", True))
    return count > 0, (
        f"in {count} of {len(outcomes)} trials the lock was absent, then the state was old, and "
        f"then "
        f"EXEC succeeded; (state, EXEC succeeded): {outcomes}"
    )


run_check(check_watched_expiry)
