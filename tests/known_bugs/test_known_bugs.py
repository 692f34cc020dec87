"""Runs the scripts in cases/. Each row of a table has a bug number, a script and its arguments.

A row of cases.tsv is an expected failure, and must show its bug. It fails if the bug is gone, if
its trigger does not occur, or if it times out, so that no row outlives what it describes.

A row of load_dependent_cases.tsv is an expected failure whose bug shows only with some timings,
loads or resident sizes. A miss is reported as XPASS, and an inconclusive run or a timeout as a
skip. It fails only if its script exits without a verdict.

A row of fixed_cases.tsv must keep its promise.
"""

import os
import subprocess
import sys
import tempfile
from pathlib import Path

import pytest

from harness import REPOSITORY_ROOT
from verdict import BUG_SHOWS, FIRST_EXIT_CODE, INCONCLUSIVE, PROMISE_HOLDS

DIRECTORY = Path(__file__).parent
TIMEOUT_SECONDS = 300
# The kernel ends the processes, mounts and firewall rules of a case together with its namespaces.
NAMESPACE_COMMAND = [
    *("unshare", "--net", "--mount", "--pid", "--fork", "--kill-child", "--mount-proc"),
    *("bash", "-c", f'ip link set lo up && timeout --signal=KILL {TIMEOUT_SECONDS} "$@"; exit $?'),
    "bash",
]
TIMEOUT_EXIT_CODE = 137


class BrokenPromiseError(Exception):
    """The script's own check has found its bug."""


LOAD_DEPENDENT_TABLE = "load_dependent_cases.tsv"
# The longest cases start first. They alternate with short ones, since each worker takes two rows.
TABLE_MARKS = {
    LOAD_DEPENDENT_TABLE: [pytest.mark.xfail(raises=BrokenPromiseError, reason="open bug")],
    "cases.tsv": [pytest.mark.xfail(raises=BrokenPromiseError, reason="open bug", strict=True)],
    "fixed_cases.tsv": [],
}


def list_cases():
    for table_name, marks in TABLE_MARKS.items():
        for row in (DIRECTORY / table_name).read_text().splitlines():
            bug_number, script, *arguments = row.split()
            case_id = f"bug{int(bug_number):03}-{script}"
            yield pytest.param(table_name, script, arguments, id=case_id, marks=marks)


def create_environment(temporary_directory):
    python_directories = ["tools", "tests/cluster/faults", "tests/known_bugs/support"]
    return os.environ | {
        "NODE_PATH": ":".join(
            map(str, sorted(REPOSITORY_ROOT.glob("tests/cluster/*/node_modules")))
        ),
        "PATH": f"{os.environ['PATH']}:{REPOSITORY_ROOT / 'build/conda/bin'}",
        "PYTHONPATH": ":".join(str(REPOSITORY_ROOT / name) for name in python_directories),
        "TMPDIR": temporary_directory,
    }


@pytest.mark.skipif(os.geteuid() != 0, reason="needs root for namespaces and mounts")
@pytest.mark.parametrize(("table_name", "script", "arguments"), list(list_cases()))
def test_promise_holds(table_name, script, arguments):
    with tempfile.TemporaryDirectory() as temporary_directory:
        Path(temporary_directory).chmod(0o755)  # Some cases run a node as another user.
        result = subprocess.run(
            [*NAMESPACE_COMMAND, sys.executable, DIRECTORY / "cases" / script, *arguments],
            cwd=REPOSITORY_ROOT,
            env=create_environment(temporary_directory),
            stdin=subprocess.DEVNULL,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            errors="replace",
            check=False,
        )
    print(result.stdout)
    verdict = result.returncode - FIRST_EXIT_CODE
    evidence = result.stdout.strip().rpartition("\n")[2]
    if verdict == BUG_SHOWS:
        raise BrokenPromiseError(evidence)
    end_test = pytest.skip if table_name == LOAD_DEPENDENT_TABLE else pytest.fail
    if result.returncode == TIMEOUT_EXIT_CODE:
        end_test(f"{script} ran for {TIMEOUT_SECONDS} s")
    if verdict == INCONCLUSIVE:
        end_test(f"{script} was inconclusive: {evidence}")
    assert verdict == PROMISE_HOLDS, f"{script} gave no verdict: exit code {result.returncode}"
