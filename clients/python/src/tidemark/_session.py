from __future__ import annotations

import math
import threading
from collections.abc import Callable, Sequence
from dataclasses import replace
from typing import Generic, NamedTuple

from ._commands import Commands, StrongCommands
from ._ranked import Choice, Ranked, Result, ranked
from ._reads import Reads
from ._replies import Value
from ._sender import Sender


class Partial(NamedTuple, Generic[Result]):
    """What some work returned, and whether any of its calls left something out."""

    value: Result
    partial: bool


class Session(Generic[Value]):
    """One user's view of the store: all that it has written and seen.

    It is cheap to make, needs no closing, and may be shared by threads.
    Value is the type in which it gives values, members and keys.
    """

    def __init__(self, sender: Sender, convert: Callable[[bytes], Value]) -> None:
        self._sender = sender
        self._convert = convert
        self.strong = StrongCommands(sender, "strong", convert)
        """Calls that are linearizable for each key, and cost a round trip between regions."""
        self.causal = Commands(sender, "causal", convert)
        """Calls that act on everything that the session has written or seen."""
        self.eventual = Commands(sender, "eventual", convert)
        """Reads that use whatever the nearest copy holds. Writes wait for the session's token, as causal ones do."""

    @property
    def token(self) -> str:
        """Exports the session, for a cookie or another service in any region.

        It is "-" at first and normally one token. After merge or concurrent calls
        it is several joined by commas, until the next call succeeds. Concurrent calls leave at most six.
        """
        return ",".join(sorted(self._sender.past.tokens)) or "-"

    @property
    def rejected(self) -> bool:
        """Whether a call has failed with BadTokenError, so that the session's tokens are not worth keeping."""
        return self._sender.past.rejected

    def merge(self, *tokens: str | None) -> None:
        """Makes later calls include what the tokens name. The next call checks them.

        A session that is given over 1,024 between calls, or one that is too long to be a token,
        fails every later call with BadTokenError.
        """
        self._sender.past.add(",".join(filter(None, tokens)))

    def once(self, id: str) -> Session[Value]:
        """The same session, but with writes that carry this id in place of a fresh one.

        Writes with the same id and key take effect once in 15 minutes, and all get the first one's result. Once a
        write has ended in UnknownError, so does every repeat that is refused. But a client cannot know what became
        of an id of your own making in another process.
        """
        return Session(replace(self._sender, once=id), self._convert)

    def fresh(self, seconds: float) -> Session[Value]:
        """The same session, but with causal and eventual reads that are at most this stale.

        They include every write to their keys that was acknowledged earlier than that, in any region.
        They fail with BehindError once a region has been out of reach for that long.
        """
        return Session(replace(self._sender, fresh_ms=math.floor(seconds * 1000)), self._convert)

    def within(self, seconds: float) -> Session[Value]:
        """The same session, but with calls that each have less time than the client allows."""
        return Session(replace(self._sender, timeout=seconds), self._convert)

    def binary(self) -> Session[bytes]:
        """The same session, but giving values, members and keys as bytes. The names of fields stay text."""
        return Session(self._sender, bytes)

    def partial(self, work: Callable[[Session[Value]], Result]) -> Partial[Result]:
        """Runs some work, with the session that it must use, for a user whose last region may be out of reach.

        Where a call would fail with BehindError, because what the session has seen is stranded in that region, it acts
        on the rest. So the user may miss her latest changes and should be told so. The session keeps all its tokens,
        and acts on them whole once the region is back. Other calls fail until then.
        """
        left_out = threading.Event()
        value = work(Session(replace(self._sender, left_out=(*self._sender.left_out, left_out)), self._convert))
        return Partial(value, left_out.is_set())

    def ranked(self, choices: Sequence[Choice], read: Callable[[Reads[Value]], Result]) -> Ranked[Result]:
        """Makes a read with the first of some choices that can be had in time, and tells which that was."""
        return ranked(self._sender, self._convert, choices, read)
