"""Pipelines two writes to a key while another thread refreshes the routes, and prints what the key then holds.

Each line of input has a key and two nodes' addresses.

Usage: python3 shared_client.py CODE HOST PORT USERNAME PASSWORD
"""
import json
import sys
import threading

from redis.exceptions import MovedError

code, host, port, username, password = sys.argv[1:]
client = None
exec(code)  # which opens the client


class LateKey(str):
    """Lets the other thread have its turn just as the pipeline comes to route this key."""

    def encode(self, *arguments):
        refresh = threading.Thread(target=client.nodes_manager.initialize)
        refresh.start()
        refresh.join()
        return super().encode(*arguments)


for line in sys.stdin:
    key, *nodes = line.split()
    # The client's route is an old one, as after an election.
    leader = client.get_node_from_key(key)
    other = next(node for node in nodes if node != leader.name)
    client.nodes_manager.move_slot(MovedError(f"{client.keyslot(key)} {other}"))
    pipeline = client.pipeline()
    for number in range(20):
        pipeline.set(f"{{{key}}}:{number}", 1, nx=True)
    pipeline.set(key, "first").set(LateKey(key), "second").execute()
    print(json.dumps(client.get(key).decode()), flush=True)
