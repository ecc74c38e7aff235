# Bugs that became assumptions

## The problem

The known issues mixed bugs that nobody had fixed yet with outcomes that no store can avoid. A reader could not tell which would ever go.
But to call a bug impossible is the easiest way to hide it, and earlier lists of limits had done that: several of their entries were later mended.

## The rule

An entry moves to [the assumptions](../docs/assumptions.md) only if its page gives two histories that the machines cannot tell apart and that need
different answers, and a second reading, by a model that did not write the argument, has failed to refute it. Its test stays, marked with `known.Limit`,
and still fails if the outcome changes in any way.

## The attempts to refute them

These were reasoned, and none was built.

| entry | the attack | outcome |
| --- | --- | --- |
| [K21](bugs/K21-newest-segment-goes-back.md) | The client's token is a witness outside the disks. Let it name the shards that it has written. | That is a list with no bound, and a client that has gone asks nothing. It would notice some losses, and undo none. Stands. |
| [W30](bugs/W30-time-that-no-clock-counts.md) | The kernel stamps each packet as it arrives. | It stamps by the same clocks. Stands. |
| [F4r](bugs/F4r-restart-on-fast-clocks.md), all reboot | Ask a time server. | That is one more wall clock, and the premise is that most are wrong. Stands. Three of the six rows did not: a machine knew better, and [is now waited for](counting-an-outage.md). |
| F4r, the operator's clock | A machine behind the cut knows better, so wait for it. | The nodes do wait, and the order exists to end that wait. Stands. |
| F4r, one round trip | Ask many times, and keep the quickest answer. | It narrows the error to the link's own delay, and never to nothing. Stands. |
| [F48](bugs/F48-unsure-after-a-step.md) | Correct the deadlines at the heal. | A key that comes due within the cut has been shown late by then. It would shorten the harm, by rewriting acknowledged deadlines. Stands. |
| [W31](bugs/W31-expired-key-returns.md) | Keep the key hidden from the one token that found it expired. | The copies must agree after the heal, and a token of three timestamps cannot name keys. Stands. |
| [K5](bugs/K5-struck-regions-strong-writes.md) | Return the writes to keys that nobody has asked about. | The write in the argument has been asked about. It would spare others, at the price of a log entry for every strong read during a strike. Stands. |
| [K15](bugs/K15-reservations-in-doubt.md) | Keep every reservation in every region. | An entry that had reached only the two lost regions is lost all the same, and the answer to its `CONFIRM` with it. Stands. |
| [F29r](bugs/F29r-backup-without-a-cause.md) | Leave out only the writes that depend on the missing one. | A vector says that a write may depend on it, and an acknowledged strong write would go. One promise or the other breaks. Stands. |
| [F20](bugs/F20-stock-libraries.md) | Take a write on a new connection for a repeat, if the same host's last connection broke with the same bytes unanswered. | The node cannot know that its reply went unread, and two honest `INCR`s from one host look the same. That would lose writes. Stands. Its lost level and its limit on keys did not, and are mended. |
| [F39](bugs/F39-pipeline-split-between-nodes.md) | Advertise routes that change less often. | It makes the race rarer, and costs most commands a hop. Stands. |
| [F5v](leases.md#what-users-will-notice), a limiter's first deadline | Let a write that continues a key go with that key's deadline, even one that had passed. | A hit on a limiter and an item added to a cart in a cut are the same write to the store, and the second would be lost. Stands. [A rule for counts alone](bugs/X101-limiter-never-expired.md) was built, and destroyed increments. |
| [K18](bugs/K18-clones-replace-a-region.md), clones with copied disks | Give each start a random number, which the other regions remember. | A real reboot draws a new one too, and the old hosts return behind a cut, where nobody remembers. Stands. |
| [F10](bugs/F10-surviving-copy-deleted.md), all nine disks empty | The shard's own machines cannot tell this from a new cluster. | The other machines can. Refuted, and [mended](lost-disks.md#all-nine-disks). |

## A further reading

A reading of the promises disputed several of these, and gave a design for each. Another model then tried to refute the arguments again. None of the designs below was built, unless the row says so.

| entry | the attack | outcome |
| --- | --- | --- |
| [K15](bugs/K15-reservations-in-doubt.md) | Send each change of a reservation with its count. | **Refuted.** The first reading answered another case, in which the whole write is lost. Here the count survives, so its rows could. The bound of 32 notes is there for speed, and the attempt to lift it failed. It is an open bug again. |
| [K18](bugs/K18-clones-replace-a-region.md) | Put the region's last unclean recovery in the token. | Refuted for tokens, and [mended](holes.md) another way. It stands for a request with none: the first hosts see a restart in a cut, and must serve, and the clones see a power cut, and must recover. |
| [W30](bugs/W30-time-that-no-clock-counts.md) | Hear from another machine after each read has come. | A neighbour's word would mend the suspension of one machine, and not of a region's. Either way every read would wait, and the manual promises that later ones do not. It stands for any store that keeps that promise. |
| [F4r](bugs/F4r-restart-on-fast-clocks.md) | Count an unproven outage as nothing, so that keys are late and never early. | When every machine has rebooted, no proof ever comes. Every key would be late by every power cut with all clocks right, and a region in a cut [could take no write](unwitnessed-outage.md#the-third-form). Stands. |
| F4r | Hide such keys, and destroy them only once the time is confirmed. | A hidden lock is granted again, so it has ended early all the same. Stands. |
| F4r, clocks that are behind | Refuse the writes that may be stamped too early. | Refuted wherever some clock or disk shows the error, and [mended](bugs/D3a-one-slow-clock.md). It stands if all of them agree. |
| [K5](bugs/K5-struck-regions-strong-writes.md) | Return the writes to keys that no strong request has touched since. | It stands for a key that has been asked about, which now has a test. It is **refuted** for the rest, and its only test had asked nothing: that is [K5a](bugs/K5a-untouched-strong-writes.md). Nor need `compare` leave out writes that were received and not shown. |
| [F10](holes.md#what-stays), no token | Wait for an operator after every reboot of a majority. | It loses nothing, but a region would no longer recover from a power cut by itself (P35). Stands. |
| F10, some shards' snapshots, or a joined token | Have the token name its earliest write that no second region has yet confirmed. | A power cut that lost nothing leaves the same token. Only a figure for each shard tells them apart, and a token has no room for that. Stands. |
| [N2](bugs/N2-snapshots-forget-a-machine.md) | The added machine knows the others, and can tell them. | It may be slow to start. Until it speaks, the others' disks and configuration are those of a cluster that never had it, and that one must recover. Stands. |
| [L2c](bugs/L2c-harmed-twice.md) | The receipt shows that the log lacks its end, so count the disk as damaged. | There is no need, since Pebble no longer has the logs. A run on real processes lost nothing. The exception is gone from the assumptions. |

A token of a write whose disks were destroyed is served with the older value only after `strike --accept-loss`, as P39 says. The region waits for that word, and no other gives up the disks.
