import contextlib
import itertools
import math
import threading
import time
from collections.abc import Iterable
from dataclasses import dataclass
from typing import Any

from ._doubts import new_once_id
from ._errors import (
    BadTokenError,
    HeadersSentError,
    InvalidError,
    TidemarkError,
    UnknownError,
    WrongTypeError,
    overtaken_by_headers,
    says_other_user_sent,
)
from ._region import Region
from ._replies import decode, encode
from ._request import Level, Request, Word
from ._tokens import MAX_HELD, MAX_MERGED, OVERFLOW, Past, Tidier

# The most that a call which has succeeded spends on merging its session's tokens.
_SHORTEN_TIMEOUT = 1.0
_MAX_BAD_TOKENS = 16  # which bounds the work that a request full of junk can cause
_BY_KEY = -1


@dataclass(slots=True)
class Sender:
    """Sends a session's requests with its tokens, and keeps those that come back. Views of a session differ in it."""

    region: Region
    past: Past
    once: str | None = None
    fresh_ms: int | None = None
    timeout: float = math.inf
    # Has a flag for each Session.partial that the calls are under, which one that leaves something out sets.
    left_out: tuple[threading.Event, ...] = ()
    # These are set for one choice of a ranked read.
    deadline: float = math.inf
    choice_time: float | None = None
    read_only: bool = False

    def write(self, level: Level, words: Iterable[Word], key: Word | None = None) -> Any:
        """The key is for a command whose second word is not its key."""
        if self.read_only:
            raise InvalidError("a ranked read cannot write")
        shard = _BY_KEY if key is None else self.region.routes.shard_of(encode(key))
        if self.once is None:
            return self.send(level, words, new_once_id(), shard=shard)
        try:
            return self.send(level, words, self.once, shard=shard)
        except BaseException as error:
            # Another exception, such as a signal handler's, can come at any point of a write.
            if isinstance(error, UnknownError) or not isinstance(error, TidemarkError):
                self.region.doubts.add(self.once)
            elif self._stays_in_doubt(self.once, error):
                self.region.doubts.add(self.once)
                # A refusal speaks only for its own call, so it cannot lift the doubt that led to this one.
                raise UnknownError(f"the write is still in doubt, and its repeat failed: {error}", self.once) from error
            raise

    def _stays_in_doubt(self, once: str, refusal: TidemarkError) -> bool:
        answered = isinstance(refusal, (WrongTypeError, InvalidError)) and not isinstance(refusal, HeadersSentError)
        return says_other_user_sent(refusal) or (not answered and once in self.region.doubts)

    def send(
        self,
        level: Level,
        words: Iterable[Word],
        once: str | None = None,
        block: float = 0,
        shard: int | None = _BY_KEY,
    ) -> Any:
        """The shard is for a command whose second word is no key. It is None if any node will do."""
        encoded = list(map(encode, words))
        if len(encoded) < 2:
            raise InvalidError("the command needs at least one key")
        if shard == _BY_KEY:
            shard = self.region.routes.shard_of(encoded[1])
        deadline = min(time.monotonic() + min(self.timeout, self.region.timeout) + block, self.deadline)
        fresh_ms = self.fresh_ms if once is None else None
        if tidier := self.past.tidier:
            if tidier.too_late_for_cookies():
                raise HeadersSentError
            tidier.count_calls(1)
        sent = self.past.tokens
        try:
            if OVERFLOW in sent:
                raise BadTokenError(
                    "the session was given over 1,024 tokens between calls, or one of over 64 characters; start another"
                )
            if len(sent) > MAX_MERGED:
                sent = self._condense(deadline)
            token = ",".join(sent) or "-"
            request = Request(encoded, deadline, level, token, shard, once, fresh_ms, block, self.choice_time)
            request.partial = bool(self.left_out)
            request.token_for_retry = lambda: self.past.for_retry(sent)
            reply, received = self.region.execute(request)
        except TidemarkError as error:
            if isinstance(error, BadTokenError):
                self.past.rejected = True
            if error.token:
                self._advance(sent, error.token, once, deadline)
            raise
        else:
            self._advance(sent, received.decode(), once, deadline)
            return reply
        finally:
            if tidier:
                self._tidy(tidier, deadline)

    def merge_all(self, deadline: float) -> None:
        """Leaves the session one token, or as it was if that fails."""
        with contextlib.suppress(TidemarkError):
            self._condense(deadline, 1)

    def renew(self, deadline: float) -> set[str]:
        """Has a node merge the session's tokens and sign them anew, or else returns the bad ones."""
        held = self.past.tokens
        with contextlib.suppress(TidemarkError):
            try:
                self.past.replace(held, self._merge(list(held), deadline))
            except BadTokenError:
                return self.bad_tokens(deadline)
        return set()

    def _tidy(self, tidier: Tidier, deadline: float) -> None:
        """Ends a call. It finds out which tokens are bad, or has the last of some concurrent calls merge theirs."""
        last = tidier.count_calls(-1) == 0
        if self.past.rejected:
            if tidier.bad is None:
                tidier.bad = self.bad_tokens(deadline)
        elif last and tidier.forked:
            tidier.forked = False
            self.merge_all(deadline)

    def bad_tokens(self, deadline: float) -> set[str]:
        """Halves the lists that a node refuses to merge, since its error names no token."""
        bad: set[str] = set()
        suspects = [list(self.past.tokens)]
        with contextlib.suppress(TidemarkError):
            while suspects and len(bad) < _MAX_BAD_TOKENS:
                some = suspects.pop()
                try:
                    self._merge(some, deadline)
                except BadTokenError:
                    if half := len(some) // 2:
                        suspects += some[:half], some[half:]
                    else:
                        bad.update(some)
        return bad

    def _merge(self, tokens: list[str], deadline: float) -> str:
        lists = [encode(",".join(tokens[start : start + MAX_MERGED])) for start in range(0, len(tokens), MAX_MERGED)]
        return decode(self.region.execute(Request([b"MERGETOKENS", *lists], deadline)))

    def _advance(self, sent: frozenset[str], received: str, once: str | None, deadline: float) -> None:
        """Takes the token that came back in place of those that were sent, and fails if no cookie can carry it."""
        self.past.replace(sent, received)
        set_aside = "," in received
        if set_aside:
            for flag in self.left_out:
                flag.set()
        if tidier := self.past.tidier:
            tidier.answered = True
            if set_aside and self.left_out:
                tidier.left_out = True
            if len(self.past.tokens) > 1 + set_aside:
                tidier.forked = True
            if tidier.too_late_for_cookies():
                raise overtaken_by_headers(once)
        if len(self.past.tokens) > MAX_MERGED:
            self._shorten(min(deadline, time.monotonic() + _SHORTEN_TIMEOUT))

    def _condense(self, deadline: float, most: int = MAX_MERGED) -> frozenset[str]:
        """Has a node merge the session's tokens until they fit in a request.

        The session keeps the result even if the call then fails, or tokens would pile up through a cut.
        """
        tokens = self.past.tokens
        while len(tokens) > most:
            some = list(itertools.islice(tokens, MAX_HELD))
            merged = self._merge(some, deadline)
            self.past.replace(frozenset(some), merged)
            rest = tokens.difference(some)
            tokens = rest.union(merged.split(","))
            if not rest:  # two are left if one was set aside, however few were asked for
                break
        return tokens

    def _shorten(self, deadline: float) -> None:
        """Merges the tokens that a client cannot reduce by itself, such as those of a later form.

        Calls take turns, and most find it done. If it fails, the session only stays long until its next call.
        """
        has_turn = self.past.shortening.acquire(timeout=max(deadline - time.monotonic(), 0))
        if not has_turn:
            return
        try:
            with contextlib.suppress(TidemarkError):
                self._condense(deadline)
        finally:
            self.past.shortening.release()
