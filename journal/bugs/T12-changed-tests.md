# T12: The tests that changed with the work on speed

## A total that a script rounded

**Found by** `TestPromisesHoldUnderFaults`, once. Two strong increments of one tally answered 24019198012642624 and 96076792050570560, each one less than was right.

**Cause.** The test was wrong. A sixth of its strong operations go as Lua scripts, and both of these did. Lua's numbers are doubles, as in Redis, so a total above 2⁵³ is rounded on its way back. The stored count was right.
A tally's increments are powers of four, and the 28th passes that bound.

**Fix.** A tally that takes strong writes gets 27 increments, and not 30.

## Each change

| test | what changed | the second reading |
| --- | --- | --- |
