"""Prints the size of the binary and every test result."""

import os

import freezeframe

task = freezeframe.connect()
print(f"bin/waveplot: {os.path.getsize('bin/waveplot')} bytes")
messages = iter(task.receive, None)
for message in sorted(messages, key=lambda message: (message.sender, message.sequence)):
    print(f"{message.sender}: {message.payload.decode()}")
