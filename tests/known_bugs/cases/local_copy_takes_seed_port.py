"""In a `pinkv local` cluster, a copy takes a stopped node's seed port, so that node cannot start.

Promise (O2): `local start-node` restarts a stopped node.
Trigger: in the default cluster (4 nodes, 4 shards), n2 is killed and three shards are added.
Expected: `local start-node n2` exits 0. Actual: it exits 1 with "Address already in use".
With --control no shard is added.
"""

import os
import signal
import tempfile
import time
from pathlib import Path

from harness import reserve_ports
from operator_cluster import run_check, run_pinkv


def check_promise(is_control):
    with reserve_ports(100) as ports, tempfile.TemporaryDirectory() as directory:
        try:
            run_pinkv(
                "local",
                "up",
                "--dir",
                directory,
                "--port",
                ports[0],
                "--",
                "--threads",
                1,
                "--memory",
                "256MiB",
            )
            os.kill(int((Path(directory) / "n2.pid").read_text()), signal.SIGKILL)
            time.sleep(1)
            for _ in range(0 if is_control else 3):
                run_pinkv("add-shard", "--wait", "--seed", f"127.0.0.1:{ports[0]}")
            result = run_pinkv("local", "start-node", "n2", "--dir", directory, check=False)
            return (
                result.returncode != 0,
                f"start-node exited with {result.returncode}: "
                f"{(result.stdout + result.stderr).strip()}",
            )
        finally:
            run_pinkv("local", "down", "--dir", directory, check=False)


if __name__ == "__main__":
    run_check(check_promise)
