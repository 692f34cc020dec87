"""An EXEC that returns null has executed its queued server commands.

Promise: C2 (MULTI is one atomic transaction), C1, G3.
Trigger: a watched key is written while the block's ZUNIONSTORE executes.
Expected: after a null reply, the connection's name and the script cache are unchanged.
With --control the key is written before EXEC.
"""

import time

from commands_support import create_cluster, run_check


def check_aborted_exec(is_control):
    with create_cluster() as cluster:
        owner, other = cluster.connect_to_primary("a"), cluster.connect_to_primary("a")
        members = [field for index in range(100_000) for field in (index, f"player{index}")]
        owner.execute_command("ZADD", "{a}scores", *members)
        digest = owner.execute_command("SCRIPT", "LOAD", "return 1")
        commands = [("WATCH", "{a}version"), ("MULTI",), ("CLIENT", "SETNAME", "changed")]
        commands += [("SCRIPT", "FLUSH")] + [("ZUNIONSTORE", "{a}total", 1, "{a}scores")] * 5
        owner.execute_pipeline(commands)
        if is_control:
            other.execute_command("INCR", "{a}version")
        owner.send_command("EXEC")
        time.sleep(0.1)
        other.execute_command("INCR", "{a}version")
        if (reply := owner.read_reply()) is not None:
            raise RuntimeError(f"EXEC returned {reply!r}, expected null")
        state = owner.execute_pipeline([("CLIENT", "GETNAME"), ("SCRIPT", "EXISTS", digest)])
    return state != [None, [1]], f"EXEC returned null; CLIENT GETNAME and SCRIPT EXISTS: {state}"


run_check(check_aborted_exec)
