import asyncio
import contextlib
import time
from collections.abc import Awaitable, Callable, Iterable, Iterator, Mapping, MutableMapping
from dataclasses import dataclass
from typing import Any, Generic, TypeVar
from wsgiref.types import StartResponse, WSGIApplication, WSGIEnvironment

from ._client import Client
from ._exchange import Exchange, Headers, Options
from ._session import Session

_SESSION_KEY = "tidemark.session"
_FAILURE = b"Internal Server Error"
_FAILURE_HEADERS = [("Content-Type", "text/plain"), ("Content-Length", str(len(_FAILURE)))]
# A browser waits for the start of an event stream, whose first event may be long in coming.
_MOST_HELD_SECONDS = 1.0

_Message = MutableMapping[str, Any]
_Receive = Callable[[], Awaitable[_Message]]
_Send = Callable[[_Message], Awaitable[None]]
_Application = TypeVar("_Application")


def session_of(request: Mapping[str, Any]) -> Session[str]:
    """The session that the middleware has put in a WSGI environment or an ASGI scope.

    Once the response's body has begun, no cookie could carry a call. So a later one fails with InvalidError,
    and a write that is still under way ends in UnknownError.
    """
    session = request.get(_SESSION_KEY)
    if not isinstance(session, Session):
        raise LookupError("this request has not passed through Tidemark's middleware")
    return session


def streaming_session_of(request: Mapping[str, Any]) -> Session[str]:
    """As session_of, for an application that goes on making calls once its response's body has begun.

    It must send session.token in the body, and have it sent back in the header.
    """
    session = session_of(request)
    tidier = session._sender.past.tidier
    assert tidier, "the middleware gives each of its sessions one"
    tidier.streaming = True
    return session


@dataclass(eq=False)
class _Middleware(Options, Generic[_Application]):
    app: _Application
    client: Client


class WSGIMiddleware(_Middleware[WSGIApplication]):
    """Gives each request a session that has seen the tokens in its cookies and its header.

    If the session has moved on by the time that the response's body begins, the headers carry its new token in both
    ways, and any that the application has put in the header. After BadTokenError they clear the bad tokens, so that
    the user's next request works. If an exception leaves no response to carry those, the middleware sends a plain 500,
    and then lets the exception go on.
    """

    def __call__(self, environ: WSGIEnvironment, start_response: StartResponse) -> Iterable[bytes]:
        cookies, tokens = environ.get("HTTP_COOKIE", ""), environ.get("HTTP_TIDEMARK_TOKEN", "")
        exchange = Exchange(self.client, self, cookies, tokens, environ.get("wsgi.url_scheme") == "https")
        if exchange.needs_check:
            exchange.check()
        environ[_SESSION_KEY] = exchange.session
        response = _WSGIResponse(exchange, start_response)
        try:
            response.body = self.app(environ, response.start)
        except Exception as error:
            return response.fail(error)
        # These make no more calls, and a server treats them specially.
        if type(response.body) in (list, tuple, environ.get("wsgi.file_wrapper")):
            response.begin()
            return response.body
        return response


class _WSGIResponse:
    """Puts off the server's start_response until the body begins."""

    def __init__(self, exchange: Exchange, start_response: StartResponse) -> None:
        self.body: Iterable[bytes] = ()
        self._exchange = exchange
        self._start_response = start_response
        self._started: tuple[str, Headers] | None = None
        self._write: Callable[[bytes], object] | None = None  # the server's, once the body has begun

    def start(self, status: str, headers: Headers, exc_info: Any = None) -> Callable[[bytes], object]:
        if self._write:
            return self._start_response(status, self._exchange.with_tokens(headers), exc_info)
        self._started = status, headers
        return self.write

    def begin(self) -> None:
        if self._started and not self._write:
            status, headers = self._started
            self._started = None
            self._write = self._start_response(status, self._exchange.with_tokens(headers))

    def write(self, piece: bytes) -> None:
        self.begin()
        assert self._write
        self._write(piece)

    def fail(self, error: Exception) -> Iterator[bytes]:
        """The server's own 500 would carry no token."""
        if self._write or not self._exchange.with_tokens([]):
            raise error
        self._start_response("500 Internal Server Error", self._exchange.with_tokens(_FAILURE_HEADERS))

        def body() -> Iterator[bytes]:
            yield _FAILURE
            raise error

        return body()

    def __iter__(self) -> Iterator[bytes]:
        try:
            for piece in self.body:
                self.begin()
                yield piece
            self.begin()
        except Exception as error:
            yield from self.fail(error)

    def close(self) -> None:
        if hasattr(self.body, "close"):
            self.body.close()


