"""Sends each line of input through redis-py, and prints each reply as a line of JSON.

Usage: python3 redis_py.py URL
"""
import json
import sys

import redis

client = redis.Redis.from_url(sys.argv[1], decode_responses=True)
client.response_callbacks.clear()  # which would turn OK into True

for line in sys.stdin:
    try:
        print(json.dumps(client.execute_command(*line.split())), flush=True)
    except redis.RedisError as error:
        print("error:" + json.dumps(str(error)), flush=True)
