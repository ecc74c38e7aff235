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
    moved: float = 0.0  # when a part of its request or reply last got through

    def due(self) -> float:
        return max(self.sent + _SILENCE_LIMIT, max(self.sent + self.block + self.timeout, self.moved) + _REPLY_GRACE)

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


def wait_for_any(attempts: list[Attempt], seconds: float) -> list[Attempt]:
    """Returns the attempts that can go on, or none once the time is up."""
    milliseconds = max(seconds, 0) * 1000
    if len(attempts) == 1 and (only := attempts[0].connection) and not only.unsent:
        return attempts[:] if only.readable.poll(milliseconds) else []
    waiting = select.poll()
    by_descriptor = {attempt.fileno(): attempt for attempt in attempts}
    for descriptor, attempt in by_descriptor.items():
        sending = attempt.connection and attempt.connection.unsent
        waiting.register(descriptor, select.POLLOUT if sending else select.POLLIN)
    return [by_descriptor[descriptor] for descriptor, _ in waiting.poll(milliseconds)]
