"""The ASGI middleware shares its threads with the application. test/clients runs this."""

import asyncio
import threading
import unittest
from concurrent.futures import ThreadPoolExecutor
from typing import Any
from unittest.mock import AsyncMock, MagicMock, patch

import tidemark

EVENTS = {"type": "http.response.start", "status": 200, "headers": [(b"content-type", b"text/event-stream")]}
EVENT = {"type": "http.response.body", "body": b"data: saved"}


class ASGITest(unittest.IsolatedAsyncioTestCase):
    async def test_a_handler_runs_though_no_thread_is_free_for_the_check(self) -> None:
        loop = asyncio.get_running_loop()
        loop.set_default_executor(ThreadPoolExecutor(1))
        ended = threading.Event()
        busy = loop.run_in_executor(None, ended.wait)
        app = AsyncMock()
        scope = {"type": "http", "headers": [(b"cookie", b"tidemark-token-1=2")]}
        try:
            await asyncio.wait_for(tidemark.ASGIMiddleware(app, MagicMock())(scope, AsyncMock(), AsyncMock()), 60)
        finally:
            ended.set()
            await busy
        app.assert_awaited_once()

    async def test_an_event_stream_carries_what_its_session_saw_before_the_first_event(self) -> None:
        client, server = MagicMock(), AsyncMock()

        async def app(_scope: Any, _receive: Any, send: Any) -> None:
            await send(EVENTS)
            await asyncio.sleep(0)
            tokens.return_value = [("Set-Cookie", "later")]
            await send(EVENT)

        with patch("tidemark._exchange.Exchange.with_tokens", return_value=[]) as tokens:
            await tidemark.ASGIMiddleware(app, client)({"type": "http"}, AsyncMock(), server)
        sent = [call.args[0] for call in server.await_args_list]
        self.assertEqual(sent, [{**EVENTS, "headers": [(b"set-cookie", b"later")]}, EVENT])

    async def test_a_quiet_event_stream_opens_and_its_first_event_does_not_overtake_that(self) -> None:
        opening = asyncio.Event()
        sent = []

        async def server(message: Any) -> None:
            if not opening.is_set():
                opening.set()
                await asyncio.sleep(0.01)
            sent.append(message["type"])

        async def app(_scope: Any, _receive: Any, send: Any) -> None:
            await send(EVENTS)
            await asyncio.wait_for(opening.wait(), 60)
            await send(EVENT)

        with patch("tidemark._exchange.Exchange.with_tokens", return_value=[]):
            await tidemark.ASGIMiddleware(app, MagicMock())({"type": "http"}, AsyncMock(), server)
        self.assertEqual(sent, [EVENTS["type"], EVENT["type"]])


if __name__ == "__main__":
    unittest.main()
