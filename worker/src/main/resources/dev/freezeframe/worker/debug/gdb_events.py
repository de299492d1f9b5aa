"""Runs in gdb, and tells the worker before gdb continues a process and after it has stopped one."""

import contextlib
import os

import gdb

WORKER_DESCRIPTOR = 3


def send_event(event: bytes) -> None:
    """Waits for the echo, even after Ctrl-C. The worker ignores the repetition of an event."""
    while True:
        with contextlib.suppress(KeyboardInterrupt):
            os.write(WORKER_DESCRIPTOR, event)
            while os.read(WORKER_DESCRIPTOR, 1) not in (event, b""):
                pass
            return


class WorkerConnection:
    def __init__(self) -> None:
        self.is_running = False
        self.stops_after_call = False
        self.event_count = 0

    def set_running(self, is_running: bool) -> None:
        if is_running != self.is_running:
            self.is_running = is_running
            self.event_count += 1
            # A worker that has closed the socket is about to end gdb.
            with contextlib.suppress(OSError):
                send_event(bytes([self.event_count % 128 * 2 + is_running]))

    def handle_call(self, event: object) -> None:
        """The condition of a breakpoint can call a function while the task is running."""
        if isinstance(event, gdb.InferiorCallPreEvent):
            self.stops_after_call = not self.is_running
            self.set_running(True)
        elif self.stops_after_call:
            self.set_running(False)


class TaskTarget(gdb.Command):
    """Attach to the process that Freezeframe has selected.

    It replaces the command that an editor's request to attach to a target executes.
    """

    def __init__(self, pid: int, thread_id: int) -> None:
        super().__init__("target remote", gdb.COMMAND_RUNNING)
        self.pid = pid
        self.thread_id = thread_id

    def invoke(self, _argument: str, _from_terminal: bool) -> None:
        # The worker keeps a SIGSTOP pending at each stop, so that a detachment stops the process.
        gdb.execute("handle SIGSTOP SIGCONT nostop noprint nopass", to_string=True)
        gdb.execute(f"attach {self.pid}")
        for thread in gdb.selected_inferior().threads():
            if thread.ptid[1] == self.thread_id and thread != gdb.selected_thread():
                gdb.execute(f"thread {thread.num}")
        connection = WorkerConnection()
        gdb.events.cont.connect(lambda _: connection.set_running(True))
        gdb.events.stop.connect(lambda _: connection.set_running(False))
        gdb.events.exited.connect(lambda _: connection.set_running(False))
        gdb.events.inferior_call.connect(connection.handle_call)


os.set_inheritable(WORKER_DESCRIPTOR, False)
