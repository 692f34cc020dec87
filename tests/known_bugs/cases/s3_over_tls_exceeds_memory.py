"""Promise: `memory` bounds the whole process.

Trigger: eight empty shards archive to an https endpoint that answers in 40 ms, with a bundle of
authorities as large as the system's. A short --snapshot-interval gives each shard the 16 snapshots
that the default retention keeps after about a week.
Expected: each node stays under its 96 MiB. Actual: the retention pass reads 128 headers at once,
and each thread keeps a connection with its own copy of the bundle. The control uses http.
"""

import os
import subprocess
import time
from pathlib import Path

from multi_host_cluster import run_script
from object_store_support import (
    S3_URL,
    create_cluster,
    create_directory,
    start_default_endpoint,
)
from process_support import (
    read_peak_mib,
)

MEMORY_MIB = 96
SYSTEM_BUNDLE = Path("/etc/ssl/certs/ca-certificates.crt")


def create_certificate(directory, name):
    """Creates a self-signed certificate for 127.0.0.1, and returns its path without the suffix."""
    request = f"req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN={name}"
    request += f" -addext subjectAltName=IP:127.0.0.1 -keyout {name}.key -out {name}.pem"
    subprocess.run(["openssl", *request.split()], cwd=directory, check=True, capture_output=True)
    return directory / name


def check_promise(arguments):
    directory = create_directory()
    certificate, bundle = create_certificate(directory, "s3"), directory / "bundle.pem"
    bundle.write_bytes(SYSTEM_BUNDLE.read_bytes() + Path(f"{certificate}.pem").read_bytes())
    os.environ["AWS_CA_BUNDLE"] = str(bundle)
    endpoint = start_default_endpoint(certificate=None if arguments.control else certificate)
    endpoint.intercept = lambda _: time.sleep(0.04)
    with create_cluster(8, {"--memory": f"{MEMORY_MIB}MiB"}) as cluster:
        cluster.run_admin_command("archive", "start", "--url", S3_URL, "--snapshot-interval", "1s")
        time.sleep(50)
        peaks_mib = [read_peak_mib(cluster, name) for name in cluster.seeds]
        return max(peaks_mib) > MEMORY_MIB, f"peaks of {peaks_mib} MiB; memory={MEMORY_MIB} MiB"


run_script(check_promise)
