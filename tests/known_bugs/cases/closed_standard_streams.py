"""A node started with `>&- 2>&-` writes its log into an eventfd, and hangs.

Promise: a hang in a supported setup (A7: Linux 6.1 or later).
Requires a kernel whose eventfd accepts a write of more than 8 bytes, such as Debian 12's 6.1.
Trigger: standard output and standard error are closed, so the first eventfd gets descriptor 2.
Expected: the node answers PING.
Actual: its first log line overflows the eventfd's counter, and write(2) blocks for ever.
--control redirects both streams to /dev/null.
"""

import os
from pathlib import Path

from contracts_cluster import run_scenario, wait_until
from harness.resp import Connection
from verdict import IS_CONTROL


def send_ping(address):
    try:
        with Connection(address, 2) as connection:
            return connection.execute_command("PING")
    except OSError:
        return None


def check_closed_streams(cluster):
    if not IS_CONTROL:
        try:
            os.write(os.eventfd(0), bytes(16))
        except OSError as error:
            raise RuntimeError("this kernel rejects an eventfd write of 16 bytes") from error
    redirection = ">/dev/null 2>/dev/null" if IS_CONTROL else ">&- 2>&-"
    cluster.start_node(1, prefix=["sh", "-c", f'exec "$@" {redirection}', "sh"])
    try:
        wait_until(lambda: send_ping(cluster.get_seeds()[0]), 25, "a reply to PING")
    except TimeoutError as error:
        process_directory = Path(f"/proc/{cluster.processes['n1'].pid}")
        wait_channels = {path.read_text() for path in process_directory.glob("task/*/wchan")}
        target = (process_directory / "fd/2").readlink()
        return True, f"{error}; descriptor 2 is {target}; the threads wait in {wait_channels}"
    return False, "the node answers PING"


run_scenario(check_closed_streams)
