"""Uses redis-py's lock and the library limits until it is killed, and reports as locks_test.go describes.

Usage: locks.py REGION HOST:PORT LIFETIME-MS ADMISSIONS
"""

import contextlib
import os
import sys
import threading
import time
from collections.abc import Callable

import limits
import redis

region, address, lifetime, admissions = sys.argv[1:]
client = redis.Redis.from_url(f"redis://{address}")
limiter = limits.strategies.FixedWindowRateLimiter(limits.storage.storage_from_string(f"redis://{address}"))


def say(library: str, *words: object) -> None:
    os.write(1, (" ".join(map(str, (library, region, *words))) + "\n").encode())


def now() -> int:
    return time.time_ns() // 1_000_000


def repeat(once: Callable[[], None]) -> None:
    """Faults make calls fail. A library that always fails never reports, which the test notices."""
    while True:
        with contextlib.suppress(redis.RedisError):
            once()
        time.sleep(0.03)


def lock() -> None:
    asked = now()
    with client.lock("redis-py", timeout=int(lifetime) / 1000) as held:
        got = now()
        time.sleep(0.02)
        say("redis-py", "held", asked, got, now())
        held.extend(0.1)
    say("redis-py", "released")
    time.sleep(0.15)  # so that the others get a turn


def limit() -> None:
    key = str(now() // 500)
    admitted = limiter.hit(limits.parse(f"{admissions} per hour"), key)
    say("limits", "admitted" if admitted else "limited", key)


threading.Thread(target=repeat, args=[lock], daemon=True).start()
repeat(limit)
