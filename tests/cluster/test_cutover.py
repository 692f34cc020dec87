"""The runbook in docs/cutover.md."""

import random
import signal
import subprocess
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

import pytest

from harness import ClusterClient, ReplyError, compute_slot, wait_until
from harness.importer import get_import_status
from harness.valkey import run_valkey_cluster, wait_for_valkey_cluster
from import_support import DEADLINE, execute_commands, finish_and_compare, list_shop_commands
from key_states import read_pinkv_keys, read_valkey_keys
from test_export import Export

pytestmark = pytest.mark.conda

WRITER_COUNT = 3
TAGS = ["{b}", "{c}", "{a}"]  # One on each of three shards.
# It keeps the sum of two accounts, and logs the transfer.
TRANSFER_SCRIPT = """
redis.call('DECRBY', KEYS[1], ARGV[1])
redis.call('INCRBY', KEYS[2], ARGV[1])
return redis.call('RPUSH', KEYS[3], ARGV[1])
"""


class ScriptClient(ClusterClient):
    """Takes a script as (EVAL, first key, script, key count, ...), to route it by that key."""

    def _send_request(self, address, command):
        name, _, *arguments = command
        return super()._send_request(address, (name, *arguments) if name == "EVAL" else command)


def generate_request(generator):
    index = generator.randrange(500)
    tag = generator.choice(TAGS)
    accounts = [f"{tag}account:{name}" for name in ("payer", "payee", "log")]
    return generator.choice(
        [
            ("INCR", f"visits:{index}"),
            ("INCR", f"{tag}visits"),
            ("SET", f"session:{index}", generator.randbytes(40), "EX", 3600),
            ("SET", f"lock:{index}", 1, "PX", 50),
            ("PEXPIREAT", f"session:{index}", DEADLINE + generator.randrange(1000)),
            ("DEL", f"session:{index}"),
            ("HINCRBY", f"cart:{index}", f"sku{generator.randrange(5)}", 1),
            ("HEXPIRE", f"cart:{index}", 3600, "FIELDS", 1, "sku1"),
            ("ZINCRBY", f"{tag}leaderboard", generator.random(), f"player{index}"),
            ("RPUSH", f"{tag}queue", index, index + 1),
            ("LMOVE", f"{tag}queue", f"{tag}active", "LEFT", "RIGHT"),
            ("XADD", f"{tag}events", "*", "order", index),
            ("EVAL", accounts[0], TRANSFER_SCRIPT, 3, *accounts, index),
        ]
    )


class Shop:
    """Writers, which count the increments that were confirmed and those that may have happened."""

    def __init__(self):
        self.confirmed_counts, self.sent_counts = Counter(), Counter()
        self.reply_count = 0
        self.lock = threading.Lock()

    def send_requests(self, seeds, seed, stop):
        generator = random.Random(seed)
        with ScriptClient(seeds, timeout=5) as client:
            while not stop.is_set():
                name, key, *arguments = generate_request(generator)
                try:
                    client.execute_command(name, key, *arguments)
                    is_confirmed = True
                except (OSError, ReplyError):
                    is_confirmed = False
                with self.lock:
                    self.reply_count += is_confirmed
                    self.sent_counts[key.encode()] += name == "INCR"
                    self.confirmed_counts[key.encode()] += name == "INCR" and is_confirmed

    @contextmanager
    def run_writers(self, seeds):
        stop = threading.Event()
        self.confirmed_counts.clear()
        self.sent_counts.clear()
        with ThreadPoolExecutor(WRITER_COUNT) as executor:
            futures = [
                executor.submit(self.send_requests, seeds, seed, stop)
                for seed in range(WRITER_COUNT)
            ]
            try:
                yield
            finally:
                stop.set()
            for future in futures:
                future.result()

    def wait_for_writes(self):
        expected_count = self.reply_count + 1500
        wait_until(lambda: self.reply_count >= expected_count, "the writers advance")

    def check_keys(self, before, after, keeps_confirmed_writes):
        def read_number(states, key):
            return int(states[key][2]) if key in states else 0

        for key, sent_count in (+self.sent_counts).items():
            added_count = read_number(after, key) - read_number(before, key)
            min_count = self.confirmed_counts[key] if keeps_confirmed_writes else 0
            assert min_count <= added_count <= sent_count, key
        for tag in TAGS:
            payer, payee, log = (
                f"{tag}account:{name}".encode() for name in ("payer", "payee", "log")
            )
            total = sum(map(int, after[log][2]))
            assert read_number(after, payee) == -read_number(after, payer) == total


