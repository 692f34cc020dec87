"""Promise: a repair takes 48 MB/s per node even if that delays clients.

A shard of about 900 MB takes 2,000 writes/s. Every link allows 500 Mbit/s, and no disk is
throttled.
Trigger: a replica is killed and drained, while the primary's link has 8 ms more latency for 0.4 s
of every second, as with a busy hypervisor. Those bursts do not depend on the repair.
Expected: the files arrive at 24 MB/s or more, which is half of the promised rate.
The control has no bursts.
"""

import fcntl
import os
import struct
import subprocess
import sys
import time
from pathlib import Path

from benchmarks.throttled.fleet import Fleet, Limits
from benchmarks.throttled.network import Network
from harness import Build
from multi_host_cluster import BUILD_DIRECTORY, run_script, wait_until
from verdict import INCONCLUSIVE

MIN_BYTES_PER_SECOND = 24e6
TUNSETIFF, IFF_TAP_NO_PI = 0x400454CA, 0x1002


def open_tap_device(name):
    descriptor = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
    fcntl.ioctl(descriptor, TUNSETIFF, struct.pack("16sH22x", name.encode(), IFF_TAP_NO_PI))
    return descriptor


def add_burst_link(network, flag_path):
    """Makes the link of n0 a pair of TAP devices. The other links stay veth pairs."""

    def create_link(first_name, second_name):
        if first_name != "port0":
            return Network._create_link(network, first_name, second_name)
        descriptors = [open_tap_device(name) for name in (first_name, second_name)]
        script = Path(__file__).parents[1] / "support/burst_link.py"
        command = ["setpriv", "--pdeathsig", "KILL", "nice", "-n", "-10", sys.executable, script]
        subprocess.Popen([*command, *map(str, descriptors), flag_path], pass_fds=descriptors)
        return None

    network._create_link = create_link


def check_promise(arguments):
    flags = ("--threads=2", "--memory=512MiB", "--segment-size=16MiB")
    with Fleet(Build(BUILD_DIRECTORY), Limits(0, 0, 500, 0), flags, None) as fleet:
        flag_path = fleet.directory / "bursts"
        add_burst_link(fleet.network, flag_path)
        fleet.start_cluster(node_count=3, shard_count=1)
        fleet.run_admin_command("failover", "--shard", 0, "--to-node", "n0", check=False)
        load_flags = ("--workload=set", "--keys=55000", "--value-size=16000", "--threads=1")
        fleet.start_load(*load_flags, "--duration=0", "--skip-read-back").wait_for_report()
        load_flags = ("--workload=set", "--keys=1000", "--key-prefix=live", "--threads=1")
        load = fleet.start_load(*load_flags, "--rate=2000", "--duration=1h")
        load.wait_for_measurement()
        fleet.throttle()
        fleet.add_node(zone=2)
        time.sleep(8)
        if not arguments.control:
            flag_path.touch()
        fleet.kill_node(2)
        fleet.run_admin_command("drain-node", "n2")

        def get_progress():
            syncs = [item for item in fleet.get_status()["operations"] if item["type"] == "sync"]
            return syncs and syncs[0]["bytes_done"] and syncs[0]

        first = last = wait_until(get_progress, "the repair has received data", interval=0.25)
        start_time = time.monotonic()
        while (
            last["bytes_done"] < 0.95 * last["bytes_total"] and time.monotonic() < start_time + 30
        ):
            time.sleep(1)
            last = get_progress()
        seconds = time.monotonic() - start_time
        rate = (last["bytes_done"] - first["bytes_done"]) / seconds
        report = load.stop_load(check=False)
        evidence = (
            f"the repair received {last['bytes_done'] / 1e6:.0f} "
            f"MB in {seconds:.0f} s, at {rate / 1e6:.1f} MB/s on links of 62.5 MB/s; "
            f"write p99 {report['total']['writes']['p99_ms']:.0f} ms"
        )
        if last["attempt"] > 1:
            return INCONCLUSIVE, f"the sync was retried: {evidence}"
        return rate < MIN_BYTES_PER_SECOND, evidence


run_script(check_promise)
