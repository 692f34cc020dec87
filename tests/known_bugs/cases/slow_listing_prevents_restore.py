"""Promise: the archive restores any time of the last 48 h.

Trigger: a listing of shards/N/log/ takes 12 s. In a bucket with versioning, retention leaves 58,000
delete markers there per day, and S3 scans them all before it answers.
Expected: the restore is slower. Actual: each attempt is aborted after 10 s without a byte, so no
restore can start. After a restart of the nodes, nothing is archived either. In the control such a
listing takes 6 s.
"""

import time

from multi_host_cluster import log_message, run_script
from object_store_support import (
    S3_URL,
    create_cluster,
    start_default_endpoint,
    wait_until_archived,
    write_keys,
)


def check_promise(arguments):
    endpoint = start_default_endpoint()
    with create_cluster() as cluster:
        cluster.run_admin_command("archive", "start", "--url", S3_URL, "--wait")
        write_keys(cluster, ["order"], "paid")
        wait_until_archived(cluster, S3_URL)

        def delay_listing(request):
            if (request.listed_prefix or "").endswith("/log/"):
                time.sleep(6 if arguments.control else 12)

        endpoint.intercept = delay_listing
        for name in cluster.seeds:
            cluster.kill_node(name)
        object_count = len(endpoint.objects)
        for name in cluster.seeds:
            cluster.start_node(name)
        result = cluster.run_pinkv(
            *("restore", "--url", S3_URL, "--verify-only", "--scratch-dir", cluster.directory),
            check=False,
            timeout=200,
        )
        log_message(result.stdout, result.stderr)
        return result.returncode != 0, (
            f"restore exited with {result.returncode}; the restarted cluster archived "
            f"{len(endpoint.objects) - object_count} objects meanwhile; {result.stderr}"
        )


run_script(check_promise)
