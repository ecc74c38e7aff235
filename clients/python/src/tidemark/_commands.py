from collections.abc import Mapping, Sequence
from datetime import datetime
from itertools import chain
from typing import Any

from ._reads import Reads
from ._replies import Bounded, Reservation, Scored, Value, Watch, decode
from ._request import Word, milliseconds
from ._transactions import atomic, run_script, runs_script, transact


class Commands(Reads[Value]):
    """The reads and writes of a session at one level."""

    def write(self, *words: Word) -> Any:
        """Sends any write whose second word is a key. The reply is None, bytes, an int, or a list of those.

        At the strong level it also takes a script, which raises ScriptError if it fails.
        """
        if self.level == "strong" and runs_script(words):
            return run_script(self._sender, words, bytes)
        return self._sender.write(self.level, words)

    def set(self, key: Word, value: Word) -> None:
        """Writes a value, replacing whatever the key held."""
        self.write("SET", key, value)

    def set_for(self, key: Word, value: Word, seconds: float) -> None:
        """Writes a value that expires."""
        self.write("SET", key, value, "PX", milliseconds(seconds))

    def set_until(self, key: Word, value: Word, deadline: datetime) -> None:
        """Writes a value that expires at a time, by the cluster's clocks."""
        self.write("SET", key, value, "PXAT", milliseconds(deadline.timestamp()))

    def set_keep_ttl(self, key: Word, value: Word) -> None:
        """Writes a value, and leaves the key's deadline as it is."""
        self.write("SET", key, value, "KEEPTTL")

    def delete(self, key: Word) -> bool:
        """Tells whether the key existed."""
        return bool(self.write("DEL", key))

    def delete_keys(self, *keys: Word) -> int:
        """Removes keys, and tells how many existed. After UnknownError only some may be gone."""
        return int(self.write("DEL", *keys))

    def incrby(self, key: Word, change: int) -> int:
        """Adds a change, which may be negative, to a count and gives the result."""
        return int(self.write("INCRBY", key, str(change)))

    def expire(self, key: Word, seconds: float) -> bool:
        """Gives a key of any type a lifetime, and tells whether it exists. One that is not positive deletes it."""
        return bool(self.write("PEXPIRE", key, milliseconds(seconds)))

    def expire_at(self, key: Word, deadline: datetime) -> bool:
        return bool(self.write("PEXPIREAT", key, milliseconds(deadline.timestamp())))

    def persist(self, key: Word) -> bool:
        """Removes a key's deadline, and tells whether it had one."""
        return bool(self.write("PERSIST", key))

    def get_and_expire(self, key: Word, seconds: float) -> Value | None:
        """Reads a value, and gives it a new lifetime."""
        return self._optional(self.write("GETEX", key, "PX", milliseconds(seconds)))

    def hset(self, key: Word, fields: Mapping[str, Word]) -> int:
        """Tells how many of the fields are new."""
        return int(self.write("HSET", key, *chain.from_iterable(fields.items())))

    def hdel(self, key: Word, *fields: Word) -> int:
        return int(self.write("HDEL", key, *fields))

    def hincrby(self, key: Word, field: Word, change: int) -> int:
        return int(self.write("HINCRBY", key, field, str(change)))

    def xadd(self, key: Word, fields: Mapping[str, Word]) -> str:
        """Adds an entry to a stream, and gives its id."""
        return decode(self.write("XADD", key, "*", *chain.from_iterable(fields.items())))

    def xdel(self, key: Word, *ids: str) -> int:
        return int(self.write("XDEL", key, *ids))

    def xtrim_maxlen(self, key: Word, length: int) -> int:
        """Removes all but the newest entries that it finds, and tells how many it removed."""
        return int(self.write("XTRIM", key, "MAXLEN", str(length)))

    def xtrim_minid(self, key: Word, id: str) -> int:
        """Removes the entries that it finds before an id, and tells how many it removed."""
        return int(self.write("XTRIM", key, "MINID", id))

    def sadd(self, key: Word, *members: Word) -> int:
        return int(self.write("SADD", key, *members))

    def srem(self, key: Word, *members: Word) -> int:
        return int(self.write("SREM", key, *members))

    def zadd(self, key: Word, *members: tuple[Word, float]) -> int:
        """Takes pairs of a member and its score, and tells how many are new."""
        return int(self.write("ZADD", key, *chain.from_iterable((str(score), member) for member, score in members)))

    def zincrby(self, key: Word, member: Word, change: float) -> float:
        return float(self.write("ZINCRBY", key, str(change), member))

    def zrem(self, key: Word, *members: Word) -> int:
        return int(self.write("ZREM", key, *members))

    def zremrangebyscore(self, key: Word, min: float | str, max: float | str) -> int:
        return int(self.write("ZREMRANGEBYSCORE", key, str(min), str(max)))


