import re
import secrets
import time
from collections.abc import Set
from dataclasses import dataclass

from ._client import Client
from ._measures import RANDOM
from ._tokens import MAX_MERGED, OVERFLOW, VERSION_2, Tidier, cover_of, well_formed

TOKEN_HEADER = "Tidemark-Token"
"""Carries a session in requests and responses, as Session.token gives it."""
PARTIAL_HEADER = "Tidemark-Partial"
"""Is "1" in a response for which a call under Session.partial has left something out."""

_COOKIE_SECONDS = 7 * 24 * 60 * 60  # so that a token outlasts a browser's restart during a long cut
_MAX_REMOVALS = 8  # which keeps a response's headers well within the 4 KiB that nginx allows by default
_MAX_SET = 8  # how many cookies a response sets before it keeps only enough to cover them
_MALFORMED = "malformed"  # stands in a session for text that cannot be a token; no node accepts it
_PLAIN_VALUE = "1"
# A cookie's value starts with this if its response passed on a service's header. Such a handler may make no call
# that would find a bad token, so a request that brings the cookie has its tokens checked first.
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

    def __post_init__(self) -> None:
        """Raises ValueError if a browser would drop the cookies, which no later call could notice."""
        prefix, domain = self.cookie_prefix, self.domain or ""
        # Browsers drop a cookie with such a name unless it is Secure, and for "Host" also if it has a Domain.
        special = re.match(r"(?i)__(?:Secure|(Host))-", prefix)
        self.secure = self.secure or bool(special)
        usable = re.fullmatch(r"[!-:<>-~]+", prefix) and re.fullmatch(r"(?a)[\w.-]*", domain)
        if not usable or (special and special[1] and domain):
            raise ValueError(f"no browser keeps a cookie with the prefix {prefix!r} and the domain {domain!r}")


