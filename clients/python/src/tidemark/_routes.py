import bisect
from typing import Any

from redis.crc import key_slot

from ._connection import Dialer
from ._errors import InvalidError
from ._node import Node
from ._replies import pairs


class Routes:
    """Which nodes hold each shard. Stale routes cost time but never correctness, since any node takes any key."""

    def __init__(self, shards: Any, known: list[Node], dialer: Dialer) -> None:
        """Reads a reply to CLUSTER SHARDS, and keeps what is known of each node."""
        self.holders: list[list[Node]] = []  # each shard's, with its leader first
        self._last_slots: list[int] = []
        by_address = {node.address: node for node in known}
        try:
            for entry in shards:
                shard = dict(pairs(entry))
                named = [dict(pairs(holder)) for holder in shard[b"nodes"]]
                nodes = [Node(dialer, holder[b"endpoint"].decode(), holder[b"port"]) for holder in named]
                self.holders.append([by_address.setdefault(node.address, node) for node in nodes])
                self._last_slots.append(shard[b"slots"][1])
        except (LookupError, TypeError, ValueError) as error:
            raise InvalidError("the node's reply to CLUSTER SHARDS is malformed") from error
        if not all(self.holders):
            raise InvalidError("the node's reply to CLUSTER SHARDS has a shard with no node")
        self.nodes = list({node for holders in self.holders for node in holders})

    def shard_of(self, key: bytes) -> int:
        return bisect.bisect_left(self._last_slots, key_slot(key), 0, len(self._last_slots) - 1)
