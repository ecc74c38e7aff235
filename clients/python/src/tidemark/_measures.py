"""What a flow keeps count of. All times are in seconds, by time.monotonic."""

import math
import random

_BUDGET_SIZE = 100
# These are allowed whatever happens, so that waiting calls find out when an outage has ended.
_RETRIES_PER_SECOND = 10
# This bounds the retries that fail, as a share of the calls that succeed.
_FIRST_ATTEMPT_EARNS = 0.2
# This is more than a retry costs, so once retries work their number doubles with each round trip.
_RETRY_EARNS = 2

_LEAST_STREAK = 1.0
STREAK_GAP = 1.0

# With few calls, a slow spell would otherwise put off hedging long after it had ended.
_LATENCY_MEMORY = 15.0

# It has no seed for the program to set, or for forked workers to share.
RANDOM = random.SystemRandom()


def jittered(delay: float) -> float:
    """From half to one and a half times a delay, so that calls and clients do not return together."""
    return delay * RANDOM.uniform(0.5, 1.5)


class Budget:
    """A token bucket for the attempts that follow a call's first. Success fills it."""

    def __init__(self) -> None:
        self._spent = 0.0
        self._refilled_at = 0.0

    def spend(self, now: float) -> bool:
        """Takes the price of one attempt, and tells whether there was enough."""
        if now > self._refilled_at:
            self._spent = max(self._spent - _RETRIES_PER_SECOND * (now - self._refilled_at), 0)
            self._refilled_at = now
        if self._spent + 1 > _BUDGET_SIZE:
            return False
        self._spent += 1
        return True

    def earn(self, retries_work: bool) -> None:
        if self._spent:
            self._spent = max(self._spent - (_RETRY_EARNS if retries_work else _FIRST_ATTEMPT_EARNS), 0)


class Streak:
    """A run of refusals. It is believed once it is longer than a failover, and ends when they stop coming."""

    def __init__(self) -> None:
        self._first = -math.inf
        self._latest = -math.inf

    def extend(self, now: float) -> None:
        if now - self._latest >= STREAK_GAP:
            self._first = now
        self._latest = now

    def end(self) -> None:
        self._latest = -math.inf

    def lasts(self, now: float) -> bool:
        return now - self._latest < STREAK_GAP and self._latest - self._first >= _LEAST_STREAK


class Latency:
    """A moving average."""

    def __init__(self) -> None:
        self._mean = 0.0
        self._observed_at = 0.0

    def usual(self, now: float) -> float:
        return 0.0 if now - self._observed_at > _LATENCY_MEMORY else self._mean

    def observe(self, took: float, now: float) -> None:
        usual = self.usual(now)
        self._mean = usual + (took - usual) / 8
        self._observed_at = now


class RecentCount:
    """Counts events by the second."""

    def __init__(self) -> None:
        self._second = 0
        self._current = 0
        self._previous = 0

    def add(self, now: float) -> None:
        self._advance(now)
        self._current += 1

    def in_last_second(self, now: float) -> int:
        """The greater of the last whole second's count and this one's so far."""
        self._advance(now)
        return max(self._current, self._previous)

    def _advance(self, now: float) -> None:
        if now >= self._second + 1:
            self._previous = self._current if now < self._second + 2 else 0
            self._current = 0
            self._second = int(now)
