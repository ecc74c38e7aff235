import contextlib
import re
import select
import socket
import ssl
import struct
import threading
import weakref
from collections.abc import Callable
from typing import Any

import redis
from redis.connection import DefaultParser

from ._errors import UnavailableError, closed_error, parse_error
from ._replies import encode
from ._request import Word, pack
from ._stream import SOCKET_TIMEOUT, Stream

_PIECE_BYTES = 64 << 10


class _Parser(DefaultParser):  # type: ignore[misc, valid-type]  # which class that is depends on hiredis
    def parse_error(self, response: str) -> redis.ResponseError:
        """The library would drop the first word of some errors, and take others for a broken connection."""
        return redis.ResponseError(response)


class _Wire(redis.Connection):
    """The library's connection on one given socket, so that it cannot connect again behind the client's back."""

    def __init__(self, host: str, port: int, stream: Stream) -> None:
        self._stream = stream
        redis.Connection.__init__(self, host, port, parser_class=_Parser)
        redis.Connection.connect(self)

    def _connect(self) -> Stream:
        return self._stream


class Connection:
    """Carries one attempt at a time. It raises a node's error, or UnavailableError once it is of no more use."""

    def __init__(self, host: str, port: int, opened: socket.socket) -> None:
        self.socket = opened
        self.readable = select.poll()
        self.readable.register(opened, select.POLLIN)
        self.idle_since = 0.0
        self._stream = Stream(opened)
        self._wire: redis.Connection = _Wire(host, port, self._stream)

    def send(self, packed: bytes, too_late: Callable[[], bool]) -> None:
        """Looks at the time between pieces, since a node may be slow to read."""
        for start in range(0, len(packed), _PIECE_BYTES):
            if too_late():
                raise UnavailableError("the deadline is long past, as if this process had been paused")
            try:
                self._stream.sendall(packed[start : start + _PIECE_BYTES])
            except OSError as error:
                raise UnavailableError(f"{self._wire.host}:{self._wire.port}: {error}") from error

    def receive(self) -> Any:
        try:
            return self._wire.read_response()
        except redis.ResponseError as error:
            raise parse_error(str(error)) from None
        except (redis.RedisError, ValueError) as error:
            raise UnavailableError(f"{self._wire.host}:{self._wire.port}: {error}") from error

    def ask(self, *words: Word) -> Any:
        self.send(pack(list(map(encode, words))), lambda: False)
        return self.receive()

    def close(self) -> None:
        self._wire.disconnect()


class Dialer:
    """Opens a client's connections."""

    def __init__(self, tls: ssl.SSLContext | None, user: str, password: str | None) -> None:
        self.closed = False
        self._tls = tls
        self._user = user
        self._password = password
        self._region: bytes | None = None  # of the first node that answered
        self.forget_sockets()

    def forget_sockets(self) -> None:
        """After a fork, those are the parent's."""
        self._lock = threading.Lock()
        self._sockets: weakref.WeakSet[socket.socket] = weakref.WeakSet()

    def close(self) -> None:
        """Wakes the calls that wait. Each closes its own connections."""
        with self._lock:
            self.closed = True
            for opened in self._sockets:
                with contextlib.suppress(OSError):
                    # A TLS socket's own method would first take TLS away from a thread that may be sending.
                    socket.socket.shutdown(opened, socket.SHUT_RDWR)

    def dial(self, host: str, port: int) -> Connection:
        with contextlib.ExitStack() as on_failure:
            try:
                opened = on_failure.enter_context(socket.create_connection((host, port), SOCKET_TIMEOUT))
                opened.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                opened.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
                # Closing must drop what is unsent. The system would otherwise go on trying to deliver attempts
                # that have been given up, and no node could tell how old they were.
                opened.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
                if self._tls:
                    opened = on_failure.enter_context(self._tls.wrap_socket(opened, server_hostname=host))
                connection = Connection(host, port, opened)
            except (OSError, UnicodeError, redis.RedisError) as error:
                raise UnavailableError(f"{host}:{port}: {error}") from error
            if self._password:
                connection.ask("AUTH", self._user, self._password)
            self._admit(connection, connection.ask("INFO", "server"))
            on_failure.pop_all()
            return connection

    def _admit(self, connection: Connection, info: bytes) -> None:
        """An address may come to lead abroad, where a weaker write's id is unknown, so its repeat would count again."""
        region = re.search(rb"\r\nregion:(.*)\r\n", info)
        if not region:
            raise UnavailableError("this is not a Tidemark node")
        with self._lock:
            if self.closed:
                raise closed_error()
            self._region = self._region or region[1]
            if region[1] != self._region:
                raise UnavailableError(
                    f"this address now leads to the region {region[1].decode()}, and not to {self._region.decode()}"
                )
            self._sockets.add(connection.socket)
