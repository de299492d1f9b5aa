#!/usr/bin/env python3
"""Times the debugger's front ends and searches, from the start of each client process.

Usage: benchmarks/with-cluster -- benchmarks/front_ends.py [views] [logs] [stacks]

The workers must share this machine's file system. "views" needs "npm ci" in web, and chromium.
"""

import json
import os
import pty
import re
import statistics
import subprocess
import sys
import tempfile
import termios
import time
from collections import defaultdict
from contextlib import contextmanager
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
FREEZEFRAME = os.environ.get("FREEZEFRAME_COMMAND", str(ROOT / "freezeframe"))
REPETITION_COUNT = 5
TASK_COUNT = 30_000
LIVE_TASK_COUNT = 2_000
START_TIMEOUT_SECONDS = 300
MATCH_COUNTS_BY_PATTERN = {"unit 2999[0-9] part 7:": 10, "(?i)error|fatal": 0, "[0-9]+ errors?": 0}

# The bits of the first argument select the frames. The second names a file for the readiness.
STACK_PROGRAM = r"""
#include <fcntl.h>
#include <stdlib.h>
#include <unistd.h>
void descend(int bits);
void take_left(int bits) { descend(bits); }
void take_right(int bits) { descend(bits); }
void descend(int bits) { if (bits) (bits & 1 ? take_left : take_right)(bits >> 1); else pause(); }
int main(int count, char **arguments) { creat(arguments[2], 0644); descend(atoi(arguments[1])); }
"""

seconds_by_figure = defaultdict(list)


@contextmanager
def measure_time(figure):
    start_seconds = time.monotonic()
    yield
    seconds_by_figure[figure].append(time.monotonic() - start_seconds)


def run_command(*arguments, check=True):
    return subprocess.run([FREEZEFRAME, *arguments], check=check, stdout=subprocess.PIPE, text=True)


def write_workflow(directory, tasks):
    file = directory / "workflow.json"
    file.write_text(json.dumps({"tasks": tasks}, indent=1))
    return str(file)


def submit_workflow(file):
    return json.loads(run_command("submit", file, "--json").stdout)["run"]


def wait_until(condition, interval_seconds):
    deadline_seconds = time.monotonic() + START_TIMEOUT_SECONDS
    while not condition():
        if time.monotonic() > deadline_seconds:
            raise TimeoutError(f"the tasks have not started within {START_TIMEOUT_SECONDS} s")
        time.sleep(interval_seconds)


def measure_prompt(run):
    master, slave = pty.openpty()
    termios.tcsetwinsize(master, (50, 160))

    def read_until(text):
        output = b""
        while text not in output:
            output += os.read(master, 1 << 16)

    with measure_time("debug until the prompt"):
        client = subprocess.Popen(
            [FREEZEFRAME, "debug", run],
            stdin=slave,
            stdout=slave,
            stderr=slave,
            env=os.environ | {"TERM": "xterm"},
        )
        os.close(slave)
        read_until(b"(freezeframe)")
    with measure_time("info tasks"):
        os.write(master, b"info tasks\r")
        read_until(b"compile/")
    client.terminate()
    client.wait()
    os.close(master)


def measure_adapter(run):
    def send_request(command, **arguments):
        request = {"seq": 1, "type": "request", "command": command, "arguments": arguments}
        body = json.dumps(request).encode()
        client.stdin.write(b"Content-Length: %d\r\n\r\n%s" % (len(body), body))
        client.stdin.flush()

    def read_until(name):
        while True:
            size_bytes = int(client.stdout.readline().split(b":")[1])
            client.stdout.readline()
            message = json.loads(client.stdout.read(size_bytes))
            if not message.get("success", True):
                raise RuntimeError(f"the adapter has refused a request: {message}")
            if name in (message.get("command"), message.get("event")):
                return message.get("body")

    def call_adapter(command, **arguments):
        send_request(command, **arguments)
        return read_until(command)

    with measure_time("dap until the variables"):
        client = subprocess.Popen(
            [FREEZEFRAME, "dap"], stdin=subprocess.PIPE, stdout=subprocess.PIPE
        )
        call_adapter("initialize", adapterID="freezeframe")
        send_request("attach", run=run)
        read_until("initialized")
        send_request("configurationDone")
        read_until("stopped")
        thread = call_adapter("threads")["threads"][0]
        frame = call_adapter("stackTrace", threadId=thread["id"])["stackFrames"][0]
        scope = call_adapter("scopes", frameId=frame["id"])["scopes"][0]
        call_adapter("variables", variablesReference=scope["variablesReference"])
    client.communicate()


