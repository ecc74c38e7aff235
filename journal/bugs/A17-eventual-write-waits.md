# A17: an eventual write that replaces waits for its token

**Found by** the tester who checked a record against every promise.

**How it shows.** In a cut, an eventual `SET`, `DEL`, `HSET` or `HDEL` with a token from the other side gets `BEHIND`. Promise P29 says that no eventual request waits for its token, and the standing check tried only a read.

**Cause.** It is the price of [L19](L19-eventual-set.md), and was documented as behaviour, but not listed as a promise that is broken.

**Why it stays.** That page shows that a write which does not wait cannot replace what its token names, in bounded state. A right answer comes first.

## Now a rule

P22 says that a write acts on its token, and P29 said that no eventual request waits for one. In a cut they cannot both hold, so one had to give way.

| option | result |
| --- | --- |
| After 1 s of silence from a region, cut an eventual write's token down to what has arrived | Tried. It serves every write, but `SET n 0` then fails to reset its own client's increments from the far side |
| Do that only for increments | Tried. An increment can then miss a deadline, or answer a lower count than its client has seen. One of 300 fresh seeds failed on that |
| **A write acts on its token at every level** | One rule, with no wrong answer. A write that depends on nothing sends no token, and is served in any cut |

The last was chosen, and P29 now speaks of eventual reads. `verify` used to excuse any failure of an eventual write whose token had crossed a cut. It now excuses only `BEHIND`.

**Test.** `TestAnEventualWriteWaitsForItsTokenAndThenActsOnIt` takes the place of the two marked tests.
