import contextlib
import math
import os
import threading
import time
from collections.abc import Hashable
from typing import Any

from ._call import Call
from ._connection import Dialer
from ._doubts import Doubts
from ._errors import TidemarkError, closed_error
from ._flow import Flow
from ._measures import RANDOM
from ._node import Node
from ._overlaps import Overlaps
from ._request import Request
from ._routes import Routes

# Routes are refreshed this often when all is well, and no faster than this when it is not.
_REFRESH_INTERVAL = 2.0
_LEAST_REFRESH_INTERVAL = 0.1
_REFRESH_TIMEOUT = 4.0  # which allows for a node that is silent


class Region:
    """A client's knowledge of its region: its routes, flows and connections."""

    def __init__(self, addresses: list[tuple[str, int]], timeout: float, dialer: Dialer) -> None:
        self.timeout = timeout
        self.dialer = dialer
        self.overlaps = Overlaps()
        self.doubts = Doubts()
        self._addresses = addresses
        self._shards: Any = []  # the latest reply to CLUSTER SHARDS
        self._forking = threading.Lock()
        self._start_afresh()
        try:
            self._refresh(among_seeds=True, timeout=timeout)
        except BaseException:
            self.close()
            raise
        self._start_refreshing()

    def close(self) -> None:
        self._notice_fork()
        self.dialer.close()
        self._suspect.set()
        for node in self._seeds + self.routes.nodes:
            node.close_unused(math.inf)

    def execute(self, request: Request) -> Any:
        self._notice_fork()
        if self.dialer.closed:
            raise closed_error()
        key = request.flow_key()
        flow = self._flows.get(key) or self._flows.setdefault(key, Flow(key[0]))
        return Call(self, flow, request).run()

    def candidates(self, request: Request) -> list[Node]:
        """Lists the nodes that could take a request, best first."""
        routes = self.routes
        if request.shard is not None and request.shard < len(routes.holders):
            return routes.holders[request.shard]
        nodes = self._seeds if request.among_seeds else routes.nodes
        start = RANDOM.randrange(len(nodes))
        return nodes[start:] + nodes[:start]

    def suspect_routes(self) -> None:
        """Asks for an early refresh, as trouble often means that a leader is changing."""
        self._suspect.set()

    def _start_afresh(self) -> None:
        self._seeds = [Node(self.dialer, host, port) for host, port in self._addresses]
        self.routes = Routes(self._shards, self._seeds, self.dialer)
        self._flows: dict[Hashable, Flow] = {}
        self._suspect = threading.Event()
        self._process = os.getpid()

    def _notice_fork(self) -> None:
        """A child that used its parent's connections would read the replies to another process's requests."""
        if self._process == os.getpid():
            return
        with self._forking:
            if self._process != os.getpid():
                self.dialer.forget_sockets()
                self._start_afresh()
                self._start_refreshing()

    def _refresh(self, among_seeds: bool, timeout: float) -> None:
        shards = self.execute(Request([b"CLUSTER", b"SHARDS"], time.monotonic() + timeout, among_seeds=among_seeds))
        self.routes = Routes(shards, self._seeds + self.routes.nodes, self.dialer)
        self._shards = shards

    def _start_refreshing(self) -> None:
        threading.Thread(target=self._keep_routes_fresh, name="tidemark-routes", daemon=True).start()

    def _keep_routes_fresh(self) -> None:
        while not self.dialer.closed:
            self._suspect.wait(_REFRESH_INTERVAL)
            self._suspect.clear()
            for node in self._seeds + self.routes.nodes:
                node.close_unused(time.monotonic())
            # The seeds come second, since one may be a machine that has left, and has old routes.
            # If both fail, the old routes are the best that there is.
            for among_seeds in (False, True):
                with contextlib.suppress(TidemarkError):
                    self._refresh(among_seeds, _REFRESH_TIMEOUT)
                    break
            time.sleep(_LEAST_REFRESH_INTERVAL)
