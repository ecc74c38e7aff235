"""Sends each line of input through the client that some code opens, and prints each reply as a line of JSON.

Usage: python3 recipe.py CODE HOST PORT USERNAME PASSWORD [SPEND]
"""
import json
import logging
import sys

from redis import Redis, RedisError
from redis.backoff import NoBackoff
from redis.exceptions import RedisClusterException
from redis.retry import Retry

logging.disable()  # it logs every redirection with a traceback
code, host, port, username, password, *spend_code = sys.argv[1:]
client = None
exec(code if "client = " in code else f"client = {code}")


def spend_by_watch(pipe):
    left = int(pipe.get("wallet")) - 30
    pipe.multi()
    pipe.set("wallet", left)


def send(line):
    words = line.split()
    if words[0] == "SPEND" and spend_code:
        recipe = {}
        exec(spend_code[0], recipe)
        return str(recipe["spend"](client, "wallet", 30))
    if words[0] == "SPEND":
        return str(client.transaction(spend_by_watch, "wallet"))
    if words[0] == "PIPELINE":
        pipeline = client.pipeline(transaction=False)
        for command in line.removeprefix("PIPELINE").split(";"):
            pipeline.execute_command(*command.split())
        return pipeline.execute()[-1]
    routing = {"target_nodes": client.get_node_from_key(words[3])} if words[0] == "CAUSAL" else {}
    return client.execute_command(*words, **routing)


for line in sys.stdin:
    try:
        reply = send(line)
        print(json.dumps("OK" if reply is True else reply, default=bytes.decode), flush=True)
    except (RedisError, RedisClusterException) as error:
        print("error:" + json.dumps(str(error)), flush=True)
