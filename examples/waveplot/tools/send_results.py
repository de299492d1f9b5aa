"""Runs a test program and sends each line that it prints to the monitor and the report."""

import subprocess
import sys

import freezeframe

task = freezeframe.connect()
for result in subprocess.check_output(sys.argv[1:]).splitlines():
    task.send("monitor", result)
    task.send("report", result)
