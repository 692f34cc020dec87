"""Promise: on a full node, consumers can still read, claim, acknowledge and trim.

Trigger: a stream fills the disks of both replicas, while the primary's disk is larger. A consumer
reads and acknowledges 100,000 entries, and then trims them.
Expected: XREADGROUP, XACK and XTRIM succeed, because the replicas still have their reserve.
Actual: after about 21,000 entries all three are refused permanently, so only the deletion of the
whole stream can free space. The control trims without consuming.
"""

import random

from disk_support import PrimaryClient, measure_free_mib
from harness.resp import ReplyError
from multi_host_cluster import MultiHostCluster, log_message, mount_disks, run_script

ADD_ENTRIES = "for index = 1, 1000 do redis.call('XADD', KEYS[1], '*', 'f', ARGV[1]) end"
CONSUMED_COUNT = 100_000
BATCH_SIZE = 500
OTHER_DATA_BYTES = 3 << 20
REFUSAL_TIMEOUT_SECONDS = 20


def consume_entries(client):
    """Returns the number of acknowledged entries, and the persistent error if there is one."""
    count, batch_size = 0, BATCH_SIZE
    while count < CONSUMED_COUNT:
        # After a refusal, the consumer continues with single entries.
        timeout = REFUSAL_TIMEOUT_SECONDS if batch_size == 1 else 0
        reply = client.execute_until_accepted(
            timeout, "XREADGROUP", "GROUP", "g", "c", "COUNT", batch_size, "STREAMS", "s", ">"
        )
        if not isinstance(reply, ReplyError):
            ids = [entry_id for entry_id, _ in reply[0][1]]
            reply = client.execute_until_accepted(timeout, "XACK", "s", "g", *ids)
        if not isinstance(reply, ReplyError):
            count, batch_size = count + reply, min(2 * batch_size, BATCH_SIZE)
        elif batch_size == 1:
            return count, reply
        else:
            batch_size = 1
    return count, None


def check_promise(arguments):
    with MultiHostCluster(
        node_flags={"--memory": "256MiB", "--segment-size": "1MiB"},
        prepare_node=mount_disks({"n1": 200, "n2": 128, "n3": 128}),
    ) as cluster:
        client = PrimaryClient(cluster)
        client.execute_command("XGROUP", "CREATE", "s", "g", 0, "MKSTREAM")
        client.fill_disks(lambda: ("EVAL", ADD_ENTRIES, 1, "s", random.randbytes(100)))
        # Without this margin, a checkpoint can lift a replica just above its reserve again.
        for name in ("n2", "n3"):
            (cluster.directory / name / "other-data").write_bytes(bytes(OTHER_DATA_BYTES))
        length = client.execute_command("XLEN", "s")
        log_message(f"XADD is refused at {length} entries; free MiB: {measure_free_mib(cluster)}")
        count, error = (0, None) if arguments.control else consume_entries(client)
        trim_reply = client.execute_until_accepted(
            REFUSAL_TIMEOUT_SECONDS, "XTRIM", "s", "MAXLEN", length - (count or CONSUMED_COUNT)
        )
        return error is not None or isinstance(trim_reply, ReplyError), (
            f"the consumer acknowledged {count} entries, with error={error!r}; XTRIM replied "
            f"{trim_reply!r}; free MiB: {measure_free_mib(cluster)}"
        )


run_script(check_promise)
