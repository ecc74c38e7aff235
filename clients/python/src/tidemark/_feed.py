import functools
import queue
import threading
import time
from collections.abc import Callable, Generator
from typing import Generic, NamedTuple, TypeVar

from ._errors import TidemarkError
from ._measures import jittered
from ._replies import Value, decode
from ._request import Level, Word
from ._sender import Sender

FOLLOW_BLOCK = 5.0  # bounds how long an iterator waits on a machine that has frozen
_RETRY_PAUSE = 0.2
# This lets changes gather once a shard has given all that it has. A busy key is then read less often.
_GATHER = 0.005
# This stands in a position for a shard whose next page must say that it has restarted.
_FOREIGN_CURSOR = "-"

OnError = Callable[[TidemarkError], object] | None
_Result = TypeVar("_Result")


class Changes(NamedTuple, Generic[Value]):
    """Some keys of one shard that have changed, or that a listing has found. There may be none."""

    keys: list[Value]
    """One may be missing by now, or come twice."""
    shard: int
    restarted: bool
    """The shard's changes can no longer be told, and these keys begin a new listing of it. Keys that were deleted
    meanwhile will not be given. So first forget, or read again, every key for which shard_of gives this shard."""
    listing: bool
    """The shard's listing goes on after these keys."""
    position: str
    """Where to go on from, in all shards. Save it once the keys have been dealt with. It lasts for a day."""


def outlast(read: Callable[[], _Result], on_error: OnError) -> _Result | None:
    """After an error that may pass, rests and returns None."""
    try:
        return read()
    except TidemarkError as error:
        if not error.passing:
            raise
        if on_error:
            on_error(error)
        time.sleep(jittered(_RETRY_PAUSE))
        return None


class _Page(NamedTuple):
    shard: int
    cursor: str
    restarted: bool
    keys: list[bytes]


class _Readers:
    """A thread for each shard, which reads one page ahead of the loop."""

    def __init__(self, sender: Sender, level: Level, match: Word, shards: int, on_error: OnError) -> None:
        self._sender = sender
        self._level = level
        self._match = match
        self._on_error = on_error
        self._pages: queue.SimpleQueue[_Page | Exception] = queue.SimpleQueue()  # at most one of each shard
        self._taken = [threading.Semaphore(0) for _ in range(shards)]
        self._stopped = False

    def start(self, cursors: list[str]) -> None:
        for shard, cursor in enumerate(cursors):
            threading.Thread(target=self._run, args=(shard, cursor), name="tidemark-changes", daemon=True).start()

    def take(self) -> _Page:
        page = self._pages.get()
        if isinstance(page, Exception):
            raise page
        self._taken[page.shard].release()
        return page

    def stop(self) -> None:
        """Each thread ends once its call has."""
        self._stopped = True
        for taken in self._taken:
            taken.release()

    def _run(self, shard: int, cursor: str) -> None:
        try:
            while not self._stopped:
                page = outlast(functools.partial(self._read, shard, cursor), self._on_error)
                if page and (page.cursor != cursor or page.restarted or page.keys):
                    cursor = page.cursor
                    self._pages.put(page)
                    self._taken[shard].acquire()
        except Exception as error:
            self._pages.put(error)

    def _read(self, shard: int, cursor: str) -> _Page:
        if cursor.startswith("f"):
            time.sleep(_GATHER)
        foreign = cursor == _FOREIGN_CURSOR
        words = ["CHANGES", str(shard), "0" if foreign else cursor, "MATCH", self._match, "COUNT", "1000"]
        # A listing's page hardly waits, so that the loop learns of its end though it has no keys.
        block = 0.001 if foreign or cursor == "0" or cursor.startswith("l") else FOLLOW_BLOCK
        after, restarted, keys = self._sender.send(self._level, words, block=block, shard=shard)
        return _Page(shard, decode(after), foreign or restarted == 1, keys)


def changes(
    sender: Sender,
    level: Level,
    convert: Callable[[bytes], Value],
    position: str,
    match: Word | None,
    on_error: OnError,
) -> Generator[Changes[Value], None, None]:
    shards = len(sender.region.routes.holders)
    cursors = position.split(",") if position else ["0"] * shards
    if len(cursors) != shards:  # it is of another cluster
        cursors = [_FOREIGN_CURSOR] * shards
    readers = _Readers(sender, level, "*" if match is None else match, shards, on_error)
    try:
        readers.start(cursors)
        while True:
            page = readers.take()
            cursors[page.shard] = page.cursor
            keys = list(map(convert, page.keys))
            yield Changes(keys, page.shard, page.restarted, page.cursor.startswith("l"), ",".join(cursors))
    finally:
        readers.stop()
