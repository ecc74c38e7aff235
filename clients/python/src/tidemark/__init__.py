"""The Tidemark client. A Client talks to one region, and a Session carries one user's token from call to call."""

from ._client import Client
from ._commands import Commands, StrongCommands
from ._errors import (
    BadTokenError,
    BehindError,
    ClosedError,
    CrossSlotError,
    InvalidError,
    LevelError,
    LostPlaceError,
    NoAuthError,
    NoPermissionError,
    NoQuorumError,
    OverloadedError,
    ScriptError,
    TidemarkError,
    UnavailableError,
    UnknownError,
    WrongPasswordError,
    WrongTypeError,
)
from ._exchange import PARTIAL_HEADER, TOKEN_HEADER
from ._feed import Changes
from ._middleware import ASGIMiddleware, WSGIMiddleware, session_of, streaming_session_of
from ._ranked import Choice, Ranked
from ._reads import Reads
from ._replies import Batch, Bounded, Entry, Reservation, Scored, Watch
from ._request import Level, Word
from ._session import Partial, Session

__all__ = [
    "PARTIAL_HEADER",
    "TOKEN_HEADER",
    "ASGIMiddleware",
    "BadTokenError",
    "Batch",
    "BehindError",
    "Bounded",
    "Changes",
    "Choice",
    "Client",
    "ClosedError",
    "Commands",
    "CrossSlotError",
    "Entry",
    "InvalidError",
    "Level",
    "LevelError",
    "LostPlaceError",
    "NoAuthError",
    "NoPermissionError",
    "NoQuorumError",
    "OverloadedError",
    "Partial",
    "Ranked",
    "Reads",
    "Reservation",
    "Scored",
    "ScriptError",
    "Session",
    "StrongCommands",
    "TidemarkError",
    "UnavailableError",
    "UnknownError",
    "WSGIMiddleware",
    "Watch",
    "Word",
    "WrongPasswordError",
    "WrongTypeError",
    "session_of",
    "streaming_session_of",
]
