"""Sends each line of input through redis-py's cluster client, and prints each reply as a line of JSON.

Usage: python3 cluster_client.py HOST PORT primaries|replicas
"""
import json
import logging
import sys

import redis

logging.disable()  # it logs every redirection with a traceback
if redis.VERSION < (4, 4):
    # This version copies itself as it looks for routes past a dead first node, and fails
    # with "cannot pickle '_thread.lock' object". It does so with any server.
    redis.RedisCluster.__deepcopy__ = lambda self, memo: self
host, port, read_from = sys.argv[1:]
client = redis.RedisCluster(host=host, port=int(port), decode_responses=True, read_from_replicas=read_from == "replicas")

for line in sys.stdin:
    try:
        reply = client.execute_command(*line.split())
        print(json.dumps("OK" if reply is True else reply), flush=True)
    except (redis.RedisError, redis.exceptions.RedisClusterException) as error:
        print("error:" + json.dumps(str(error)), flush=True)
