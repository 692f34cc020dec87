"""After a handover from a hung disk, the old primary neither answers nor redirects its clients.

Promises (O23, K1, C9): a primary whose disk stalls hands over; a planned failover answers every
request with its result or MOVED; requests wait at most 8 s for a failover.

Trigger, one fault: the primary's file system stops completing writes (fsfreeze on a private loop
mount) while a client has pipelined more writes than the copy's limit on pending bytes (16 MiB with
the default `memory` and one copy; less with more copies).

Expected: the handover takes about a second, the pipelined writes get OK or MOVED, and new requests
to the old primary get MOVED.
Actual: the successor serves, but the pipelined writes get no reply and lose their connection after
30 s. New requests to the old primary wait 8 s and get CLUSTERDOWN, for as long as the disk hangs.

--control pipelines only 1 MB. Needs root, for the loop mount.
"""

import os
import threading
import time
from contextlib import suppress

from cluster_support import Cluster, log_event, run_main, try_command, wait_until
from harness.resp import Connection, encode_request
from verdict import IS_CONTROL

VALUE_BYTES = 4000
WRITE_COUNT = 250 if IS_CONTROL else 5000


def send_writes(connection):
    with suppress(OSError):
        connection.socket.sendall(
            b"".join(
                encode_request("SET", f"key{index}", os.urandom(VALUE_BYTES))
                for index in range(WRITE_COUNT)
            )
        )


def run_scenario():
    with Cluster(11900) as cluster:
        cluster.mount_loop_device("n1")
        cluster.start_all()
        cluster.move_primary("n1")
        copies = cluster.get_copies()
        connection = Connection(copies["n1"]["address"], 60)
        connection.execute_command("SET", "probe", 0)
        cluster.freeze_disk("n1")
        start_time = time.monotonic()
        threading.Thread(target=send_writes, args=(connection,), daemon=True).start()
        wait_until(
            lambda: cluster.get_copies(node="n2")["n1"]["role"] != "primary", "n1 hands over"
        )
        wait_until(
            lambda: try_command(copies["n2"]["address"], "SET", "probe", 1) == "OK",
            "the successor serves",
        )
        handover_seconds = time.monotonic() - start_time
        log_event(f"the successor serves after {handover_seconds:.1f} s")
        time.sleep(2.5)
        with Connection(copies["n1"]["address"], 20) as new_connection:
            [new_reply] = new_connection.execute_pipeline([("GET", "probe")])
        reply_count = 0
        with suppress(OSError):
            while reply_count < WRITE_COUNT:
                connection.read_reply()
                reply_count += 1
        return reply_count < WRITE_COUNT or not str(new_reply).startswith("MOVED"), (
            f"handover after {handover_seconds:.1f} s; {reply_count} of {WRITE_COUNT} pipelined "
            f"writes were "
            f"answered after {time.monotonic() - start_time:.0f} s; a new GET on the old primary "
            f"got {new_reply!r}"
        )


run_main(run_scenario)
