"""Promise G5: every command is linearizable, also across a pause of the primary's VM.

Trigger: one replica is down. The primary pauses for 10 s with its clocks, inside two pipelines
whose clock checks have passed. An MSET arrives at the resume, and other hosts' packets 1.5 s later.
Expected: commands that follow the MSET use the current time. Actual: EXPIRE deletes the new value,
and MGET shows it beside a key that expired before. The control lets the clocks run.
"""

import subprocess
import time

from harness.resp import encode_request
from multi_host_cluster import MultiHostCluster, execute_until_accepted, run_script
from shifted_clocks import create_clock_environment, set_clock_offset

PAUSE_SECONDS = 10
TTL_SECONDS = 8
SCRIPT = "for i = 1, 5000000 do end"


def run_nft(command):
    subprocess.run(["nft", command], check=True)


def read_last_reply(connection, reply_count):
    try:
        return [connection.read_reply() for _ in range(reply_count)][-1]
    except OSError as error:
        return error


def prepare_node(cluster, name):
    if name != "n1":
        return None
    return create_clock_environment(cluster, name, 0, shifts_monotonic_clock=True)


def check_promise(arguments):
    flags = {"--segment-size": "4MiB"}
    with MultiHostCluster(node_flags=flags, prepare_node=prepare_node) as cluster:
        if cluster.get_primary(0)["node"] != "n1":
            cluster.run_admin_command("failover", "--shard", 0, "--to-node", "n1")
        cluster.add_node()  # A third machine decides the vote after the pause.
        writer, expirer, reader = connections = [cluster.connect_to_primary(0, 8) for _ in range(3)]
        ports = ", ".join(str(connection.socket.getsockname()[1]) for connection in connections)
        run_nft("add table ip pause")
        cluster.resources.callback(run_nft, "delete table ip pause")
        run_nft("add chain ip pause output { type filter hook output priority 0; }")
        add_rule = "add rule ip pause output"
        for field in ("sport", "dport"):
            run_nft(f"{add_rule} tcp {field} {{ {ports} }} accept")
        cluster.kill_node("n3")
        time.sleep(5)

        writer.execute_command("SET", "{a}session", "old", "EX", 3600)
        writer.execute_command("SET", "{a}short", "expired", "EX", 3)
        for connection, script_key, command in (
            (expirer, "x", ("EXPIRE", "{a}session", TTL_SECONDS)),
            (reader, "y", ("MGET", "{a}marker", "{a}short")),
        ):
            script_request = encode_request("EVAL", SCRIPT, 1, script_key)
            connection.socket.sendall(script_request + encode_request(*command))
        time.sleep(0.12)
        cluster.pause_node("n1")
        resume_time = time.monotonic() + PAUSE_SECONDS
        run_nft(f"{add_rule} drop")
        time.sleep(PAUSE_SECONDS - 1)
        if not arguments.control:
            set_clock_offset(cluster, "n1", -PAUSE_SECONDS)
        write_time = time.monotonic()
        writer.send_command("MSET", "{a}session", "new", "{a}marker", "new")
        time.sleep(max(0, resume_time - time.monotonic()))  # A visible stall would start a vote.
        cluster.resume_node("n1")
        time.sleep(1.5)
        run_nft("flush table ip pause")

        write_reply = read_last_reply(writer, 1)
        expire_reply, values = read_last_reply(expirer, 2), read_last_reply(reader, 2)
        value = execute_until_accepted(cluster.create_client(5), 5, "GET", "{a}session")
        age_seconds = time.monotonic() - write_time
        is_lost = write_reply == "OK" and value is None and age_seconds < TTL_SECONDS - 1
        shows_expired_key = values == [b"new", b"expired"]
        return is_lost or shows_expired_key, (
            f"MSET returned {write_reply!r}, EXPIRE {expire_reply!r}, MGET {values!r}, "
            f"and GET {value!r} after {age_seconds:.1f} s"
        )


run_script(check_promise)
