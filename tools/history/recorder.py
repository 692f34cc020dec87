"""Runs the client processes that write a history."""

import itertools
import multiprocessing
import os
import random
import signal
import time
from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import closing, contextmanager
from functools import partial
from multiprocessing.process import BaseProcess
from pathlib import Path
from typing import Any

from harness import compute_slot, wait_until
from history.backup import BackupReadWriter, BackupTarget
from history.client import RoutingClient
from history.expiry import ExpiryWorkload
from history.mover import Mover
from history.operation import ACKNOWLEDGED, MOVES_OBJECT, HistoryWriter, Operation, load_operations
from history.scan import ScanWorkload
from history.structure_workload import StructureWorkload
from history.ttl import TtlWorkload
from history.versioned_workloads import LeaderboardWorkload, TransactionWorkload
from history.workloads import RegisterWorkload, SequenceWorkload, Session, Workload

# The kind of object, its workload, the number of objects, and the number of keys in each.
_OBJECT_KINDS = (
    ("sequence", SequenceWorkload, 3, 16),  # Written by the clients with the shortest timeouts.
    ("register", RegisterWorkload, 6, 1),
    ("leaderboard", LeaderboardWorkload, 4, 1),
    ("transaction", TransactionWorkload, 4, 1),  # The first is never watched.
    ("expiry", ExpiryWorkload, 2, 1),
    ("scan", ScanWorkload, 1, 1),
    ("ttl", TtlWorkload, 2, 1),
)
_LEVEL_5_OBJECT_KINDS = (("structure", StructureWorkload, 2, 1),)
# A client with a short timeout moves on to a new primary. One with a long timeout is still waiting
# for the old primary when that resumes.
_CLIENT_TIMEOUTS_SECONDS = (0.25, 0.25, 1.0, 15.0)
# All clients prefer one object for this long, so that their requests overlap.
_HOT_OBJECT_SECONDS = 0.02
_MOVE_INTERVALS_SECONDS = {"migrate": 0.05, "failover": 1.5, "replace-node": 1.5}
_BACKUP_INTERVAL_SECONDS = 1.5


def _generate_keys(prefix: str) -> Iterator[str]:
    used_slots = set()
    for number in itertools.count():
        key = f"{{{prefix}:{number}}}"
        if compute_slot(key) not in used_slots:
            used_slots.add(compute_slot(key))
            yield key


