"""After the loss of the primary and one replica, `status` does not say `cannot seal`.

Promise: O32 and docs/runbooks.md ("`status` says `cannot seal epoch N` ... typically after the loss
of the primary and one replica"), M2, M3, M11.
Trigger: the machines of the primary n1 and the replica n2 lose power (packets are dropped), or with
`--pause` their processes are stopped. With `--control` they are killed, which closes their
connections.
Expected: `status` says `cannot seal`, and /ready on n3 is 503.
Actual: the copy on n3 still counts as a serving replica, so the election's error is not reported.
"""

import os
import signal
import subprocess
import sys
import time
import urllib.error
import urllib.request

from cluster_support import PINKV, Cluster, run_command, run_main
from sole_voter_cluster import get_copy_address, write_keys
from verdict import IS_CONTROL

USES_PAUSE = "--pause" in sys.argv
OBSERVATION_DELAY = int(os.environ.get("OBSERVATION_DELAY", 70))


def drop_packets(cluster, nodes):
    """Drops all packets of `nodes`, including their outgoing connections, whose source
    is 127.0.0.1."""
    rules = [
        f"ip {field} {cluster.hosts[node]} drop" for node in nodes for field in ("saddr", "daddr")
    ]
    for line in run_command("ss", "-Htnp").stdout.splitlines():
        if any(f"pid={cluster.processes[node].pid}," in line for node in nodes):
            host, port = line.split()[3].rsplit(":", 1)
            rules += [
                f"ip saddr {host} tcp sport {port} drop",
                f"ip daddr {host} tcp dport {port} drop",
            ]
    print(f"{len(rules)} drop rules")
    run_command(
        "nft",
        "-f",
        "-",
        input="table ip faults { chain input { type filter hook input priority 0; "
        + "; ".join(rules)
        + "; }; }\n",
    )


def get_http_status(cluster, node, path):
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    try:
        return opener.open(
            f"http://{cluster.hosts[node]}:{cluster.ports[node] + 9}{path}", timeout=5
        ).status
    except urllib.error.HTTPError as error:
        return error.code


def run_test():
    with Cluster(10500) as cluster:
        cluster.start_all()
        for node in ("n4", "n5", "n6"):  # Most nodes stay reachable, so n3 is not isolated.
            cluster.start_node(node)
        cluster.move_primary("n1")
        write_keys(get_copy_address(cluster, "n1"), "key", 100)
        time.sleep(2)
        for node in ("n2", "n1"):
            cluster.send_signal(node, signal.SIGKILL if IS_CONTROL else signal.SIGSTOP)
        if not IS_CONTROL and not USES_PAUSE:
            drop_packets(cluster, ["n1", "n2"])
        time.sleep(OBSERVATION_DELAY)
        text = subprocess.run(
            [PINKV, "status", "--seed", cluster.get_seeds()[-1]], capture_output=True, text=True
        ).stdout
        print(text)
        ready, health = (get_http_status(cluster, "n3", path) for path in ("/ready", "/health"))
        is_reported = "cannot seal" in text
        return (
            not is_reported,
            f"`cannot seal` in status after {OBSERVATION_DELAY} s: {is_reported}; n3: /ready "
            f"{ready}, /health {health}",
        )


run_main(run_test)
