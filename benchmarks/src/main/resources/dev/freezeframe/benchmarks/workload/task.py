"""The interpreted task program, with the arguments and the report of task.c.

It behaves as a build script does: it imports modules, reads and writes in large system calls,
hashes with SHA-256, and blocks in the SDK on one thread per direction.
"""

from __future__ import annotations

import hashlib
import itertools
import os
import random
import socket
import struct
import sys
import threading
import time
from collections import Counter, defaultdict
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import freezeframe

HEARTBEAT, SENT, RECEIVED, SUMMARY = 0, 1, 2, 4
BLOCK_BYTES = 4 << 20
PAYLOAD_BYTES = 100
SCRATCH_WRITE_BYTES = 65536
SCRATCH_WRITE_COUNT = 16
SO_TIMESTAMPNS = 35
TIMESPEC = struct.Struct("ll")
UNSUPPORTED_ARGUMENTS = {"echo", "receive_limit", "safepoint_interval_ms"}


def parse_task_index(task_id: str) -> int:
    return int(task_id.rpartition("/")[2])


class WitnessClock:
    """The machine's wall time, as in support.h: the kernel stamps a datagram with it."""

    def __init__(self) -> None:
        self.sender, self.receiver = socket.socketpair(type=socket.SOCK_DGRAM)
        self.receiver.setsockopt(socket.SOL_SOCKET, SO_TIMESTAMPNS, 1)

    def read_time_ms(self) -> int:
        self.sender.send(b".")
        _, [(_, _, timestamp)], _, _ = self.receiver.recvmsg(1, socket.CMSG_SPACE(TIMESPEC.size))
        seconds, nanoseconds = TIMESPEC.unpack(timestamp)
        return int(seconds * 1000 + nanoseconds // 1_000_000)


class Program:
    def __init__(self, arguments: list[str]) -> None:
        self.options: dict[str, int] = defaultdict(int)
        self.receivers: dict[str, list[str]] = {"periodic": [], "stop": []}
        for name, value in (argument.split("=") for argument in arguments):
            if name in UNSUPPORTED_ARGUMENTS and value != "0":
                sys.exit(f"the argument {name} needs --task-program native")
            elif name in self.receivers:
                self.receivers[name].append(value)
            else:
                self.options[name] = int(value)
        self.index = parse_task_index(os.environ["FREEZEFRAME_TASK"])
        self.report = bytearray()
        self.clock = WitnessClock()
        self.heartbeat_time_ms = 0
        self.finished = threading.Event()

    def write_record(self, *values: int) -> None:
        for value in values:
            groups = [value >> shift & 127 for shift in range(0, max(1, value.bit_length()), 7)]
            self.report.extend([group | 128 for group in groups[:-1]] + groups[-1:])

    def write_heartbeat(self) -> int:
        time_ms = max(self.clock.read_time_ms(), self.heartbeat_time_ms)
        self.write_record(HEARTBEAT, time_ms - self.heartbeat_time_ms)
        self.heartbeat_time_ms = time_ms
        return time_ms

    def read_inputs(self) -> int:
        checksum_sum = 0
        for path in Path("data").glob("[0-9]*"):
            digest = hashlib.sha256()
            with path.open("rb") as file:
                while block := file.read(BLOCK_BYTES):
                    digest.update(block)
                    self.write_heartbeat()
            checksum_sum += int.from_bytes(digest.digest()[:8], "big")
        return checksum_sum % (1 << 64)

    def write_output(self) -> int:
        byte_count = self.options["output_bytes"]
        if byte_count == 0:
            return 0
        digest = hashlib.sha256()
        with Path("data", str(self.index)).open("wb") as file:
            for offset in range(0, byte_count, BLOCK_BYTES):
                block = os.urandom(min(BLOCK_BYTES, byte_count - offset))
                digest.update(block)
                file.write(block)
                self.write_heartbeat()
        return int.from_bytes(digest.digest()[:8], "big")

    def send_messages(self) -> Counter[str]:
        counts: Counter[str] = Counter()
        if not any(self.receivers.values()):
            return counts
        with freezeframe.connect() as task:

            def send_message(receiver: str) -> None:
                counts[receiver] += 1
                number = counts[receiver].to_bytes(4, "big")
                task.send(receiver, number + os.urandom(PAYLOAD_BYTES - len(number)))

            for receiver in self.receivers["periodic"] * self.options["initial_messages"]:
                send_message(receiver)
            interval_seconds = self.options["send_interval_us"] / 1e6
            for receiver in itertools.cycle(self.receivers["periodic"]):
                if self.finished.wait(interval_seconds * random.uniform(0.5, 1.5)):
                    break
                send_message(receiver)
            self.finished.wait()
            for receiver in self.receivers["stop"]:
                task.send(receiver, b"")
            for receiver in {*self.receivers["periodic"], *self.receivers["stop"]}:
                task.close_channel(receiver)
        return counts

    def receive_messages(self) -> Counter[str]:
        counts: Counter[str] = Counter()
        if not self.options["receives"]:
            return counts
        with freezeframe.connect() as task:
            while messages := task.receive_batch(4096):
                for message in messages:
                    if not message.payload:
                        self.finished.set()
                        continue
                    counts[message.sender] += 1
                    expected = counts[message.sender]
                    actual = int.from_bytes(message.payload[:4], "big")
                    if actual != expected:
                        raise ValueError(
                            f"expected message {expected} from {message.sender}, got {actual}"
                        )
        return counts

    def run_heartbeat_interval(self) -> None:
        interval_seconds = self.options["heartbeat_ms"] / 1000
        if self.options["burns_cpu"]:
            end_seconds = time.monotonic() + interval_seconds
            block = bytes(SCRATCH_WRITE_BYTES)
            while time.monotonic() < end_seconds:
                hashlib.sha256(block)
        else:
            time.sleep(interval_seconds * random.uniform(0.8, 1))
        self.write_heartbeat()
        if self.options["writes_file"]:
            scratch = os.open("scratch", os.O_WRONLY | os.O_CREAT)
            offset = random.randrange(SCRATCH_WRITE_COUNT) * SCRATCH_WRITE_BYTES
            os.pwrite(scratch, bytes(SCRATCH_WRITE_BYTES), offset)
            os.close(scratch)

    def run_task(self) -> None:
        os.write(1, b"started %d\n" % self.write_heartbeat())
        input_checksum = self.read_inputs()
        output_checksum = self.write_output()
        executor = ThreadPoolExecutor(2)
        futures = {
            SENT: executor.submit(self.send_messages),
            RECEIVED: executor.submit(self.receive_messages),
        }
        while not self.finished.is_set() and (
            self.options["runs_until_stop"] or time.process_time() * 1000 < self.options["cpu_ms"]
        ):
            if any(future.done() and future.exception() for future in futures.values()):
                break
            self.run_heartbeat_interval()
        self.finished.set()
        for record_type, future in futures.items():
            for peer, count in future.result().items():
                self.write_record(record_type, parse_task_index(peer), count)
        os.write(1, b"finished %d\n" % self.write_heartbeat())
        self.write_record(SUMMARY, input_checksum, output_checksum, int(time.process_time() * 1000))
        Path("reports", str(self.index)).write_bytes(self.report)


if __name__ == "__main__":
    Program(sys.argv[1:]).run_task()
