"""The ASGI middleware shares its threads with the application. test/clients runs this."""

import asyncio
import threading
import unittest
from concurrent.futures import ThreadPoolExecutor
from unittest.mock import AsyncMock, MagicMock

import tidemark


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


if __name__ == "__main__":
    unittest.main()
