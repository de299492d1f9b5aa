"""The calls of the task API."""

from __future__ import annotations

import os
import struct
import threading
import weakref
from collections.abc import Iterable

from . import _connection
from ._connection import UINT32, Call, ConnectionPool, TaskError, encode_string

# Type checkers treat this name as true. Importing `typing` would slow the start of every task.
TYPE_CHECKING = False
if TYPE_CHECKING:
    from typing import Literal

_SOCKET_VARIABLE = "FREEZEFRAME_SOCKET"
_RECEIVE_BODY = struct.Struct(">Iq")
_MESSAGE_FIELDS = struct.Struct(">IQI")
_NO_TIMEOUT = -1
_MAX_TIMEOUT_MICROS = 1 << 62
_MAX_BATCH_COUNT = 65_536


class Message:
    """A received message. `sequence` counts from 1 in each channel."""

    __slots__ = ("payload", "sender", "sender_attempt", "sequence")

    def __init__(self, sender: str, sender_attempt: int, sequence: int, payload: bytes) -> None:
        self.sender = sender
        self.sender_attempt = sender_attempt
        self.sequence = sequence
        self.payload = payload

    def __repr__(self) -> str:
        return (
            f"Message(sender={self.sender!r}, sender_attempt={self.sender_attempt}, "
            f"sequence={self.sequence}, payload={self.payload!r})"
        )


class _Receive(Call):
    """A call of `receive`, which takes its messages from the worker or from an abandoned call."""

    def __init__(self, max_count: int, timeout: float | None) -> None:
        if max_count < 1:
            raise ValueError(f"max_count must be at least 1, but is {max_count}")
        body = _RECEIVE_BODY.pack(min(max_count, _MAX_BATCH_COUNT), _convert_timeout(timeout))
        super().__init__(_connection.RECEIVE, body)
        self.max_count = max_count
        self.timeout = timeout
        self.recovered_messages: list[Message] = []


class _Recovery:
    """What abandoned calls had taken from the worker. The `Task` objects of a process share it."""

    def __init__(self) -> None:
        self.reset_state()

    def reset_state(self) -> None:
        self.abandoned_calls: list[_Receive] = []
        # By sender and sequence.
        self._messages: dict[tuple[str, int], Message] = {}
        self._lock = threading.RLock()

    def take_messages(self, call: _Receive) -> bool:
        """Move recovered messages to `call`, and return whether there were any."""
        if self.abandoned_calls or self._messages:
            with self._lock:
                self.recover_messages()
                keys = sorted(self._messages)[: call.max_count]
                call.recovered_messages = [self._messages[key] for key in keys]
                for key in keys:
                    del self._messages[key]
        return bool(call.recovered_messages)

    def recover_messages(self) -> None:
        """Keep the messages of abandoned calls. Each step can be repeated after an exception."""
        with self._lock:
            while self.abandoned_calls:
                call = self.abandoned_calls[0]
                for message in call.recovered_messages or _decode_messages(call.cancel()):
                    self._messages[message.sender, message.sequence] = message
                del self.abandoned_calls[0]


