"""A Celery application with the settings of docs/clients.md, and with jobs that take time.

`produce COUNT SEED...` queues COUNT jobs, and `delay COUNT SEED...` queues jobs with negative
numbers and a countdown of 30 minutes. `work NAME SEED...` prints the number of each job it runs.
"""

import os
import sys
import time
from pathlib import Path

from celery import Celery

sys.path.append(str(Path(__file__).parents[3] / "clients"))
JOB_SECONDS = 0.2
OUTPUT_DESCRIPTOR = os.dup(1)
os.dup2(2, 1)

app = Celery("jobs", broker=f"redis://{sys.argv[3]}")
app.conf.update(
    broker_transport="pinkv_celery:Transport",
    broker_transport_options={"seeds": sys.argv[4:]},
    task_acks_late=True,
)


@app.task(name="run_job")
def run_job(number):
    time.sleep(JOB_SECONDS)
    os.write(OUTPUT_DESCRIPTOR, b"%d\n" % number)


if sys.argv[1] == "work":
    app.worker_main(["worker", "--concurrency=2", f"--hostname={sys.argv[2]}", "-lINFO"])
elif sys.argv[1] == "delay":
    for number in range(-int(sys.argv[2]), 0):
        run_job.apply_async([number], countdown=1800)
else:
    for number in range(int(sys.argv[2])):
        run_job.delay(number)
