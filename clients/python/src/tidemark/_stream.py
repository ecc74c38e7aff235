import select
import socket
import ssl
from collections.abc import Callable
from typing import Any, TypeVar

# This bounds each step of a dial, and each wait in the middle of a request or a reply.
SOCKET_TIMEOUT = 1.0

_Result = TypeVar("_Result")


class Stream:
    """Stands in for a socket with a timeout, but waits only when it must.

    Such a socket polls before each send and receive. With several threads, each system call also passes the
    interpreter's lock round, which costs more than the call. See journal/clients-in-three-languages.md.
    """

    def __init__(self, opened: socket.socket) -> None:
        opened.setblocking(False)
        self._socket = opened

    def __getattr__(self, name: str) -> Any:
        return getattr(self._socket, name)

    def recv(self, size: int) -> bytes:
        return self._when_ready(self._socket.recv, size, select.POLLIN)

    def recv_into(self, buffer: bytearray) -> int:
        return self._when_ready(self._socket.recv_into, buffer, select.POLLIN)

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
