"""Times the client against redis-py sending the same commands. Usage: timing.py HOST:PORT"""

import os
import random
import sys
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

import redis

import tidemark

KEYS = 1000
PREFIX = os.urandom(16).hex()
client = tidemark.Client([sys.argv[1]])
bare = redis.Redis.from_url(f"redis://{sys.argv[1]}", decode_responses=True)


class BareUser:
    token = "-"

    def get(self, key: str) -> object:
        reply, self.token = bare.execute_command("CAUSAL", self.token, "GET", key)
        return reply

    def set(self, key: str, value: str) -> None:
        _, self.token = bare.execute_command("CAUSAL", self.token, "ONCE", os.urandom(16).hex(), "SET", key, value)


User = BareUser | tidemark.Commands[str]


def work(user: User, writes: bool, until: float) -> int:
    calls = 0
    while time.monotonic() < until:
        key = f"{PREFIX}:{int(KEYS ** random.random())}"
        if writes:
            user.set(key, key.ljust(100))
        else:
            assert user.get(key) == key.ljust(100)
        calls += 1
    return calls


def measure(new_user: Callable[[], User], writes: bool, users: int, seconds: float) -> str:
    before = time.process_time()
    until = time.monotonic() + seconds
    with ThreadPoolExecutor(users) as threads:
        calls = sum(threads.map(lambda _: work(new_user(), writes, until), range(users)))
    return f"{calls / seconds:.0f}/s, {(time.process_time() - before) * 1e6 / calls:.1f} us of CPU"


def session_user() -> User:
    return client.session(loader.token).causal


loader = client.session()
for number in range(KEYS):
    loader.causal.set(f"{PREFIX}:{number}", f"{PREFIX}:{number}".ljust(100))
BareUser.token = loader.token
for writes, users in ((False, 1), (False, 16), (True, 16)):
    figures = [measure(new_user, writes, users, 1.5) for new_user in (BareUser, session_user)]
    print(f"{'SET' if writes else 'GET'} x{users}: bare {figures[0]}; client {figures[1]}")
