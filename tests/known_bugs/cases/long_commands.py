"""Promise C16: a long command lets commands on other keys run.

Trigger: a long read of a large sorted set runs on a replica while the primary changes that set.
Expected: the replica answers a GET of an unrelated key. Actual: the GET waits 1 s and is
redirected. The script also reports how long removing 120,000 members holds the key. The control
omits the write.
"""

import time

from harness.resp import Connection
from multi_host_cluster import MultiHostCluster, run_script


def check_promise(arguments):
    with MultiHostCluster(
        node_flags={"--memory": "400MiB", "--checkpoint-interval": "5s"}
    ) as cluster:
        cluster.run_load(
            "preload",
            "--workload",
            "zincrby",
            "--members",
            arguments.members,
            "--leaderboard-key",
            "{a}board",
            "--duration",
            "0s",
            "--skip-read-back",
        )
        cluster.wait_until_healthy()
        primary = cluster.connect_to_primary(0, 170)
        primary.execute_command("SET", "cart", "1")
        address = cluster.get_copies(0, "replica")[0]["address"]
        long_reader, reader = Connection(address, 170), Connection(address)
        for connection in (long_reader, reader):
            connection.execute_command("READONLY")
        read_start_time = time.monotonic()
        long_reader.send_command("ZINTERCARD", 8, *["{a}board"] * 8)
        time.sleep(0.05)
        if not arguments.control:
            primary.execute_command("ZADD", "{a}board", 1, "member")
        start_time = time.monotonic()
        [reply] = reader.execute_pipeline([("GET", "cart")])
        latency = time.monotonic() - start_time
        long_reply = long_reader.read_reply()
        read_seconds, start_time = time.monotonic() - read_start_time, time.monotonic()
        if read_seconds < 1.5:
            raise RuntimeError(f"the long read took only {read_seconds:.2f} s: {long_reply}")
        primary.execute_command("ZREMRANGEBYRANK", "{a}board", 0, 119_999)
        return reply != b"1", (
            f"GET returned {reply!r} after {latency:.2f} s beside a read of {read_seconds:.1f} s; "
            f"removing 120000 of {arguments.members} members took "
            f"{time.monotonic() - start_time:.1f} s"
        )


run_script(
    check_promise, lambda parser: parser.add_argument("--members", type=int, default=3_000_000)
)
