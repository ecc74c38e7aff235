from __future__ import annotations

import math
import time
from typing import TYPE_CHECKING, Any

from ._attempt import Attempt, wait_for_any
from ._connection import Connection
from ._errors import (
    LoggedOutError,
    NoAuthError,
    NoQuorumError,
    OverloadedError,
    TidemarkError,
    UnavailableError,
    UnknownError,
    blames_key,
    closed_error,
    cut_off_error,
    removed_user_error,
    says_cut_off,
    says_stranded,
)
from ._flow import Flow
from ._measures import jittered
from ._node import Dial, Node
from ._request import STRONG_LANE, Request

if TYPE_CHECKING:
    from ._region import Region

_MAX_IN_FLIGHT = 3  # one attempt for each holder
# An attempt gets this many times as long as its call has taken so far. One that expires is wasted.
_TIMEOUT_GROWTH = 8
_MAX_ATTEMPT_TIMEOUT = 60.0  # the longest that a node lets a request wait
# These bound the mean wait before a call tries again, and before it asks the budget again.
_LEAST_PAUSE = 0.004
_MAX_PAUSE = 0.2
_MAX_BUDGET_WAIT = 0.5
_LATE_LIMIT = 10.0  # how long after its call's deadline an attempt may still be sent


class Call:
    """Sees one request through all its attempts, on the caller's thread."""

    _failure: TidemarkError | None = None  # the best explanation so far
    _doubt = False  # a finished attempt may have taken effect
    # The holders that have said that they cannot reach a majority, since any said something else.
    _cut_off: frozenset[Node] = frozenset()
    _refused_at_once = False  # a node's latest error was a refusal for which it did not wait

    def __init__(self, region: Region, flow: Flow, request: Request) -> None:
        self._region = region
        self._flow = flow
        self._request = request
        self._began = time.monotonic()
        self._deadline = min(self._began + region.timeout + request.block, request.deadline)
        allowed = self._deadline - self._began
        if allowed <= 0:
            raise UnavailableError("the call had no time left")
        self._wall_deadline = time.time() + allowed
        # This is kept back from each TIMEOUT so that a refusal arrives in time, and leaves no write in doubt.
        self._margin = min(allowed / 8, 0.25)
        self._in_flight: list[Attempt] = []
        self._tried: list[Node] = []
        self._free = True  # the next attempt adds no load to speak of, and so needs nothing from the budget
        self._wake_at = self._deadline
        self._reply: Any = None
        self._probe = flow.admit(self._began, request.choice_time)

    def run(self) -> Any:
        """Returns the first successful reply."""
        try:
            first = self._choose(self._began)
            assert first
            self._launch(first, self._began)
            while self._reply is None:
                self._step()
            return self._reply
        except TidemarkError as error:
            if self._request.choice_time is not None and error.passing:
                self._flow.note_miss(time.monotonic(), self._request.choice_time)
            raise
        finally:
            self._flow.leave()
            for attempt in self._in_flight:
                attempt.abandon()

    def _step(self) -> None:
        """Waits for something to happen, and acts on it."""
        until = min(self._wake_at, self._deadline, *map(Attempt.due, self._in_flight))
        ready = wait_for_any(self._in_flight, until - time.monotonic())
        if self._region.dialer.closed:
            raise self._verdict(closed_error())
        for attempt in ready:
            if attempt.connection and not attempt.connection.unsent:
                self._receive(attempt, attempt.connection)
            else:
                self._send(attempt)
            if self._reply is not None:
                return
            attempt.moved = time.monotonic()
        # An attempt that keeps moving must put off neither the next one nor the deadline.
        now = time.monotonic()
        if not ready or now >= min(self._wake_at, self._deadline):
            self._on_timer(now)

    def _on_timer(self, now: float) -> None:
        for attempt in self._in_flight:
            if now >= attempt.due():
                self._on_failure(attempt, UnavailableError("the node is silent"))
                return
        if self._may_retry(now):
            self._retry(now)
        elif self._in_flight and now < self._deadline:
            self._wake_at = self._deadline
        else:
            raise self._verdict()

    def _too_late(self) -> bool:
        """Whether the deadline is so long past that this process must have stood still.

        A write's id may have been forgotten meanwhile, and no node can tell how long an attempt has waited here.
        The wall clock counts too, since a suspension stops the other.
        """
        return time.monotonic() - self._deadline > _LATE_LIMIT or time.time() - self._wall_deadline > _LATE_LIMIT

    def _may_retry(self, now: float) -> bool:
        # A partial call is told so only if it came just before the node gave that region up.
        if self._failure and says_stranded(self._failure) and not self._request.partial:
            return False
        may_pass = self._failure is None or self._failure.passing
        return may_pass and self._deadline - now > 2 * self._margin and not self._too_late()

    def _retry(self, now: float) -> None:
        """Sends another attempt if the flow allows one.

        A call that is not allowed one waits, since its trouble may be a failover.
        Only in a cut or an overload that has lasted does it get a refusal.
        """
        refusal = None
        if not self._free and self._flow.is_cut_off(now):
            refusal = cut_off_error()
        else:
            target = self._choose(now)
            if target is None:
                self._wake_at = self._deadline  # the next attempt to end brings the call back
                return
            allowed = self._free or self._flow.pay_for_retry(now)
            if allowed:
                self._region.suspect_routes()
                self._launch(target, now)
                return
            if isinstance(self._failure, OverloadedError) and (
                blames_key(self._failure) or self._flow.is_overloaded(now)
            ):
                refusal = self._failure
        # A write that may have taken effect uses the rest of its time, in which it may still learn its outcome.
        if refusal and not self._in_flight and not self._in_doubt():
            raise refusal
        self._wake_at = now + jittered(min(max((now - self._began) / 2, _LEAST_PAUSE), _MAX_BUDGET_WAIT))

    def _choose(self, now: float) -> Node | None:
        """Picks the holder that this call has tried least, then one that is not being avoided, then the leader."""
        if len(self._in_flight) == _MAX_IN_FLIGHT:
            return None
        candidates = self._region.candidates(self._request)
        if not self._tried and now >= candidates[0].avoided_until:
            return candidates[0]
        busy = [attempt.node for attempt in self._in_flight]
        idle = [node for node in candidates if node not in busy]
        return min(idle, key=lambda node: (self._tried.count(node), now < node.avoided_until), default=None)

    def _launch(self, node: Node, now: float) -> None:
        """Starts an attempt, and sets the time for starting another beside it."""
        request = self._request
        patience = self._flow.patience(now)
        age = now - self._began
        left = self._deadline - now
        wanted = max(self._flow.lane.timeout, patience, _TIMEOUT_GROWTH * age) if request.level else 0.0
        timeout = min(wanted, _MAX_ATTEMPT_TIMEOUT, left - self._margin)
        block = max(request.block - age, 0.001) if request.block else 0.0
        attempt = Attempt(node, now, timeout, block, not self._free)
        self._in_flight.append(attempt)
        if self._tried and request.token_for_retry:
            request.token = request.token_for_retry()
        self._tried.append(node)
        self._free = False
        # A call that is short of time hedges early, unless it has another choice to fall back on.
        latest = left if block or request.choice_time is not None else left / 3
        self._wake_at = now + min(block + patience * len(self._in_flight), latest)
        self._send(attempt)

    def _send(self, attempt: Attempt) -> None:
        """Sends what it can of an attempt, or dials. It is called again once the attempt can go on."""
        dial = attempt.dial
        attempt.dial = None
        try:
            if not attempt.connection:
                attempt.connection = dial.result() if dial else attempt.node.take(self._request.once is not None)
            if connection := attempt.connection:
                if not connection.unsent:
                    connection.unsent = memoryview(self._request.packed(attempt.timeout, attempt.block))
                connection.flush(self._too_late)
            else:
                attempt.dial = Dial(attempt.node)
        except TidemarkError as error:
            self._on_failure(attempt, error)
        except (OSError, RuntimeError) as error:  # this process is out of files or threads
            self._on_failure(attempt, UnavailableError(str(error)))

    def _receive(self, attempt: Attempt, connection: Connection) -> None:
        failure = None
        try:
            if not connection.gather():
                return
            reply = connection.receive()
            if not reply or (self._request.level and not (type(reply) is list and len(reply) == 2 and reply[1])):
                raise UnavailableError("a reply came without a token")
        except TidemarkError as error:
            failure = error
        now = time.monotonic()
        if isinstance(failure, NoAuthError):
            # That lasts even if the user is put back. A new connection finds out whether it has been.
            attempt.connection = None
            connection.close()
            attempt.node.close_unused(math.inf)
            failure = LoggedOutError("the node has logged this connection out")
        elif not isinstance(failure, UnavailableError):
            attempt.connection = None
            attempt.node.give_back(connection, now)
        if failure:
            self._on_failure(attempt, failure)
        else:
            self._reply = reply
            self._on_success(attempt, now)

    def _on_success(self, winner: Attempt, now: float) -> None:
        self._in_flight.remove(winner)
        self._flow.note_success(None if winner.block else now - winner.sent, winner.paid, now)
        for loser in self._in_flight:
            # Slowness is a node's own fault only if another did the same job much faster.
            if now - loser.sent > 2 * (now - winner.sent):
                loser.node.avoid(now)
        # So is a refusal, if the very next node did the job. Calls that went on asking it first would each retry.
        if self._refused_at_once and len(self._tried) == 2 and winner.node is not self._tried[0]:
            self._tried[0].avoid(now)

    def _on_failure(self, failed: Attempt, error: TidemarkError) -> None:
        now = time.monotonic()
        self._in_flight.remove(failed)
        failed.abandon()
        broken = isinstance(error, UnavailableError)
        lost = failed.connection is not None  # the node may have got the request, but its answer will never come
        self._doubt = self._doubt or lost or isinstance(error, UnknownError)
        self._free = ((broken and not lost) or self._probe) and len(self._tried) < _MAX_IN_FLIGHT
        if broken:
            failed.node.avoid(now)
        else:
            self._note_refusal(failed, error, now)
        # What a node said explains more than a broken connection.
        if self._failure is None or (self._failure.passing and not broken):
            self._failure = error

        # A read has no outcome to settle, so it need not wait for its other attempts.
        settled = not self._in_flight or (self._request.once is None and not self._failure.passing)
        if settled and not self._may_retry(now):
            raise self._verdict()
        self._wake_at = now + self._pause()

    def _pause(self) -> float:
        """The wait after a failure: none until each holder has had a turn, then longer each time."""
        if len(self._tried) < _MAX_IN_FLIGHT and not isinstance(self._failure, OverloadedError):
            return 0.0
        return jittered(min(_LEAST_PAUSE * 2 ** min(len(self._tried) - 1, 10), _MAX_PAUSE))

    def _note_refusal(self, failed: Attempt, error: TidemarkError, now: float) -> None:
        """Tells the flow what a node's error shows about the other calls."""
        if blames_key(error) and not self._request.size():
            self._refused_at_once, self._cut_off = False, frozenset()
            return
        holders = len(self._region.candidates(self._request))
        expired = now - failed.sent > failed.timeout / 2
        # A node sheds a write whose log takes over a third of its TIMEOUT. A strong log does that with no overload once
        # its majority needs a machine that lags. So until attempts have most of a call's time, they ask for more.
        shed = isinstance(error, OverloadedError)
        full_time = min(self._deadline - self._began, _MAX_ATTEMPT_TIMEOUT)
        too_brief = shed and self._flow.lane is STRONG_LANE and failed.timeout < 0.75 * full_time
        if expired or too_brief:
            self._flow.note_expiry(failed.timeout, now)
        if shed and not too_brief:
            self._flow.note_overload(failed.node, holders, now)
        self._refused_at_once = not expired and (shed or isinstance(error, NoQuorumError))
        # A node that waited first was hoping for an election. One that is cut off knows at once.
        if expired or not says_cut_off(error):
            self._cut_off = frozenset()
            return
        self._cut_off |= {failed.node}
        # One holder's word is not enough, since it may be that machine alone which is cut off.
        if len(self._cut_off) > holders / 2:
            self._flow.note_cut_off(now)
            self._free = False

    def _in_doubt(self) -> bool:
        unanswered = any(attempt.connection for attempt in self._in_flight)
        return self._request.once is not None and (self._doubt or unanswered)

    def _verdict(self, interruption: TidemarkError | None = None) -> TidemarkError:
        """The error of a call that did not succeed. The interruption is what cut it short, if anything did."""
        once = self._request.once
        cause = interruption or self._failure
        if cause is None or (isinstance(cause, UnknownError) and once is None):
            cause = UnavailableError("no node answered in time")
        elif isinstance(cause, LoggedOutError):
            cause = removed_user_error()
        if once is None or not self._in_doubt():
            return cause
        # A refusal speaks only for its own attempt, so it cannot lift the doubt about another.
        doubt = UnknownError(f"the write may have taken effect; the last failure was {cause}", once)
        doubt.token = cause.token
        return doubt
