"""python3 -m history record|check. Exits with 1 if `check` finds a violation."""

import argparse
import signal
import sys
import threading
import time
from contextlib import closing
from pathlib import Path

from harness import Build
from history.backup import BackupTarget
from history.checker import check_history
from history.clock_faults import load_clock_faults
from history.expiry import DEFAULT_CLOCK_TOLERANCE_MS
from history.mover import MOVE_KINDS
from history.recorder import Recorder


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="history", description=__doc__)
    commands = parser.add_subparsers(dest="command", required=True)
    record = commands.add_parser("record", help="record until --duration, SIGINT or SIGTERM")
    record.add_argument("directory", type=Path, help="a new directory")
    record.add_argument("--seed", required=True, help="HOST:PORT[,HOST:PORT]")
    record.add_argument("--duration", type=float, default=60, help="in seconds")
    record.add_argument("--clients", type=int, default=8, help="number of client processes")
    record.add_argument("--moves", nargs="*", choices=MOVE_KINDS, default=[])
    record.add_argument("--random-seed", type=int, default=1)
    record.add_argument("--backup-dir", type=Path, help="take backups into this directory")
    record.add_argument("--restore-seed", help="HOST:PORT of a scratch cluster for the backups")
    record.add_argument("--archive-url", help="also restore recent times of this running archive")
    record.add_argument("--build-dir", type=Path, default=Build().directory, help="contains pinkv")
    check = commands.add_parser("check", help="check a recorded history")
    check.add_argument("directory", type=Path)
    check.add_argument("--jobs", type=int, default=2, help="number of objects checked at a time")
    check.add_argument(
        "--clock-tolerance-ms",
        type=int,
        default=DEFAULT_CLOCK_TOLERANCE_MS,
        help="largest difference between the clocks of the recorder and a node",
    )
    check.add_argument(
        "--clock-faults",
        type=Path,
        help="a file with one line `START_MS END_MS TOLERANCE_MS` per injected clock fault",
    )
    check.add_argument("--no-faults", action="store_true", help="only planned operations ran")
    arguments = parser.parse_args()
    if arguments.command == "record" and bool(arguments.backup_dir) != bool(arguments.restore_seed):
        parser.error("--backup-dir and --restore-seed require each other")
    if arguments.command == "record" and arguments.archive_url and not arguments.restore_seed:
        parser.error("--archive-url requires --restore-seed")
    return arguments


def record_history(arguments: argparse.Namespace) -> None:
    backup_target = arguments.backup_dir and BackupTarget(
        Build(arguments.build_dir),
        arguments.backup_dir,
        [arguments.restore_seed],
        arguments.archive_url,
    )
    recorder = Recorder(
        arguments.seed.split(","),
        arguments.directory,
        arguments.random_seed,
        arguments.clients,
        arguments.moves,
        key_prefix=f"history-{time.time_ns():x}",
        backup_target=backup_target,
    )
    stop_event = threading.Event()
    with closing(recorder):
        recorder.start_recording()
        for signal_number in (signal.SIGINT, signal.SIGTERM):
            signal.signal(signal_number, lambda *_: stop_event.set())
        print("recording started", flush=True)
        stop_event.wait(arguments.duration)
        recorder.finish_recording()


def main() -> int:
    arguments = parse_arguments()
    if arguments.command == "record":
        record_history(arguments)
        return 0
    report = check_history(
        arguments.directory,
        arguments.jobs,
        arguments.clock_tolerance_ms,
        not arguments.no_faults,
        load_clock_faults(arguments.clock_faults) if arguments.clock_faults else (),
    )
    print(report.format_summary())
    return 1 if report.violations else 0


if __name__ == "__main__":
    sys.exit(main())
