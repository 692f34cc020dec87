"""Promise: `promote` refuses if the archive still advances (docs/standby.md).

Trigger: the source is running, but each upload of a log object takes 15 s, as one of a backlog does
on a slow link. Expected: the command refuses, and does not open the standby without an
acknowledged write. In the control no upload is delayed.
"""

import threading
import time

from multi_host_cluster import run_script
from object_store_support import (
    S3_URL,
    count_other_values,
    create_cluster,
    start_default_endpoint,
    start_standby,
    wait_until_caught_up,
    write_keys,
)

UPLOAD_SECONDS = 15


def check_promise(arguments):
    endpoint = start_default_endpoint()
    is_uploading = threading.Event()

    def delay_upload(request):
        if request.command == "PUT" and "/log" in request.key:
            is_uploading.set()
            time.sleep(0 if arguments.control else UPLOAD_SECONDS)

    with create_cluster() as east, create_cluster() as west:
        start_standby(east, west, S3_URL)
        wait_until_caught_up(west)
        endpoint.intercept = delay_upload
        if not is_uploading.wait(60):
            raise RuntimeError("the source has uploaded no log object in 60 s")
        write_keys(east, ["order"], "paid")
        result = west.run_admin_command("standby", "promote", "--wait", check=False)
        if "still advances" in result.stderr:
            return False, "the promotion was refused"
        result.check_returncode()
        missing_count = count_other_values(west, ["order"], "paid")
        return True, f"promoted beside a running source; missing_count={missing_count}"


run_script(check_promise)
