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
| [F5v](leases.md#what-users-will-notice), a limiter's first deadline | Let a write that continues a key go with that key's deadline, even one that had passed. | A hit on a limiter and an item added to a cart in a cut are the same write to the store, and the second would be lost. Stands. |
| [K18](bugs/K18-clones-replace-a-region.md), clones with copied disks | Give each start a random number, which the other regions remember. | A real reboot draws a new one too, and the old hosts return behind a cut, where nobody remembers. Stands. |
| [F10](bugs/F10-surviving-copy-deleted.md), all nine disks empty | The shard's own machines cannot tell this from a new cluster. | The other machines can. Refuted, and [mended](lost-disks.md#all-nine-disks). |
