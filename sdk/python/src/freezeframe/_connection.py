"""Frames and connections of the task socket protocol."""

from __future__ import annotations

import os
import socket
import struct
import weakref

CONNECT = 1
SEND = 2
RECEIVE = 3
CLOSE_CHANNEL = 4
SET_STATE = 5
SAFEPOINT = 6
MESSAGES = 129
TIMEOUT = 131
ERROR = 132

UINT32 = struct.Struct(">I")

_PROTOCOL_VERSION = 1
_PREEMPTIVE_MODE = 0
_GROUP_MODE = 2
_GROUP_ID_BYTES = 8
_MAX_REQUEST_BYTES = (4 << 20) + (64 << 10)
_HEADER = struct.Struct(">IB")
_MIN_READ_BYTES = 4096


class TaskError(Exception):
    """The worker refused a call, which had no effect, or the connection to the worker failed."""


def encode_string(text: str) -> bytes:
    data = text.encode()
    return UINT32.pack(len(data)) + data


class Call:
    """A request and the bytes of its reply, which remain readable after an exception."""

    def __init__(self, request_type: int, body: bytes) -> None:
        self._frame = _encode_frame(request_type, body)
        self._connection: socket.socket | None = None
        self._chunks: list[bytes] = []

    def execute(self, connection: socket.socket) -> tuple[int, bytes]:
        """Send the request, and return the type and body of its reply."""
        self._connection = connection
        try:
            connection.sendall(self._frame)
            reply = self._read_reply(connection)
        except ConnectionError as error:
            raise TaskError(f"the connection to the worker failed: {error}") from error
        if reply is None:
            raise TaskError("the connection to the worker failed: the worker closed it")
        return reply

    def cancel(self) -> tuple[int, bytes] | None:
        """End the call, and return its reply if the worker has executed it. Idempotent."""
        connection = self._connection
        if connection is not None and connection.fileno() >= 0 and self._count_missing_bytes():
            try:
                # The worker completes a reply that is due, and then closes the connection.
                connection.shutdown(socket.SHUT_WR)
                self._read_reply(connection)
            except OSError as error:
                if error.errno is None:
                    raise  # A signal handler raised it.
            connection.close()
        return self._decode_reply()

    def _read_reply(self, connection: socket.socket) -> tuple[int, bytes] | None:
        while missing_bytes := self._count_missing_bytes():
            # No bytecode, and so no signal handler, runs between `recv` and the append.
            self._chunks.extend(map(connection.recv, (max(missing_bytes, _MIN_READ_BYTES),)))
            if not self._chunks[-1]:
                break
        return self._decode_reply()

    def _count_missing_bytes(self) -> int:
        length_field = b"".join(chunk[: UINT32.size] for chunk in self._chunks[: UINT32.size])
        reply_bytes = UINT32.size
        if len(length_field) >= UINT32.size:
            reply_bytes += UINT32.unpack_from(length_field)[0]
        return max(0, reply_bytes - sum(map(len, self._chunks)))

    def _decode_reply(self) -> tuple[int, bytes] | None:
        if self._count_missing_bytes():
            return None
        reply = b"".join(self._chunks)
        return reply[UINT32.size], reply[_HEADER.size :]


class ConnectionPool:
    """Gives each concurrent call its own connection, so a thread can send while another waits."""

    def __init__(self, socket_path: str, *, cooperative: bool) -> None:
        self._socket_path = socket_path
        self._cooperative = cooperative
        self.is_closed = False
        self._connections: weakref.WeakSet[socket.socket] = weakref.WeakSet()
        self._idle_connections: list[socket.socket] = []
        # It carries no call, so the group outlives the connections of cancelled calls.
        self._group_connection: socket.socket | None = None
        self.reset_connections()
        # A pause waits for a cooperative task only once it has connected, so this is not deferred.
        if cooperative:
            self._group_connection = self._open_connection()
        else:
            self._idle_connections.append(self._open_connection())

    def execute_call(self, call: Call) -> tuple[int, bytes]:
        """Return the type and body of the reply. An exception cancels the call."""
        if self.is_closed:
            raise TaskError("the task is closed")
        if self._cooperative and self._group_connection is None:
            self._group_connection = self._open_connection()
        try:
            connection = self._idle_connections.pop()
        except IndexError:
            connection = self._open_connection()
        try:
            reply = call.execute(connection)
        except BaseException:
            call.cancel()
            connection.close()
            raise
        self._idle_connections.append(connection)
        if self.is_closed:
            self.close()
        return _check_reply(*reply)

    def close(self) -> None:
        self.is_closed = True
        connections, self._idle_connections = self._idle_connections, []
        for connection in connections:
            connection.close()
        if self._group_connection is not None:
            self._group_connection.close()

    def reset_connections(self) -> None:
        """Close every connection, also the busy ones, and use a new group from now on."""
        for connection in list(self._connections):
            connection.close()
        self._idle_connections = []
        self._group_connection = None
        self._connect_body = (
            bytes((_PROTOCOL_VERSION, _GROUP_MODE)) + os.urandom(_GROUP_ID_BYTES)
            if self._cooperative
            else bytes((_PROTOCOL_VERSION, _PREEMPTIVE_MODE))
        )

    def _open_connection(self) -> socket.socket:
        connection = socket.socket(socket.AF_UNIX)
        try:
            self._connections.add(connection)
            # A default socket timeout would count frozen time.
            connection.settimeout(None)
            connection.connect(self._socket_path)
            _check_reply(*Call(CONNECT, self._connect_body).execute(connection))
        except BaseException as error:
            connection.close()
            # A signal handler's TimeoutError is an OSError as well, but has no errno.
            if isinstance(error, TaskError) or (
                isinstance(error, OSError) and (error.errno or not isinstance(error, TimeoutError))
            ):
                raise TaskError(
                    f"cannot connect to the worker at {self._socket_path}: {error}"
                ) from error
            raise
        return connection


def _encode_frame(request_type: int, body: bytes) -> bytes:
    frame_bytes = 1 + len(body)
    if frame_bytes > _MAX_REQUEST_BYTES:
        # The worker would close the connection instead of reading the frame.
        raise TaskError(
            f"request of {frame_bytes} bytes exceeds the limit of {_MAX_REQUEST_BYTES} bytes"
        )
    return _HEADER.pack(frame_bytes, request_type) + body


def _check_reply(reply_type: int, body: bytes) -> tuple[int, bytes]:
    if reply_type == ERROR:
        raise TaskError(body[UINT32.size :].decode())
    return reply_type, body
