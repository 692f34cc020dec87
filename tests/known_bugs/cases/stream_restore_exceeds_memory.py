"""Promises: `memory` bounds the whole process; RESTORE works in bounded memory; a request beyond
the client memory fails.

Trigger: one RESTORE of a malformed stream payload of 0.8 MB. Its compressed node has 33 million
field names and no entry.
Expected: an error, with the node below its `memory` of 256 MiB. Actual: the error comes after the
node has grown to about 340 MiB. The control sends the same compressed node as that of a list.
"""

import struct

from dump_payloads import encode_listpack, encode_repetition, encode_string, seal_payload
from harness import ReplyError
from harness.process import read_peak_resident_bytes
from multi_host_cluster import MultiHostCluster
from verdict import INCONCLUSIVE, IS_CONTROL, exit_with_verdict

MEMORY_BYTES = 256 << 20
NAME_COUNT = (32 << 20) - 100


def build_payload():
    counts = encode_listpack([1, 0, NAME_COUNT])[6:-1]
    header = struct.pack("<IH", 7 + len(counts) + 2 * NAME_COUNT, 0xFFFF)
    node = encode_repetition(header + counts, b"\x7f\1", NAME_COUNT, b"\xff")
    if IS_CONTROL:  # It announces two nodes, so it is malformed too.
        return seal_payload(18, b"\2\2" + node)
    return seal_payload(21, b"\1" + encode_string(struct.pack(">QQ", 1, 0)) + node)


def check_promise():
    payload = build_payload()
    with MultiHostCluster(node_flags={"--memory": f"{MEMORY_BYTES >> 20}MiB"}) as cluster:
        pid = cluster.processes[cluster.get_primary(0)["node"]].pid
        connection = cluster.connect_to_primary(0)
        [reply] = connection.execute_pipeline([("RESTORE", "key", 0, payload)])
        if not isinstance(reply, ReplyError) or reply.code != "ERR":
            return INCONCLUSIVE, f"the reply is {reply!r}, expected ERR"
        peak_bytes = read_peak_resident_bytes(pid)
        return peak_bytes > MEMORY_BYTES, (
            f"a payload of {len(payload)} bytes got {reply!r}; the peak is {peak_bytes >> 20} MiB, "
            f"and memory is {MEMORY_BYTES >> 20} MiB"
        )


exit_with_verdict(check_promise)