def measure_page(run):
    with measure_time("ui until its URL"):
        client = subprocess.Popen(
            [FREEZEFRAME, "ui", run, "--no-browser"], stdout=subprocess.PIPE, text=True
        )
        url = next(match[0] for line in client.stdout if (match := re.search(r"http\S+", line)))
    try:
        script = ROOT / "web/src/test/js/measure-tasks.js"
        duration_ms = subprocess.check_output(["node", script, url])
        seconds_by_figure["page until the task table"].append(float(duration_ms) / 1000)
    finally:
        client.terminate()
        client.wait()


def measure_views(directory):
    marker = directory / "started"
    tasks = {}
    for link in range(TASK_COUNT // 100):
        compiles = [f"compile/{link}/{index}" for index in range(99)]
        for name in compiles:
            tasks[name] = {"run": f": >{marker}; sleep 600", "outputs": [f"{name}.o"]}
        tasks[f"link/{link}"] = {"run": "true", "inputs": [f"{name}.o" for name in compiles]}
    file = write_workflow(directory, tasks)
    for _ in range(REPETITION_COUNT):
        marker.unlink(missing_ok=True)
        with measure_time("submit until the first command"):
            client = subprocess.Popen(
                [FREEZEFRAME, "submit", file, "--json"], stdout=subprocess.PIPE
            )
            wait_until(marker.exists, 0.005)
        run = json.loads(client.communicate()[0])["run"]
        run_command("pause", run)
        measure_prompt(run)
        measure_adapter(run)
        measure_page(run)
        run_command("cancel", run)


def measure_logs(directory):
    command = "printf 'unit %d part %%s: compiled without any diagnostics\\n' %s"
    parts = " ".join(map(str, range(20)))
    tasks = {f"unit/{index}": {"run": command % (index, parts)} for index in range(TASK_COUNT)}
    run = submit_workflow(write_workflow(directory, tasks))
    run_command("wait", run)
    for _ in range(REPETITION_COUNT):
        for pattern, expected_count in MATCH_COUNTS_BY_PATTERN.items():
            with measure_time(f"logs --grep '{pattern}'"):
                result = run_command("logs", run, "--grep", pattern, "--json", check=False)
            reply = json.loads(result.stdout)
            if (reply["searched_count"], len(reply["tasks"])) != (TASK_COUNT, expected_count):
                raise RuntimeError(f"expected {expected_count} matches, but got {reply}")


def measure_stacks(directory):
    program = directory / "tool"
    subprocess.run(["cc", "-xc", "-o", program, "-"], input=STACK_PROGRAM.encode(), check=True)
    for kind, factor in (("equal", 0), ("different", 1)):
        markers = directory / kind
        markers.mkdir()
        tasks = {
            f"wait/{index}": {
                "run": f"exec {program} {index * factor} {markers}/{index}",
                "resources": {"cpus": 0.001},
            }
            for index in range(LIVE_TASK_COUNT)
        }
        run = submit_workflow(write_workflow(directory, tasks))
        wait_until(lambda path=markers: len(os.listdir(path)) == LIVE_TASK_COUNT, 0.5)
        run_command("pause", run)
        for _ in range(REPETITION_COUNT):
            with measure_time(f"backtrace --all, {kind} stacks"):
                summary = run_command("backtrace", run, "--all").stdout.splitlines()[-1]
            if not re.search(r"in ([\d,]+) of \1 live tasks", summary):
                raise RuntimeError(f"expected the stacks of all tasks, but got: {summary}")
        run_command("cancel", run)


def main():
    parts = {"views": measure_views, "logs": measure_logs, "stacks": measure_stacks}
    for name in sys.argv[1:] or parts:
        # A task does not see the host's /tmp.
        with tempfile.TemporaryDirectory(dir="/var/tmp") as directory:
            parts[name](Path(directory))
    for figure, seconds in seconds_by_figure.items():
        median = statistics.median(seconds)
        print(f"{figure}: {median:.2f} s ({min(seconds):.2f} to {max(seconds):.2f})")


if __name__ == "__main__":
    main()