class ASGIMiddleware(_Middleware[Callable[[_Message, _Receive, _Send], Awaitable[None]]]):
    """As WSGIMiddleware. A session's calls block, so make them on a worker thread."""

    async def __call__(self, scope: _Message, receive: _Receive, send: _Send) -> None:
        if scope["type"] not in ("http", "websocket"):
            await self.app(scope, receive, send)
            return
        headers = _decoded(scope)
        cookies = ";".join(value for name, value in headers if name == "cookie")
        tokens = ",".join(value for name, value in headers if name == "tidemark-token")
        exchange = Exchange(self.client, self, cookies, tokens, scope.get("scheme") in ("https", "wss"))
        if exchange.needs_check:
            await _off_the_loop(exchange.check, exchange.check_deadline)
        response = _ASGIResponse(exchange, send)
        try:
            await self.app({**scope, _SESSION_KEY: exchange.session}, receive, response.send)
        except Exception:
            # The server's own 500 would carry no token.
            if scope["type"] == "http" and not response.begun and exchange.with_tokens([]):
                response.started = {"type": "http.response.start", "status": 500, "headers": _encoded(_FAILURE_HEADERS)}
                await response.send({"type": "http.response.body", "body": _FAILURE})
            raise
        else:
            await response.begin()
        finally:
            response.close()


class _ASGIResponse:
    """Holds back the start of a response until its body begins."""

    def __init__(self, exchange: Exchange, send: _Send) -> None:
        self.started: _Message | None = None
        self.begun = False
        self._exchange = exchange
        self._send = send
        self._timer: asyncio.TimerHandle | None = None
        self._starting: asyncio.Task[None] | None = None  # by the timer

    async def send(self, message: _Message) -> None:
        starts = message["type"] in ("http.response.start", "websocket.accept", "websocket.http.response.start")
        if self.started or not starts:
            await self.begin()
            await self._send(message)
            return
        message = self.started = {**message, "headers": list(message.get("headers", ()))}
        events = dict(_decoded(message)).get("content-type", "").startswith("text/event-stream")
        if message["type"] == "websocket.accept" or (events and not self._set_timer()):
            await self.begin()

    async def begin(self) -> None:
        if self._timer:
            self._timer.cancel()
        await (self._starting or self._send_start())

    def close(self) -> None:
        for pending in (self._timer, self._starting):
            if pending:
                pending.cancel()

    def _set_timer(self) -> bool:
        try:
            loop = asyncio.get_running_loop()
        except RuntimeError:  # the server runs on another library, such as Trio
            return False

        def start() -> None:
            self._starting = loop.create_task(self._send_start())

        self._timer = loop.call_later(_MOST_HELD_SECONDS, start)
        return True

    async def _send_start(self) -> None:
        if self.started and not self.begun:
            self.begun = True
            await self._send({**self.started, "headers": _encoded(self._exchange.with_tokens(_decoded(self.started)))})


async def _off_the_loop(work: Callable[[], None], deadline: float) -> None:
    """Waits only until the deadline, since the application may be using every thread."""
    try:
        loop = asyncio.get_running_loop()
    except RuntimeError:  # the server runs on another library, such as Trio
        work()
    else:
        with contextlib.suppress(TimeoutError):
            await asyncio.wait_for(loop.run_in_executor(None, work), deadline - time.monotonic())


def _decoded(message: _Message) -> Headers:
    return [(name.decode("latin-1").lower(), value.decode("latin-1")) for name, value in message.get("headers", ())]


def _encoded(headers: Headers) -> list[tuple[bytes, bytes]]:
    return [(name.lower().encode("latin-1"), value.encode("latin-1")) for name, value in headers]
