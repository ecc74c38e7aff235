import functools
import math
from collections.abc import Callable, Generator, Iterator
from typing import Any, Generic

from ._errors import InvalidError
from ._feed import FOLLOW_BLOCK, Changes, OnError, changes, outlast
from ._replies import Batch, Entry, Scored, Value, decode, pairs
from ._request import Level, Word
from ._sender import Sender


class Reads(Generic[Value]):
    """The reads of a session at one level. Those that are named after a Redis command do what it does."""

    def __init__(self, sender: Sender, level: Level, convert: Callable[[bytes], Value]) -> None:
        self.level = level
        self._sender = sender
        self._convert = convert

    def get(self, key: Word) -> Value | None:
        """A count reads as its decimal digits."""
        return self._optional(self._read("GET", key))

    def mget(self, *keys: Word) -> list[Value | None]:
        """Reads up to 1,000 values, which at the causal level are a snapshot."""
        return list(map(self._optional, self._read("MGET", *keys)))

    def strlen(self, key: Word) -> int:
        return int(self._read("STRLEN", key))

    def exists(self, key: Word) -> bool:
        return bool(self._read("EXISTS", key))

    def count_keys(self, *keys: Word) -> int:
        """How many of the keys exist."""
        return int(self._read("EXISTS", *keys))

    def type(self, key: Word) -> str:
        """Gives "string", "hash", "stream", "set", "zset" or "none"."""
        return decode(self._read("TYPE", key))

    def ttl(self, key: Word) -> float | None:
        """The seconds that a key has left: math.inf if it has no deadline, and None if it is missing."""
        left = int(self._read("PTTL", key))
        if left == -2:
            return None
        return math.inf if left == -1 else left / 1000

    def scan(self, *, match: Word | None = None, type: str | None = None) -> Iterator[Value]:
        """Lists the region's keys, some perhaps twice. It reads the disk, so it is for tools. It cannot be strong."""
        options: list[Word] = ["COUNT", "1000"]
        if match is not None:
            options += ("MATCH", match)
        if type is not None:
            options += ("TYPE", type)
        cursor = b"0"
        while True:
            cursor, keys = self._sender.send(self.level, ["SCAN", cursor, *options], shard=None)
            yield from map(self._convert, keys)
            if cursor == b"0":
                return

    def hget(self, key: Word, field: Word) -> Value | None:
        return self._optional(self._read("HGET", key, field))

    def hmget(self, key: Word, *fields: Word) -> list[Value | None]:
        return list(map(self._optional, self._read("HMGET", key, *fields)))

    def hgetall(self, key: Word) -> dict[str, Value]:
        return self._fields(self._read("HGETALL", key))

    def hkeys(self, key: Word) -> list[str]:
        return list(map(decode, self._read("HKEYS", key)))

    def hvals(self, key: Word) -> list[Value]:
        return list(map(self._convert, self._read("HVALS", key)))

    def hexists(self, key: Word, field: Word) -> bool:
        return bool(self._read("HEXISTS", key, field))

    def hlen(self, key: Word) -> int:
        return int(self._read("HLEN", key))

    def xrange(self, key: Word, *, first: str = "-", last: str = "+", count: int | None = None) -> list[Entry[Value]]:
        """Reads entries of a stream, oldest first. A "(" before an id leaves that entry out."""
        return self._entries(self._read("XRANGE", key, first, last, *_count_words(count)))

    def xrevrange(
        self, key: Word, *, first: str = "-", last: str = "+", count: int | None = None
    ) -> list[Entry[Value]]:
        """Reads entries of a stream, newest first. The first id is still the lowest."""
        return self._entries(self._read("XREVRANGE", key, last, first, *_count_words(count)))

    def xlen(self, key: Word) -> int:
        return int(self._read("XLEN", key))

    def xfollow(self, key: Word, cursor: str = "0", *, count: int | None = None, block: float = 0) -> Batch[Value]:
        """Reads the entries of a stream that a cursor has not had, late ones too. It cannot be strong.

        It waits up to block seconds for an entry, and the timeout counts on top.
        """
        if not 0 <= block <= 60:
            raise InvalidError("block must be from 0 to 60 seconds")
        words = ["XFOLLOW", key, cursor or "0", *_count_words(count)]
        after, entries = self._sender.send(self.level, words, block=block)
        return Batch(self._entries(entries), decode(after))

    def follow(self, key: Word, cursor: str = "0", *, on_error: OnError = None) -> Iterator[Batch[Value]]:
        """Yields each entry of a stream once, from a cursor on, and waits for more. No batch is empty.

        It outlasts errors that may pass, and tells on_error of them, which can raise to end it.
        It raises LostPlaceError rather than start again by itself, which would yield entries a second time.
        """
        while True:
            batch = outlast(functools.partial(self.xfollow, key, cursor, count=1000, block=FOLLOW_BLOCK), on_error)
            if batch is None:
                continue
            cursor = batch.cursor
            if batch.entries:
                yield batch

    def changes(
        self, *, position: str = "", match: Word | None = None, on_error: OnError = None
    ) -> Generator[Changes[Value], None, None]:
        """Lists the keys that the change feed covers, and then yields those that change, from all shards.

        A causal read in this session finds each change or a later one. It cannot be strong.
        Errors are as for follow. It uses a thread for each shard, until it is closed.
        """
        return changes(self._sender, self.level, self._convert, position, match, on_error)

    def sismember(self, key: Word, member: Word) -> bool:
        return bool(self._read("SISMEMBER", key, member))

    def smembers(self, key: Word) -> list[Value]:
        return list(map(self._convert, self._read("SMEMBERS", key)))

    def scard(self, key: Word) -> int:
        return int(self._read("SCARD", key))

    def zscore(self, key: Word, member: Word) -> float | None:
        score = self._read("ZSCORE", key, member)
        return None if score is None else float(score)

    def zcard(self, key: Word) -> int:
        return int(self._read("ZCARD", key))

    def zcount(self, key: Word, min: float | str, max: float | str) -> int:
        """Counts the members in a range of scores. A "(" before a score leaves it out."""
        return int(self._read("ZCOUNT", key, str(min), str(max)))

    def zrange(self, key: Word, first: int, last: int) -> list[Scored[Value]]:
        """Reads the members from one rank to another, both included. The lowest score has rank 0, the highest -1."""
        return self._scored(self._read("ZRANGE", key, str(first), str(last), "WITHSCORES"))

    def zrevrange(self, key: Word, first: int, last: int) -> list[Scored[Value]]:
        """As zrange, but the highest score has rank 0."""
        return self._scored(self._read("ZREVRANGE", key, str(first), str(last), "WITHSCORES"))

    def zrangebyscore(
        self,
        key: Word,
        *,
        min: float | str = -math.inf,
        max: float | str = math.inf,
        reverse: bool = False,
        offset: int = 0,
        count: int = -1,
    ) -> list[Scored[Value]]:
        """A "(" before a score leaves it out. The min is the lowest, whichever way the set is read."""
        bounds = [str(max), str(min), "REV"] if reverse else [str(min), str(max)]
        limit = ["LIMIT", str(offset), str(count)]
        return self._scored(self._read("ZRANGE", key, *bounds, "BYSCORE", "WITHSCORES", *limit))

    def _read(self, *words: Word) -> Any:
        return self._sender.send(self.level, words)

    def _optional(self, reply: bytes | None) -> Value | None:
        return None if reply is None else self._convert(reply)

    def _fields(self, reply: list[bytes]) -> dict[str, Value]:
        return {decode(name): self._convert(value) for name, value in pairs(reply)}

    def _entries(self, reply: list[Any]) -> list[Entry[Value]]:
        return [Entry(decode(entry_id), self._fields(fields)) for entry_id, fields in reply]

    def _scored(self, reply: list[bytes]) -> list[Scored[Value]]:
        return [Scored(self._convert(member), float(score)) for member, score in pairs(reply)]


def _count_words(count: int | None) -> list[str]:
    return [] if count is None else ["COUNT", str(count)]
