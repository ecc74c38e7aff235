"""Sends each line of input through the client that some code opens, and prints each reply as a line of JSON.

Usage: python3 recipe.py CODE HOST PORT USERNAME PASSWORD
"""
import json
import logging
import sys

from redis import Redis, RedisCluster, RedisError
from redis.backoff import NoBackoff
from redis.cluster import LoadBalancingStrategy
from redis.exceptions import RedisClusterException
from redis.retry import Retry

logging.disable()  # it logs every redirection with a traceback
code, host, port, username, password = sys.argv[1:]
client = eval(code)

for line in sys.stdin:
    try:
        words = line.split()
        routing = {"target_nodes": client.get_node_from_key(words[3])} if words[0] == "CAUSAL" else {}
        reply = client.execute_command(*words, **routing)
        print(json.dumps("OK" if reply is True else reply, default=bytes.decode), flush=True)
    except (RedisError, RedisClusterException) as error:
        print("error:" + json.dumps(str(error)), flush=True)