class StrongCommands(Commands[Value]):
    """Adds the conditional writes, which are strong only. Those that give a bool tell whether they wrote."""

    def atomic(self, *steps: Sequence[Word]) -> list[Any]:
        """Runs commands on keys of one slot as a transaction. It is retried as any write is, and takes effect once.

        Each step is a command's words. One that fails as it runs has a TidemarkError for its reply,
        and the others take effect all the same.
        """
        return atomic(self._sender, steps, self._convert)

    def watch(self, key: Word, *others: Word) -> Watch:
        """Begins to watch keys of one slot. Read them afterwards, in this session, at the causal or strong level."""
        reply = self._read("GETWATCH", key, *others)
        return Watch([key, *others], list(map(decode, reply if others else [reply])))

    def atomic_if_unchanged(self, watch: Watch, *steps: Sequence[Word]) -> list[Any] | None:
        """Is atomic, but does nothing and gives None if any key has changed since its watch.

        Begin again from watch then, and under a new id if you use once.
        After UnknownError, repeat this call with the same watch.
        """
        if not watch.keys:
            raise ValueError("the watch must come from watch")
        words: list[Word] = ["ATOMIC"]
        for key, state in zip(watch.keys, watch.states, strict=True):
            words += ("WATCHED", key, state)
        return transact(self._sender, words, steps, self._convert)

    def mset(self, values: Mapping[str, Word]) -> None:
        """Writes values of one slot, all at once."""
        self.write("MSET", *chain.from_iterable(values.items()))

    def mset_if_absent(self, values: Mapping[str, Word]) -> bool:
        """Is mset, but writes nothing if any of the keys exists."""
        return bool(self.write("MSETNX", *chain.from_iterable(values.items())))

    def eval(self, script: Word, keys: Sequence[Word], *arguments: Word) -> Any:
        """Runs a Lua script on some keys as one operation. It is retried as any write is, and runs once.

        If the script fails this raises ScriptError, and its earlier writes stay.
        """
        if isinstance(keys, str | bytes):
            raise TypeError("keys must be a list")
        return run_script(self._sender, ["EVAL", script, str(len(keys)), *keys, *arguments], self._convert)

    def set_if_absent(self, key: Word, value: Word) -> bool:
        return bool(self.write("SET", key, value, "NX"))

    def set_if_absent_for(self, key: Word, value: Word, seconds: float) -> bool:
        """Takes a lock. Count its lifetime from before the call."""
        return bool(self.write("SET", key, value, "NX", "PX", milliseconds(seconds)))

    def set_if_present(self, key: Word, value: Word) -> bool:
        return bool(self.write("SET", key, value, "XX"))

    def compare_and_set(self, key: Word, old: Word, value: Word) -> bool:
        return bool(self.write("SET", key, value, "IFEQ", old))

    def compare_and_set_for(self, key: Word, old: Word, value: Word, seconds: float) -> bool:
        """Extends a lock."""
        return bool(self.write("SET", key, value, "IFEQ", old, "PX", milliseconds(seconds)))

    def compare_and_delete(self, key: Word, old: Word) -> bool:
        return bool(self.write("DELIFEQ", key, old))

    def get_and_set(self, key: Word, value: Word) -> Value | None:
        """Gives the value that it replaced."""
        return self._optional(self.write("SET", key, value, "GET"))

    def get_and_delete(self, key: Word) -> Value | None:
        """Only one caller gets the value."""
        return self._optional(self.write("GETDEL", key))

    def hset_if_absent(self, key: Word, field: Word, value: Word) -> bool:
        return bool(self.write("HSETNX", key, field, value))

    def incr_within(self, key: Word, change: int, lower: int | None = None, upper: int | None = None) -> Bounded:
        """Adds a change to a count unless the result would be below lower or above upper."""
        words = ["INCREX", key, "BYINT", str(change)]
        if lower is not None:
            words += ("LBOUND", str(lower))
        if upper is not None:
            words += ("UBOUND", str(upper))
        count, made = self.write(*words)
        return Bounded(count, made != 0)

    def reserve(self, key: Word, id: Word, n: int, seconds: float) -> Reservation:
        """Takes n from a count, which gets it back unless confirm comes in time. An id takes from it only once."""
        return Reservation(*self.write("RESERVE", key, id, str(n), "PX", milliseconds(seconds)))

    def confirm(self, key: Word, id: Word) -> bool:
        """Keeps what an id has reserved. False if that is nothing, as after its time. Safe to repeat for a day."""
        return bool(self.write("CONFIRM", key, id))

    def release(self, key: Word, id: Word) -> bool:
        """Gives back what an id has reserved and not confirmed, and tells whether there was any."""
        return bool(self.write("RELEASE", key, id))

    def reserved(self, key: Word) -> int:
        """Tells how much of a count has been reserved, and neither confirmed nor released."""
        return int(self._read("RESERVED", key))

    def zpopmin(self, key: Word, count: int = 1) -> list[Scored[Value]]:
        """Removes and returns up to count members, lowest score first. No two calls get the same one."""
        return self._scored(self.write("ZPOPMIN", key, str(count)))

    def zpopmax(self, key: Word, count: int = 1) -> list[Scored[Value]]:
        """As zpopmin, from the other end."""
        return self._scored(self.write("ZPOPMAX", key, str(count)))
