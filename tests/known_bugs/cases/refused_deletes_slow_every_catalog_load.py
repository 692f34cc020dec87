"""Promise: a store that takes uploads and serves reads can be restored from, and a
promotion takes seconds.

Trigger: the store refuses DELETE, and the short `--log-retention` gives a retention pass each
second instead of every 10 minutes. Expected: the requests of one catalog load do not grow with the
number of failed passes. Actual: each pass leaves one more announcement, and every `restore`,
`archive status` and `standby promote` reads them all, one at a time. The control accepts DELETE.
"""

import time

from multi_host_cluster import log_message, run_script
from object_store_support import (
    S3_URL,
    create_cluster,
    get_archive_status,
    start_default_endpoint,
    write_keys,
)

FAULT_SECONDS = 45
READ_LATENCY_SECONDS = 0.05
MAX_ANNOUNCEMENT_COUNT = 10


def check_promise(arguments):
    endpoint = start_default_endpoint()
    with create_cluster() as cluster:
        write_keys(cluster, ["cart"], "1")
        flags = ("--log-retention", "8s", "--snapshot-interval", "3s")
        cluster.run_admin_command("archive", "start", "--url", S3_URL, *flags, "--wait")
        if not arguments.control:
            endpoint.intercept = lambda request: (
                (403, "AccessDenied") if request.command == "DELETE" else None
            )
        for index in range(FAULT_SECONDS):
            write_keys(cluster, ["cart"], index)
            time.sleep(1)
        for name in cluster.seeds:
            cluster.kill_node(name)
        announcement_count = sum("/deletions/" in name for name in list(endpoint.objects))
        endpoint.intercept = lambda _: time.sleep(READ_LATENCY_SECONDS)
        start_time = time.monotonic()
        status = get_archive_status(cluster, S3_URL)
        seconds = time.monotonic() - start_time
        endpoint.intercept = lambda _: None
        flags = ("--url", S3_URL, "--time", status["restorable_from"], "--verify-only")
        log_message(cluster.run_pinkv("restore", *flags).stdout)
        return announcement_count > MAX_ANNOUNCEMENT_COUNT, (
            f"the store has {announcement_count} announcements, and `archive status` took "
            f"{seconds:.1f} s at {READ_LATENCY_SECONDS} s per request"
        )


run_script(check_promise)
