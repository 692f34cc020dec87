"""Records a history during every kind of fault, with moves, backups and a standby running.

Exits with 1 if the history has a violation, a node crashes, or the cluster does not recover.
"""

import argparse
import itertools
import os
import random
import signal
import sys
import time
from contextlib import closing
from pathlib import Path

from faulty_cluster import FaultyCluster, run_command
from harness import Build, LoadGenerator, LocalCluster
from history.backup import BackupTarget
from history.checker import FULL_DISK_ERROR, check_history
from history.feed_check import check_feed
from history.mover import MOVE_KINDS
from history.operation import ACKNOWLEDGED, Operation, load_operations
from history.recorder import Recorder
from multi_host_cluster import BUILD_DIRECTORY, MIB, START_TIME, log_message, wait_until

NODE_FLAGS = {"--memory": "256MiB", "--checkpoint-interval": "3s", "--segment-size": "2MiB"}
LOAD_FLAGS = (
    *("--data-size", "8MB", "--members", 20_000, "--rate", 1000, "--replica-reads"),
    *("--threads", 1, "--connections", 2, "--duration", "10h", "--timeout", "300s"),
)
# Its clients are killed with their requests, so its answers are not judged.
SURGE_FLAGS = (
    *("--keys", 100, "--members", 5000, "--workload", "top100=1,hset=1,zincrby=1"),
    *("--connections", 600, "--pipeline", 512, "--duration", "1h"),
)
RECOVERY_TIMEOUT_SECONDS = 180
MIN_REPORTED_OUTAGE_SECONDS = 8