class Task:
    """The channels, variables and safepoints of the task that runs this process. Thread-safe.

    Each call takes effect at the worker before it returns. Every method raises `TaskError` if the
    worker refuses the call or cannot be reached.
    """

    def __init__(self, socket_path: str, *, cooperative: bool) -> None:
        self._pool = ConnectionPool(socket_path, cooperative=False)
        self._safepoint_pool = (
            ConnectionPool(socket_path, cooperative=True) if cooperative else self._pool
        )
        self._recovery = _recoveries.setdefault(socket_path, _Recovery())
        _tasks.add(self)

    def send(self, receiver: str, payload: bytes) -> None:
        """Send a message to a task in `sends_to`. It never waits for the receiver."""
        self.send_batch(receiver, (payload,))

    def send_batch(self, receiver: str, payloads: Iterable[bytes]) -> None:
        """Send several messages, which take effect together."""
        fields = [_encode_payload(payload) for payload in payloads]
        body = b"".join((encode_string(receiver), UINT32.pack(len(fields)), *fields))
        self._pool.execute_call(Call(_connection.SEND, body))

    def receive(self, timeout: float | None = None) -> Message | None:
        """Wait for a message.

        Return None once every sender has succeeded or closed and nothing is left. Raise
        TimeoutError, losing nothing, after `timeout` seconds that exclude frozen time.
        """
        call = _Receive(1, timeout)
        try:
            messages = self._execute_receive(call)
            return messages[0] if messages else None
        except BaseException:
            self._recovery.abandoned_calls.append(call)
            self._recovery.recover_messages()
            raise

    def receive_batch(self, max_count: int, timeout: float | None = None) -> list[Message]:
        """Wait like `receive`, and return up to `max_count` messages, or [] instead of None."""
        call = _Receive(max_count, timeout)
        try:
            return self._execute_receive(call)
        except BaseException:
            self._recovery.abandoned_calls.append(call)
            self._recovery.recover_messages()
            raise

    def close_channel(self, receiver: str) -> None:
        """End the channel to `receiver` after the messages already sent."""
        self._pool.execute_call(Call(_connection.CLOSE_CHANNEL, encode_string(receiver)))

    def set_state(self, name: str, value: object) -> None:
        """Publish a JSON value for the debugger."""
        import json  # Deferred because it imports `re`, which most tasks do not need.

        text = json.dumps(value, allow_nan=False, separators=(",", ":"))
        body = encode_string(name) + encode_string(text)
        self._pool.execute_call(Call(_connection.SET_STATE, body))

    def safepoint(self, label: str) -> None:
        """Mark a location at which a breakpoint, a step or a cooperative pause can stop."""
        self._safepoint_pool.execute_call(Call(_connection.SAFEPOINT, encode_string(label)))

    def close(self) -> None:
        """Disconnect. The channels stay open until they are closed or the task succeeds."""
        self._pool.close()
        self._safepoint_pool.close()

    def __enter__(self) -> Task:
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.close()

    def _execute_receive(self, call: _Receive) -> list[Message]:
        if not self._pool.is_closed and self._recovery.take_messages(call):
            return call.recovered_messages
        reply = self._safepoint_pool.execute_call(call)
        if reply[0] == _connection.TIMEOUT:
            raise TimeoutError(f"no message arrived within {call.timeout} seconds")
        return _decode_messages(reply)

    def _reset_after_fork(self) -> None:
        """Leave the parent's connections to the parent."""
        self._pool.reset_connections()
        self._safepoint_pool.reset_connections()


def connect(safepoints: Literal["preemptive", "cooperative"] = "preemptive") -> Task:
    """Connect to the worker.

    A pause stops a preemptive task anywhere, and a cooperative one only inside `receive` or
    `safepoint`, so that its variables agree with its channel counters.
    """
    if safepoints not in ("preemptive", "cooperative"):
        raise ValueError(f"safepoints must be 'preemptive' or 'cooperative', not {safepoints!r}")
    socket_path = os.environ.get(_SOCKET_VARIABLE)
    if socket_path is None:
        raise TaskError(
            f"{_SOCKET_VARIABLE} is not set: this process is not part of a Freezeframe task"
        )
    return Task(socket_path, cooperative=safepoints == "cooperative")


def _encode_payload(payload: bytes) -> bytes:
    if not isinstance(payload, (bytes, bytearray, memoryview)):
        raise TypeError(f"payload must be bytes, not {type(payload).__name__}")
    data = bytes(payload)
    return UINT32.pack(len(data)) + data


def _convert_timeout(timeout: float | None) -> int:
    if timeout is None:
        return _NO_TIMEOUT
    if not timeout >= 0:
        raise ValueError(f"timeout must be None or at least 0, but is {timeout}")
    return round(min(timeout * 1e6, _MAX_TIMEOUT_MICROS))


def _decode_messages(reply: tuple[int, bytes] | None) -> list[Message]:
    if reply is None or reply[0] != _connection.MESSAGES:
        return []
    body = reply[1]
    messages = []
    offset = UINT32.size
    for _ in range(UINT32.unpack_from(body)[0]):
        sender_start = offset + UINT32.size
        sender_end = sender_start + UINT32.unpack_from(body, offset)[0]
        sender_attempt, sequence, payload_bytes = _MESSAGE_FIELDS.unpack_from(body, sender_end)
        payload_start = sender_end + _MESSAGE_FIELDS.size
        offset = payload_start + payload_bytes
        sender = body[sender_start:sender_end].decode()
        messages.append(Message(sender, sender_attempt, sequence, body[payload_start:offset]))
    return messages


def _reset_inherited_tasks() -> None:
    for task in _tasks:
        task._reset_after_fork()
    for recovery in _recoveries.values():
        recovery.reset_state()


_tasks: weakref.WeakSet[Task] = weakref.WeakSet()
# By socket path.
_recoveries: dict[str, _Recovery] = {}
os.register_at_fork(after_in_child=_reset_inherited_tasks)
