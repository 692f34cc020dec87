"""B3 (each key has exactly one owner), G14, M10 and M11.

Trigger: one link, from the target's primary to the source's primary, fails just after the source
has committed the handoff. Every other link, all six nodes and etcd work. A proxy delay of 60 ms
makes that moment reachable. In the control the link stays up.
Expected: one of the two shards serves the slots within a few seconds.
Actual: the target asks only the source's primary for the decision, so the slots get TRYAGAIN for as
long as the link is down, while status says healthy.
"""

import time

from delay_proxy import DelayProxy, get_proxy_host
from harness.resp import ClusterClient, ReplyError
from migration_support import Cluster, find_tag, run_script, wait_until
from verdict import IS_CONTROL

OBSERVATION_SECONDS = 60


def read_key(cluster, key, timeout):
    with ClusterClient(cluster.get_seeds(), timeout) as client:
        try:
            return client.execute_command("GET", key)
        except ReplyError as error:
            return str(error)


def check_promise():
    proxy = DelayProxy()
    node_settings = {
        f"n{number}": {"advertise": get_proxy_host(f"n{number}")} for number in range(1, 7)
    }
    with Cluster(
        6, 2, {"repair-delay": "20s"}, node_settings, get_environment=proxy.add_node
    ) as cluster:
        key = find_tag(0, 99) + "cart"
        cluster.load_commands([("SET", key, "items")])
        source, target = (cluster.get_primary(shard_id)["node"] for shard_id in (0, 1))
        proxy.selected_link = (cluster.processes[target].pid, source)
        proxy.delay_seconds = 0.06
        operation = cluster.call_seed("MIGRATE", "0-99", 1)
        wait_until(lambda: "handed slots" in cluster.read_log(source), "the handoff", 60, 0.002)
        proxy.is_link_down = not IS_CONTROL
        proxy.delay_seconds = 0
        start_time = time.monotonic()
        time.sleep(0.5)
        if not IS_CONTROL and "imported slots" in cluster.read_log(target):
            raise RuntimeError("the decision arrived before the link failed")
        reply = read_key(cluster, key, OBSERVATION_SECONDS)
        elapsed_seconds = time.monotonic() - start_time
        status = cluster.get_status()
        detail = cluster.get_operation(operation["id"])["detail"]
        proxy.is_link_down = False
        return reply != b"items", (
            f"after {elapsed_seconds:.0f} s GET returns {reply!r}; healthy={status['healthy']}, "
            f"conditions {[condition['name'] for condition in status['conditions']]}, detail "
            f"{detail!r}; with the link restored it returns {read_key(cluster, key, 20)!r}"
        )


run_script(check_promise)
