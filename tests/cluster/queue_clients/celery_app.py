"""A Celery application on a cluster. docs/clients.md explains its settings.

`celery_app.py produce|work SEED...` runs until its standard input ends, and prints the number of
each job that it has queued or has run.
"""

import itertools
import os
import select
import signal
import sys
import threading

import redis
from celery import Celery
from kombu.transport import redis as redis_transport
from redis.backoff import ConstantBackoff
from redis.retry import Retry

PREFIX = "{jobs}"
# Celery's own output goes to standard error.
OUTPUT_DESCRIPTOR = os.dup(1)
os.dup2(2, 1)
SEEDS = [redis.cluster.ClusterNode(*seed.split(":")) for seed in sys.argv[2:]]


class PrimaryConnection(redis.Connection):
    """Connects to the primary of PREFIX, and again after a redirect."""

    def _connect(self):
        try:
            with redis.RedisCluster(startup_nodes=SEEDS, socket_timeout=1) as cluster:
                primary = cluster.get_node_from_key(PREFIX)
        except redis.exceptions.RedisClusterException as error:
            raise OSError(str(error)) from error
        self.host, self.port = primary.host, primary.port
        return super()._connect()

    def read_response(self, *arguments, **options):
        try:
            return super().read_response(*arguments, **options)
        except (redis.exceptions.MovedError, redis.exceptions.TryAgainError) as error:
            self.disconnect()
            raise redis.ConnectionError(str(error)) from error


class Transport(redis_transport.Transport):
    class Channel(redis_transport.Channel):
        connection_class = PrimaryConnection

        # A worker stops polling if a retry hides the failure of an asynchronous connection.
        def _connparams(self, asynchronous=False):
            retry = Retry(ConstantBackoff(0.1), retries=0 if asynchronous else 100)
            return super()._connparams(asynchronous) | {"retry": retry}


app = Celery("jobs", broker="redis://")
app.conf.update(
    broker_transport=Transport,
    broker_transport_options={"global_keyprefix": PREFIX, "visibility_timeout": 5},
    task_acks_late=True,
)


@app.task(name="print_number")
def print_number(number):
    os.write(OUTPUT_DESCRIPTOR, b"%d\n" % number)


def stop_at_end_of_input():
    os.read(0, 1)  # A fork would inherit the lock of sys.stdin.
    os.kill(os.getpid(), signal.SIGTERM)


if sys.argv[1] == "work":
    threading.Thread(target=stop_at_end_of_input, daemon=True).start()
    app.worker_main(["worker", "--concurrency=2", f"--hostname=worker{os.getpid()}"])
else:
    for number in itertools.count(1):
        if select.select([sys.stdin], [], [], 0.005)[0]:
            break
        print_number.delay(number)
        print_number(number)
