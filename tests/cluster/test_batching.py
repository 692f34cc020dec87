"""The settings that trade latency for CPU time."""


def test_moves_with_fixed_groups_and_delayed_wakeups(start_cluster):
    cluster = start_cluster(group_commit="fixed", commit_interval="2ms", wakeup_interval="2.5ms")
    load = cluster.start_load(
        "--keys=3000", "--members=5000", "--rate=8000", "--wakeup-interval=2ms", "--duration=1h"
    )
    load.wait_for_measurement()
    cluster.run_admin_command("replace-node", "n1", cluster.add_node(), "--wait")
    cluster.wait_until_healthy()

    assert load.stop_load()["total"]["writes"]["count"] > 0
    cluster.run_admin_command("verify")
