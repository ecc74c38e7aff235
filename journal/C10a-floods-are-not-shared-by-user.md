# C10a: one user's flood slows other users (open)

**How it showed.** On a real secure cluster, on a busy machine. While three connections asked for 1,500 cold values of 1 MB again and again, another user's reads of its own
large keys went from a median of 0.4 ms to 4 ms. The slowest took a second, and one of 61 got `OVERLOADED`. With 200 connections that sent empty lines, another user's median cached read took 85 ms.

**Cause.** A node shares its rounds by connection, and its rations by the size of a request. A key that is not cached has no known size, so it waits with the largest.

**Why it is open.** Only the user tells the two apart, and neither the core nor the reactor knows of users. That was not attempted. Nothing is lost, and no answer is wrong.

**Test.** `TestAFloodOfColdLargeKeysRefusesNoSmallOne`, which is expected to fail. The rounds have none.
