"""Tests against two real endpoints, whose sockets the worker's ChannelServiceTest provides."""

import os
import signal
import sys
import threading
import time
import unittest
from concurrent.futures import Future, ThreadPoolExecutor
from types import FrameType

import freezeframe


def connect_to(socket_variable: str) -> freezeframe.Task:
    os.environ["FREEZEFRAME_SOCKET"] = os.environ[socket_variable]
    return freezeframe.connect(safepoints="cooperative")


def raise_inside_library(_signal_number: int, frame: FrameType | None) -> None:
    """Raise in the functions that `receive` calls. A later exception would be the caller's own."""
    while frame is not None:
        if frame.f_code.co_name == "_read_reply":
            raise KeyboardInterrupt
        frame = frame.f_back


def wait_until_reading(thread_id: int) -> None:
    """Return once the thread waits for the reply to a request other than CONNECT."""
    while True:
        frame: FrameType | None = sys._current_frames()[thread_id]
        names = []
        while frame is not None:
            names.append(frame.f_code.co_name)
            frame = frame.f_back
        if "_open_connection" not in names and names[0] == "_read_reply":
            return
        time.sleep(0.01)


class TaskTest(unittest.TestCase):
    def setUp(self) -> None:
        self.sender = connect_to("SENDER_SOCKET")
        self.addCleanup(self.sender.close)
        self.receiver = connect_to("RECEIVER_SOCKET")
        self.addCleanup(self.receiver.close)

    def receive_payloads(self, message_count: int) -> list[bytes]:
        messages: list[freezeframe.Message] = []
        while len(messages) < message_count:
            messages += self.receiver.receive_batch(message_count - len(messages), timeout=60)
        return [message.payload for message in messages]

    def test_message_names_sender_and_sequence(self) -> None:
        self.sender.send_batch("receiver", [b"a", b"b"])
        first, second = self.receiver.receive(), self.receiver.receive(timeout=float("inf"))
        assert first is not None and second is not None
        self.assertEqual((first.sender, first.sender_attempt, first.payload), ("sender", 1, b"a"))
        self.assertEqual(second.sequence, first.sequence + 1)

    def test_empty_and_largest_payloads_arrive(self) -> None:
        payloads = [b"", os.urandom(4 << 20)]
        self.sender.send_batch("receiver", payloads)
        self.assertEqual(self.receive_payloads(2), payloads)

    def test_timeout_loses_nothing(self) -> None:
        with self.assertRaises(TimeoutError):
            self.receiver.receive(timeout=0.01)
        self.sender.send("receiver", b"late")
        self.assertEqual(self.receive_payloads(1), [b"late"])

    def test_task_without_senders_is_at_end_of_stream(self) -> None:
        self.assertIsNone(self.sender.receive())

    def test_blocked_receive_does_not_block_other_threads(self) -> None:
        with ThreadPoolExecutor() as executor:
            payloads = executor.submit(self.receive_payloads, 1)
            self.receiver.set_state("waiting", True)
            self.sender.send("receiver", b"a")
            self.assertEqual(payloads.result(), [b"a"])

    def test_forked_child_uses_its_own_connections(self) -> None:
        child_pid = os.fork()
        for _ in range(200):
            self.sender.send("receiver", b"parent" if child_pid else b"child")
        if child_pid == 0:
            os._exit(0)
        self.assertEqual(os.waitpid(child_pid, 0)[1], 0)
        self.assertEqual(self.receive_payloads(400).count(b"child"), 200)

    def start_receive(self) -> Future[list[bytes]]:
        executor = ThreadPoolExecutor(1)
        self.addCleanup(executor.shutdown)
        thread_id = executor.submit(threading.get_ident).result()
        payloads = executor.submit(self.receive_payloads, 1)
        wait_until_reading(thread_id)
        return payloads

    def test_timeout_expires_while_another_thread_receives(self) -> None:
        payloads = self.start_receive()
        with self.assertRaises(TimeoutError):
            self.receiver.receive(timeout=0.01)
        self.sender.send("receiver", b"a")
        self.assertEqual(payloads.result(), [b"a"])

    def test_forked_child_passes_safepoint_while_parent_receives(self) -> None:
        payloads = self.start_receive()
        child_pid = os.fork()
        if child_pid == 0:
            signal.alarm(30)
            self.receiver.safepoint("child")
            os._exit(0)
        exit_status = os.waitpid(child_pid, 0)[1]
        self.sender.send("receiver", b"a")
        self.assertEqual((exit_status, payloads.result()), (0, [b"a"]))

    def test_receive_that_is_abandoned_after_fork_takes_no_message(self) -> None:
        self.addCleanup(signal.signal, signal.SIGALRM, signal.SIG_DFL)
        signal.signal(signal.SIGALRM, raise_inside_library)
        main_thread_id = threading.get_ident()

        def fork_and_interrupt() -> None:
            wait_until_reading(main_thread_id)
            child_pid = os.fork()
            if child_pid == 0:
                signal.pause()
            self.addCleanup(os.kill, child_pid, signal.SIGKILL)
            signal.pthread_kill(main_thread_id, signal.SIGALRM)

        with self.assertRaises(KeyboardInterrupt):
            threading.Thread(target=fork_and_interrupt).start()
            self.receiver.receive()
        self.sender.send_batch("receiver", [b"1", b"2"])
        self.assertEqual(self.receive_payloads(1), [b"1"])
        self.assertEqual(self.receive_payloads(1), [b"2"])

    def test_abandoned_message_outlives_its_task_object(self) -> None:
        def raise_after_reply(frame: FrameType, event: str, _argument: object) -> None:
            if event == "call" and frame.f_code.co_name == "_decode_messages":
                raise KeyboardInterrupt

        self.sender.send_batch("receiver", [b"1", b"2"])
        self.addCleanup(sys.setprofile, None)
        with self.assertRaises(KeyboardInterrupt), connect_to("RECEIVER_SOCKET") as task:
            # The exception also removes the function.
            sys.setprofile(raise_after_reply)
            task.receive()

        with self.assertRaisesRegex(freezeframe.TaskError, "the task is closed"):
            task.receive()
        self.assertEqual(self.receive_payloads(1), [b"1"])
        self.assertEqual(self.receive_payloads(1), [b"2"])

    def test_frequent_signals_lose_no_message(self) -> None:
        expected_payloads = [b"%d" % index * 2000 for index in range(2000)]
        for payload in expected_payloads:
            self.sender.send("receiver", payload)
        self.addCleanup(signal.signal, signal.SIGALRM, signal.SIG_IGN)
        signal.signal(signal.SIGALRM, raise_inside_library)
        self.addCleanup(signal.setitimer, signal.ITIMER_REAL, 0)
        payloads: list[bytes] = []
        interval_seconds = 0.0001
        while expected_payloads[-1] not in payloads[-1:]:
            signal.setitimer(signal.ITIMER_REAL, interval_seconds, interval_seconds)
            try:
                messages = self.receiver.receive_batch(1 + len(payloads) % 3, timeout=60)
                payloads += [message.payload for message in messages]
                interval_seconds = 0.0001
            except KeyboardInterrupt:
                interval_seconds *= 2
        self.assertTrue(payloads == expected_payloads, f"received {len(payloads)} messages")

    def test_errors_name_their_cause_and_leave_task_usable(self) -> None:
        with self.assertRaisesRegex(freezeframe.TaskError, '"répört" is not in'):
            self.sender.close_channel("répört")
        with self.assertRaisesRegex(freezeframe.TaskError, "exceeds the limit"):
            self.sender.send("receiver", bytes(5 << 20))
        with self.assertRaisesRegex(TypeError, "payload must be bytes, not str"):
            self.sender.send("receiver", "text")  # type: ignore[arg-type]
        with self.assertRaisesRegex(ValueError, "timeout must be None or at least 0"):
            self.receiver.receive(timeout=-1)
        self.sender.set_state("account", {"balance": 10})
        self.sender.safepoint("end")


if __name__ == "__main__":
    unittest.main()
