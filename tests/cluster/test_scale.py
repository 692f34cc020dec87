"""A cluster that is large enough for watch relays, with three zones and three etcd members."""

from benchmarks.scale.loopback import run_on_loopback


def test_zone_loss_and_concurrent_moves_lose_no_write(build):
    scenarios = ("zone_loss", "moves")
    assert run_on_loopback(build, node_count=66, shard_count=22, rate=500, scenarios=scenarios)
