import threading

from ._errors import OverloadedError, UnavailableError, cut_off_error
from ._measures import STREAK_GAP, Budget, Latency, RecentCount, Streak, jittered
from ._node import Node
from ._request import Lane

# The mean time between the calls that are let through to find out whether a cut has healed.
_PROBE_GAP = 0.1
# These are admitted even in an overload in which nothing is answered, and find out when it has ended.
_LEAST_OPEN_CALLS = 16
# A choice of ranked reads that has failed this often in a row is passed over for a while.
_MOST_MISSES = 3


class Flow:
    """The calls that fare alike: those of one lane, to one shard, whose tokens are at home in the same regions.

    They share what is learnt of latency, a budget for retries and a breaker. Trouble in one flow takes nothing from
    the rest. journal/go-client-retries.md has the reasons for each rule.
    """

    def __init__(self, lane: Lane) -> None:
        self.lane = lane
        self._lock = threading.Lock()
        self._budget = Budget()
        self._latency = Latency()
        self._cut_off = Streak()  # of calls to which most holders have said that they cannot reach a majority
        self._overload = Streak()  # of attempts that were shed while most holders were shedding
        self._shed_at: dict[Node, float] = {}
        self._answered = RecentCount()
        self._open = 0
        self._next_probe = 0.0
        self._misses = 0
        self._passed_over_until = 0.0

    def patience(self, now: float) -> float:
        """How long an attempt may take before another node is asked. It grows when every node is slow."""
        return max(self.lane.least_hedge, 4 * self._latency.usual(now))

    def admit(self, now: float, choice_time: float | None) -> bool:
        """Raises the error with which a new call must fail at once, if any. Otherwise the call must end with leave.

        Tells whether the call is a probe, which may ask every holder whatever is left of the budget.
        """
        with self._lock:
            if choice_time is not None and self._misses >= _MOST_MISSES:
                if now < self._passed_over_until:
                    raise UnavailableError("this choice has lately failed")
                self._pass_over(now, choice_time)
            if self._overload.lasts(now):
                most_open = max(_LEAST_OPEN_CALLS, self.lane.open_seconds * self._answered.in_last_second(now))
                if self._open >= most_open:
                    raise OverloadedError("the nodes are shedding load, so the call was not sent; retry later")
            probe = self._cut_off.lasts(now)
            if probe:
                if now < self._next_probe:
                    raise cut_off_error()
                self._next_probe = now + jittered(_PROBE_GAP)
            self._open += 1
            return probe

    def leave(self) -> None:
        with self._lock:
            self._open -= 1

    def is_cut_off(self, now: float) -> bool:
        with self._lock:
            return self._cut_off.lasts(now)

    def is_overloaded(self, now: float) -> bool:
        with self._lock:
            return self._overload.lasts(now)

    def pay_for_retry(self, now: float) -> bool:
        with self._lock:
            return self._budget.spend(now)

    def note_success(self, took: float | None, paid: bool, now: float) -> None:
        with self._lock:
            if took is not None:
                # A sample is capped, so that one stall does not put off hedging.
                self._latency.observe(min(took, self.patience(now)), now)
            # In an overload a retry succeeds only in place of some other attempt, which is no reason to send more.
            self._budget.earn(paid and not self._overload.lasts(now))
            self._answered.add(now)
            self._cut_off.end()
            self._misses = 0

    def note_expiry(self, timeout: float, now: float) -> None:
        with self._lock:
            self._latency.observe(timeout, now)

    def note_cut_off(self, now: float) -> None:
        with self._lock:
            self._cut_off.extend(now)

    def note_overload(self, shedder: Node, holders: int, now: float) -> None:
        """Believes no node by itself. One may have stalled or be out of room, and the others then take its calls."""
        with self._lock:
            self._shed_at = {node: at for node, at in self._shed_at.items() if now - at < STREAK_GAP}
            self._shed_at[shedder] = now
            if len(self._shed_at) > holders / 2:
                self._overload.extend(now)

    def note_miss(self, now: float, choice_time: float) -> None:
        """Takes a ranked read that did not get this choice in time."""
        with self._lock:
            self._misses += 1
            self._pass_over(now, choice_time)

    def _pass_over(self, now: float, choice_time: float) -> None:
        self._passed_over_until = now + min(max(4 * choice_time, 1), 5)