class Recorder:
    """Records into the new `directory`. No key may exist yet under `key_prefix`.

    Each of `move_kinds` gets a process that runs such moves one after another. With
    `backup_target`, another process takes backups and records their content as reads.
    Without `has_format_level_5`, no object uses the types that need it.
    """

    def __init__(
        self,
        seeds: Sequence[str],
        directory: Path,
        random_seed: int = 1,
        client_count: int = 4,
        move_kinds: Sequence[str] = (),
        key_prefix: str = "history",
        request_interval_seconds: float = 0.001,
        backup_target: BackupTarget | None = None,
        has_format_level_5: bool = True,
    ) -> None:
        self.directory = directory
        self._seeds = seeds
        self._random_seed = random_seed
        self._client_count = client_count
        self._move_kinds = move_kinds
        self._request_interval_seconds = request_interval_seconds
        self._backup_target = backup_target
        keys = _generate_keys(key_prefix)
        kinds = (*_OBJECT_KINDS, *(_LEVEL_5_OBJECT_KINDS if has_format_level_5 else ()))
        self._objects = [
            (workload_type, f"{kind}-{index}", list(itertools.islice(keys, key_count)))
            for kind, workload_type, object_count, key_count in kinds
            for index in range(object_count)
        ]
        self._context = multiprocessing.get_context("fork")
        self._parent_pid = os.getpid()
        self._stop_flag = self._context.RawValue("b", 0)
        # The start time of a recent success: of a write per object, and of a move per process.
        self._write_times_ns = self._context.RawArray("q", len(self._objects))
        self._move_times_ns = self._context.RawArray("q", len(move_kinds) + bool(backup_target))
        self._processes: list[BaseProcess] = []

    def start_recording(self) -> None:
        self.directory.mkdir(parents=True)
        with self._open_session("initial") as session:
            for workload in self._create_workloads(session):
                workload.initialize_object()
        for index in range(self._client_count):
            self._start_process(self._run_client, index)
        for index in range(len(self._move_kinds)):
            self._start_process(self._run_mover, index)
        if self._backup_target:
            self._start_process(
                partial(self._run_backups, self._backup_target), len(self._move_kinds)
            )

    def wait_for_writes(self) -> None:
        """Waits until every object has acknowledged a write that was sent after this call."""
        self._wait_for_progress(self._write_times_ns, "every object accepts writes")

    def wait_for_moves(self) -> None:
        """Waits until a move of each kind has started after this call and succeeded."""
        self._wait_for_progress(self._move_times_ns, "a move of each kind succeeds")

    def finish_recording(self) -> None:
        """Stops the clients and reads every object's final state, which needs a serving cluster."""
        self._stop_flag.value = 1
        for process in self._processes:
            process.join()
        self._check_processes()
        with self._open_session("final") as session:
            for workload in self._create_workloads(session):
                workload.read_final_state(load_operations(self.directory / workload.object_name))

    def close(self) -> None:
        for process in self._processes:
            process.kill()
            process.join()

    def _wait_for_progress(self, times_ns: Iterable[Any], description: str) -> None:
        start_ns = time.monotonic_ns()

        def has_progressed() -> bool:
            self._check_processes()
            return all(time_ns > start_ns for time_ns in times_ns)

        wait_until(has_progressed, description)

    def _check_processes(self) -> None:
        if exit_codes := [process.exitcode for process in self._processes if process.exitcode]:
            raise RuntimeError(f"recording processes exited with codes {exit_codes}")

    def _start_process(self, function: Callable[[int], None], index: int) -> None:
        def run_process() -> None:
            signal.signal(signal.SIGINT, signal.SIG_IGN)
            function(index)

        self._processes.append(self._context.Process(target=run_process))
        self._processes[-1].start()

    def _is_stopped(self) -> bool:
        return bool(self._stop_flag.value) or os.getppid() != self._parent_pid

    @contextmanager
    def _open_session(self, name: str, timeout: float = 15.0) -> Iterator[Session]:
        generator = random.Random(f"{self._random_seed} {name}")
        with (
            closing(RoutingClient(self._seeds, generator, timeout)) as client,
            closing(HistoryWriter(self.directory, name)) as writer,
        ):
            yield Session(name, client, generator, writer)

    def _create_workloads(self, session: Session) -> list[Workload]:
        return [workload_type(session, name, keys) for workload_type, name, keys in self._objects]

    def _run_client(self, client_index: int) -> None:
        timeout = _CLIENT_TIMEOUTS_SECONDS[client_index % len(_CLIENT_TIMEOUTS_SECONDS)]
        with self._open_session(f"c{client_index}", timeout) as session:
            workloads = self._create_workloads(session)
            while not self._is_stopped():
                hot_index = int(time.monotonic() / _HOT_OBJECT_SECONDS) % len(workloads)
                random_index = session.generator.randrange(len(workloads))
                index = session.generator.choice((hot_index, hot_index, random_index))
                workload = workloads[index]
                has_one_writer = workload.has_one_writer
                may_write = not has_one_writer or index % self._client_count == client_index
                if may_write and session.generator.random() < (0.9 if has_one_writer else 0.4):
                    operation = workload.send_write()
                    if operation.outcome == ACKNOWLEDGED:
                        self._write_times_ns[index] = operation.start_ns
                else:
                    workload.send_read()
                time.sleep(session.generator.uniform(0, 2 * self._request_interval_seconds))

    def _run_mover(self, index: int) -> None:
        kind = self._move_kinds[index]
        slots = [compute_slot(keys[0]) for _, _, keys in self._objects]
        with self._open_session(f"{kind}-{index}") as session:
            mover = Mover(session, self._seeds, slots, self._is_stopped)
            while not self._is_stopped():
                start_ns = time.monotonic_ns()
                if mover.run_move(kind):
                    self._move_times_ns[index] = start_ns
                time.sleep(_MOVE_INTERVALS_SECONDS[kind])

    def _run_backups(self, target: BackupTarget, index: int) -> None:
        names = (f"backup{number}" for number in itertools.count())
        start_time = time.time()  # The objects are initialized.
        with self._open_session("backup") as session:
            while not self._is_stopped():
                slots = [compute_slot(key) for _, _, keys in self._objects for key in keys]
                if target.archive_url and session.generator.random() < 0.5:
                    backup = target.restore_archive(session.generator, slots, start_time)
                else:
                    backup = target.back_up_and_restore(self._seeds, slots)
                session.writer.append_operation(MOVES_OBJECT, backup)
                if backup.outcome == ACKNOWLEDGED:
                    self.read_restored_cluster(target.restore_seeds, next(names), backup)
                    self._move_times_ns[index] = backup.start_ns
                time.sleep(_BACKUP_INTERVAL_SECONDS)

    def read_restored_cluster(self, seeds: Sequence[str], name: str, backup: Operation) -> None:
        """Records the objects in another cluster as reads that lasted as long as `backup`."""
        generator = random.Random(name)
        with (
            closing(RoutingClient(seeds, generator, max(_CLIENT_TIMEOUTS_SECONDS))) as client,
            closing(BackupReadWriter(self.directory, name, backup)) as writer,
        ):
            for workload in self._create_workloads(Session(name, client, generator, writer)):
                if workload.is_checked_in_backups:
                    workload.read_final_state([])
