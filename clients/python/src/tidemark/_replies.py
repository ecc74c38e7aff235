from collections.abc import Iterable
from dataclasses import dataclass
from typing import Any, Generic, NamedTuple, TypeVar

Value = TypeVar("Value", bound=str | bytes)


class Entry(NamedTuple, Generic[Value]):
    """One message of a stream."""

    id: str
    fields: dict[str, Value]


class Batch(NamedTuple, Generic[Value]):
    """The cursor is good for this stream in every region and session. Save it once the entries are dealt with."""

    entries: list[Entry[Value]]
    cursor: str


class Scored(NamedTuple, Generic[Value]):
    """A member of a sorted set."""

    member: Value
    score: float


@dataclass(frozen=True)
class Bounded:
    """A count after an increment within bounds. It is false if the increment was refused."""

    count: int
    changed: bool

    def __bool__(self) -> bool:
        return self.changed


class Reservation(NamedTuple):
    """What is still for sale, and how many an id has: none if there were too few, and it is then false."""

    left: int
    reserved: int

    def __bool__(self) -> bool:
        return self.reserved > 0


class Watch(NamedTuple):
    """Some keys as they were at one moment. It is good in any session and region."""

    keys: list[str | bytes]
    states: list[str]


def encode(word: str | bytes) -> bytes:
    if isinstance(word, str):
        return word.encode("utf-8", "surrogateescape")
    if isinstance(word, bytes):
        return word
    raise TypeError(f"keys and values must be str or bytes, and one is {type(word).__name__}")


def decode(word: bytes) -> str:
    """Bytes that are not UTF-8 are kept as in a file's name, so that they come back whole when they are written."""
    return word.decode("utf-8", "surrogateescape")


def pairs(reply: list[Any]) -> Iterable[tuple[Any, Any]]:
    return zip(reply[::2], reply[1::2], strict=True)
