"""Steps shared by the clock scripts."""

import signal
import time

from clock_cluster import Connection, ErrorReply


def get_node_index(address):
    return int(address[0].split(".")[2]) - 100


def run_on_primary(cluster, *command, timeout=10):
    """Repeats command after errors until timeout, and returns the last reply."""
    deadline = time.monotonic() + timeout
    while True:
        try:
            reply = Connection(cluster.get_copies(0)[0], timeout).run_command(*command)
        except OSError as error:
            reply = ErrorReply(str(error))
        if not isinstance(reply, ErrorReply) or time.monotonic() > deadline:
            return reply
        time.sleep(0.05)


def pause_node(cluster, index, seconds):
    cluster.processes[index].send_signal(signal.SIGSTOP)
    time.sleep(seconds)
    cluster.processes[index].send_signal(signal.SIGCONT)


def drift_clock(cluster, index, step_count):
    """Advances both clocks of a node by 0.3 s per step, which is too little for a discontinuity."""
    for step in range(1, step_count + 1):
        cluster.set_clock_offset(index, round(0.3 * step, 1))
        time.sleep(0.4)
