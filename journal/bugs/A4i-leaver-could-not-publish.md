# A4i: a leaver kept a strong write that it could never publish

**How it showed.** A machine was drained beside a dead one, and a strong write that it had begun ended `UNKNOWN` at its deadline, however long that was.

**Found by** a developer's script for [A5d](A5d-slow-pair.md).

**Cause.** A leaver gave a call back once it had left the regional log. But beside a vacant slot it stays in that one, and may leave only the strong log. A publication that had to be repeated then waited for that log for ever.

**Fix.** It gives the call back once it has left either.

**Test.** `TestALeaverGivesBackAStrongWriteThatItCannotPublish`.

**Cost.** None. A write with no id still ends `UNKNOWN` there, but at once.
