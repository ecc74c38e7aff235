from collections.abc import Awaitable, Callable, Iterable, Mapping, MutableMapping
from dataclasses import KW_ONLY, dataclass
from typing import Any, Generic, TypeVar
from wsgiref.types import StartResponse, WSGIApplication, WSGIEnvironment

from ._client import Client
from ._session import Session
from ._tokens import well_formed

TOKEN_HEADER = "Tidemark-Token"
"""Carries a session in requests and responses, as Session.token gives it."""

_SESSION_KEY = "tidemark.session"
_COOKIE_SECONDS = 7 * 24 * 60 * 60  # so that a token outlasts a browser's restart during a long cut

_Message = MutableMapping[str, Any]
_Receive = Callable[[], Awaitable[_Message]]
_Send = Callable[[_Message], Awaitable[None]]
_Application = TypeVar("_Application")


def session_of(request: Mapping[str, Any]) -> Session[str]:
    """The session that the middleware has put in a WSGI environment or an ASGI scope."""
    session = request.get(_SESSION_KEY)
    if not isinstance(session, Session):
        raise LookupError("this request has not passed through Tidemark's middleware")
    return session


@dataclass(eq=False)
class _Middleware(Generic[_Application]):
    app: _Application
    client: Client
    _: KW_ONLY
    header_only: bool = False
    """Neither reads nor sets cookies."""
    cookie_prefix: str = "tidemark-token-"
    """Starts each cookie's name. Give each cluster its own."""
    domain: str | None = None
    """Shares the cookies with subdomains, as is needed if each region has a host name of its own."""
    secure: bool = False
    """Keeps the cookies to HTTPS behind a proxy that ends TLS. A request that came by TLS needs no setting."""


class WSGIMiddleware(_Middleware[WSGIApplication]):
    """Gives each request a session that has seen the tokens in its cookies and its header.

    If the session has moved on by the time that the response is started, its headers carry the new token in both
    ways. After BadTokenError they clear the tokens, so that the user's next request works.
    """

    def __call__(self, environ: WSGIEnvironment, start_response: StartResponse) -> Iterable[bytes]:
        by_tls = environ.get("wsgi.url_scheme") == "https"
        exchange = _Exchange(self, environ.get("HTTP_COOKIE", ""), environ.get("HTTP_TIDEMARK_TOKEN", ""), by_tls)
        environ[_SESSION_KEY] = exchange.session

        def start(status: str, headers: list[tuple[str, str]], exc_info: Any = None) -> Callable[[bytes], object]:
            return start_response(status, headers + exchange.response_headers(), exc_info)

        return self.app(environ, start)


class ASGIMiddleware(_Middleware[Callable[[_Message, _Receive, _Send], Awaitable[None]]]):
    """As WSGIMiddleware. It does no I/O itself, but a session's calls block, so make them on a worker thread."""

    async def __call__(self, scope: _Message, receive: _Receive, send: _Send) -> None:
        if scope["type"] not in ("http", "websocket"):
            await self.app(scope, receive, send)
            return
        cookies = b";".join(value for name, value in scope["headers"] if name.lower() == b"cookie")
        tokens = b",".join(value for name, value in scope["headers"] if name.lower() == b"tidemark-token")
        by_tls = scope.get("scheme") in ("https", "wss")
        exchange = _Exchange(self, cookies.decode("latin-1"), tokens.decode("latin-1"), by_tls)

        async def send_with_tokens(message: _Message) -> None:
            if message["type"] in ("http.response.start", "websocket.accept"):
                added = [(name.lower().encode(), value.encode()) for name, value in exchange.response_headers()]
                message = {**message, "headers": [*message.get("headers", ()), *added]}
            await send(message)

        await self.app({**scope, _SESSION_KEY: exchange.session}, receive, send_with_tokens)


class _Exchange:
    """The session of one request."""

    def __init__(self, options: _Middleware[Any], cookies: str, header: str, by_tls: bool) -> None:
        self._options = options
        self._by_tls = by_tls
        prefix = options.cookie_prefix
        names = [] if options.header_only else [cookie.strip().partition("=")[0] for cookie in cookies.split(";")]
        tokens = [name.removeprefix(prefix) for name in names if name.startswith(prefix)]
        self._in_cookies = list(filter(well_formed, tokens))
        self.session = options.client.session(*self._in_cookies, header.replace(" ", ""))
        self._brought = self.session.token

    def response_headers(self) -> list[tuple[str, str]]:
        joined = self.session.token
        if joined == self._brought and not self.session.rejected:
            return []
        held = [] if self.session.rejected else list(filter(well_formed, joined.split(",")))
        headers = [(TOKEN_HEADER, ",".join(held) or "-")]
        if self._options.header_only:
            return headers
        # Each token is a cookie of its own, and a response removes only those that its request brought. With one
        # cookie, the slower of two requests would undo what the quicker had seen. A token that was brought is set
        # again, since another response may have removed it meanwhile.
        headers += [self._cookie(token, _COOKIE_SECONDS) for token in held]
        headers += [self._cookie(token, 0) for token in self._in_cookies if token not in held]
        return headers

    def _cookie(self, token: str, seconds: int) -> tuple[str, str]:
        cookie = f"{self._options.cookie_prefix}{token}=1; Path=/; Max-Age={seconds}; HttpOnly; SameSite=Lax"
        if self._options.domain:
            cookie += f"; Domain={self._options.domain}"
        if self._options.secure or self._by_tls:
            cookie += "; Secure"
        return "Set-Cookie", cookie
