"""Promise: `promote --force` refuses outdated slots, and can be repeated.

Trigger: the source loses the store at the promotion mark, and the command is interrupted. The
source goes on taking writes, and exceeds `lease-cap`. Its store returns, which retires it and
leaves a gap. The operator repeats the command 25 s before the source's next snapshot.
Expected: the command waits for that snapshot, and the promoted cluster has every write.
In the control the first command does not run.
"""

import json
import os
import sys
import threading
import time
from http.server import ThreadingHTTPServer

from multi_host_cluster import MultiHostCluster, run_script, wait_until

sys.path.append("tests/cluster")
import s3_servers

KEYS = [f"order{index}" for index in range(100)]
URL = f"s3://{s3_servers.BUCKET}/east"
NODE_FLAGS = {"--memory": "512MiB", "--segment-size": "4MiB"}
SOURCE_FLAGS = {**NODE_FLAGS, "--lease-cap": "16MiB", "--checkpoint-interval": "1s"}


class S3Handler(s3_servers.UnreliableS3Handler):
    def handle_request(self):
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        with self.server.lock:
            status, reply = (503, "SlowDown") if self.server.refuses(self) else self.execute(body)
        if status >= 300:
            reply = f"<Error><Code>{reply}</Code></Error>".encode()
        self.send_response(status)
        self.send_header("Content-Length", str(len(reply)))
        self.end_headers()
        self.wfile.write(reply)

    do_GET = do_PUT = do_DELETE = handle_request  # noqa: N815


def start_endpoint(objects, lock):
    """Returns the server, and the environment of its clients."""
    server = ThreadingHTTPServer(("127.0.0.1", 0), S3Handler)
    server.socket.listen(1024)
    server.objects, server.lock, server.refuses = objects, lock, lambda _: False
    threading.Thread(target=server.serve_forever, daemon=True).start()
    return server, {
        "AWS_ENDPOINT_URL_S3": f"http://127.0.0.1:{server.server_port}",
        "AWS_ACCESS_KEY_ID": s3_servers.ACCESS_KEY_ID,
        "AWS_SECRET_ACCESS_KEY": s3_servers.SECRET_ACCESS_KEY,
        "no_proxy": "*",
    }


def write_keys(cluster, keys, value):
    with cluster.create_client() as client:
        for key in keys:
            client.execute_command("SET", key, value)


def has_outdated_slots(cluster):
    status = json.loads(cluster.run_admin_command("standby", "status", "--json").stdout)
    return status["outdated_slots"]


def check_promise(arguments):
    objects, lock = {}, threading.Lock()
    os.environ.update(start_endpoint(objects, lock)[1])
    east_endpoint, east_environment = start_endpoint(objects, lock)
    with (
        MultiHostCluster(node_flags=SOURCE_FLAGS, prepare_node=lambda *_: east_environment) as east,
        MultiHostCluster(node_flags=NODE_FLAGS) as west,
    ):
        write_keys(east, KEYS, "old")
        east.run_admin_command("archive", "start", "--url", URL, "--wait")
        west.run_admin_command("standby", "start", "--url", URL, "--wait")

        command = ("standby", "promote", "--force", "--wait")
        east_endpoint.refuses = lambda _: arguments.control or "east/promotion" in objects
        if not arguments.control:
            promotion = west.start_admin_command("promote", *command)
            wait_until(lambda: "east/promotion" in objects, "the mark exists")
            promotion.terminate()
        write_keys(east, KEYS, "new")
        for _ in range(12):
            write_keys(east, ["report"] * 8, os.urandom(1 << 20))
            time.sleep(0.5)

        snapshot_time = float("inf")
        east_endpoint.refuses = lambda request: (
            request.command == "PUT"
            and "/snapshots/" in request.path
            and time.monotonic() < snapshot_time
        )
        wait_until(lambda: has_outdated_slots(west), "slots are outdated", 120)
        snapshot_time = time.monotonic() + 25
        west.run_admin_command(*command, timeout=120)
        with west.create_client() as client:
            missing_count = sum(client.execute_command("GET", key) != b"new" for key in KEYS)
        return (
            missing_count > 0,
            f"the promoted cluster lacks {missing_count} of {len(KEYS)} writes",
        )


run_script(check_promise)
