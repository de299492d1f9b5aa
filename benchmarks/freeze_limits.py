#!/usr/bin/env python3
"""Times freezes of very large tasks, and freezes with suspended workers or a killed leader.

benchmarks/with-cluster --workers 32 -- benchmarks/freeze_limits.py [TASK_COUNT]

The cluster must be a local one, and its last leader stays down. Times are in milliseconds.
"""

import http.client
import json
import os
import signal
import ssl
import subprocess
import sys
import tempfile
import time
import urllib.parse
import uuid
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

LAUNCHER = Path(__file__).resolve().parent.parent / "freezeframe"
CONFIG_FILE = Path(os.environ["FREEZEFRAME_CONFIG"])
SAMPLE_COUNT = 5
TIMEOUT_S = 120
POLL_INTERVAL_S = 0.01
THREAD_SCRIPT = (
    "import threading, time; threading.stack_size(1 << 16); "
    "[threading.Thread(target=time.sleep, args=[600]).start() for _ in range(7999)]"
)


class Client:
    """A keep-alive connection that tries the replicas in turn until the leader answers."""

    def __init__(self) -> None:
        config = json.loads(CONFIG_FILE.read_text())
        context = ssl.create_default_context(cafile=CONFIG_FILE.parent / config["ca_certificate"])
        self.headers = {
            "Authorization": f"Bearer {config['token']}",
            "Content-Type": "application/json",
        }
        self.connections = [
            http.client.HTTPSConnection(urllib.parse.urlparse(url).netloc, context=context)
            for url in config["endpoints"]
        ]

    def send_request(self, path: str, body: dict[str, Any] | None = None) -> Any:
        return wait_until(lambda: self.try_request(path, body))

    def try_request(self, path: str, body: dict[str, Any] | None) -> Any:
        connection = self.connections[0]
        try:
            method, content = ("GET", None) if body is None else ("POST", json.dumps(body))
            connection.request(method, f"/v1/{path}", content, self.headers)
            response = connection.getresponse()
            reply = response.read()
            if response.status == 200:
                return json.loads(reply)
            if response.status not in (307, 503):
                raise RuntimeError(f"{path} has failed with status {response.status}: {reply!r}")
        except (OSError, http.client.HTTPException):
            connection.close()
        self.connections.append(self.connections.pop(0))
        return None

    def send_command(self, run: str, command: str, timeout_ms: int = 60_000) -> Any:
        body = {"command_id": uuid.uuid4().hex, "timeout_ms": timeout_ms}
        return self.send_request(f"runs/{run}/{command}", body)

    def measure_freeze_ms(self, run: str) -> int:
        start_s = time.monotonic()
        state = self.send_command(run, "pause")["state"]
        if state != "frozen":
            raise RuntimeError(f"expected the state frozen, but got {state}")
        return compute_elapsed_ms(start_s)


def wait_until(condition: Callable[[], Any]) -> Any:
    deadline_s = time.monotonic() + TIMEOUT_S
    while not (result := condition()):
        if time.monotonic() > deadline_s:
            raise TimeoutError(f"a condition is still false after {TIMEOUT_S} s")
        time.sleep(POLL_INTERVAL_S)
    return result


def compute_elapsed_ms(start_s: float) -> int:
    return round((time.monotonic() - start_s) * 1000)


def read_node_pid(node: str) -> int:
    return int((CONFIG_FILE.parent / node / "node.pid").read_text())


def is_traced(pid: int) -> bool:
    return "TracerPid:\t0\n" not in Path(f"/proc/{pid}/status").read_text()


@contextmanager
def start_run(client: Client, task_count: int, setup_command: str) -> Iterator[str]:
    """Yields a run whose tasks have executed `setup_command`, and fails if one is rerun."""
    with tempfile.TemporaryDirectory(dir="/var/tmp") as directory:
        tasks = {
            f"task-{index}": {
                "run": f"{setup_command}\n: >{directory}/{index}; exec sleep 600",
                "resources": {"cpus": 0.01},
            }
            for index in range(task_count)
        }
        workflow_file = Path(directory, "workflow.json")
        workflow_file.write_text(json.dumps({"tasks": tasks}))
        run = json.loads(subprocess.check_output([LAUNCHER, "submit", "--json", workflow_file]))
        wait_until(lambda: len(os.listdir(directory)) > task_count)
        time.sleep(1)
        yield run["run"]
        if retries := client.send_request(f"runs/{run['run']}")["extra_retries"]:
            raise RuntimeError(f"expected no rerun, but got {retries}")
        client.send_request(f"runs/{run['run']}/cancel", {})


def measure_threads(client: Client) -> None:
    command = (
        f"python3 -c '{THREAD_SCRIPT}' &\n"
        "until grep -q '^Threads:.8000' /proc/$!/status; do sleep 0.1; done"
    )
    with start_run(client, 1, command) as run:
        for _ in range(SAMPLE_COUNT):
            print("threads_freeze_ms", client.measure_freeze_ms(run))
            time.sleep(0.1)
            client.send_command(run, "resume")
            time.sleep(1)


def measure_processes(client: Client) -> None:
    sleep_command = f"sleep 600.{os.getpid()}"
    with start_run(client, 2, f"for _ in $(seq 2000); do {sleep_command} & done") as run:
        listing = subprocess.check_output(["pgrep", "--full", "--exact", sleep_command])
        pids = list(map(int, listing.split()))
        for _ in range(SAMPLE_COUNT):
            client.measure_freeze_ms(run)
            time.sleep(0.1)
            start_s = time.monotonic()
            client.send_command(run, "resume")
            for pid in pids:
                wait_until(lambda pid=pid: not is_traced(pid))
            print("processes_thaw_ms", compute_elapsed_ms(start_s))
            time.sleep(1)


def measure_suspended_workers(client: Client, run: str) -> None:
    """Times the first report that lacks exactly the tasks of three workers, as unreachable."""
    tasks = client.send_request(f"runs/{run}/tasks?limit=1000000")["tasks"]
    workers = sorted({task["worker"] for task in tasks})[:3]
    expected = {(task["task"], "worker_unreachable") for task in tasks if task["worker"] in workers}

    def has_expected_report() -> bool:
        missing_tasks = client.send_request(f"runs/{run}")["missing_tasks"]
        return {(task["task"], task["reason"]) for task in missing_tasks} == expected

    for worker in workers:
        os.kill(read_node_pid(worker), signal.SIGSTOP)
    try:
        start_s = time.monotonic()
        client.send_command(run, "pause", timeout_ms=300)
        wait_until(has_expected_report)
        print("missing_tasks_report_ms", compute_elapsed_ms(start_s))
    finally:
        for worker in workers:
            os.kill(read_node_pid(worker), signal.SIGCONT)
    client.send_command(run, "resume")


def measure_faults(client: Client, task_count: int) -> None:
    with start_run(client, task_count, ":") as run:
        for _ in range(SAMPLE_COUNT):
            measure_suspended_workers(client, run)
            time.sleep(3)
        nodes = client.send_request("nodes")["nodes"]
        leader = next(node["id"] for node in nodes if node.get("leader"))
        os.kill(read_node_pid(leader), signal.SIGKILL)
        print("killed_leader_freeze_ms", client.measure_freeze_ms(run))
        client.send_command(run, "resume")


def main() -> None:
    client = Client()
    task_count = int(sys.argv[1]) if len(sys.argv) > 1 else 3000
    measure_threads(client)
    measure_processes(client)
    measure_faults(client, task_count)


if __name__ == "__main__":
    main()
