import math
import re
import ssl
from collections.abc import Sequence
from datetime import UTC, datetime
from typing import Self

from ._connection import Dialer
from ._region import Region
from ._replies import decode, encode
from ._request import Request, Word
from ._sender import Sender
from ._session import Session
from ._tokens import Past

# This keeps retries well inside the 15 minutes for which a ONCE id is remembered.
_MAX_TIMEOUT = 600.0


class Client:
    """A set of connections to one region. One is enough for a program: threads can share it, and it survives a fork.

    A call goes to a node that holds its key. If that node fails, or is slower than usual, the call also goes to
    another. Every write carries a ONCE id, so it takes effect once however often it is sent. Every attempt carries
    the whole token: the client fails rather than give an answer that is older than the session.
    """

    def __init__(
        self,
        addresses: Sequence[str],
        *,
        timeout: float = 10.0,
        tls: ssl.SSLContext | None = None,
        user: str = "default",
        password: str | None = None,
    ) -> None:
        """Connects to a region.

        Args:
            addresses: Some nodes of one region, as host:port. The client learns the rest from whichever answers, and
                never leaves that region. It asks these again if none of those that it has learnt answers.
            timeout: The most seconds that a call may take, retries included. Over 600 counts as 600.
            tls: Secures every connection. Use ssl.create_default_context(cafile="ca.pem").
            user: Who logs in, if there is a password.
            password: Without TLS it crosses the network unencrypted.
        """
        if isinstance(addresses, str) or not addresses:
            raise ValueError("addresses must be a list of at least one host:port")
        if not timeout > 0:
            raise ValueError("the timeout must be positive")
        seeds = [_parse_address(address) for address in addresses]
        self._region = Region(seeds, min(timeout, _MAX_TIMEOUT), Dialer(tls, user, password))

    def session(self, *tokens: str | None) -> Session[str]:
        """Starts a session that has seen whatever the tokens name."""
        session = Session(Sender(self._region, Past()), decode)
        session.merge(*tokens)
        return session

    def shard_of(self, key: Word) -> int:
        """The number of a key's shard, as the change feed names it."""
        return self._region.routes.shard_of(encode(key))

    def time(self) -> datetime:
        """The time by some node's clock."""
        seconds, microseconds = self._region.execute(Request([b"TIME"], math.inf))
        return datetime.fromtimestamp(int(seconds), UTC).replace(microsecond=int(microseconds))

    def close(self) -> None:
        """Ends the connections. Calls in progress fail with ClosedError, or writes with UnknownError."""
        self._region.close()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()


def _parse_address(address: str) -> tuple[str, int]:
    parts = re.fullmatch(r"\[?([^][/]+?)\]?:(\d+)", address)
    if not parts or int(parts[2]) > 65535:
        raise ValueError(f"the address {address!r} is not host:port")
    return parts[1], int(parts[2])
