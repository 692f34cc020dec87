"""Fills the disks of a one-shard cluster."""

import shutil
import time

from harness.resp import ReplyError

RETRYABLE_CODES = {"MOVED", "TRYAGAIN", "TRYAGAINLATER", "CLUSTERDOWN"}


class PrimaryClient:
    """Sends commands to the primary of shard 0, and returns errors instead of raising them."""

    def __init__(self, cluster):
        self.cluster, self.connection = cluster, None

    def execute_command(self, *command):
        deadline = time.monotonic() + 30
        while True:
            try:
                self.connection = self.connection or self.cluster.connect_to_primary(0)
                [reply] = self.connection.execute_pipeline([command])
                if not (isinstance(reply, ReplyError) and reply.code in RETRYABLE_CODES):
                    return reply
            except (OSError, IndexError) as error:
                reply = error
            self.connection = None
            if time.monotonic() > deadline:
                raise TimeoutError(f"{command[0]} found no primary: {reply!r}")
            time.sleep(0.2)

    def execute_until_accepted(self, timeout, *command):
        """Returns the first reply that is no error, or the last error after `timeout` seconds."""
        deadline = time.monotonic() + timeout
        while isinstance(reply := self.execute_command(*command), ReplyError):
            if time.monotonic() > deadline:
                break
            time.sleep(0.5)
        return reply

    def fill_disks(self, create_command):
        """Repeats create_command() until it is refused for 5 s. Returns the accepted count."""
        for count in range(10**6):
            if isinstance(self.execute_until_accepted(5, *create_command()), ReplyError):
                return count
        raise RuntimeError("no write was refused")


def measure_free_mib(cluster):
    return {name: shutil.disk_usage(cluster.directory / name).free >> 20 for name in cluster.seeds}
