"""An etcd outage that begins during a planned handover stops a shard whose copies are all healthy.

Promises (G14, K1): a shard serves without etcd; a planned failover answers every request.

Trigger: etcd becomes unreachable after the successor has reserved its epoch and before it activates
it. A proxy in front of etcd selects that instant. Load balancing starts the same handover by
itself.

Expected: the old or the new primary serves.
Actual: the old primary is sealed, and the shard answers CLUSTERDOWN until etcd returns.

--control starts the outage after the handover.
"""

import base64
import re
import select
import socket
import threading
import time
from contextlib import suppress

from cluster_support import Cluster, run_main, try_command, wait_until
from verdict import IS_CONTROL

SHARD_KEY_PREFIX = base64.b64encode(b"/pinkv/shard")


class EtcdProxy:
    def __init__(self, port, etcd_port):
        self.is_armed = self.is_down = False
        self.etcd_port = etcd_port
        self.listener = socket.create_server(("127.0.0.1", port))
        threading.Thread(target=self.accept_connections, daemon=True).start()

    def accept_connections(self):
        while True:
            threading.Thread(
                target=self.forward_bytes, args=self.listener.accept()[:1], daemon=True
            ).start()

    def forward_bytes(self, client):
        is_last_request = False
        with (
            suppress(OSError),
            client,
            socket.create_connection(("127.0.0.1", self.etcd_port)) as server,
        ):
            while not self.is_down:
                for source in select.select([client, server], [], [], 0.1)[0]:
                    if not (data := source.recv(65536)) or self.is_down:
                        return
                    if source is server and is_last_request:
                        self.is_down = True
                    is_last_request = self.is_armed and re.search(
                        b'request_put":{"key":"' + SHARD_KEY_PREFIX, data
                    )
                    (server if source is client else client).sendall(data)


def run_scenario():
    with Cluster(11400) as cluster:
        cluster.start_etcd()
        proxy = EtcdProxy(cluster.base_port + 3, cluster.base_port + 1)
        for name in ("n1", "n2", "n3"):
            cluster.start_node(name, etcd_url=f"http://127.0.0.1:{cluster.base_port + 3}")
        cluster.initialize(shard_count=1, node_count=3)
        cluster.move_primary("n1")
        address = cluster.get_copies()["n1"]["address"]
        proxy.is_armed = not IS_CONTROL
        cluster.run_admin_command("failover", "--shard", 0, *["--no-wait"] * (not IS_CONTROL))
        proxy.is_down |= IS_CONTROL
        wait_until(lambda: proxy.is_down, "the successor reserves an epoch", 20)
        time.sleep(1)
        start_time = time.monotonic()
        while (reply := try_command(address, "SET", "key", 1, timeout=10)) != "OK":
            if time.monotonic() - start_time > 20:
                break
        return (
            reply != "OK",
            f"SET returned {reply!r} {time.monotonic() - start_time:.0f} s into the etcd outage",
        )


run_main(run_scenario)