class Exchange:
    """Takes the tokens of one HTTP request, and gives those of its response."""

    def __init__(self, client: Client, options: Options, cookies: str, header: str, by_tls: bool) -> None:
        self._options = options
        self._by_tls = by_tls
        prefix = options.cookie_prefix
        parts = [] if options.header_only else [cookie.strip().partition("=") for cookie in cookies.split(";")]
        ours = [(name.removeprefix(prefix), value) for name, _, value in parts if _has_prefix(name, prefix)]
        ours = [(token, value) for token, value in ours if well_formed(token)]
        has_nonce = any(len(value) > len(_PLAIN_VALUE) for _, value in ours)
        self._group = (prefix, cookies) if has_nonce else None  # as in Overlaps
        self._in_cookies = frozenset(token for token, _ in ours)
        self.session = client.session(*self._in_cookies, *_tokens_in(header))
        self._sender = self.session._sender
        self._tidier = self._sender.past.tidier = Tidier()
        self._brought = self._sender.past.tokens
        self._refused: set[str] = set()  # by the check; they stay in the session, so that what depends on them fails
        # Cookies would pile up, and outlast their signing key, if the handler made no call.
        relayed = any(value.startswith(_RELAYED_VALUE) for _, value in ours)
        self.needs_check = relayed or len(self._in_cookies) > _MAX_REMOVALS
        self.check_deadline = time.monotonic() + _CHECK_TIMEOUT

    def check(self) -> None:
        """Comes before the handler, if the request needs it."""
        self._refused = self._sender.renew(self.check_deadline)

    def with_tokens(self, headers: Headers) -> Headers:
        """Adds the session's tokens, and those that a service behind the handler has put in the header."""
        self._tidier.headers_sent = True  # before the tokens are taken; see too_late_for_cookies
        held, issued = self._sender.past.tokens_with_issued()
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
            # If the handler caused it and no call has failed for it, the user's next request must.
            held, replaced = self._in_cookies | issued | ({OVERFLOW} - self._brought), False
        bad = {_MALFORMED, *(self._tidier.bad or refused)}
        good = (held | named) - bad
        in_header = good if len(good) <= MAX_MERGED else good - self._in_cookies
        headers = [header for header in headers if header[0].lower() != TOKEN_HEADER.lower()]
        headers.append((TOKEN_HEADER, ",".join(sorted(_few_of(in_header, issued, MAX_MERGED))) or "-"))
        if self._options.header_only:
            return headers
        # Each token is a cookie of its own, and a response removes only those that its request brought. With one
        # cookie, the slower of two requests would undo what the quicker had seen. A token that was brought is set
        # again if it has replaced others, since another response may have removed it meanwhile.
        own = _few_of(good if replaced else good - (known - named), issued, _MAX_SET)
        value = _RELAYED_VALUE if relayed else _PLAIN_VALUE
        to_set, outdone = self._share(own, value, issued, named - self._brought)
        headers += [self._cookie(token, value + _nonce(), self._options.domain, _COOKIE_SECONDS) for token in to_set]
        return headers + self._removals(good | to_set, bad, outdone)

    def _share(self, own: frozenset[str], value: str, *sources: Set[str]) -> tuple[set[str], list[str]]:
        """Trades tokens with the responses that overlap this one, and gives those to set and those to remove.

        Those of nodes and those of services are kept apart, and any other may be forged, so it is set as it is.
        """
        if self._group is None:
            return set(own), []
        to_set: set[str] = set()
        outdone: list[str] = []
        for source, tokens in enumerate(sources):
            shared, earlier = self._sender.region.overlaps.join((source, value, self._group), own & tokens)
            own -= tokens
            to_set |= shared
            outdone += earlier
        to_set |= own
        return to_set, [token for token in outdone if token not in to_set]

    def _removals(self, good: frozenset[str], bad: set[str], outdone: list[str]) -> Headers:
        """Has bad cookies first, and then those of overlapping responses.

        The rest are picked at random, so that overlapping responses remove different ones.
        """
        domain = self._options.domain or None
        # A bad cookie may be from before the domain was set.
        removals = [(token, scope) for token in self._in_cookies & bad for scope in {domain, None}]
        rest = list(self._in_cookies - good - bad)
        RANDOM.shuffle(rest)
        removals += [(token, domain) for token in outdone + rest]
        return [self._cookie(token, _PLAIN_VALUE, scope, 0) for token, scope in removals[:_MAX_REMOVALS]]

    def _cookie(self, token: str, value: str, domain: str | None, seconds: int) -> tuple[str, str]:
        """It must come with a form that another site posts, as after a payment. A token grants no right.

        Browsers take SameSite=None only with Secure, and a cookie that says nothing is the nearest thing without it.
        """
        cookie = f"{self._options.cookie_prefix}{token}={value}; Path=/; Max-Age={seconds}; HttpOnly"
        if domain:
            cookie += f"; Domain={domain}"
        if self._options.secure or self._by_tls:
            cookie += "; Secure; SameSite=None"
        return "Set-Cookie", cookie


def _nonce() -> str:
    """Ends a cookie's value, so that no two browsers bring the same cookies, even if they have the same tokens."""
    return secrets.token_urlsafe(6)


def _few_of(tokens: frozenset[str], issued: frozenset[str], most: int) -> frozenset[str]:
    """Covers some tokens if there are too many, as when a handler has gathered them from many services.

    Any but the issued ones may be bad, so they never stand in for those. If too many cannot be read, the user's next
    request gets BadTokenError, and does not go on without them.
    """
    if len(tokens) <= most:
        return tokens
    cover, unknown = cover_of(tokens - issued)
    few = (tokens & issued) | cover
    return few | ({OVERFLOW} if unknown and len(few) + len(unknown) > most else unknown)


def _tokens_in(header: str) -> set[str]:
    tokens = {token.strip() for token in header.split(",")} - {"", "-"}
    return {token if well_formed(token) else _MALFORMED for token in tokens}


def _has_prefix(name: str, prefix: str) -> bool:
    """False for the cookie of a middleware whose prefix starts with this one's, or is the start of it."""
    before_token = re.fullmatch("(.+)" + VERSION_2, name)
    return before_token[1] == prefix if before_token else name.startswith(prefix)
