import select
import socket
import ssl
from collections.abc import Callable
from typing import Any, TypeVar

# This bounds each step of a dial.
SOCKET_TIMEOUT = 1.0

_PIECE_BYTES = 64 << 10
_WOULD_BLOCK = (BlockingIOError, ssl.SSLWantReadError, ssl.SSLWantWriteError)
_ARRAY, _BULK = ord("*"), ord("$")

_Result = TypeVar("_Result")


class Stream:
    """Stands in for a socket, on which the library would block until a whole reply had come.

    A call must meanwhile keep its deadline and ask other nodes. So it uses send_some and gather, which never wait,
    and has the library read a reply only once all of it is here. Only a dial waits in the socket's own methods.
    """

    def __init__(self, opened: socket.socket) -> None:
        opened.setblocking(False)
        self._socket = opened
        self._gathered = bytearray()
        self._scanned = 0  # where the reply's next element begins
        self._owed = 1  # how many of its elements are known to be still to come

    def __getattr__(self, name: str) -> Any:
        return getattr(self._socket, name)

    def send_some(self, data: memoryview) -> int:
        try:
            return self._socket.send(data[:_PIECE_BYTES])
        except _WOULD_BLOCK:
            return 0

    def gather(self) -> bool:
        """Takes what has come of a reply, and tells whether that is all of it."""
        while True:
            try:
                piece = self._socket.recv(_PIECE_BYTES)
            except _WOULD_BLOCK:
                return False
            if not piece:
                raise ConnectionError("the node closed the connection")
            self._gathered += piece
            if self._is_whole():
                self._scanned, self._owed = 0, 1
                return True

    def _is_whole(self) -> bool:
        gathered, at, owed = self._gathered, self._scanned, self._owed
        while owed and (end := gathered.find(b"\r\n", at)) >= 0:
            kind = gathered[at]
            if kind == _ARRAY:
                owed += max(int(gathered[at + 1 : end]), 0)
            elif kind == _BULK and (size := int(gathered[at + 1 : end])) >= 0:
                end += size + 2
            at = end + 2
            owed -= 1
        self._scanned, self._owed = at, owed
        return not owed and len(gathered) >= at

    def recv(self, size: int) -> bytes:
        if not self._gathered:
            return self._when_ready(self._socket.recv, size, select.POLLIN)
        piece = bytes(self._gathered[:size])
        del self._gathered[:size]
        return piece

    def recv_into(self, buffer: bytearray) -> int:
        piece = self.recv(len(buffer))
        buffer[: len(piece)] = piece
        return len(piece)

    def sendall(self, data: bytes) -> None:
        while data:
            sent = self._when_ready(self._socket.send, data, select.POLLOUT)
            data = data[sent:]

    def _when_ready(self, operation: Callable[[Any], _Result], argument: object, event: int) -> _Result:
        while True:
            try:
                return operation(argument)
            except BlockingIOError:
                self._wait(event)
            except ssl.SSLWantReadError:
                self._wait(select.POLLIN)
            except ssl.SSLWantWriteError:
                self._wait(select.POLLOUT)

    def _wait(self, event: int) -> None:
        waiting = select.poll()
        waiting.register(self._socket, event)
        events = waiting.poll(SOCKET_TIMEOUT * 1000)
        if not events:
            raise TimeoutError("timed out")
