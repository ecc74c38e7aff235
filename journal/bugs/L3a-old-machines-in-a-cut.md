# L3a: Old machines that are all put back in a cut serve their old data

**Found by** a developer who was making or attacking a related fix.

**How it shows.** Most of a shard's machines in a region are replaced at once, and the new ones take writes. Then the old ones, which were never rebooted, are put back while the region is cut off,
and none that met their successors is present. They serve their old data until the heal, when the strong log stops them.

**Why the old machines cannot tell.** Take two runs. In both, the region's processes are killed at one moment and started at a later one, in a cut.

1. Nothing happens in between. Causal requests must then work, since the region is reachable and nothing is lost.
2. In between, empty machines take their names, recover from the other regions, acknowledge a write, and are switched off.

The old machines have the same disks, mementos and clocks in both, and hear the same. So they act alike, and whatever serves in the first is stale in the second.
A token does not tell them either, for its time may be that of a write to any other shard of the region.

| option | verdict |
| --- | --- |
| Never serve after a restart in a cut | Exact. It gives up the first run, which is an ordinary one, for the sake of an operator's mistake |
| A lease: proof lapses after a time T away, and empty machines wait T before they recover | Exact. But a restart in a cut that takes longer than T is refused, and a region that has lost its disks waits T. No T keeps both promises |
| The lapse without the wait | It narrows the second run and does not end it, at the cost of refusing the first |

The same holds of one machine that was struck and one that was replaced, and of such machines after a reboot if an operator then trusts them. So `trust-disks` now says that its word covers this too.

## The fix: the successors wait

That proof assumes that the successors may start unasked. They no longer do. Each log, and its register, records the host on which each name last voted.
A bootstrap waits while the replaced, struck and hung machines together could be a quorum, until `strike NAME --powered-off` says that the earlier host is off.
The same host needs no word, on any disk: it keeps one memento for a name, so a new life there has ended the old one. No clock is used.
Trust now overrules silent outsiders only if most of the region answers.

| where the host's identity goes | verdict |
| --- | --- |
| 22 bits of the life (the first form) | No new encoding in the log, but one pair of hosts in four million is taken for one. And the random lives of data folder 10 would all have named other hosts, so its first power cut would have waited |
| A 64-bit field in the history, the swap and the register (built) | Old entries name no host, and make nobody wait. A marker byte that no count of foundings can be tells the two encodings apart |

| how clones are found | verdict |
| --- | --- |
| One identity at two addresses | It refuses nodes in containers or network namespaces of one computer, which are legal |
| One identity under two running kernels, by `boot_id` (built) | They refuse each other's connections, and `status` names them. Virtual machines that are resumed from one memory image share that too, and are missed |
| Mix the network card's address into the identity | Clones would work unasked. But containers and some boards get a new one at each start, and would learn that from a blocked shard after a power cut |
| Fall back on the host name | A pod keeps its name when it moves, which is the very case to catch |

**Cost.** One command, when most of a shard's machines in a region move to other hosts at once. Pods that are all rescheduled elsewhere are such a case. A false `--powered-off` or `trust-disks` is still false.
A shard whose nine holders are all replaced at once by empty ones has no record of the earlier hosts.

**Tests.** `TestSuccessorsWaitForAQuorumThatMayBePutBack` is the bug's sequence, and `TestAPairThatWasStruckDoesNotGoOnByTrust` passes unchanged. Three others staged a takeover that is now refused:
they expect that refusal, or power the old machines off. The mutants are `replaced-quorum` and `clone`.

## What a second look found

**The word covered the successors too.** For two minutes it held for any earlier host of the name. So a pair that was replaced twice in that time went on unasked, and the middle hosts,
put back in a cut, read an old value. No word was false. The word now names the host that has taken the name, and holds only while that one has it.
It is a command of its own, so a node that cannot hear the successor no longer takes it for struck and powered off. A strike of a silent machine no longer implies it.
`TestTheWordForEarlierHostsDoesNotCoverTheirSuccessors`, and the mutant `word-for-successor`. `TestNamesOnOtherHostsWaitUntilTheEarlierHostsAreStruck` plays it on real processes.

**Clones were refused too late.** Only frames were, so `init` founded a cluster on them, and a single clone could be added. A node's answer to any question now gives its host.
`init` compares all of them first. An empty node stays out while a member is its clone, and tells its clients why, which is how `add` and `status` know. The mutant is `clone-joins`.

**What stays** (reasoned). A successor that is a clone of the very host that it replaces never runs beside it, and looks like a reboot. Hosts that were replaced one by one in a cut are
known only to that region's disks until the heal.
