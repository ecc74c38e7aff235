import math
import time
from collections.abc import Callable, Sequence
from dataclasses import KW_ONLY, dataclass, replace
from typing import Generic, NamedTuple, TypeVar

from ._errors import InvalidError, TidemarkError, UnknownError
from ._reads import Reads
from ._replies import Value
from ._request import Level
from ._sender import Sender

Result = TypeVar("Result")


@dataclass(frozen=True)
class Choice:
    """One guarantee that a ranked read would accept. Its times are in seconds."""

    level: Level
    _: KW_ONLY
    fresh: float | None = None
    """Bounds the staleness of a causal or eventual read, as Session.fresh does."""
    within: float = math.inf
    """By when it must be answered, counted from the start of the whole read. The client's timeout applies too."""

    def __post_init__(self) -> None:
        possible = self.level in ("causal", "eventual") or (self.level == "strong" and self.fresh is None)
        if not (possible and self.within > 0 and (self.fresh or 0) >= 0):
            raise InvalidError("a choice needs a level and some time, and if strong, no freshness")


class Ranked(NamedTuple, Generic[Result]):
    """The rank is the index of the choice that was met."""

    value: Result
    rank: int


def _times_of(choices: Sequence[Choice], most: float) -> list[float]:
    """No choice has over three quarters of the next one's time, so that the next still has a chance."""
    times: list[float] = []
    for choice in reversed(choices):
        times.insert(0, min(choice.within, most))
        most = 0.75 * times[0]
    return times


def ranked(
    sender: Sender, convert: Callable[[bytes], Value], choices: Sequence[Choice], read: Callable[[Reads[Value]], Result]
) -> Ranked[Result]:
    began = time.monotonic()
    times = _times_of(choices, min(sender.region.timeout, sender.timeout))
    failure: TidemarkError = InvalidError("a ranked read needs at least one choice")
    for rank, choice in enumerate(choices):
        fresh_ms = sender.fresh_ms if choice.fresh is None else math.floor(choice.fresh * 1000)
        limited = replace(
            sender,
            read_only=True,
            deadline=began + times[rank],
            choice_time=times[rank] if rank < len(choices) - 1 else None,
            fresh_ms=None if choice.level == "strong" else fresh_ms,
        )
        try:
            return Ranked(read(Reads(limited, choice.level, convert)), rank)
        except TidemarkError as error:
            if not error.passing or isinstance(error, UnknownError):
                raise
            failure = error
    raise failure
