"""Promise: a standby follows every write that its source has accepted.

Trigger: one XREADGROUP delivers 6,000 entries, with a key and a group name of 64 KiB each.
Expected: the standby gets the next write, or the source refuses the first.
Actual: each primary of the standby expands that write in one step, exceeds `memory`, and is
replaced by the next. No later write arrives. The control has names of 64 bytes.
"""

from harness.resp import ReplyError
from multi_host_cluster import run_script
from object_store_support import (
    create_cluster,
    create_directory,
    start_standby,
    wait_until_caught_up,
    write_keys,
)
from process_support import read_peak_mib

MEMORY_MIB = 1024
ENTRY_COUNT = 6000
FOLLOW_TIMEOUT_SECONDS = 40
ADD_ENTRIES = "for id = 1, ARGV[1] do redis.call('XADD', KEYS[1], id, 'field', 'value') end"


def check_promise(arguments):
    flags = {"--memory": f"{MEMORY_MIB}MiB"}
    with create_cluster(1, flags) as source, create_cluster(1, flags) as standby:
        start_standby(source, standby, f"file://{create_directory()}")
        first_epoch, connection = standby.get_shard(0)["epoch"], source.connect_to_primary(0)
        name_bytes = 64 if arguments.control else 65536
        key, group = "{a}".ljust(name_bytes, "k"), "g" * name_bytes
        connection.execute_command("EVAL", ADD_ENTRIES, 1, "{a}", ENTRY_COUNT)
        connection.execute_command("RENAME", "{a}", key)
        connection.execute_command("XGROUP", "CREATE", key, group, 0)
        try:
            connection.execute_command("XREADGROUP", "GROUP", group, "c", "STREAMS", key, ">")
        except ReplyError as error:
            if error.code != "ERR":
                raise
            return False, f"the source has refused the write: {error}"
        write_keys(source, ["later"], 1)
        try:
            wait_until_caught_up(standby, FOLLOW_TIMEOUT_SECONDS)
            is_following = True
        except (TimeoutError, RuntimeError):
            is_following = False
        peaks = [read_peak_mib(standby, name) for name in standby.seeds]
        epoch_count = standby.get_shard(0)["epoch"] - first_epoch
        return max(peaks) > MEMORY_MIB or (not is_following and epoch_count > 1), (
            f"is_following={is_following}; {epoch_count} new epochs; peaks of {peaks} MiB with "
            f"memory={MEMORY_MIB} MiB"
        )


run_script(check_promise)
