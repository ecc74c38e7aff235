# F9: A causal `MGET` was torn until `tidemark upgrade`

**Found by** an independent review of the code, and shown on real processes.

**How it showed.** At version 2, one connection wrote six keys in order. About one reply in 25 had a later write without an earlier one.

**Cause.** Version 2 has no pins, and no way to ask what a read covers. So the node made each step a plain read, and said that it covered everything.

**Fix.** `node/version.go` is the one gate. A request below its `LeastVersion` is refused before it does anything, and that now counts a snapshot's steps. A version may otherwise choose only among ways that give the same guarantee, as it does for chains and spans.
A plain read now says that it covers just its token, and `snapshot` reads again until each key covers what the others show.

| option | verdict |
| --- | --- |
| Refuse at version 2 | Programs that use `MGET` would fail all through an upgrade. |
| Repeat with the joined token until it stops growing | A reply's past includes its token, so one busy key beside quiet ones can keep it growing. |
| Stop when two rounds give the same values | A value can change and change back. |
| Follow each repeat with a bare read (built) | That shows at least as much, and its past is the key's own. So the rounds end beside one busy key. |

**Cost,** only at version 2: quiet keys are read twice unless the token has them, and busy ones more. Two keys that each change in every round get `OVERLOADED` when the time runs out.

**Tests.** `TestAnMGETIsASnapshotAtTheSecondVersion` replaces `TestAnMGETReadsEachKeyOnceBeforeTheThirdVersion`, which demanded the single round. The seeds now judge an `MGET` as a snapshot at every version.
