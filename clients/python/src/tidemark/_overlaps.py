import time
from collections.abc import Hashable, Iterable

from ._tokens import cover_of

_FREE_OVERLAPS = 4  # how many tokens the responses of one group set before they begin to replace each other's
# A cookie is removed by so many of the next responses that move on, since responses may arrive out of order.
_MAX_OUTDONE = 6
# All groups are forgotten at either of these, which costs a few cookies. The time keeps a group from handing out
# a token long after its signing key has been retired.
_MAX_GROUPS = 1 << 14
_FORGOTTEN_SECONDS = 30.0


class Overlaps:
    """Keeps the responses to requests that overlap from leaving a cookie each.

    Such requests bring the same cookies, and so form a group. A response sets tokens that cover its group's, and
    removes the earlier ones. It removes only what it covers, so no order of arrival loses a token. A group must be one
    browser's, since a stranger's token could have her refused in a cut.

    It has no lock, which a fork could leave held. Threads that race can only leave a cookie that might have gone.
    """

    def __init__(self) -> None:
        self._since = time.monotonic()
        self._groups: dict[int, list[str]] = {}  # the tokens that each has set, oldest first

    def join(self, group: Hashable, tokens: Iterable[str]) -> tuple[set[str], list[str]]:
        """Takes the tokens that a response is about to set, which must have come from a node.

        It gives those to set in their place, and those to remove.
        """
        own, unknown = cover_of(tokens)
        if not own:
            return unknown, []
        if len(self._groups) >= _MAX_GROUPS or time.monotonic() - self._since > _FORGOTTEN_SECONDS:
            self._groups, self._since = {}, time.monotonic()
        key = hash(group)
        earlier = self._groups.get(key, [])
        every = [*(token for token in earlier if token not in own), *own]
        if len(every) <= _FREE_OVERLAPS:
            self._groups[key] = every
            return own | unknown, []
        cover, _ = cover_of(every)
        outdone = [token for token in earlier if token not in cover][-_MAX_OUTDONE:]
        self._groups[key] = [*outdone, *cover]
        return cover | unknown, outdone
