"""An etcd that loses a watch event, denies its status, or lacks its JSON gateway."""

import http.client
import http.server
import json
import threading
from contextlib import ExitStack, closing, suppress

from harness import reserve_ports, wait_until
from harness.etcd import run_etcd
from harness.process import run_process


class LossyProxyHandler(http.server.BaseHTTPRequestHandler):
    """Forwards to `server.etcd_port`, and drops one watch response once `server.drops` is set."""

    protocol_version = "HTTP/1.1"

    def do_POST(self):
        upstream = http.client.HTTPConnection("127.0.0.1", self.server.etcd_port)
        with closing(upstream), suppress(OSError, http.client.HTTPException):
            upstream.request(
                "POST", self.path, self.rfile.read(int(self.headers["Content-Length"]))
            )
            response = upstream.getresponse()
            self.send_response_only(response.status)
            self.send_header("Transfer-Encoding", "chunked")
            self.end_headers()
            for line in response:
                if b'"created"' in line:
                    self.server.watch_created.set()
                if b'"events"' in line and self.server.drops:
                    self.server.drops = False
                else:
                    self.wfile.write(b"%x\r\n%s\r\n" % (len(line), line))
            self.wfile.write(b"0\r\n\r\n")


def test_node_recovers_a_lost_watch_event(build, tmp_path):
    with ExitStack() as resources:
        ports = resources.enter_context(reserve_ports(60))
        etcd_port, peer_port, proxy_port = ports[1:4]
        resources.enter_context(run_etcd(tmp_path, etcd_port, peer_port))
        proxy = http.server.ThreadingHTTPServer(("127.0.0.1", proxy_port), LossyProxyHandler)
        proxy.etcd_port, proxy.drops, proxy.watch_created = etcd_port, False, threading.Event()
        resources.enter_context(proxy)
        threading.Thread(target=proxy.serve_forever).start()
        resources.callback(proxy.shutdown)

        def start_node(index, port):
            flags = f"--name n{index} --data-dir {tmp_path}/n{index} --port {ports[20 * index]}"
            command = [build.pinkv, "node", *flags.split(), "--etcd", f"127.0.0.1:{port}"]
            resources.enter_context(run_process([*command, "--threads=1"], tmp_path / "nodes.log"))

        start_node(0, proxy_port)
        wait_until(proxy.watch_created.is_set, "the node watches etcd")
        # Without the cluster's record the node would open no copy.
        proxy.drops = True
        build.run_pinkv("init", "--etcd", f"127.0.0.1:{etcd_port}", "--shards=1", "--nodes=3")
        for index in (1, 2):
            start_node(index, etcd_port)

        def is_healthy():
            seed = f"127.0.0.1:{ports[20]}"
            output = build.run_pinkv("status", "--json", "--seed", seed, check=False).stdout
            return output and json.loads(output)["healthy"]

        wait_until(is_healthy, "every node has its copy")
        assert not proxy.drops


class StatusDenyingProxyHandler(LossyProxyHandler):
    """Answers status requests with `server.status_error`, a gRPC code and text, if it is set."""

    def do_POST(self):
        if self.path != "/v3/maintenance/status" or not self.server.status_error:
            super().do_POST()
            return
        self.rfile.read(int(self.headers["Content-Length"]))
        self.server.status_request_count += 1
        code, message = self.server.status_error
        body = json.dumps({"error": message, "code": code, "message": message}).encode()
        self.send_response_only(403 if code == 7 else 503)
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)


def test_node_does_not_start_without_the_status_of_etcd(build, tmp_path, monkeypatch):
    with ExitStack() as resources:
        ports = resources.enter_context(reserve_ports(20))
        etcd_port, peer_port, proxy_port = ports[1:4]
        resources.enter_context(run_etcd(tmp_path, etcd_port, peer_port))
        proxy = http.server.ThreadingHTTPServer(
            ("127.0.0.1", proxy_port), StatusDenyingProxyHandler
        )
        proxy.etcd_port, proxy.drops, proxy.watch_created = etcd_port, False, threading.Event()
        proxy.status_error, proxy.status_request_count = (7, "etcdserver: permission denied"), 0
        resources.enter_context(proxy)
        threading.Thread(target=proxy.serve_forever).start()
        resources.callback(proxy.shutdown)
        monkeypatch.setenv("PINKV_ETCD_PASSWORD", "password")
        flags = f"--name n --data-dir {tmp_path}/n --port {ports[0]} --threads 1 --etcd-user pinkv"
        arguments = ["node", *flags.split(), f"--etcd=127.0.0.1:{proxy_port}"]

        for extra_flags in (["--check"], []):
            result = build.run_pinkv(*arguments, *extra_flags, check=False)
            assert result.returncode == 2
            assert "grant the role root" in result.stderr

        proxy.status_error = (14, "etcdserver: request timed out")
        assert "cannot check the permissions" in build.run_pinkv(*arguments, "--check").stderr
        proxy.status_request_count = 0
        resources.enter_context(run_process([build.pinkv, *arguments], tmp_path / "node.log"))
        wait_until(lambda: proxy.status_request_count > 10, "the node repeats the request")
        proxy.status_error = None
        wait_until((tmp_path / "n/etcd-baseline").exists, "the node has checked etcd")
        assert build.run_pinkv(*arguments, "--check").stderr == ""


def test_error_names_the_disabled_gateway(build, tmp_path):
    with reserve_ports(2) as ports, run_etcd(tmp_path, *ports, "--enable-grpc-gateway=false"):
        etcd = f"127.0.0.1:{ports[0]}"
        result = build.run_pinkv("init", "--etcd", etcd, "--shards=1", check=False)
        assert result.returncode == 1
        assert "the JSON gateway is off" in result.stderr
