"""Promise: a reader keeps its log for 50 minutes after a stop, if it may write to the store.

Trigger: the archive has a short `--log-retention`, and a reader stops for longer than that
  --stop output-error  because its output's disk is full, or
  --stop cursor        at the archive's end, and the consumer stores its cursor (`--cursor`).
Expected: its next run prints the changes since then. Actual: retention has deleted them.
The control stops at the archive's end with `--cursor-file`.
"""

import json
import resource
import signal
import subprocess
import time

from multi_host_cluster import PINKV, MultiHostCluster, run_script
from verdict import INCONCLUSIVE

OUTPUT_LIMIT_BYTES = 10_000
DOWNTIME_SECONDS = 40


def add_arguments(parser):
    parser.add_argument("--stop", choices=["output-error", "cursor"], default="output-error")


def limit_file_size():
    signal.signal(signal.SIGXFSZ, signal.SIG_IGN)
    resource.setrlimit(resource.RLIMIT_FSIZE, (OUTPUT_LIMIT_BYTES, OUTPUT_LIMIT_BYTES))


def check_promise(arguments):
    mode = "cursor-file" if arguments.control else arguments.stop
    with MultiHostCluster(node_flags={"--segment-size": "4MiB"}) as cluster:
        client, url = cluster.create_client(), f"file://{cluster.directory}/archive"
        settings = ("--log-retention", "10s", "--snapshot-interval", "5s")
        cluster.run_admin_command("archive", "start", "--url", url, "--wait", *settings)
        command = ["changes", "--url", url]
        cursor_flags = ["--cursor-file", cluster.directory / "cursor"]
        if mode == "output-error":
            with (cluster.directory / "lines").open("wb") as output:
                reader = subprocess.Popen(
                    [PINKV, *command, *cursor_flags, "--follow"],
                    stdout=output,
                    preexec_fn=limit_file_size,
                )
            time.sleep(3)
            client.execute_command("SET", "large", "x" * OUTPUT_LIMIT_BYTES)
            if reader.wait(30) == 0:
                return INCONCLUSIVE, "the reader has not failed"
        elif mode == "cursor":
            lines = cluster.run_pinkv(*command).stdout.splitlines()
            cursor_flags = ["--cursor", json.loads(lines[-1])["cursor"]]
            cluster.run_pinkv(*command, *cursor_flags)
        else:
            cluster.run_pinkv(*command, *cursor_flags)

        client.execute_command("SET", "order:1", "paid")
        time.sleep(DOWNTIME_SECONDS)
        result = cluster.run_pinkv(*command, *cursor_flags, check=False)
        return "order:1" not in result.stdout, (
            f"stop={mode}: after {DOWNTIME_SECONDS} s the reader exited with {result.returncode} "
            f"and printed {result.stderr[-300:]!r}"
        )


run_script(check_promise, add_arguments)
