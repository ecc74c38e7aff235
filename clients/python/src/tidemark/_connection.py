import contextlib
import importlib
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

from ._errors import UnavailableError, WrongPasswordError, closed_error, parse_error, removed_user_error
from ._replies import encode
from ._request import Word, pack
from ._stream import SOCKET_TIMEOUT, Stream


def _able_parser() -> Any:
    """Old releases of hiredis stop at a depth of 7, and a script may nest 32 tables."""
    library: Any = redis.connection
    with contextlib.suppress(ImportError):
        hiredis = importlib.import_module("hiredis")
        reader = hiredis.Reader()
        reader.feed(b"*1\r\n" * 40 + b":1\r\n")
        try:
            reader.gets()
        except hiredis.ProtocolError:
            return getattr(library, "PythonParser", library.DefaultParser)  # later libraries ask for a later hiredis
    return library.DefaultParser


class _Parser(_able_parser()):  # type: ignore[misc]  # which class that is depends on hiredis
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
        self.unsent = memoryview(b"")  # of the attempt's request
        self._stream = Stream(opened)
        self._wire: redis.Connection = _Wire(host, port, self._stream)

    def flush(self, too_late: Callable[[], bool]) -> None:
        """Sends as much of the request as the socket takes without waiting."""
        while self.unsent:
            if too_late():
                raise UnavailableError("the deadline is long past, as if this process had been paused")
            try:
                sent = self._stream.send_some(self.unsent)
            except OSError as error:
                raise self._broken(error) from error
            if not sent:
                return
            self.unsent = self.unsent[sent:] or memoryview(b"")  # an empty view would keep the request alive

    def gather(self) -> bool:
        """Tells whether the whole reply has come, so that receive will not wait."""
        try:
            return self._stream.gather()
        except (OSError, ValueError) as error:
            raise self._broken(error) from error

    def receive(self) -> Any:
        try:
            return self._wire.read_response()
        except redis.ResponseError as error:
            raise parse_error(str(error)) from None
        except (redis.RedisError, ValueError) as error:
            raise self._broken(error) from error

    def ask(self, *words: Word) -> Any:
        """Waits for the reply, and so is only for a dial."""
        try:
            self._stream.sendall(pack(list(map(encode, words))))
        except OSError as error:
            raise self._broken(error) from error
        return self.receive()

    def _broken(self, cause: Exception) -> UnavailableError:
        return UnavailableError(f"{self._wire.host}:{self._wire.port}: {cause}")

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
                self._log_in(connection, self._password)
            self._admit(connection, connection.ask("INFO", "server"))
            on_failure.pop_all()
            return connection

    def _log_in(self, connection: Connection, password: str) -> None:
        try:
            connection.ask("AUTH", self._user, password)
        except WrongPasswordError:
            if self._region is None:
                raise
            raise removed_user_error() from None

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