class FaultInjector:
    """Each method `inject_KIND` returns once its fault has ended."""

    def __init__(self, cluster, random_seed):
        self._cluster, self._generator = cluster, random.Random(random_seed)

    def _choose_nodes(self, count):
        return self._generator.sample(self._cluster.names, count)

    def _sleep_randomly(self):
        time.sleep(self._generator.choice((0.1, 0.45, 0.8, 1.5, 3, 6)))

    def _inject_any(self, kinds=("kill", "terminate", "pause", "partition", "power_loss")):
        self.inject_fault(self._generator.choice(kinds))

    def _wait_for_other_fault(self):
        """An old or empty disk is allowed only while the cluster is healthy."""
        self._inject_any(("pause", "partition"))
        self._cluster.wait_until_healthy(RECOVERY_TIMEOUT_SECONDS)

    def inject_fault(self, kind):
        log_message(f"{kind} begins")
        getattr(self, f"inject_{kind}")()
        log_message(f"{kind} ends")

    def inject_kill(self):
        with self._cluster.stop_nodes(self._choose_nodes(self._generator.choice((1, 1, 2)))):
            self._sleep_randomly()

    def inject_terminate(self):
        names = self._choose_nodes(self._generator.choice((1, 1, 2)))
        with self._cluster.stop_nodes(names, signal.SIGTERM):
            self._sleep_randomly()

    def inject_pause(self):
        [name] = self._choose_nodes(1)
        self._cluster.pause_node(name)
        self._sleep_randomly()
        self._cluster.resume_node(name)

    def inject_partition(self):
        name, *others = self._choose_nodes(len(self._cluster.names))
        outgoing, incoming = (
            [(name, other) for other in others],
            [(other, name) for other in others],
        )
        links = self._generator.choice(
            (
                outgoing,
                incoming,
                outgoing[:1] + incoming[:1],
                outgoing + incoming,
                [*outgoing, *incoming, (name, "etcd")],
            )
        )
        with self._cluster.drop_packets(links):
            self._sleep_randomly()

    def inject_power_loss(self, node_count=1):
        names = self._choose_nodes(node_count)
        self._cluster.cut_power(names)
        self._sleep_randomly()
        for name in names:
            self._cluster.start_node(name)

    def inject_site_power_loss(self):
        self._cluster.kill_node("etcd")
        self.inject_power_loss(len(self._cluster.names))
        self._sleep_randomly()
        self._cluster.start_etcd()

    def inject_empty_disk(self):
        self._cluster.wait_until_healthy(RECOVERY_TIMEOUT_SECONDS)
        with self._cluster.stop_nodes(names := self._choose_nodes(1)):
            self._cluster.unmount_disk(names[0])
            self._cluster.get_image(names[0]).unlink()
        self._wait_for_other_fault()

    def inject_old_disk(self):
        [name] = self._choose_nodes(1)
        image = self._cluster.get_image(name)
        with self._cluster.stop_nodes(
            [name], self._generator.choice((signal.SIGKILL, signal.SIGTERM))
        ):
            self._cluster.unmount_disk(name)
            run_command("cp", "--sparse=always", image, image.with_suffix(".old"))
        self._sleep_randomly()
        self._cluster.wait_until_healthy(RECOVERY_TIMEOUT_SECONDS)
        with self._cluster.stop_nodes([name]):
            self._cluster.unmount_disk(name)
            image.with_suffix(".old").replace(image)
        self._wait_for_other_fault()

    def inject_full_disk(self):
        [name] = self._choose_nodes(1)
        with self._cluster.fill_disk(name, self._generator.choice((0, 1, 8, 30)) * MIB):
            self._sleep_randomly()
            self._inject_any(("kill", "pause"))

    def inject_etcd_outage(self):
        self._cluster.kill_node("etcd")
        for _ in range(2):
            self._inject_any()
            self._sleep_randomly()
        self._cluster.start_etcd()

    def inject_slow_etcd(self):
        self._cluster.etcd_proxy.delay_seconds = self._generator.choice((0.15, 0.6, 2.5, 6))
        log_message(f"etcd takes {self._cluster.etcd_proxy.delay_seconds} s")
        for _ in range(2):
            self._inject_any()
            self._sleep_randomly()
        self._cluster.etcd_proxy.delay_seconds = 0

    def inject_overload(self):
        flags = (*SURGE_FLAGS, "--key-prefix", f"surge{self._generator.randrange(4)}")
        surge = self._cluster.start_load("surge", *flags)
        time.sleep(6)
        self._inject_any(("kill", "terminate", "pause"))
        time.sleep(2)
        surge.kill()
        surge.wait()


def list_outages(directory):
    """Returns the start and the duration of each long gap between a key's acknowledged writes."""
    outages = []
    for path in sorted(directory.glob("register-*")):
        operations = load_operations(path)
        times = sorted(
            item.end_ns / 1e9
            for item in operations
            if item.kind == "write" and item.outcome == ACKNOWLEDGED
        )
        outages += [(start, end - start) for start, end in itertools.pairwise(times)]
    return sorted(outage for outage in outages if outage[1] >= MIN_REPORTED_OUTAGE_SECONDS)


def is_settled(cluster):
    status = cluster.get_status()
    states = {operation["state"] for operation in status["operations"]}
    return status["healthy"] and not states & {"queued", "running"}


def inject_faults(cluster, options):
    injector, generator = FaultInjector(cluster, options.seed), random.Random(options.seed)
    deadline = time.monotonic() + options.duration
    while time.monotonic() < deadline:
        for kind in generator.sample(options.faults, len(options.faults)):
            injector.inject_fault(kind)
            time.sleep(generator.uniform(0, 5))
            if crashes := cluster.find_crashes():
                raise RuntimeError("\n".join(crashes))


def promote_standby(standby, recorder):
    """The standby must then have every write so far."""
    start_ns = time.monotonic_ns()
    print(standby.run_admin_command("standby", "promote", "--force", "--wait").stdout)
    promotion = Operation("promotion", "", None, None, ACKNOWLEDGED, start_ns, time.monotonic_ns())
    recorder.read_restored_cluster(standby.get_seeds(), "standby", promotion)


