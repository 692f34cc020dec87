"""SIGHUP with a mistyped bracket in the configuration file aborts the running node.

Promise: O10 (an invalid file changes nothing, and raises `reload_failed`).

Trigger: the file gets the line `etcd = ["http://a:2379",}`, and each node gets SIGHUP.
Control: the equally invalid line `etcd = ["http://a:2379",)`.

Expected: every node keeps running.
Actual: each one fails an assert() of toml++, which the release build has enabled.
"""

import os
import signal
import tempfile
import time
from pathlib import Path

from guard_support import create_cluster, run_check
from verdict import BUG_SHOWS, IS_CONTROL, PROMISE_HOLDS


def check_promise():
    with tempfile.TemporaryDirectory() as directory:
        path = Path(directory) / "pinkv.toml"
        path.write_text('log-level = "info"\n')
        with create_cluster("--config", path) as cluster:
            path.write_text('etcd = ["http://a:2379",' + (")" if IS_CONTROL else "}") + "\n")
            for name in cluster.node_names:
                os.kill(cluster.get_pid(name), signal.SIGHUP)
            time.sleep(3)
            exited_nodes = [name for name in cluster.node_names if not cluster.is_running(name)]
            last_line = cluster.read_log((exited_nodes or ["n1"])[0]).splitlines()[-1]
    return (
        BUG_SHOWS if exited_nodes else PROMISE_HOLDS,
        f"exited_nodes={exited_nodes}, last log line: {last_line[-200:]}",
    )


run_check(check_promise)
