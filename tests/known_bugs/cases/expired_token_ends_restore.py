"""Promise: long operations continue with renewed credentials (docs/backup.md).

Trigger: during `restore --replace`, one GET of a node is answered with 400 ExpiredToken, as when a
session token is renewed a second late.
Expected: the request is repeated. Actual: the restore fails after it has replaced some slots.
The control answers 503.
"""

import time

from multi_host_cluster import run_script
from object_store_support import (
    S3_URL,
    count_other_values,
    create_cluster,
    start_default_endpoint,
    write_keys,
)

KEYS = [f"order{index}" for index in range(100)]


def fail_once(endpoint, reply, key_text, delay_seconds):
    replies = [reply]

    def fail_request(request):
        if request.command != "GET" or key_text not in request.key or not replies:
            return None
        time.sleep(delay_seconds)
        return replies.pop() if replies else None

    endpoint.intercept = fail_request


def check_restore(cluster, endpoint, reply):
    write_keys(cluster, KEYS, "saved")
    cluster.run_admin_command("backup", "--url", S3_URL)
    write_keys(cluster, KEYS, "current")
    fail_once(endpoint, reply, "/shards/1/files/", delay_seconds=4)
    result = cluster.run_admin_command("restore", "--url", S3_URL, "--replace", check=False)
    return result.returncode != 0, (
        f"exit code {result.returncode}; {count_other_values(cluster, KEYS, b'saved')} of "
        f"{len(KEYS)} keys are not restored: {result.stderr}"
    )


def check_promise(arguments):
    reply = (503, "SlowDown") if arguments.control else (400, "ExpiredToken")
    endpoint = start_default_endpoint()
    with create_cluster(2) as cluster:
        return check_restore(cluster, endpoint, reply)


run_script(check_promise)
