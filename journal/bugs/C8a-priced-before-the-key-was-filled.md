# C8a: strong requests that raced a large write killed or hung their node

**Found by** a developer who was making or attacking a related fix.

**How it showed.** By reading, and then on a real secure cluster with 3.5 GiB a node. One user sent a strong `SET` of 1 MB, and 25 ms later 4,000 strong `GET`s of that key.
The node died. So it did for `HGETALL` behind a wide `HSET`. With 4,000 strong `HINCRBY`s and then a wide causal `HSET`, it took no other user's write in the 20 s that we watched.

**Cause.** A strong request is priced when it starts, by what its key holds then. These started on an empty key and ended, in one event, on a full one. Each read built its whole
reply and kept it. And [C8](C8-strong-burst.md)'s shared comparison went only by the number of elements in the agreed copy, not by the region's copy nor by bytes.

**Fix.** A read pays at its end for what the key has gained, in time and in memory, and waits or is refused as a new one would be. Calls share one comparison
whenever the copies differ and either has over 64 elements or 4 KiB.

**Test.** `TestStrongRequestsThatRaceALargeWritePayForWhatTheyFind`, all five of whose cases failed without the fix. In the three real cases the node then peaked at 212 MiB, and the other user waited 0.1 s.

**Cost.** A strong read that waits for a ration at its end starts again, and so takes one more round trip.