def test_shop_moves_in_and_out_under_load_while_nodes_fail_on_both_sides(
    start_cluster, start_importer, tmp_path
):
    cluster = start_cluster(shard_count=3)
    shop = Shop()
    with run_valkey_cluster(tmp_path) as servers:
        for server, tag in zip(servers, TAGS, strict=False):
            execute_commands(server, list_shop_commands(tag, large_count=30_000))
        addresses = [server.address for server in servers]

        def fail_source_primary(index, signal_number):
            servers[index].send_signal(signal_number)
            wait_until(servers[(index + 3) % 6].is_primary, "its replica has taken over")
            servers[index].kill_server()
            servers[index].start_server()
            wait_for_valkey_cluster(servers, 3, 3)

        def fail_pinkv_primary(tag):
            shard_id = cluster.find_shard(compute_slot(tag))
            cluster.restart_node(cluster.get_primary(shard_id)["node"])
            cluster.wait_until_healthy()

        def migrate_slot(tag):
            slot = compute_slot(tag)
            cluster.migrate_slots(slot, (cluster.find_shard(slot) + 1) % 3)

        with shop.run_writers(addresses):
            url = "redis://" + ",".join(addresses)
            importers = [start_importer(cluster, url, "--part", f"{part}/2") for part in (1, 2)]
            wait_until(lambda: get_import_status(cluster)["keys"], "keys arrive")
            for inject_fault in (
                lambda: fail_pinkv_primary("{b}"),
                importers[0].restart_importer,
                lambda: fail_source_primary(0, signal.SIGKILL),
                lambda: migrate_slot("{c}"),
                importers[1].restart_importer,
                lambda: fail_source_primary(1, signal.SIGSTOP),
                lambda: fail_pinkv_primary("{a}"),
                importers[0].restart_importer,
            ):
                inject_fault()
                shop.wait_for_writes()
            importers[0].wait_for_state()
        finish_and_compare(cluster, importers, servers)
        imported = read_pinkv_keys(cluster)
        # A failover of Valkey loses the writes that it has not replicated.
        shop.check_keys({}, imported, keeps_confirmed_writes=False)

        export = Export(cluster, tmp_path, servers)
        export.arguments += ("--replace",)
        with export.follow() as process:
            with shop.run_writers(cluster.get_seeds()):
                for inject_fault in (
                    lambda: fail_pinkv_primary("{c}"),
                    lambda: fail_source_primary(2, signal.SIGKILL),
                    lambda: migrate_slot("{a}"),
                ):
                    inject_fault()
                    shop.wait_for_writes()
            export.finish_and_compare(process)
        shop.check_keys(imported, read_valkey_keys(servers), keeps_confirmed_writes=True)


def test_redis_cli_imports_a_shop(cluster, source):
    execute_commands(source, list_shop_commands("shop:", large_count=2000))
    source.execute_command("DEL", b"shop:\x00\xff\r\n")  # redis-cli cuts a name at a zero byte.
    expected = read_valkey_keys([source])
    command = ["redis-cli", "--cluster", "import", cluster.get_seeds()[0]]
    command += ["--cluster-from", source.address, "--cluster-copy", "--cluster-replace"]
    start_time = time.monotonic()
    subprocess.run(command, stdout=subprocess.DEVNULL, check=True)
    max_shift_ms = 1000 * (time.monotonic() - start_time)
    actual = read_pinkv_keys(cluster)
    assert actual.keys() == expected.keys()
    for key, (kind, deadline, value) in actual.items():
        assert (kind, value) == (expected[key][0], expected[key][2]), key
        assert abs(deadline - expected[key][1]) <= max_shift_ms, key
