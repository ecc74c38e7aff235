import select
from dataclasses import dataclass

from ._connection import Connection
from ._node import Dial, Node

# An attempt is given up when its node has owed a reply for the first of these, and its TIMEOUT is over by the second.
_SILENCE_LIMIT = 3.0
_REPLY_GRACE = 1.0


@dataclass(slots=True, eq=False)
class Attempt:
    """One sending of a request."""

    node: Node
    sent: float
    timeout: float
    block: float
    paid: bool  # the budget was charged for it
    # While its call waits, it has one of these. Only with a connection can it have reached the node.
    dial: Dial | None = None
    connection: Connection | None = None

    def due(self) -> float:
        return self.sent + max(_SILENCE_LIMIT, self.block + self.timeout + _REPLY_GRACE)

    def fileno(self) -> int:
        if self.connection:
            return self.connection.socket.fileno()
        assert self.dial
        return self.dial.over.fileno()

    def abandon(self) -> None:
        """A connection that still owes a reply is closed, since the next call would take that reply for its own."""
        if self.connection:
            self.connection.close()
        elif self.dial:
            self.dial.abandon()


def wait_for_any(attempts: list[Attempt], seconds: float) -> Attempt | None:
    """Returns an attempt whose dial is over or whose reply has begun, or None once the time is up."""
    if len(attempts) == 1 and attempts[0].connection:
        return attempts[0] if attempts[0].connection.readable.poll(max(seconds, 0) * 1000) else None
    readable = select.poll()
    by_descriptor = {attempt.fileno(): attempt for attempt in attempts}
    for descriptor in by_descriptor:
        readable.register(descriptor, select.POLLIN)
    events = readable.poll(max(seconds, 0) * 1000)
    return by_descriptor[events[0][0]] if events else None
