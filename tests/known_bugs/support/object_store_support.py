"""An S3 server on loopback with replaceable behavior, and helpers for archives and standbys."""

import datetime
import json
import os
import ssl
import sys
import tempfile
import threading
import time
from http.server import ThreadingHTTPServer
from pathlib import Path
from urllib.parse import parse_qsl, urlsplit

from multi_host_cluster import MultiHostCluster, wait_until

sys.path.append("tests/cluster")
import s3_servers

s3_servers.PAGE_SIZE = 1000
S3_URL = f"s3://{s3_servers.BUCKET}/east"
NODE_FLAGS = {"--memory": "512MiB", "--segment-size": "4MiB"}


class S3Handler(s3_servers.UnreliableS3Handler):
    """`server.intercept(request)` may block, and may return (status, error code) as the reply."""

    def handle_request(self):
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        url = urlsplit(self.path)
        self.key = url.path[1:].partition("/")[2]
        self.listed_prefix = dict(parse_qsl(url.query)).get("prefix")
        outcome = self.server.intercept(self)
        if not outcome:
            with self.server.lock:
                outcome = self.execute(body)
        status, reply = outcome
        if status >= 300:
            reply = f"<Error><Code>{reply}</Code></Error>".encode()
        self.send_response(status)
        self.send_header("Content-Length", str(len(reply)))
        self.end_headers()
        self.wfile.write(reply)

    do_GET = do_PUT = do_DELETE = handle_request  # noqa: N815


class S3Endpoint(ThreadingHTTPServer):
    """With `certificate`, a path without its suffix, it uses TLS."""

    request_queue_size = 1024

    def __init__(self, certificate=None):
        super().__init__(("127.0.0.1", 0), S3Handler)
        self.objects, self.lock = {}, threading.Lock()
        self.intercept = lambda _: None
        if certificate:
            context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
            context.load_cert_chain(f"{certificate}.pem", f"{certificate}.key")
            self.socket = context.wrap_socket(
                self.socket, server_side=True, do_handshake_on_connect=False
            )
        scheme = "https" if certificate else "http"
        self.environment = {
            "AWS_ENDPOINT_URL_S3": f"{scheme}://127.0.0.1:{self.server_port}",
            "AWS_ACCESS_KEY_ID": s3_servers.ACCESS_KEY_ID,
            "AWS_SECRET_ACCESS_KEY": s3_servers.SECRET_ACCESS_KEY,
            "no_proxy": "*",
        }
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def handle_error(self, *_):
        pass


def start_default_endpoint(**options):
    """Returns an S3Endpoint that all later child processes use by default."""
    endpoint = S3Endpoint(**options)
    os.environ.update(endpoint.environment)
    return endpoint


def create_directory():
    return Path(tempfile.mkdtemp(prefix="store-")).resolve()


def create_cluster(shard_count=1, node_flags=(), **options):
    flags = {**NODE_FLAGS, **dict(node_flags)}
    return MultiHostCluster(shard_count=shard_count, node_flags=flags, **options)


def parse_time(text):
    return datetime.datetime.fromisoformat(text.replace("Z", "+00:00")).timestamp()


def get_archive_status(cluster, url):
    return json.loads(cluster.run_pinkv("archive", "status", "--url", url, "--json").stdout)


def get_standby_status(cluster):
    return json.loads(cluster.run_admin_command("standby", "status", "--json").stdout)


def wait_until_archived(cluster, url, timeout=40):
    """Returns once the current time is restorable."""
    now = time.time()

    def is_archived():
        until = get_archive_status(cluster, url)["restorable_until"]
        return until is not None and parse_time(until) >= now

    wait_until(is_archived, "the current time is restorable", timeout, interval=0.5)


def wait_until_caught_up(standby, timeout=60):
    """Returns once the standby reports the source's writes until the current time."""
    now = time.time()

    def has_caught_up():
        source_time = get_standby_status(standby)["source_time"]
        return source_time is not None and parse_time(source_time) >= now

    wait_until(has_caught_up, "the standby has caught up", timeout, interval=0.5)


def start_standby(source, standby, url):
    source.run_admin_command("archive", "start", "--url", url, "--wait")
    standby.run_admin_command("standby", "start", "--url", url, "--wait")


def write_keys(cluster, keys, value):
    with cluster.create_client() as client:
        for key in keys:
            client.execute_command("SET", key, value)


def count_other_values(cluster, keys, value):
    with cluster.create_client() as client:
        return sum(client.execute_command("GET", key) != value for key in keys)
