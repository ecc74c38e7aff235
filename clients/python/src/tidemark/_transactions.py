from collections.abc import Callable, Sequence
from typing import Any

from ._errors import InvalidError, ScriptError, TidemarkError, parse_error
from ._request import Word
from ._sender import Sender

_Step = Sequence[Word]
_Convert = Callable[[bytes], object]

# This is said of a first result that cannot be the transaction's own, such as the nil of one that was aborted.
_ID_TAKEN = "another write or an aborted transaction has used this ONCE id, so nothing ran; use a new id"


def runs_script(step: _Step) -> bool:
    return len(step) > 2 and isinstance(step[0], Word) and step[0][:4].upper() in ("EVAL", b"EVAL")


def run_script(sender: Sender, step: _Step, convert: _Convert) -> Any:
    """As a step, the script's error comes inside a reply, and so cannot be taken for a node's."""
    (reply,) = atomic(sender, [step], convert)
    if isinstance(reply, TidemarkError):
        raise ScriptError(str(reply).strip())
    return reply


def atomic(sender: Sender, steps: Sequence[_Step], convert: _Convert) -> list[Any]:
    replies = transact(sender, ["ATOMIC"], steps, convert)
    if replies is None:
        raise InvalidError(_ID_TAKEN)
    return replies


def transact(sender: Sender, words: list[Word], steps: Sequence[_Step], convert: _Convert) -> list[Any] | None:
    """Gives None if a watched key has changed."""
    for step in steps:
        words += (str(len(step)), *step)
    key = next((key for step in steps for key in _first_key(step)), None)
    replies = sender.write("strong", words, key)
    if replies is None:
        return None
    if not isinstance(replies, list) or len(replies) != len(steps):
        raise InvalidError(_ID_TAKEN)
    return [_step_reply(reply, convert) for reply in replies]


def _first_key(step: _Step) -> Sequence[Word]:
    """Gives the first key that a step names, if any. A transaction is routed by that."""
    if runs_script(step):
        return () if step[2] in ("0", b"0") else step[3:4]
    return step[1:2]


def _step_reply(reply: Any, convert: _Convert) -> Any:
    if isinstance(reply, Exception):
        return parse_error(str(reply))
    if isinstance(reply, list):
        return [_step_reply(element, convert) for element in reply]
    return convert(reply) if isinstance(reply, bytes) else reply
