import base64
import functools
import re
import struct
import threading

MAX_MERGED = 16  # in one request
# Tokens come from cookies and other untrusted places, so their number and length are bounded.
MAX_HELD = 1024
_MAX_LENGTH = 64
# This takes the place of all the tokens of a session that has passed a bound. No node accepts it,
# so neither the session nor its export can act on less than it was given.
OVERFLOW = "overflow"

EVERYWHERE = 0b111

_WELL_FORMED = re.compile(r"[A-Za-z0-9_-]{1,64}")
# A token of version 2 has its version, a bit for each region that holds all of it, a timestamp for each, and a MAC.
_BODY = struct.Struct(">BBQQQ")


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
        """Swaps some tokens for joined ones that include them. Any that came meanwhile stay."""
        with self._lock:
            self.tokens = (self.tokens - sent).union(received.split(","))
            self._given = min(self._given, len(self.tokens))
