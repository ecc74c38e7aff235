"""Runs the manual's checkout with a crash before or after each of its calls, and then repeats it in other regions.

Usage: python3 checkout.py CODE US EU AP
"""

import itertools
import json
import sys
import threading

from tidemark import Client

code, *addresses = sys.argv[1:]
recipe = {}
exec(code.partition("\nwith Client")[0], recipe)
checkout = recipe["checkout"]
us, eu, ap = (Client([address], timeout=120) for address in addresses)


class CrashError(Exception):
    pass


class Crashing:
    """Stands in for a session, or for its calls at one level. Each call takes two of the moments that are left."""

    def __init__(self, inner, moments):
        self.inner, self.moments = inner, moments

    def moment(self):
        if next(self.moments, None) is None:
            raise CrashError

    def __getattr__(self, name):
        found = getattr(self.inner, name)
        if not callable(found):
            return Crashing(found, self.moments)

        def call(*arguments):
            self.moment()
            result = found(*arguments)
            self.moment()
            return result

        return call


def crash_after(moments):
    user, order, mug = f"ann{moments}", f"order{moments}", f"mug{moments}"
    cart, stock = "cart:" + user, "stock:{acme}:" + mug
    session = us.session()
    session.strong.set(stock, "9")
    session.causal.hincrby(cart, mug, 2)
    session.causal.hincrby(cart, "cup", 1)
    try:
        checkout(Crashing(session, iter(range(moments))), user, order, {mug: 2})
        crashed = False
    except CrashError:
        crashed = True
    session.causal.hincrby(cart, mug, 3)
    histories = []
    for region, items in (eu, {mug: 2}), (ap, {mug: 2}), (us, {mug: 3, "cup": 1}):
        session = region.session(session.token)
        assert checkout(session, user, order, items) == "placed"
        left = session.causal.hgetall(cart), session.strong.get(stock)
        assert left == ({mug: "3", "cup": "1"}, "7"), (moments, left)
        histories.append(session.causal.zscore("history:" + user, order))
    assert histories[0] is not None and len(set(histories)) == 1, (moments, histories)
    return crashed


def remove_meanwhile(number, region):
    """A removal that does not see the order leave the cart must leave neither the subtraction nor the rest behind."""
    user, session = f"bob{number}", us.session()
    session.strong.set("stock:{acme}:jug", "9")
    session.causal.hincrby("cart:" + user, "jug", 3)
    tab = region.session(session.token)
    tab.causal.hgetall("cart:" + user)

    class Racing:
        strong = property(lambda self: self)
        causal, partial = session.causal, staticmethod(session.partial)

        def eval(self, *arguments):
            removal.start()
            return session.strong.eval(*arguments)

    removal = threading.Timer(0.001 * number, tab.causal.hdel, ["cart:" + user, "jug"])
    details = json.dumps({"user": user, "items": {"jug": 1}, "time": 1})
    session.strong.hset("order:{acme}:" + user, {"details": details})
    recipe["finish"](Racing(), user)
    removal.join()
    session = us.session(session.token, tab.token)
    cart = recipe["read_cart"](session, user)
    assert not cart, (number, cart)
    assert session.causal.hincrby("cart:" + user, "jug", 1) == 1, number


def buy_while_the_cart_is_stranded():
    session = us.session()
    session.strong.set("stock:{acme}:pot", "9")

    class Stranded:
        strong, causal = session.strong, session.causal

        def partial(self, work):
            return work(session), True

    assert checkout(Stranded(), "eve", "stranded", {"pot": 2}) == "placed"
    session.causal.hincrby("cart:eve", "pot", 2)  # as her region returns
    assert checkout(session, "eve", "stranded", {"pot": 2}) == "placed"
    assert not session.causal.hgetall("cart:eve")


for number in range(20):
    remove_meanwhile(number, (us, eu)[number % 2])
buy_while_the_cart_is_stranded()
print(next(moments for moments in itertools.count() if not crash_after(moments)), "crashes")
