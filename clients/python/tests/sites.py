"""The sites of the middleware's conformance cases. test/clients/middleware_test.go describes their steps."""

import asyncio
import io
import threading
from collections.abc import Callable, Iterator, Mapping, MutableMapping
from concurrent.futures import ThreadPoolExecutor
from typing import Any
from wsgiref.simple_server import WSGIRequestHandler, make_server
from wsgiref.types import StartResponse, WSGIApplication, WSGIEnvironment

import tidemark


def take(step: str, session: tidemark.Session[str], headers: list[tuple[str, str]]) -> None:
    match step:
        case "get":
            session.causal.get("key")
        case "set":
            session.causal.set("key", "10")
        case "partial":
            session.partial(lambda at: at.causal.set("key", "10"))
        case "three":
            with ThreadPoolExecutor(3) as threads:
                list(threads.map(lambda bits: session.causal.set("together", bits), ["100", "200", "400"]))
        case "start":
            headers.append(("Started", "true"))
        case _:
            headers.append((tidemark.TOKEN_HEADER, step))


LATE_PATHS = {"/late": tidemark.session_of, "/streaming": tidemark.streaming_session_of}


def late_body(path: str, request: Mapping[str, Any]) -> Iterator[bytes]:
    """test/clients/late_calls_test.go describes it."""

    def outcome_of(call: Callable[..., object], *words: str) -> bytes:
        try:
            call(*words)
        except tidemark.TidemarkError as error:
            return f" {error.code}".encode()
        return b" OK"

    causal = LATE_PATHS[path](request).causal
    with ThreadPoolExecutor(1) as thread:
        held = thread.submit(outcome_of, causal.set, "held", "1")
        causal.get("arrived")
        yield b"begun"
        yield held.result()
    yield outcome_of(causal.set, "key", "1")
    yield outcome_of(causal.get, "key")


def wsgi_site(environ: WSGIEnvironment, start_response: StartResponse) -> list[bytes]:
    if environ["PATH_INFO"] in LATE_PATHS:
        write = start_response("200 OK", [])
        for piece in late_body(environ["PATH_INFO"], environ):
            write(piece)
        return []
    steps = environ["PATH_INFO"][1:].split("/")
    headers = [("Set-Cookie", "own=1")]
    for step in steps:
        take(step, tidemark.session_of(environ), headers)
        if step == "start":
            start_response("201 Created", headers)
    if "start" not in steps:
        start_response("200 OK", headers)
    return []


def wsgi_generator(environ: WSGIEnvironment, start_response: StartResponse) -> Iterator[bytes]:
    if environ["PATH_INFO"] in LATE_PATHS:
        start_response("200 OK", [])
        yield from late_body(environ["PATH_INFO"], environ)
        return
    yield from wsgi_site(environ, start_response)
    yield b"body"


async def asgi_site(scope: MutableMapping[str, Any], _: Any, send: Any) -> None:
    steps = scope["path"][1:].split("/")
    headers = [("Set-Cookie", "own=1")]

    async def start(status: int) -> None:
        encoded = [(name.lower().encode(), value.encode()) for name, value in headers]
        await send({"type": "http.response.start", "status": status, "headers": encoded})

    if scope["path"] in LATE_PATHS:
        await start(200)
        for piece in late_body(scope["path"], scope):
            await send({"type": "http.response.body", "body": piece, "more_body": True})
        await send({"type": "http.response.body"})
        return
    for step in steps:
        await asyncio.to_thread(take, step, tidemark.session_of(scope), headers)
        if step == "start":
            await start(201)
    if "start" not in steps:
        await start(200)
    await send({"type": "http.response.body"})


def as_wsgi(app: tidemark.ASGIMiddleware) -> WSGIApplication:
    """The standard library has no server for ASGI."""

    def run(environ: WSGIEnvironment, start_response: StartResponse) -> list[bytes]:
        names = [name for name in environ if name.startswith("HTTP_")]
        headers = [(name[5:].lower().replace("_", "-").encode(), environ[name].encode()) for name in names]
        write: Any = None

        async def receive() -> dict[str, Any]:
            return {"type": "http.request"}

        async def send(message: MutableMapping[str, Any]) -> None:
            nonlocal write
            if message["type"] == "http.response.start":
                decoded = [(name.decode(), value.decode()) for name, value in message["headers"]]
                write = start_response(f"{message['status']} Status", decoded)
            else:
                write(message.get("body", b""))

        asyncio.run(app({"type": "http", "path": environ["PATH_INFO"], "headers": headers}, receive, send))
        return []

    return run


class QuietHandler(WSGIRequestHandler):
    def log_message(self, format: str, *args: Any) -> None:
        pass

    def get_stderr(self) -> io.StringIO:
        """The sites catch no error."""
        return io.StringIO()


def serve(client: tidemark.Client, options: dict[str, Any]) -> int:
    names = {"headerOnly": "header_only", "cookiePrefix": "cookie_prefix"}
    settings = {names.get(name, name): value for name, value in options.items() if name != "interface"}
    apps: dict[str, WSGIApplication] = {
        "wsgi": tidemark.WSGIMiddleware(wsgi_site, client, **settings),
        "wsgi-generator": tidemark.WSGIMiddleware(wsgi_generator, client, **settings),
        "asgi": as_wsgi(tidemark.ASGIMiddleware(asgi_site, client, **settings)),
    }
    server = make_server("127.0.0.1", 0, apps[options["interface"]], handler_class=QuietHandler)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    return server.server_port