def run_check(cluster, scratch_cluster, standby, options):
    """Returns the problems that it finds."""
    build, seeds = scratch_cluster.build, cluster.get_seeds()
    # The checker accepts only the recorder's migrations.
    cluster.run_admin_command("balancer", "pause")
    (cluster.directory / "archive").mkdir()
    archive_url = (cluster.directory / "archive").as_uri()
    archive_flags = ("--url", archive_url, "--snapshot-interval", "1m", "--wait")
    cluster.run_admin_command("archive", "start", *archive_flags)
    standby.run_admin_command("standby", "start", "--url", archive_url, "--wait")
    flags = ("--seed", ",".join(seeds), *LOAD_FLAGS, "--random-seed", options.seed)
    target = BackupTarget(
        build, cluster.directory / "backup", scratch_cluster.get_seeds(), archive_url
    )
    directory = options.output_dir / "history"
    with (
        closing(LoadGenerator(build, flags, options.output_dir)) as load,
        closing(
            Recorder(seeds, directory, options.seed, move_kinds=MOVE_KINDS, backup_target=target)
        ) as recorder,
    ):
        load.wait_for_measurement()
        recorder.start_recording()
        inject_faults(cluster, options)
        recorder.wait_for_writes()
        recorder.wait_for_moves()
        recorder.finish_recording()
        wait_until(lambda: is_settled(cluster), "the cluster has settled", RECOVERY_TIMEOUT_SECONDS)
        load_report = load.stop_load(check=False)
        promote_standby(standby, recorder)
    report = check_history(directory, has_full_disks="full_disk" in options.faults)
    print(build.run_pinkv("archive", "status", "--url", archive_url).stdout)
    feed = build.run_pinkv("changes", "--url", archive_url, "--match", "{history:*").stdout
    report.operation_counts["lines of the feed"] = feed.count("\n")
    report.violations += check_feed(directory, feed.split("\n")[:-1])
    print(report.format_summary())
    for start, duration in list_outages(directory):
        log_message(f"a slot took no write for {duration:.0f} s from {start - START_TIME:.1f}")
    problems = [*cluster.find_crashes(), *{violation.rule for violation in report.violations}]
    errors = [text for text in load_report["examples"]["errors"] if FULL_DISK_ERROR not in text]
    if not load_report["passed"] or errors:
        problems.append(f"pinkv-bench has failed: {load_report['examples']}")
    if (verification := cluster.run_admin_command("verify", check=False)).returncode != 0:
        problems.append(f"verify has failed: {verification.stdout}{verification.stderr}")
    return problems


def main():
    kinds = [name.removeprefix("inject_") for name in vars(FaultInjector) if name[:7] == "inject_"]
    kinds.remove("fault")
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "output_dir", type=Path, help="a new directory for the history and the logs"
    )
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--duration", type=float, default=300, help="at least, in seconds")
    parser.add_argument("--faults", nargs="*", choices=kinds, default=kinds)
    options = parser.parse_args()
    options.output_dir.mkdir(parents=True)
    os.environ["PINKV_LOG_DIRECTORY"] = str(options.output_dir)
    run_command("ip", "link", "set", "lo", "up")
    with (
        LocalCluster(Build(BUILD_DIRECTORY), shard_count=1, spare_node_count=0) as scratch_cluster,
        LocalCluster(Build(BUILD_DIRECTORY), shard_count=2, spare_node_count=0) as standby,
        FaultyCluster(node_count=5, shard_count=3, node_flags=NODE_FLAGS) as cluster,
    ):
        try:
            problems = run_check(cluster, scratch_cluster, standby, options)
        except TimeoutError as error:
            error.add_note(cluster.run_admin_command("status", "--all", check=False).stdout)
            raise
    print(*problems, f"{len(problems)} problems", sep="\n")
    return 1 if problems else 0


if __name__ == "__main__":
    sys.exit(main())
