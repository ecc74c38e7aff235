import collections
import contextlib
import math
import socket
import threading
import time
from concurrent.futures import Future

from ._connection import Connection, Dialer

# A node is avoided for twice as long each time that it fails again soon after its return.
_LEAST_AVOIDANCE = 0.5
_MOST_AVOIDANCE = 8.0
_PROBATION = 5.0
# A node refuses writes with ids on a connection that has been silent for two minutes, and its latest request
# may have waited for one of those.
_LONGEST_IDLE = 30.0
# A read takes a connection that was used this recently without a look at it. If that is wrong, it only costs a retry.
_SURELY_OPEN = 0.05


class Node:
    """What the client knows of one machine. It has no more idle connections than were lately in use at once."""

    def __init__(self, dialer: Dialer, host: str, port: int) -> None:
        self.dialer = dialer
        self.address = (host, port)
        self.avoided_until = -math.inf
        self._avoidance = 0.0
        self._idle: collections.deque[Connection] = collections.deque()  # oldest first

    def avoid(self, now: float) -> None:
        """Sends calls to the other holders first, for a while."""
        if now < self.avoided_until:
            return
        relapsed = now - self.avoided_until < _PROBATION
        self._avoidance = min(2 * self._avoidance, _MOST_AVOIDANCE) if relapsed else _LEAST_AVOIDANCE
        self.avoided_until = now + self._avoidance

    def take(self, for_write: bool) -> Connection | None:
        """Passes over those that the node has closed, on which a write would needlessly be in doubt."""
        while True:
            try:
                connection = self._idle.pop()
            except IndexError:
                return None
            trusted = not for_write and time.monotonic() - connection.idle_since < _SURELY_OPEN
            if trusted or not connection.readable.poll(0):
                return connection
            connection.close()

    def give_back(self, connection: Connection, now: float) -> None:
        connection.idle_since = now
        self._idle.append(connection)
        if self.dialer.closed:
            self.close_unused(math.inf)

    def close_unused(self, now: float) -> None:
        with contextlib.suppress(IndexError):
            while now - self._idle[0].idle_since > _LONGEST_IDLE:
                self._idle.popleft().close()


class Dial:
    """Opens a connection on another thread, so that its call can meanwhile ask another node.

    That thread sends no request. So nothing of a call is sent once the call has ended.
    """

    def __init__(self, node: Node) -> None:
        self._node = node
        self._outcome: Future[Connection] = Future()
        self.over, waker = socket.socketpair()  # readable once the dial is over
        threading.Thread(target=self._run, args=(waker,), name="tidemark-dial", daemon=True).start()

    def result(self) -> Connection:
        self.over.close()
        return self._outcome.result()

    def abandon(self) -> None:
        self.over.close()
        self._outcome.add_done_callback(self._keep)

    def _keep(self, outcome: Future[Connection]) -> None:
        if outcome.exception() is None:
            self._node.give_back(outcome.result(), time.monotonic())

    def _run(self, waker: socket.socket) -> None:
        try:
            self._outcome.set_result(self._node.dialer.dial(*self._node.address))
        except Exception as error:
            self._outcome.set_exception(error)
        with waker, contextlib.suppress(OSError):
            waker.shutdown(socket.SHUT_WR)
