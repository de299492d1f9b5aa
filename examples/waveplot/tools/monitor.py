"""Counts passed tests for the debugger, and fails at the first failed test."""

import sys

import freezeframe

task = freezeframe.connect()
passed_count = 0
while (message := task.receive()) is not None:
    if not message.payload.startswith(b"PASS"):
        sys.exit(f"{message.sender}: {message.payload.decode()}")
    passed_count += 1
    task.set_state("passed_count", passed_count)
