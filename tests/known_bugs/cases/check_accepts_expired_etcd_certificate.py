"""`node --check`, and so `systemctl reload`, accepts an etcd client certificate that has expired.

Promise: S11 (`systemctl reload` fails on an invalid file).
Trigger: `etcd-cert-file` is replaced with an expired certificate, and the two ExecReload commands
of packaging/pinkv.service run: SIGHUP, then `pinkv node --check`.
Expected: `--check` fails whenever the node raises `reload_failed`.
Actual: the node refuses the file, and `--check` exits 0.
--control leaves the certificate valid.
"""

import signal
import subprocess
from datetime import UTC, datetime, timedelta

from contracts_cluster import run_scenario, wait_until
from harness.credentials import Credentials
from verdict import IS_CONTROL


def check_reload(cluster):
    credentials = Credentials(cluster.directory)
    cluster.etcd_scheme = "https"
    for name, path in credentials.get_tls_settings("etcd").items():
        cluster.etcd_client_flags += [f"--{name}", path]
    cluster.start_node(1)
    wait_until(lambda: "listens on" in cluster.read_log("n1"), 20, "the node")
    if not IS_CONTROL:
        now = datetime.now(UTC)
        credentials.set_validity("node", now - timedelta(days=91), now - timedelta(days=1))
    cluster.send_signal("n1", signal.SIGHUP)
    wait_until(lambda: "the reload has finished" in cluster.read_log("n1"), 20, "the reload")
    is_refused = "finished with errors" in cluster.read_log("n1")
    arguments = [*map(str, cluster.get_node_arguments(1)), "--check"]
    exit_code = subprocess.run(arguments, capture_output=True).returncode
    return (
        is_refused and exit_code == 0,
        f"the node refused the file: {is_refused}; --check exited {exit_code}",
    )


run_scenario(check_reload)
