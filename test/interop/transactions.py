"""Runs transactions through redis-py, and exits with an error if it misbehaves. Usage: transactions.py HOST:PORT..."""

import sys
from concurrent.futures import ThreadPoolExecutor

import redis
from redis.client import Pipeline

KEY = "redis-py:watched"
EACH = 5

clients = [
    redis.Redis.from_url(f"redis://{address}", protocol=2 + index % 2, decode_responses=True)
    for index, address in enumerate(sys.argv[1:])
]


def add_one(pipeline: Pipeline) -> None:
    count = int(pipeline.get(KEY) or 0)
    pipeline.multi()
    pipeline.set(KEY, count + 1)


def race(client: redis.Redis) -> None:
    for _ in range(EACH):
        client.transaction(add_one, KEY)


with ThreadPoolExecutor() as pool:
    list(pool.map(race, clients))
assert clients[0].pipeline().get(KEY).execute() == [str(EACH * len(clients))]

for number, client in enumerate(clients):
    key = f"redis-py:{number}"
    replies = client.pipeline().zadd(key, {"a": 1.5}).expire(key, 60).zscore(key, "a").ttl(key).execute()
    assert replies == [1, True, 1.5, 60], replies
    try:
        client.pipeline().delete(key).set("redis-py:other", 1).execute()
        sys.exit("keys of two slots were accepted")
    except redis.ResponseError as refusal:
        assert "same slot" in str(refusal), refusal
    assert client.zcard(key) == 1

cluster = redis.RedisCluster.from_url(f"redis://{sys.argv[1]}", decode_responses=True)
assert cluster.pipeline(transaction=True).incr("redis-py:cluster").get("redis-py:cluster").execute() == [1, "1"]
cluster.transaction(add_one, KEY)
assert cluster.get(KEY) == str(EACH * len(clients) + 1)
