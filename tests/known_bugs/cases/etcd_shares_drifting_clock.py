"""Promise G10: with one wrong clock, no key expires over a second early or late.

Trigger: one node is down. The machine of the other replica also runs etcd, under an address of its
own, and its clocks run 8% fast for 40 s. libfaketime advances the node's clocks, and a
proxy does the same to etcd's Date header. Expected: the shard's time is right or unconfirmed.
Actual: etcd counts as a third machine, and the shard adopts the wrong clock. The control reaches
etcd under the node's address.
"""

import re
import socket
import threading
import time
from contextlib import suppress
from email.utils import formatdate

from harness.resp import ReplyError
from multi_host_cluster import MultiHostCluster, run_script
from shifted_clocks import create_clock_environment, set_clock_offset

STEP_COUNT = 200
DRIFTING_NODE = "n2"


class EtcdProxy:
    """Forwards to etcd, and adds `offset_seconds` to the Date header of its responses."""

    def __init__(self, host):
        self.offset_seconds, self.etcd_port = 0, None
        self.listener = socket.create_server((host, 0))
        self.url = f"http://{host}:{self.listener.getsockname()[1]}"
        threading.Thread(target=self.accept_connections, daemon=True).start()

    def accept_connections(self):
        while True:
            client, _ = self.listener.accept()
            with suppress(OSError):
                server = socket.create_connection(("127.0.0.1", self.etcd_port))
                for pair in ((client, server), (server, client)):
                    threading.Thread(target=self.forward_data, args=pair, daemon=True).start()

    def forward_data(self, source, target):
        with suppress(OSError):
            while data := source.recv(65536):
                date = formatdate(time.time() + self.offset_seconds, usegmt=True).encode()
                target.sendall(re.sub(rb"(?<=\r\nDate: )[^\r]+GMT", date, data))
            target.shutdown(socket.SHUT_WR)


def check_promise(arguments):
    proxy = EtcdProxy("127.0.17.2" if arguments.control else "127.0.18.2")

    def prepare_node(cluster, name):
        proxy.etcd_port, cluster.etcd_url = cluster.ports[1], proxy.url
        if name != DRIFTING_NODE:
            return None
        return create_clock_environment(cluster, name, 0, shifts_monotonic_clock=True)

    flags = {"--segment-size": "4MiB"}
    with MultiHostCluster(node_flags=flags, prepare_node=prepare_node) as cluster:
        if cluster.get_primary(0)["node"] != "n1":
            cluster.run_admin_command("failover", "--shard", 0, "--to-node", "n1")
        connection = cluster.connect_to_primary(0)
        cluster.kill_node("n3")
        time.sleep(5)
        for step in range(1, STEP_COUNT + 1):
            proxy.offset_seconds = 0.016 * step
            set_clock_offset(cluster, DRIFTING_NODE, proxy.offset_seconds)
            time.sleep(0.2)
        time.sleep(5)
        try:
            lead_seconds = int(connection.execute_command("TIME")[0]) - time.time()
        except ReplyError as error:
            return False, f"TIME failed with {error}"
        return lead_seconds > 1, f"the shard's time is {lead_seconds:.0f} s ahead"


run_script(check_promise)
