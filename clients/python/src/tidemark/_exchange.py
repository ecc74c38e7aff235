import re
import time
from dataclasses import dataclass

from ._client import Client
from ._measures import RANDOM
from ._tokens import MAX_MERGED, OVERFLOW, Tidier, well_formed

TOKEN_HEADER = "Tidemark-Token"
"""Carries a session in requests and responses, as Session.token gives it."""
PARTIAL_HEADER = "Tidemark-Partial"
"""Is "1" in a response for which a call under Session.partial has left something out."""

_COOKIE_SECONDS = 7 * 24 * 60 * 60  # so that a token outlasts a browser's restart during a long cut
_MAX_REMOVALS = 8  # which keeps a response's headers well within the 4 KiB that nginx allows by default
_MALFORMED = "malformed"  # stands in a session for text that cannot be a token; no node accepts it
_PLAIN_VALUE = "1"
# A cookie has this value if its response passed on a service's header. Such a handler may make no call that would
# find a bad token, so a request that brings the cookie has its tokens checked first.
_RELAYED_VALUE = "2"
_CHECK_TIMEOUT = 1.0  # the most that the check delays a handler, which may need no node

Headers = list[tuple[str, str]]


@dataclass(eq=False, kw_only=True)
class Options:
    header_only: bool = False
    """Neither reads nor sets cookies."""
    cookie_prefix: str = "tidemark-token-"
    """Starts each cookie's name. Give each cluster its own."""
    domain: str | None = None
    """Shares the cookies with subdomains, as is needed if each region has a host name of its own."""
    secure: bool = False
    """Keeps the cookies to HTTPS behind a proxy that ends TLS. A request that came by TLS needs no setting."""


class Exchange:
    """Takes the tokens of one HTTP request, and gives those of its response."""

    def __init__(self, client: Client, options: Options, cookies: str, header: str, by_tls: bool) -> None:
        self._options = options
        self._by_tls = by_tls
        prefix = options.cookie_prefix
        parts = [] if options.header_only else [cookie.strip().partition("=") for cookie in cookies.split(";")]
        ours = [(name.removeprefix(prefix), value) for name, _, value in parts if _has_prefix(name, prefix)]
        ours = [(token, value) for token, value in ours if well_formed(token)]
        self._in_cookies = frozenset(token for token, _ in ours)
        self.session = client.session(*self._in_cookies, *_tokens_in(header))
        self._sender = self.session._sender
        self._tidier = self._sender.past.tidier = Tidier()
        self._brought = self._sender.past.tokens
        self._refused: set[str] = set()  # by the check; they stay in the session, so that what depends on them fails
        # Cookies would pile up, and outlast their signing key, if the handler made no call.
        self.needs_check = len(self._in_cookies) > _MAX_REMOVALS or any(value == _RELAYED_VALUE for _, value in ours)
        self.check_deadline = time.monotonic() + _CHECK_TIMEOUT

    def check(self) -> None:
        """Comes before the handler, if the request needs it."""
        self._refused = self._sender.renew(self.check_deadline)

    def with_tokens(self, headers: Headers) -> Headers:
        """Adds the session's tokens, and those that a service behind the handler has put in the header."""
        self._tidier.headers_sent = True  # before the tokens are taken; see too_late_for_cookies
        held = self._sender.past.tokens
        if self._tidier.left_out:
            headers = [*headers, (PARTIAL_HEADER, "1")]
        relayed = ",".join(value for name, value in headers if name.lower() == TOKEN_HEADER.lower())
        named = _tokens_in(relayed)
        refused = self._refused if relayed else set()
        # The service may have rejected every token, or been sent none. Setting them again has the next request
        # find out.
        if relayed and not named and not self.needs_check and held == self._brought:
            named = set(self._in_cookies)
        # What a call has read may be covered only by a token from the header, which a browser's next page will not
        # bring.
        known = self._in_cookies if self._tidier.answered else self._brought | self._in_cookies
        unchanged = held == self._brought and not named and not self.session.rejected and not refused
        if unchanged and held <= known:
            return headers
        replaced = not self._brought <= held
        if OVERFLOW in held:
            held, replaced = self._in_cookies, False
        bad = {_MALFORMED, *(self._tidier.bad or refused)}
        good = (held | named) - bad
        in_header = good if len(good) <= MAX_MERGED else good - self._in_cookies
        headers = [header for header in headers if header[0].lower() != TOKEN_HEADER.lower()]
        headers.append((TOKEN_HEADER, ",".join(sorted(in_header)) or "-"))
        if self._options.header_only:
            return headers
        # Each token is a cookie of its own, and a response removes only those that its request brought. With one
        # cookie, the slower of two requests would undo what the quicker had seen. A token that was brought is set
        # again if it has replaced others, since another response may have removed it meanwhile.
        to_set = good if replaced else good - (known - named)
        value = _RELAYED_VALUE if relayed else _PLAIN_VALUE
        headers += [self._cookie(token, value, self._options.domain, _COOKIE_SECONDS) for token in to_set]
        return headers + self._removals(good, bad)

    def _removals(self, good: frozenset[str], bad: set[str]) -> Headers:
        """Has bad cookies first. The rest are picked at random, so that overlapping responses remove different ones."""
        domain = self._options.domain or None
        # A bad cookie may be from before the domain was set.
        removals = [(token, scope) for token in self._in_cookies & bad for scope in {domain, None}]
        rest = list(self._in_cookies - good - bad)
        RANDOM.shuffle(rest)
        removals += [(token, domain) for token in rest]
        return [self._cookie(token, _PLAIN_VALUE, scope, 0) for token, scope in removals[:_MAX_REMOVALS]]

    def _cookie(self, token: str, value: str, domain: str | None, seconds: int) -> tuple[str, str]:
        cookie = f"{self._options.cookie_prefix}{token}={value}; Path=/; Max-Age={seconds}; HttpOnly; SameSite=Lax"
        if domain:
            cookie += f"; Domain={domain}"
        if self._options.secure or self._by_tls:
            cookie += "; Secure"
        return "Set-Cookie", cookie


def _tokens_in(header: str) -> set[str]:
    tokens = {token.strip() for token in header.split(",")} - {"", "-"}
    return {token if well_formed(token) else _MALFORMED for token in tokens}


def _has_prefix(name: str, prefix: str) -> bool:
    """False for the cookie of a middleware whose prefix starts with this one's, or is the start of it."""
    before_token = re.fullmatch(r"(.+)Ag.{50}", name)  # of version 2
    return before_token[1] == prefix if before_token else name.startswith(prefix)
