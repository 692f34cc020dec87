"""With etcd 3.5.30 and authentication, each idle node appends to etcd's Raft log every 4 s.

Promise: O29 (an idle cluster writes nothing to etcd). PINKV_ETCD must name such a release.
Trigger: the nodes use the documented user with access to /pinkv/ only.
Expected: etcd's Raft index is constant, apart from authentications.
Actual: the health check falls back to a write transaction, which creates no revision.
--control leaves etcd's authentication disabled.
"""

import json
import time

from contracts_cluster import run_scenario
from verdict import IS_CONTROL


def get_raft_index(cluster):
    output = cluster.run_etcdctl("endpoint", "status", "-w", "json", members=[1]).stdout
    return json.loads(output)[0]["Status"]["raftIndex"]


def check_idle_writes(cluster):
    cluster.start_etcd()
    cluster.create_etcd_users()
    if not IS_CONTROL:
        cluster.enable_etcd_authentication()
    cluster.start_nodes()
    time.sleep(12)
    initial_index = get_raft_index(cluster)
    time.sleep(40)
    entry_count = get_raft_index(cluster) - initial_index
    return entry_count > 15, f"{entry_count} Raft entries in 40 s with three idle nodes"


run_scenario(check_idle_writes)
