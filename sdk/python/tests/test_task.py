"""Tests against two real endpoints, whose sockets the worker's ChannelServiceTest provides."""

import os
import unittest
from concurrent.futures import ThreadPoolExecutor

import freezeframe


def connect_to(socket_variable: str) -> freezeframe.Task:
    os.environ["FREEZEFRAME_SOCKET"] = os.environ[socket_variable]
    return freezeframe.connect(safepoints="cooperative")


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
