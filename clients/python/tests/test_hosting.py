"""What the shared cases cannot arrange: forks, a suspension and ASGI. test/clients runs this against its cluster."""

import asyncio
import itertools
import multiprocessing
import os
import re
import ssl
import unittest
import uuid
from collections.abc import MutableMapping
from typing import Any
from unittest import mock

import tidemark


class HostingTest(unittest.TestCase):
    def setUp(self) -> None:
        tls = ssl.create_default_context(cafile=os.environ["CLUSTER_CA"])
        client = tidemark.Client(
            [os.environ["CLUSTER_ADDRESS"]], timeout=60, tls=tls, password=os.environ["CLUSTER_PASSWORD"]
        )
        self.client = self.enterContext(client)
        self.key = uuid.uuid4().hex

    def count_and_check(self) -> None:
        causal = self.client.session().causal
        own = f"{{{self.key}}}{uuid.uuid4()}"
        for count in range(1, 21):
            causal.incrby(self.key, 1)
            self.assertEqual(causal.incrby(own, os.getpid()), count * os.getpid())

    def test_forked_workers_share_neither_connections_nor_ids(self) -> None:
        self.count_and_check()
        workers = [multiprocessing.get_context("fork").Process(target=self.count_and_check) for _ in range(3)]
        for worker in workers:
            worker.start()
        self.count_and_check()
        for worker in workers:
            worker.join()
            self.assertEqual(worker.exitcode, 0)
        self.assertEqual(self.client.session().causal.incrby(self.key, 1), 101)

    def test_nothing_is_sent_after_a_suspension(self) -> None:
        causal = self.client.session().causal
        hours_apart = itertools.count(step=3600)
        with mock.patch("time.time", side_effect=hours_apart), self.assertRaises(tidemark.TidemarkError):
            causal.incrby(self.key, 100)
        self.assertEqual(causal.incrby(self.key, 1), 1)

    def test_asgi_carries_the_token(self) -> None:
        earlier = self.client.session()
        earlier.causal.set(self.key, "first")
        sent: list[MutableMapping[str, Any]] = []
        tokens = []

        async def record(message: MutableMapping[str, Any]) -> None:
            sent.append(message)

        async def receive() -> dict[str, Any]:
            return {"type": "http.request"}

        async def app(scope: MutableMapping[str, Any], _: Any, send: Any) -> None:
            session = tidemark.session_of(scope)
            tokens.append(session.token)
            await asyncio.to_thread(session.causal.set, self.key, "second")
            tokens.append(session.token)
            await send({"type": "http.response.start", "status": 200, "headers": [(b"own", b"1")]})

        headers = [(b"cookie", b"other=1"), (b"cookie", f"tidemark-token-{earlier.token}=1".encode())]
        scope = {"type": "http", "scheme": "https", "headers": headers}
        asyncio.run(tidemark.ASGIMiddleware(app, self.client)(scope, receive, record))

        self.assertEqual(tokens[0], earlier.token)
        cookie = "tidemark-token-{}=1; Path=/; Max-Age={}; HttpOnly; Secure; SameSite=None"
        expected = [
            ("own", "1"),
            ("tidemark-token", tokens[1]),
            ("set-cookie", cookie.format(tokens[1], 604800)),
            ("set-cookie", cookie.format(tokens[0], 0)),
        ]
        got = [(name.decode(), value.decode()) for name, value in sent[0]["headers"]]
        self.assertEqual([(name, re.sub(r"=1[\w-]{8};", "=1;", value)) for name, value in got], expected)


if __name__ == "__main__":
    unittest.main()
