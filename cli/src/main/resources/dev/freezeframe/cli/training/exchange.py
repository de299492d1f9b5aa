"""Uses the task API continuously, exchanging messages with the task that the argument names."""

import contextlib
import sys
import time

import freezeframe

task = freezeframe.connect()
for index in range(30_000):
    task.send_batch(sys.argv[1], [bytes(100)] * 2)
    task.set_state("index", index)
    task.safepoint("sent")
    with contextlib.suppress(TimeoutError):
        task.receive(timeout=0.001)
    time.sleep(0.005)
