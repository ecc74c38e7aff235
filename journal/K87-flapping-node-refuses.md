# K87: A flapping node refuses requests after its isolation ends (open)

**Found by** the standing check's `flap`, at seed 17701, once it [forgave no owed request](K68-checks-forgave-what-was-owed.md).

**How it shows.** 17 requests were refused. Those in the report were at the flapping node, just after its isolation ended.

**Cause.** Not traced. It had probably yet to hear a neighbour, in which case the check may be too strict.

**Test.** Only that scenario, which ran once.
