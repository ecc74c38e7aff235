import re


class TidemarkError(Exception):
    """A failed call. Only UnknownError leaves open whether a write took effect: after any other it never will.

    The one exception is ScriptError, which follows whatever its script had written.
    """

    code = "ERR"
    """The first word of the node's error."""
    passing = False
    """Whether the same request might succeed later."""
    token: str | None = None
    """Set if the error tells of a key's state. The session has taken it."""

    def __str__(self) -> str:
        return f"{self.code} {super().__str__()}"


class UnknownError(TidemarkError):
    """A write may have taken effect, or may yet. To settle it, repeat it with session.once(once) within 15 minutes."""

    code = "UNKNOWN"
    passing = True

    def __init__(self, detail: str, once: str = "") -> None:
        super().__init__(detail)
        self.once = once


class NoQuorumError(TidemarkError):
    """The machines or regions needed cannot be reached."""

    code = "NOQUORUM"
    passing = True


class BehindError(TidemarkError):
    """This region lacks something that the session has seen, or cannot show that it is fresh enough."""

    code = "BEHIND"
    passing = True


class OverloadedError(TidemarkError):
    """The call was shed."""

    code = "OVERLOADED"
    passing = True


class UnavailableError(TidemarkError):
    """No node answered."""

    code = "UNAVAILABLE"
    passing = True


class LoggedOutError(UnavailableError):
    """Of a connection that got NOAUTH, which stands if no other can be opened."""


class BadTokenError(TidemarkError):
    """The session holds a token that this cluster did not issue, so all its calls will fail."""

    code = "BADTOKEN"


class LevelError(TidemarkError):
    """The command needs another level."""

    code = "LEVEL"


class NoAuthError(TidemarkError):
    """The cluster wants a password, or has since removed this user."""

    code = "NOAUTH"


class WrongPasswordError(TidemarkError):
    """The cluster knows no such user and password."""

    code = "WRONGPASS"


class NoPermissionError(TidemarkError):
    """The user lacks the right to read or write the key."""

    code = "NOPERM"


class WrongTypeError(TidemarkError):
    """The key holds another type."""

    code = "WRONGTYPE"


class LostPlaceError(TidemarkError):
    """A restore, or a recovery that lost writes, may have put entries behind a stream's cursor.

    Follow the stream again from "0", and pass over the ids that you have had.
    """

    code = "LOSTPLACE"


class CrossSlotError(TidemarkError):
    """A transaction names keys of different slots."""

    code = "CROSSSLOT"


class ScriptError(TidemarkError):
    """A script ran, and ended with this error. The writes that it had made by then stay."""

    code = "SCRIPT"


class InvalidError(TidemarkError):
    """The request is at fault in some other way."""

    code = "ERR"


class HeadersSentError(InvalidError):
    """Of a call whose token could reach no cookie. Unlike a node's ERR, it says nothing of an earlier attempt."""

    def __init__(self, detail: str = "") -> None:
        super().__init__(
            detail
            or "the response's headers have been sent, so no cookie could carry this call; "
            "make it sooner, or use streaming_session_of"
        )


class ClosedError(TidemarkError):
    """The client was closed."""

    code = "CLOSED"


_BY_CODE = {kind.code: kind for kind in TidemarkError.__subclasses__()}
# An error that quotes a caller's words closes the quotation, so those never pass for a token.
_TOKEN_AT_END = re.compile(r"; token=([A-Za-z0-9_,-]+)\Z")


def parse_error(text: str) -> TidemarkError:
    code, _, detail = text.partition(" ")
    ending = _TOKEN_AT_END.search(detail)
    error = _BY_CODE.get(code, TidemarkError)(detail[: ending.start()] if ending else detail)
    error.code = code
    error.token = ending[1] if ending else None
    return error


def says_cut_off(error: TidemarkError) -> bool:
    """The wire has one code for want of the other regions and of this one's machines, so this goes by the text."""
    return isinstance(error, NoQuorumError) and "across regions cannot be reached" in str(error)


def says_stranded(error: TidemarkError) -> bool:
    """Whether a token names writes that only a region out of reach has. No retry can mend that."""
    return isinstance(error, BehindError) and "stranded" in str(error)


def blames_key(error: TidemarkError) -> bool:
    """Whether a node has shed a request for its key's size or deletions, which says nothing of other keys."""
    return isinstance(error, OverloadedError) and ("large key" in str(error) or "this key has too many" in str(error))


def says_other_user_sent(error: TidemarkError) -> bool:
    """Whether another user has sent a refused write under its id. That may have been its own earlier login."""
    return str(error).startswith("ERR another user has already sent this command")


def cut_off_error() -> TidemarkError:
    return NoQuorumError(
        "this region is cut off from the majority, and the call did nothing; retry later, or use a weaker level"
    )


def removed_user_error() -> TidemarkError:
    return NoAuthError("the cluster no longer accepts this user and password")


def closed_error() -> TidemarkError:
    return ClosedError("the client is closed")


def overtaken_by_headers(once: str | None) -> TidemarkError:
    """Of a call that was answered after the response's headers had been sent."""
    if once is None:
        return HeadersSentError()
    return UnknownError(
        "the response's headers were sent during the write, so the user's next request may miss it; "
        "wait for a write before responding",
        once,
    )
