"""The client finds the end of a reply itself. test/clients runs this."""

import random
import socket
import unittest

from tidemark._stream import Stream


def any_reply(chance: random.Random, depth: int) -> bytes:
    kind = chance.randrange(3 if depth else 2)
    if kind == 0:
        return chance.choice([b"+OK\r\n", b"-ERR $1\r\n", b":-7\r\n", b"$-1\r\n", b"*-1\r\n"])
    count = chance.randrange(6)
    if kind == 1:
        return b"$%d\r\n%b\r\n" % (count, bytes(chance.choices(b"\r\n$*1", k=count)))
    return b"*%d\r\n" % count + b"".join(any_reply(chance, depth - 1) for _ in range(count))


class StreamTest(unittest.TestCase):
    def test_a_reply_is_whole_with_its_last_byte_and_no_sooner(self) -> None:
        chance = random.Random(1)
        near, far = (self.enterContext(end) for end in socket.socketpair())
        stream = Stream(near)
        for _ in range(1000):
            rest = reply = any_reply(chance, 3)
            while rest:
                cut = chance.randint(1, 9)
                far.sendall(rest[:cut])
                rest = rest[cut:]
                self.assertEqual(stream.gather(), not rest, reply)
            self.assertEqual(stream.recv(len(reply) + 1), reply)


if __name__ == "__main__":
    unittest.main()
