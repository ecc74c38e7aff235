import base64
import functools
import re
import struct
import threading
from collections.abc import Iterable

MAX_MERGED = 16  # in one request
# Tokens come from cookies and other untrusted places, so their number and length are bounded.
MAX_HELD = 1024
_MAX_LENGTH = 64
# This takes the place of all the tokens of a session that has passed a bound. No node accepts it,
# so neither the session nor its export can act on less than it was given.
OVERFLOW = "overflow"
_MAX_COVER = 6  # the most tokens that cover_of keeps if none has an era; eras can add two

EVERYWHERE = 0b111

_WELL_FORMED = re.compile(r"[A-Za-z0-9_-]{1,64}")
# A token of version 2 has its version, a bit for each region that holds all of it, a timestamp for each, and a MAC.
_BODY = struct.Struct(">BBQQQ")
_ERA_MARK = 0x40  # means that the top byte of each timestamp is one of an era's, least significant first
VERSION_2 = r"A[g-v][A-Za-z0-9_-]{50}"  # with any marks
_OF_VERSION_2 = re.compile(VERSION_2)


def well_formed(token: str) -> bool:
    """Whether some text could be a token, and so is safe in a header."""
    return _WELL_FORMED.fullmatch(token) is not None


@functools.lru_cache(maxsize=256)
def at_home_in(joined: str) -> int:
    """Has a bit for each region in which some joined tokens wait for no other region's writes.

    It is only a hint for the choice of a flow, so a token of an unknown form costs nothing but time in a cut.
    """
    regions = EVERYWHERE
    for token in joined.split(","):
        if len(token) != 52 or not well_formed(token):
            continue
        version, complete, first, second, third = _BODY.unpack_from(base64.urlsafe_b64decode(token))
        writers = bool(first) | bool(second) << 1 | bool(third) << 2
        if version == 2 and writers:
            regions &= complete | (writers if writers.bit_count() == 1 else 0)
    return regions


def cover_of(tokens: Iterable[str]) -> tuple[set[str], set[str]]:
    """Picks a few of some tokens that together name all that they name, and gives apart those of an unknown form.

    A merge takes the latest timestamp of each region and the latest era, so only the tokens that have those matter.
    As in a merge, those that were set aside are kept apart. Of two that name the same it picks the later in the list.
    It checks no signature, so a forged token can take the place of a real one.
    """
    best: dict[tuple[int, int], tuple[list[int], int, str]] = {}
    unknown = set()
    for place, token in enumerate(tokens):
        if not _OF_VERSION_2.fullmatch(token):
            unknown.add(token)
            continue
        _, marks, *times = _BODY.unpack_from(base64.urlsafe_b64decode(token))
        fields = times
        if marks & _ERA_MARK:
            era = int.from_bytes(bytes(timestamp >> 56 for timestamp in times), "little")
            fields = [*(timestamp % (1 << 56) for timestamp in times), era]
        for field, value in enumerate(fields):
            pile, entry = (marks & 0x80, field), ([value, *fields], place, token)
            best[pile] = max(best.get(pile, entry), entry)
    return {token for _, _, token in best.values()}, unknown


class Tidier:
    """Keeps an HTTP request's session ready for its response, which must not wait for a node."""

    def __init__(self) -> None:
        self.bad: set[str] | None = None  # set once a call has failed with BADTOKEN
        self.answered = False  # a call has brought back a token
        self.forked = False  # concurrent calls have left several tokens
        self.left_out = False  # a call has acted on only part of the tokens
        self.headers_sent = False  # the response has taken the session's tokens
        self.streaming = False  # the handler carries the token from then on
        self._under_way = 0
        self._lock = threading.Lock()

    def too_late_for_cookies(self) -> bool:
        """Whether the user's next request could miss what the session sees from now on.

        A call asks once more after it has stored its token, and the response sets headers_sent before it takes the
        tokens. So if the two race, either the response has the call's token, or the call finds that it is too late.
        """
        return self.headers_sent and not self.streaming

    def count_calls(self, change: int) -> int:
        with self._lock:
            self._under_way += change
            return self._under_way


class Past:
    """All that a session has written and seen. It holds tokens side by side, because only a node can merge them."""

    def __init__(self) -> None:
        self.tokens: frozenset[str] = frozenset()
        # Those of the tokens that nodes gave this session, oldest first. Only they are sure to be good, and so can
        # stand in for each other. They outlast an overflow.
        self._issued: list[str] = []
        self.rejected = False  # a call has failed with BADTOKEN
        self.tidier: Tidier | None = None  # set if the session is an HTTP request's
        self.shortening = threading.Lock()
        self._lock = threading.Lock()
        self._given = 0  # at most this many of the tokens came from outside; the calls under way bound the rest

    def add(self, joined: str) -> None:
        """Takes joined tokens from outside."""
        with self._lock:
            held = set(self.tokens)
            for match in re.finditer("[^,]+", joined):
                token = match[0]
                if token == "-" or token in held:
                    continue
                held.add(token)
                self._given += 1
                if len(token) > _MAX_LENGTH or self._given > MAX_HELD or OVERFLOW in held:
                    held = {OVERFLOW}
                    break
            self.tokens = frozenset(held)

    def replace(self, sent: frozenset[str], received: str) -> None:
        """Swaps some tokens for joined ones that include them. Any that came meanwhile stay, unless others cover them.

        That takes no node, so it holds however a call ends.
        """
        fresh = received.split(",")
        with self._lock:
            tokens = (self.tokens - sent).union(fresh)
            issued = [token for token in self._issued if token not in sent and token not in fresh] + fresh
            if len(issued) > _MAX_COVER:
                cover, unknown = cover_of(issued)
                tokens -= set(issued) - cover - unknown
                issued = list(cover)
            # In this order, a signal's exception cannot leave a token in _issued that the session lacks.
            self._issued = []
            self.tokens = tokens
            self._issued = issued
            self._given = min(self._given, len(tokens))

    def for_retry(self, sent: frozenset[str]) -> str:
        """Joins the tokens that a call began with to those that concurrent calls have got since.

        The region may have lost their writes meanwhile. A token from after that would cover theirs, so only a node may
        join the two.
        """
        joined = sent | self.tokens_with_issued()[1]
        return ",".join(joined if len(joined) <= MAX_MERGED else sent) or "-"

    def tokens_with_issued(self) -> tuple[frozenset[str], frozenset[str]]:
        """Gives both as they were at one moment."""
        with self._lock:
            return self.tokens, frozenset(self._issued)
