"""A replica that has lost its log stream answers CLUSTERDOWN while the primary is serving.

Promise (C4): a replica that cannot confirm a READONLY read within 1 s redirects it.

Trigger, one fault: a firewall rejects connections to the peer port of replica n2. Clients and etcd
still reach n2, and the primary n1 keeps serving with n3.

Expected: MOVED to n1 within about 1 s.
Actual: each read waits 8 s and gets "CLUSTERDOWN Slot N has no reachable primary".

--control omits the firewall rule. Needs root, for a private network namespace.
"""

import time

from cluster_support import Cluster, run_command, run_main, try_command
from harness.resp import Connection
from verdict import IS_CONTROL


def run_scenario():
    with Cluster(11500) as cluster:
        cluster.start_all()
        cluster.move_primary("n1")
        copies = cluster.get_copies()
        host, client_port = copies["n2"]["address"].split(":")
        replica = Connection(copies["n2"]["address"])
        replica.execute_command("READONLY")
        if not IS_CONTROL:
            run_command(
                "nft",
                "-f",
                "-",
                input=(
                    "table ip faults {\nchain input {\ntype filter hook input priority 0;\n"
                    f"ip daddr {host} tcp dport {int(client_port) + 1} tcp flags & rst == 0 "
                    f"reject with tcp reset\n"
                    "}\n}\n"
                ),
            )
        time.sleep(0.5)
        results = []
        for _ in range(3):
            assert try_command(copies["n1"]["address"], "SET", "key", "value") == "OK"
            start_time = time.monotonic()
            [reply] = replica.execute_pipeline([("GET", "key")])
            results.append((str(reply), round(time.monotonic() - start_time, 1)))
        return any(
            seconds > 4 for _, seconds in results
        ), f"the primary serves; GET on n2 (reply, seconds): {results}"


run_main(run_scenario)
