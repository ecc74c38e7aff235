import math
from collections.abc import Callable
from dataclasses import dataclass
from typing import Literal

from ._replies import encode
from ._tokens import EVERYWHERE, at_home_in

Level = Literal["strong", "causal", "eventual"]
Word = str | bytes
"""Text stands for its UTF-8."""


def milliseconds(seconds: float) -> str:
    """Rounds up, so that no positive lifetime deletes its key at once."""
    return str(math.ceil(round(seconds * 1000, 6)))


@dataclass(frozen=True, eq=False)
class Lane:
    """Requests that take about as long as each other."""

    least_hedge: float  # the soonest that a second node is asked
    timeout: float  # of a brief attempt
    open_seconds: int  # how much work stays open in an overload; less than a call takes would idle the nodes


_READ_LANE = Lane(0.02, 0.25, 1)
_WRITE_LANE = Lane(0.05, 0.5, 1)
STRONG_LANE = Lane(0.4, 2.0, 4)
_FRESH_LANE = Lane(0.4, 1.0, 1)
_BLOCK_LANE = Lane(0.25, 1.0, 1)

_WITH_SEVERAL_KEYS = {b"MGET", b"DEL", b"EXISTS"}
# A node whose disk is full sheds other writes, and takes these.
_REMOVALS = {b"DEL", b"UNLINK", b"HDEL", b"SREM", b"ZREM", b"ZREMRANGEBYSCORE", b"XDEL", b"XTRIM"}


@dataclass(slots=True)
class Request:
    """What a call sends, the same at every attempt but for its TIMEOUT and BLOCK, and any tokens that a retry adds."""

    words: list[bytes]
    deadline: float  # by time.monotonic; the client's timeout applies too
    level: Level | None = None  # None for a command that is about the cluster and not its data
    token: str = "-"
    shard: int | None = None  # None if any node will do
    once: str | None = None  # set on every write, and only on writes
    fresh_ms: int | None = None
    block: float = 0.0
    choice_time: float | None = None  # on a ranked read with a later choice: the time that this one has in all
    partial: bool = False  # the node may leave out what is stranded
    among_seeds: bool = False
    token_for_retry: Callable[[], str] | None = None

    def lane(self) -> Lane:
        if self.level == "strong":
            return STRONG_LANE
        if self.block:
            return _BLOCK_LANE
        if self.once is not None:
            return _WRITE_LANE
        return _READ_LANE if self.fresh_ms is None else _FRESH_LANE

    def size(self) -> int:
        """Is 0 for most requests, and 1 or 2 for those so large that a node makes them take turns.

        A word costs it about as much as 128 bytes.
        """
        weight = 128 * len(self.words) + sum(map(len, self.words))
        return (weight >= 16 << 10) + (weight >= 256 << 10)

    def flow_key(self) -> tuple[Lane, int, int | None, int, tuple[int, int] | None, bool]:
        """Lengths of time count only by their magnitude, so that the number of flows is bounded."""
        name = self.words[0]
        shard = -1 if name in _WITH_SEVERAL_KEYS and len(self.words) > 2 else self.shard
        never_waits = self.level == "eventual" and self.once is None
        choice = None
        if self.choice_time is not None:
            choice = (int(self.choice_time * 1000).bit_length(), (self.fresh_ms or 0).bit_length())
        homes = EVERYWHERE if never_waits else at_home_in(self.token)
        removes = self.level != "strong" and name.upper() in _REMOVALS
        return self.lane(), self.size(), shard, homes, choice, removes

    def packed(self, timeout: float, block: float) -> bytes:
        if self.level is None:
            return pack(self.words)
        words = [self.level.encode(), encode(self.token), b"TIMEOUT", b"%d" % max(timeout * 1000, 1)]
        if self.once is not None:
            words += (b"ONCE", encode(self.once))
        if self.fresh_ms is not None:
            words += (b"FRESH", b"%d" % self.fresh_ms)
        if self.partial:
            words.append(b"PARTIAL")
        words += self.words
        if block:
            words += (b"BLOCK", milliseconds(block).encode())
        return pack(words)


def pack(words: list[bytes]) -> bytes:
    """The library's packer would check and encode each word again. See journal/clients-in-three-languages.md."""
    return b"*%d\r\n" % len(words) + b"".join([b"$%d\r\n%b\r\n" % (len(word), word) for word in words])
