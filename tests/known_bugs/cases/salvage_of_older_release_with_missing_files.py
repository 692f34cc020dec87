"""A manifest of 0.3.0 does not tell whether a missing file held keys or members.

Promise: D13, `salvage` takes each key and member from the newest copy that has it intact.
Trigger: one input lacks its value segments, and the other its range runs.
Expected: no loss. `--control` truncates those files instead.
"""

import shutil
import tempfile
from pathlib import Path

from commands_support import create_cluster, run_check
from harness import REPOSITORY_ROOT


def check_salvage(is_control):
    with create_cluster() as cluster, tempfile.TemporaryDirectory() as directory:
        shutil.unpack_archive(REPOSITORY_ROOT / "tests/cluster/released/0.3.0.tar.xz", directory)
        copies = []
        for name, pattern in (("n1", "*.values"), ("n2", "*.range")):
            copies.append(next(Path(directory, name).glob("shard-0-*")))
            for path in copies[-1].glob(pattern):
                if is_control:
                    path.write_bytes(b"")
                else:
                    path.unlink()
        output = cluster.build.run_pinkv("salvage", "--output-dir", f"{directory}/output", *copies)
    losses = [line for line in output.stdout.splitlines() if line.startswith("loss:")]
    return bool(losses), f"losses: {losses}"


run_check(check_salvage)
