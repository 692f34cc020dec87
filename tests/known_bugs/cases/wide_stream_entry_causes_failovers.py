"""Promises: a long command locks only its keys, and input past a limit is refused.

Trigger: RESTORE of a 0.7 MB payload creates a stream entry with 16 million fields, where XADD can
create 524,286. Then a client sends XRANGE five times.
Expected: RESTORE is refused, or the reads let the shard's other requests run.
Actual: each read blocks the primary's event loop for about a second, and the shard fails over.
On a busy machine, so does each attempt of the RESTORE.
The control has the same number of fields in 32 entries from XADD.
"""

import statistics
import threading
import time
from contextlib import suppress

from disk_support import PrimaryClient
from dump_payloads import encode_wide_stream
from harness import Connection, ReplyError, encode_request, wait_until
from multi_host_cluster import MultiHostCluster
from verdict import IS_CONTROL, exit_with_verdict

FIELD_COUNT = 16_000_000
CONTROL_ENTRY_COUNT = 32
READ_COUNT = 5
MAX_MEDIAN_STALL_SECONDS = 0.35


def create_stream(cluster):
    if not IS_CONTROL:
        payload = encode_wide_stream(FIELD_COUNT)
        reply = PrimaryClient(cluster).execute_command("RESTORE", "stream", 0, payload)
        if isinstance(reply, ReplyError) and reply.code != "BUSYKEY":
            raise reply
        return
    connection = cluster.connect_to_primary(0)
    parts = [b"0"] * (2 * FIELD_COUNT // CONTROL_ENTRY_COUNT)
    request = encode_request("XADD", "stream", "*", *parts)
    for _ in range(CONTROL_ENTRY_COUNT):
        connection.socket.sendall(request)
        if isinstance(reply := connection.read_reply(), ReplyError):
            raise RuntimeError(f"XADD has failed: {reply}")


def measure_stall(cluster):
    """Returns the longest delay of a PING while XRANGE runs on the same port."""
    address = cluster.get_primary(0)["address"]
    with Connection(address) as reader, Connection(address) as probe:
        reader.send_command("XRANGE", "stream", "-", "+")
        thread = threading.Thread(target=reader.read_token)
        thread.start()
        stall_seconds = 0
        while thread.is_alive():
            start_time = time.monotonic()
            probe.execute_command("PING")
            stall_seconds = max(stall_seconds, time.monotonic() - start_time)
            time.sleep(0.005)
        return stall_seconds


def has_stream(cluster):
    with suppress(ReplyError, IndexError), cluster.connect_to_primary(0) as connection:
        return connection.execute_command("EXISTS", "stream")
    return False


def check_promise():
    with MultiHostCluster(node_flags={"--memory": "2GiB"}) as cluster:
        try:
            create_stream(cluster)
        except ReplyError as error:
            if error.code != "ERR":
                raise
            return False, f"RESTORE was refused: {error}"
        except TimeoutError:
            epoch = cluster.get_status()["shards"][0]["epoch"]
            if IS_CONTROL or epoch <= READ_COUNT:
                raise
            return True, f"each attempt of RESTORE itself caused a failover; the epoch is {epoch}"
        time.sleep(3)
        first_epoch = cluster.get_status()["shards"][0]["epoch"]
        stalls = []
        for _ in range(READ_COUNT):
            cluster.wait_until_healthy()
            wait_until(lambda: has_stream(cluster), "the primary has the stream", 30)
            stalls.append(round(measure_stall(cluster), 2))
            time.sleep(1)
        epoch_count = cluster.get_status()["shards"][0]["epoch"] - first_epoch
        evidence = f"{READ_COUNT} reads delayed PING by {stalls} s, with {epoch_count} new epochs"
        return statistics.median(stalls) > MAX_MEDIAN_STALL_SECONDS, evidence


exit_with_verdict(check_promise)
