"""Carries out the orders of the conformance cases. test/clients/doc.go describes them."""

import contextlib
import dataclasses
import json
import math
import ssl
import sys
import threading
import traceback
from collections.abc import Iterator
from datetime import UTC, datetime
from typing import Any

from sites import serve

import tidemark

Order = dict[str, Any]

made: dict[int, Any] = {}
printing = threading.Lock()


def keep(order: Order, thing: object) -> Any:
    made[order["id"]] = thing
    return order["id"]


def argument_of(given: Any) -> Any:
    match given:
        case {"ms": milliseconds}:
            return milliseconds / 1000
        case {"at": milliseconds}:
            return datetime.fromtimestamp(milliseconds / 1000, UTC)
        case {"hex": digits}:
            return bytes.fromhex(digits)
        case {"big": digits}:
            return int(digits)
        case {"member": member, "score": score}:
            return member, score
        case {"keys": keys, "states": states}:
            return tidemark.Watch(keys, states)
    return given


def result_of(value: Any) -> Any:
    if isinstance(value, bytes):
        return value.hex()
    if isinstance(value, int) and value >= 2**53:
        return str(value)
    if isinstance(value, list):
        return [result_of(each) for each in value]
    if isinstance(value, tidemark.TidemarkError):
        return {"failed": value.code}
    if isinstance(value, tidemark.Bounded):
        assert bool(value) == value.changed
        return dataclasses.asdict(value)
    if isinstance(value, tidemark.Reservation):
        assert bool(value) == (value.reserved > 0)
    if hasattr(value, "_asdict"):
        return {name: result_of(each) for name, each in value._asdict().items()}
    return value


def invoke(commands: tidemark.Reads[Any], order: Order) -> Any:
    arguments = [argument_of(given) for given in order.get("args", [])]
    if order["method"] == "ttlMs":
        left = commands.ttl(*arguments)
        return -1 if left == math.inf else left and round(left * 1000)
    options = {}
    if arguments and isinstance(arguments[-1], dict) and "options" in arguments[-1]:
        options = arguments.pop()["options"]
    if "blockMs" in options:
        options["block"] = options.pop("blockMs") / 1000
    (name,) = (name for name in dir(commands) if name.replace("_", "") == order["method"].lower())
    result = getattr(commands, name)(*arguments, **options)
    return keep(order, result) if isinstance(result, Iterator) else result


def choice_of(given: dict[str, Any]) -> tidemark.Choice:
    fresh = given["freshMs"] / 1000 if "freshMs" in given else None
    return tidemark.Choice(given["level"], fresh=fresh, within=given.get("withinMs", math.inf) / 1000)


def call(session: tidemark.Session[Any], order: Order) -> Any:
    if order.pop("partial", False):
        return session.partial(lambda at: call(at, order))
    if "once" in order:
        session = session.once(order["once"])
    if "freshMs" in order:
        session = session.fresh(order["freshMs"] / 1000)
    if "timeoutMs" in order:
        session = session.within(order["timeoutMs"] / 1000)
    if "binary" in order:
        session = session.binary()
    if "choices" in order:
        return session.ranked([choice_of(given) for given in order["choices"]], lambda at: invoke(at, order))
    return invoke(getattr(session, order["level"]), order)


def connect(options: dict[str, Any]) -> tidemark.Client:
    tls = ssl.create_default_context(cafile=options.pop("ca")) if "ca" in options else None
    timeout = options.pop("timeoutMs") / 1000
    return tidemark.Client(timeout=timeout, tls=tls, **options)


def obey(order: Order) -> Any:
    on: Any = made.get(order.get("on", 0))
    match order["verb"]:
        case "connect":
            return keep(order, connect(order["options"]))
        case "close" | "stop":
            return on.close()
        case "time":
            return round(on.time().timestamp() * 1000)
        case "serve":
            with contextlib.suppress(ValueError):
                return serve(on, order["options"])
            return 0
        case "session":
            return keep(order, on.session(*order.get("tokens", [])))
        case "token":
            return on.token
        case "call":
            return call(on, order)
        case "next":
            return next(on, None)
    raise ValueError(order["verb"])


def answer(order: Order) -> None:
    outcome = {"id": order["id"]}
    try:
        outcome["value"] = result_of(obey(order))
    except tidemark.TidemarkError as error:
        outcome.update(code=error.code, message=str(error), once=getattr(error, "once", ""))
    except Exception:
        outcome.update(code="CRASH", message=traceback.format_exc())
    with printing:
        print(json.dumps(outcome), flush=True)


for line in sys.stdin:
    threading.Thread(target=answer, args=(json.loads(line),)).start()
