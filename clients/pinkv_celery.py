"""A Celery transport for pinkv. docs/clients.md explains its settings.

It extends Kombu's Redis transport, which has no cluster client and loses a job at any error between
BRPOP and the block that records the job as unacknowledged. This one
  - connects to the primary of the key prefix, and again after a refusal;
  - repeats that block until it has run;
  - uses no WATCH, because an abandoned watch would abort that block for a minute.
"""

import logging
import random
import time
from collections.abc import Callable
from queue import Empty
from typing import Any

import redis
from kombu.transport import redis as redis_transport
from kombu.utils.json import dumps, loads
from redis.backoff import ConstantBackoff
from redis.crc import key_slot
from redis.retry import Retry

RETRY_TIMEOUT_SECONDS = 10
RETRY_DELAY_SECONDS = 0.1
SEED_TIMEOUT_SECONDS = 1
REFUSAL_ERRORS = (
    redis.exceptions.MovedError,
    redis.exceptions.TryAgainError,
    redis.exceptions.ExecAbortError,
)
# KEYS: the hash of unacknowledged jobs, its index, and the queues. ARGV: the delivery tag, its
# expected entry, the push command and the message. A failed push removes nothing.
RESTORE_SCRIPT = """
local entry = redis.call('HGET', KEYS[1], ARGV[1])
if entry then
  if entry ~= ARGV[2] then return end
  for index = 3, #KEYS do redis.call(ARGV[3], KEYS[index], ARGV[4]) end
  redis.call('HDEL', KEYS[1], ARGV[1])
end
redis.call('ZREM', KEYS[2], ARGV[1])
"""

logger = logging.getLogger(__name__)


def is_lasting_overload(error: Exception) -> bool:
    return str(error).startswith("TRYAGAINLATER")


def sleep_randomly() -> None:
    time.sleep(random.uniform(1, 2))


def find_primary(seed_parameters: list[dict[str, Any]], slot: int) -> tuple[str, int]:
    """Asks the seeds, given as arguments of a ConnectionPool. Raises OSError if none knows it."""
    errors = []
    for parameters in random.sample(seed_parameters, len(seed_parameters)):
        try:
            with redis.Redis.from_pool(redis.ConnectionPool(**parameters)) as client:
                slot_ranges = client.execute_command("CLUSTER", "SLOTS")
        except redis.RedisError as error:
            errors.append(str(error))
            continue
        for first_slot, last_slot, (host, port, *_), *_ in slot_ranges:
            if first_slot <= slot <= last_slot:
                return host.decode(), port
    raise OSError(f"no seed lists a primary of slot {slot}: {errors}")


class TimedRetry(Retry):
    """Repeats a request after connection errors, for RETRY_TIMEOUT_SECONDS."""

    def __init__(self) -> None:
        super().__init__(ConstantBackoff(RETRY_DELAY_SECONDS), retries=-1)

    def call_with_retry(self, do: Callable[[], Any], fail: Any, **options: Any) -> Any:
        deadline = time.monotonic() + RETRY_TIMEOUT_SECONDS
        options["is_retryable"] = lambda _: time.monotonic() < deadline
        return super().call_with_retry(do, fail, **options)


def create_connection_class(
    base_class: Any, locate_primary: Callable[[], tuple[str, int]], is_polled: bool
) -> Any:
    """`is_polled` marks a connection whose replies the worker's event loop waits for."""

    class PrimaryConnection(base_class):
        def _connect(self) -> Any:
            self.host, self.port = locate_primary()
            return super()._connect()

        # Kombu's subclass does not accept the keyword arguments that redis-py 7 passes.
        def disconnect(self, *arguments: Any, **_: Any) -> None:
            super().disconnect(*arguments)

        def read_response(self, *arguments: Any, **options: Any) -> Any:
            try:
                return super().read_response(*arguments, **options)
            except redis.ResponseError as error:
                must_wait = is_lasting_overload(error) and not is_polled
                if not must_wait and not isinstance(error, REFUSAL_ERRORS):
                    raise
                self.disconnect()
                if must_wait:
                    sleep_randomly()
                raise redis.ConnectionError(str(error)) from error

    return PrimaryConnection


class QoS(redis_transport.QoS):
    def append(self, message: Any, delivery_tag: str) -> None:
        """Records a popped job. Until that succeeds, only this process has it."""
        while True:
            try:
                super().append(message, delivery_tag)
                return
            except redis.RedisError as error:
                logger.warning("Cannot record job %s, and will retry: %s", delivery_tag, error)
                sleep_randomly()

    def restore_by_tag(self, tag: Any, client: Any = None, leftmost: bool = False) -> None:
        channel = self.channel
        keys, message = [self.unacked_key, self.unacked_index_key], ""
        with channel.conn_or_acquire(client) as client:
            if entry := client.hget(self.unacked_key, tag):
                payload, exchange, routing_key = loads(entry)
                payload.setdefault("headers", {})["redelivered"] = True
                payload["properties"]["delivery_info"]["redelivered"] = True
                priority = channel._get_message_priority(payload, reverse=False)
                queues = channel._lookup(exchange, routing_key)
                keys += [channel._q_for_pri(queue, priority) for queue in queues]
                message = dumps(payload)
            client.eval(
                RESTORE_SCRIPT,
                len(keys),
                *(channel.global_keyprefix + key for key in keys),
                *(tag, entry or "", "LPUSH" if leftmost else "RPUSH", message),
            )


class Channel(redis_transport.Channel):
    QoS = QoS
    global_keyprefix = "{jobs}"
    seeds: tuple[str, ...] = ()  # HOST:PORT, besides the broker's URL.
    from_transport_options = (*redis_transport.Channel.from_transport_options, "seeds")

    def _connparams(self, asynchronous: bool = False) -> dict[str, Any]:
        parameters: dict[str, Any] = super()._connparams(asynchronous)
        addresses = [f"{parameters['host']}:{parameters['port']}", *self.seeds]
        common_parameters = super()._connparams() | {
            "socket_timeout": SEED_TIMEOUT_SECONDS,
            "socket_connect_timeout": SEED_TIMEOUT_SECONDS,
        }
        seed_parameters = [
            common_parameters | {"host": host, "port": int(port)}
            for host, _, port in (address.rpartition(":") for address in addresses)
        ]
        slot = key_slot(self.global_keyprefix.encode())
        return parameters | {
            "connection_class": create_connection_class(
                parameters["connection_class"],
                lambda: find_primary(seed_parameters, slot),
                is_polled=asynchronous,
            ),
            # A worker stops polling if a retry hides the failure of a polled connection.
            "retry": Retry(ConstantBackoff(0), retries=0) if asynchronous else TimedRetry(),
        }

    def _brpop_read(self, **options: Any) -> Any:
        try:
            return super()._brpop_read(**options)
        except redis.ConnectionError as error:
            if not self._closing:
                raise
            # Otherwise the close would end before it has returned the worker's jobs.
            raise Empty from error
        except redis.ResponseError as error:
            if not is_lasting_overload(error):
                raise
            # The server has delayed this refusal, which limits the rate of the next polls.
            raise Empty from error

    def _has_queue(self, queue: str, **_: Any) -> bool:
        # Kombu sends EXISTS without the key prefix, and so for another slot.
        return bool(self._size(queue))

    def _restore(self, message: Any, leftmost: bool = False) -> None:
        if self.ack_emulation:
            self.qos.restore_by_tag(message.delivery_tag, leftmost=leftmost)
        else:
            super()._restore(message, leftmost)


class Transport(redis_transport.Transport):
    Channel = Channel
