# K19: what was left of attempts that outlast their ids

**Found by** reasoning, in [L4](L4-late-attempt.md) and the pages that follow it. Two of the five ways were then shown in the simulator, and are mended.

**Witnesses that keep restarting.** A member was suspended with its clock, and all its peers restarted every nine seconds. A `DECR` counted twice.
Each restart forgot the time since the reckonings were saved, which was every ten seconds, while the id went on ageing. Ids age only by entries, so the
reckonings now go with a log's write once a second. To hide the suspension, peers would have to lose nine tenths of twenty minutes, and so
restart about once a second while still committing. It costs one small row a second, and no write of its own.
`TestAMemberThatWasSuspendedWhileAllItsPeersKeptRestartingDoesNotRepeatAWrite`.

**A command in many slow pieces.** A large repeat overwrote a later write, though no piece had waited long. The last piece's entry let all of that
time pass before its command ran. It now lets time pass only up to the first piece, and the next entry counts the rest. A bound on the whole
time would have kept the largest commands out of a slow log. `TestARepeatWhosePiecesEachTookLongIsNotApplied`.

**Not mended,** and not reproduced.

| way | why |
| --- | --- |
| A client that stops between its last look at the clock and its send | To a node the request is new. It could tell only if requests carried a time that it had given out, and the protocol has no place for one. |
| A snapshot of memory that is resumed within two minutes | Ids last twenty, so an attempt in it is still recognized. A resumed snapshot voids the promises for another reason: it brings back a voter. |
| A process that stalls again and again while one request waits in its socket | Each stall must be under two minutes, or the process lapses. So it takes ten in a row, between which it reads its clock and never that socket. A request has no age until it is read. |
