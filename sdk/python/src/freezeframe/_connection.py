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
_MAX_REQUEST_BYTES = (4 << 20) + (64 << 10)
_HEADER = struct.Struct(">IB")
_INITIAL_READ_BYTES = 4096


class TaskError(Exception):
    """The worker refused a call, which had no effect, or the connection to the worker failed."""


def encode_string(text: str) -> bytes:
    data = text.encode()
    return UINT32.pack(len(data)) + data


class ConnectionPool:
    """Gives each concurrent call its own connection, so a thread can send while another waits."""

    def __init__(self, socket_path: str, *, cooperative: bool) -> None:
        self._socket_path = socket_path
        self._connect_frame = _encode_frame(CONNECT, bytes((_PROTOCOL_VERSION, cooperative)))
        self._closed = False
        # A pause waits for a cooperative task only once it has connected, so this is not deferred.
        self._idle_connections = [self._open_connection()]
        _pools.add(self)

    def call(self, request_type: int, body: bytes) -> tuple[int, bytes]:
        """Send a request, and return the type and body of its reply."""
        if self._closed:
            raise TaskError("the task is closed")
        frame = _encode_frame(request_type, body)
        try:
            connection = self._idle_connections.pop()
        except IndexError:
            connection = self._open_connection()
        reply = _exchange_frames(connection, frame)
        self._idle_connections.append(connection)
        if self._closed:
            self.close_idle_connections()
        return _check_reply(*reply)

    def close(self) -> None:
        self._closed = True
        self.close_idle_connections()

    def close_idle_connections(self) -> None:
        connections, self._idle_connections = self._idle_connections, []
        for connection in connections:
            connection.close()

    def _open_connection(self) -> socket.socket:
        connection = socket.socket(socket.AF_UNIX)
        # A default socket timeout would count frozen time.
        connection.settimeout(None)
        try:
            connection.connect(self._socket_path)
            _check_reply(*_exchange_frames(connection, self._connect_frame))
        except (OSError, TaskError) as error:
            connection.close()
            raise TaskError(
                f"cannot connect to the worker at {self._socket_path}: {error}"
            ) from error
        return connection


def _encode_frame(request_type: int, body: bytes) -> bytes:
    frame_bytes = 1 + len(body)
    if frame_bytes > _MAX_REQUEST_BYTES:
        # The worker would close the connection instead of reading the frame.
        raise TaskError(
            f"request of {frame_bytes} bytes exceeds the limit of {_MAX_REQUEST_BYTES} bytes"
        )
    return _HEADER.pack(frame_bytes, request_type) + body


def _exchange_frames(connection: socket.socket, frame: bytes) -> tuple[int, bytes]:
    try:
        connection.sendall(frame)
        reply = _read_at_least(connection, connection.recv(_INITIAL_READ_BYTES), _HEADER.size)
        frame_bytes, reply_type = _HEADER.unpack_from(reply)
        reply = _read_at_least(connection, reply, UINT32.size + frame_bytes)
    except BaseException as error:
        # After any exception, a signal handler's included, the reply may be partly unread.
        connection.close()
        if isinstance(error, ConnectionError):
            raise TaskError(f"the connection to the worker failed: {error}") from error
        raise
    return reply_type, reply[_HEADER.size :]


def _read_at_least(connection: socket.socket, data: bytes, byte_count: int) -> bytes:
    while len(data) < byte_count:
        chunk = connection.recv(byte_count - len(data), socket.MSG_WAITALL)
        if not chunk:
            raise ConnectionResetError("the worker closed it")
        data += chunk
    return data


def _check_reply(reply_type: int, body: bytes) -> tuple[int, bytes]:
    if reply_type == ERROR:
        raise TaskError(body[UINT32.size :].decode())
    return reply_type, body


def _close_inherited_connections() -> None:
    """Make a forked child open its own connections instead of sharing its parent's."""
    for pool in _pools:
        pool.close_idle_connections()


_pools: weakref.WeakSet[ConnectionPool] = weakref.WeakSet()
os.register_at_fork(after_in_child=_close_inherited_connections)
