"""python3 -m history record|check. Exits with 1 if `check` finds a violation."""

import argparse
import signal
import sys
import threading
import time
from contextlib import closing
from pathlib import Path

from history.checker import check_history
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
    check = commands.add_parser("check", help="check a recorded history")
    check.add_argument("directory", type=Path)
    check.add_argument("--jobs", type=int, default=2, help="number of objects checked at a time")
    return parser.parse_args()


def record_history(arguments: argparse.Namespace) -> None:
    recorder = Recorder(
        arguments.seed.split(","),
        arguments.directory,
        arguments.random_seed,
        arguments.clients,
        arguments.moves,
        key_prefix=f"history-{time.time_ns():x}",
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
    report = check_history(arguments.directory, arguments.jobs)
    print(report.format_summary())
    return 1 if report.violations else 0


if __name__ == "__main__":
    sys.exit(main())
