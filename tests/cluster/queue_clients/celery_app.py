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
from contextlib import suppress
from pathlib import Path

from celery import Celery
from kombu.exceptions import OperationalError

sys.path.append(str(Path(__file__).parents[3] / "clients"))
# Celery's own output goes to standard error.
OUTPUT_DESCRIPTOR = os.dup(1)
os.dup2(2, 1)

app = Celery("jobs", broker=f"redis://{sys.argv[2]}")
app.conf.update(
    broker_transport="pinkv_celery:Transport",
    broker_transport_options={"seeds": sys.argv[3:], "visibility_timeout": 5},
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
        with suppress(OperationalError):
            print_number.delay(number)
            print_number(number)
