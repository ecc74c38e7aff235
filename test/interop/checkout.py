"""Runs the manual's checkout with a crash before or after each of its calls, and then repeats it in other regions.

Usage: python3 checkout.py CODE US EU AP
"""

import itertools
import sys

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


print(next(moments for moments in itertools.count() if not crash_after(moments)), "crashes")
