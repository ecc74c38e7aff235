import hashlib
import os
import struct
import threading

# This starts the ids that a client makes up, in every language. A caller can have one only from an UnknownError.
_OWN_MARK = "~once~"
_BITS = 8 << 20


def new_once_id() -> str:
    """A counter would give the workers of a forking server the same ids, and their writes would be taken for one."""
    return _OWN_MARK + os.urandom(16).hex()


def _bits_of(once: str) -> list[int]:
    digest = hashlib.sha256(once.encode(errors="surrogatepass")).digest()
    return [number % _BITS for number in struct.unpack_from("<3I", digest)]


class Doubts:
    """The ids of callers' own making with which a write has ended in doubt. Time settles no write, so none is dropped.

    It is a Bloom filter of one MiB, and errs only by turning a refusal into an UnknownError.
    """

    def __init__(self) -> None:
        self._bytes = bytearray()
        self._lock = threading.Lock()

    def add(self, once: str) -> None:
        if once.startswith(_OWN_MARK):
            return
        with self._lock:
            self._bytes = self._bytes or bytearray(_BITS // 8)
            for bit in _bits_of(once):
                self._bytes[bit // 8] |= 1 << bit % 8

    def __contains__(self, once: str) -> bool:
        if once.startswith(_OWN_MARK):
            return True
        return bool(self._bytes) and all(self._bytes[bit // 8] & (1 << bit % 8) for bit in _bits_of(once))
