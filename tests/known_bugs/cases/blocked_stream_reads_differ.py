"""Promise: XREAD and XREADGROUP behave as in Valkey 9.1, except as documented.

Triggers: expiry: the stream of a blocked XREADGROUP expires. Expected: NOGROUP at once. Actual: the
client stays blocked until its timeout. The control deletes the stream. type: the key of a blocked
XREAD briefly holds a string, and then gets an entry. Expected: that entry. Actual: WRONGTYPE. The
control omits the string. half-close: a client sends SET, XREAD without BLOCK, and INCR, and closes
its sending side. Expected: three replies. Actual: XREAD and the rest are dropped at once. The
control uses XRANGE.
"""

import socket
import time

from harness.resp import Connection, ReplyError, encode_request
from multi_host_cluster import MultiHostCluster, run_script


def check_expiry(address, is_control):
    reader, writer = Connection(address), Connection(address)
    writer.execute_command("XGROUP", "CREATE", "s", "g", "$", "MKSTREAM")
    reader.send_command("XREADGROUP", "GROUP", "g", "c", "BLOCK", 8000, "STREAMS", "s", ">")
    time.sleep(0.5)
    writer.execute_command(*(("DEL", "s") if is_control else ("PEXPIRE", "s", 300)))
    start_time = time.monotonic()
    reply, seconds = reader.read_reply(), time.monotonic() - start_time
    return seconds > 4, f"{reply!r} after {seconds:.1f} s"


def check_type(address, is_control):
    reader, writer = Connection(address), Connection(address)
    reader.send_command("XREAD", "BLOCK", 8000, "STREAMS", "s", "$")
    commands = [("SET", "s", 1), ("DEL", "s"), ("XADD", "s", "*", "f", "v")]
    for command in commands[is_control:]:
        time.sleep(0.5)
        writer.execute_command(*command)
    reply = reader.read_reply()
    return isinstance(reply, ReplyError), repr(reply)


def check_half_close(address, is_control):
    read = ("XRANGE", "s", "-", "+") if is_control else ("XREAD", "STREAMS", "s", 0)
    pipeline = b"".join(encode_request(*each) for each in (("SET", "a", 1), read, ("INCR", "n")))
    trial_count, dropped_count = 100, 0
    for _ in range(trial_count):
        with Connection(address) as connection:
            connection.socket.sendall(pipeline)
            connection.socket.shutdown(socket.SHUT_WR)
            try:
                for _ in range(3):
                    connection.read_reply()
            except ConnectionError:
                dropped_count += 1
    return dropped_count > 0, f"{dropped_count} of {trial_count} pipelines were cut at {read[0]}"


CHECKS = {"expiry": check_expiry, "type": check_type, "half-close": check_half_close}


def check_promise(arguments):
    with MultiHostCluster() as cluster:
        return CHECKS[arguments.trigger](cluster.get_primary(0)["address"], arguments.control)


run_script(check_promise, lambda parser: parser.add_argument("trigger", choices=CHECKS))
