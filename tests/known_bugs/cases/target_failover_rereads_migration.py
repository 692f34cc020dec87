"""Promise: an interrupted transfer reuses its files, and a new primary finishes it.

Each node has 3,000 IOPS, 150 MiB/s and 500 Mbit/s, and both shards take 1,000 writes/s.
Trigger: a planned failover of the target shard once 85% of a migration of 700 MB has arrived on
its copies. The planner makes such handovers by itself, also during a migration.
Expected: the rest takes less time than the first 85% did.
The control has no failover.
Requires cgroup v1.
"""

import time

from benchmarks.throttled.fleet import Fleet, Limits
from harness import Build
from multi_host_cluster import BUILD_DIRECTORY, MIB, log_message, run_script, wait_until
from verdict import INCONCLUSIVE


def check_promise(arguments):
    flags = ("--threads=2", "--memory=512MiB", "--segment-size=16MiB")
    with Fleet(Build(BUILD_DIRECTORY), Limits(3000, 150 * MIB, 500, 0), flags, None) as fleet:
        fleet.start_cluster(node_count=6, shard_count=2)
        fleet.run_admin_command("balancer", "pause")
        load_flags = ("--workload=set", "--keys=44000", "--value-size=16000", "--slots=0-4095")
        fleet.start_load(*load_flags, "--duration=0", "--skip-read-back").wait_for_report()
        load_flags = ("--workload=set", "--keys=1000", "--key-prefix=live", "--threads=1")
        fleet.start_load(*load_flags, "--rate=2000", "--duration=1h").wait_for_measurement()
        time.sleep(8)
        fleet.throttle()
        time.sleep(3)

        def get_migration():
            [migration] = (o for o in fleet.get_status()["operations"] if o["type"] == "migration")
            return migration

        def get_fraction():
            migration = get_migration()
            return migration["bytes_done"] / max(1, migration["bytes_total"])

        fleet.run_admin_command("migrate", "--slots", "0-4095", "--to-shard", 1)
        wait_until(get_fraction, "the first bytes have arrived")
        start_time = time.monotonic()
        wait_until(lambda: get_fraction() >= 0.85, "85% has arrived", timeout=90)
        first_seconds, fraction = time.monotonic() - start_time, get_fraction()
        if not arguments.control:
            fleet.run_admin_command("failover", "--shard", 1)
            if get_migration()["state"] == "succeeded":
                return INCONCLUSIVE, "the migration ended before the failover"
        start_time = time.monotonic()
        wait_until(lambda: get_migration()["state"] == "succeeded", "the migration ends", 120, 0.25)
        rest_seconds = time.monotonic() - start_time
        for index in range(6):
            for line in fleet.read_log(index).splitlines():
                if "bytes are missing" in line or "primary of epoch 2" in line:
                    log_message(f"n{index}", line[12:24], line.rpartition(": ")[2])
        return rest_seconds > first_seconds, (
            f"the first {fraction:.0%} of {get_migration()['bytes_total'] / 1e6:.0f} MB took "
            f"{first_seconds:.1f} s, and the rest {rest_seconds:.1f} s"
        )


run_script(check_promise)
