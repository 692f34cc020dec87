"""The table of scenarios, and the driver's steps around them."""

import json
import signal
from collections.abc import Callable
from contextlib import ExitStack
from dataclasses import asdict, dataclass, replace
from functools import partial
from threading import Event

from benchmarks import results
from benchmarks.results import Figure, Gate, Results, print_lines
from benchmarks.scenarios import failures, migrations, real_size, syncs
from benchmarks.scenarios.deployment import Deployment, Layout
from benchmarks.scenarios.driver import Driver
from benchmarks.scenarios.targets import Findings

_ONE_SHARD = Layout()
_TWO_SHARDS = Layout(node_count=6, spare_count=0, shard_count=2)
_SHARD_SLOTS_FLAG = f"--slots=0-{migrations.SLOTS_PER_SHARD - 1}"
_SORTED_SET_SHARDS = replace(_TWO_SHARDS, load_flags=(_SHARD_SLOTS_FLAG, "--workload=zincrby,set"))
# Valkey and Redis fail over only with the votes of most primaries. All data is in the first shard.
_VOTING_SHARDS = Layout(node_count=9, shard_count=3, load_flags=("--slots=0-5460",))
_TIGHT_CAP_FLAG = f"--lease-cap={syncs.TIGHT_LEASE_CAP_MIB}MiB"
# The second shard is the target of the migration. The node flags restore the defaults.
_REAL_SIZE = Layout(
    shard_count=2, node_flags=("--checkpoint-interval=120s", "--segment-size=64MiB")
)
_MANY_KEYS_FLAGS = (_SHARD_SLOTS_FLAG, "--workload=set=3,get", "--value-size=12")
_LARGE_RANGE_FLAGS = (_SHARD_SLOTS_FLAG, "--workload=zincrby=10,zrevrank,set=10")


@dataclass(frozen=True)
class Scenario:
    run_steps: Callable[[Driver], Findings]
    layout: Layout = _ONE_SHARD
    # None if the scenario runs only on pinkv.
    peer_layout: Layout | None = None


SCENARIOS = {
    "sync": Scenario(syncs.run_sync, peer_layout=_ONE_SHARD),
    "repair": Scenario(syncs.run_repair),
    "repair-priority": Scenario(syncs.run_repair_priority, Layout(node_count=4, shard_count=2)),
    "ten-syncs": Scenario(
        syncs.run_concurrent_syncs,
        Layout(spare_count=2, shard_count=10, node_flags=(_TIGHT_CAP_FLAG,)),
    ),
    "source-restart": Scenario(partial(syncs.run_interrupted_sync, "source_dead")),
    "receiver-restart": Scenario(partial(syncs.run_interrupted_sync, "receiver_dead")),
    "migrate-set": Scenario(migrations.run_migration, _SORTED_SET_SHARDS, _SORTED_SET_SHARDS),
    "migrate-slot": Scenario(
        migrations.run_slot_migration,
        replace(_TWO_SHARDS, load_flags=(_SHARD_SLOTS_FLAG, "--workload=set")),
    ),
    "checkpoints": Scenario(failures.run_checkpoints),
    "primary-kill": Scenario(
        partial(failures.run_primary_failure, "primary_dead"), peer_layout=_VOTING_SHARDS
    ),
    "primary-pause": Scenario(
        partial(failures.run_primary_failure, "primary_paused"), peer_layout=_VOTING_SHARDS
    ),
    "replica-failure": Scenario(failures.run_replica_failure),
    "planned-failover": Scenario(failures.run_planned_failover),
    "restart": Scenario(failures.run_restart),
    "soak": Scenario(failures.run_soak),
    "many-keys": Scenario(
        real_size.run_real_size, replace(_REAL_SIZE, load_flags=_MANY_KEYS_FLAGS)
    ),
    "large-range": Scenario(
        real_size.run_real_size, replace(_REAL_SIZE, load_flags=_LARGE_RANGE_FLAGS)
    ),
}


def _prepare_load(driver: Driver) -> None:
    """Preloads the data, and sets the rate to half of the capacity unless --rate is given."""
    may_start = Event()
    signal.signal(signal.SIGUSR1, lambda *_: may_start.set())
    print_lines(["==> Loading the data"])
    driver.preload_data()
    if not driver.peer_cluster:
        driver.wait_until_healthy()
    if driver.options.wait_for_signal:
        print_lines(["==> Waiting for SIGUSR1"])
        driver.wait_until(may_start.is_set, "SIGUSR1 arrives")
    if not driver.rate:
        print_lines(["==> Measuring the capacity"])
        duration_flag = f"--duration={driver.options.phase_seconds}s"
        window = driver.run_load(duration_flag, "--skip-read-back")["total"]
        driver.rate = round((window["reads"]["per_second"] + window["writes"]["per_second"]) / 2)


def run_scenarios(deployment: Deployment) -> Results:
    with ExitStack() as resources:
        driver = Driver(deployment, resources)
        outcome = Results(load_reports=driver.load_reports)

        def save_results() -> None:
            if path := deployment.options.json:
                hosts = {"logs": driver.hosts.logs, "usage": driver.hosts.samples}
                path.write_text(json.dumps(asdict(outcome) | hosts))

        resources.callback(save_results)
        _prepare_load(driver)
        outcome.figures.append(Figure("offered_rate", driver.rate, "requests/s"))
        for name in deployment.options.scenarios:
            print_lines([f"==> {name}, with --rate {driver.rate}"])
            for finding in SCENARIOS[name].run_steps(driver):
                print_lines([finding])
                if isinstance(finding, Gate):
                    outcome.gates.append(replace(finding, condition=f"{name}: {finding.condition}"))
                else:
                    outcome.figures.append(replace(finding, name=f"{name}.{finding.name}"))
            print_lines([results.evaluate_answer_gate(driver.load_reports)])
            save_results()
            if not deployment.peer:
                driver.wait_until_healthy()

        print_lines(["==> Reading all data back"])
        gates = [results.evaluate_read_back_gate(driver.run_load("--duration=0"))]
        gates.append(results.evaluate_answer_gate(driver.load_reports))
        if not deployment.peer:
            gates.append(results.evaluate_verify_gate(driver))
        print_lines(gates)
        outcome.gates += gates
    return outcome
