"""Usage: timeouts.py NAME. Exits with 0 if the work ends, and with 3 after a timeout of 6 s."""

import asyncio
import concurrent.futures
import os
import signal
import socket
import subprocess
import sys
import threading
import time

TIMEOUT_SECONDS = 6
WORK = ["waits", "work"]


def run_subprocess() -> None:
    subprocess.run(WORK, timeout=TIMEOUT_SECONDS, check=True)


def run_socket() -> None:
    receiver, sender = socket.socketpair()
    subprocess.Popen(WORK, stdout=sender.fileno())
    receiver.settimeout(TIMEOUT_SECONDS)
    receiver.recv(1)


def run_loopback() -> None:
    server = socket.create_server(("127.0.0.1", 0))
    client = socket.create_connection(server.getsockname(), timeout=TIMEOUT_SECONDS)
    sender = server.accept()[0]
    threading.Thread(target=server.accept, daemon=True).start()
    subprocess.Popen(WORK, stdout=sender.fileno())
    client.recv(1)


def run_event() -> None:
    event = threading.Event()

    def do_work() -> None:
        subprocess.run(WORK, check=True)
        event.set()

    threading.Thread(target=do_work, daemon=True).start()
    if not event.wait(TIMEOUT_SECONDS):
        raise TimeoutError


def run_wall_deadline() -> None:
    deadline = time.time() + TIMEOUT_SECONDS
    process = subprocess.Popen(WORK)
    while time.time() < deadline:
        if process.poll() is not None:
            return
        time.sleep(0.05)
    raise TimeoutError


def run_asyncio() -> None:
    async def wait_for_work() -> None:
        process = await asyncio.create_subprocess_exec(*WORK)
        await asyncio.wait_for(process.wait(), TIMEOUT_SECONDS)

    asyncio.new_event_loop().run_until_complete(wait_for_work())


def run_interval_timer() -> None:
    """Uses SIGALRM as pytest-timeout does."""
    signal.signal(signal.SIGALRM, lambda *_: os._exit(3))
    signal.setitimer(signal.ITIMER_REAL, TIMEOUT_SECONDS)
    subprocess.run(WORK, capture_output=True, timeout=600, check=True)


def run_process_pool() -> None:
    concurrent.futures.ProcessPoolExecutor(2).submit(subprocess.call, WORK).result(TIMEOUT_SECONDS)


if __name__ == "__main__":
    try:
        globals()["run_" + sys.argv[1]]()
    except (TimeoutError, subprocess.TimeoutExpired):
        os._exit(3)
