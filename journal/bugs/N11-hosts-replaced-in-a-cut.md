# N11: Hosts that took over in a cut were forgotten, and later served old data

**Found by** reasoning, in [L3a](L3a-old-machines-in-a-cut.md), and shown by an independent test of recovery, on real processes.

**How it showed.** In a cut, a region's nodes moved to second hosts, and were stopped. The first hosts started empty, were struck, and took a write. In a later cut, the second hosts answered its token with the older value.

**Cause.** The register cannot learn of hosts in a cut, so nobody asked for the word that those were powered off. They had their mementos, and could not tell their return from a restart.

**Fix.** From version 6, each log notes for how long it stood still. A token from a time at which [all of them did](../holes.md#telling-such-a-token-from-an-innocent-one) gets `NOQUORUM`.
To ask for `--powered-off` in every strike of lost disks was rejected: it would stop runbooks, and would only move the blame to the operator.

**Cost.** 16 bytes for each of a log's last 16 stops. Requests with no such token still get the old data in that cut.

**Test.** `TestHostsThatTookOverInACutAnswerNoLaterToken`, with the mutant `hole-stop`.

**What stays.** `TestHostsThatTookOverInACutShowNoOldValue` is expected to fail. The second hosts see just what they would after a restart in a cut, when they must serve. Only their successors can act, by the rejected demand above.
