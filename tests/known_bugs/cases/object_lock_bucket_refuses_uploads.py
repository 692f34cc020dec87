"""Promise: a bucket with path-style requests, consistent listings, `If-None-Match: *` and the four
permissions can hold backups and an archive (docs/backup.md).

Trigger: the bucket has a default Object Lock retention, as backup buckets often do. Amazon S3 then
answers 400 to a PUT without Content-MD5 or an x-amz-checksum header (PutObject reference).
Expected: the backup succeeds. Actual: every PUT is refused. The control's bucket has no retention.
"""

from multi_host_cluster import run_script
from object_store_support import S3_URL, create_cluster, start_default_endpoint, write_keys


def require_checksum(request):
    names = [name.lower() for name in request.headers]
    has_checksum = any(n == "content-md5" or n.startswith("x-amz-checksum-") for n in names)
    return (400, "InvalidRequest") if request.command == "PUT" and not has_checksum else None


def check_promise(arguments):
    endpoint = start_default_endpoint()
    if not arguments.control:
        endpoint.intercept = require_checksum
    with create_cluster() as cluster:
        write_keys(cluster, ["order"], "paid")
        result = cluster.run_admin_command("backup", "--url", S3_URL, check=False)
    return result.returncode != 0, f"exit code {result.returncode}: {result.stdout}{result.stderr}"


run_script(check_promise)
