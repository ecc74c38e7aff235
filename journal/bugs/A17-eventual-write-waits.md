# A17: an eventual write that replaces waits for its token (open)

**Found by** the tester who checked a record against every promise.

**How it shows.** In a cut, an eventual `SET`, `DEL`, `HSET` or `HDEL` with a token from the other side gets `BEHIND`. Promise P29 says that no eventual request waits for its token, and the standing check tried only a read.

**Cause.** It is the price of [L19](L19-eventual-set.md), and was documented as behaviour, but not listed as a promise that is broken.

**Why it stays.** That page shows that a write which does not wait cannot replace what its token names, in bounded state. A right answer comes first.

**Test.** `TestAnEventualSetWithATokenFromAcrossACutIsServed`, which is expected to fail.
