# K29: A bad entry would stop every replica

**Found by** reasoning. A replica stops at an entry that it cannot decode or that breaks an invariant, and again at each start. That is [by design](../assertions.md), so no client may be able to cause one.

**What was tried.** `TestNoMixOfRequestsStopsAReplica` spells commands from the table's own lines of usage, with words at and past each limit, extreme numbers and scores,
and ids and cursors from earlier replies. It sends them at every level, with colliding `ONCE` ids, to six keys that keep changing type, through a cut and a restart.
Among them are steps of a restore with arbitrary names and values. It fails unless every command was evaluated.
`FuzzParse` now also demands that whatever the parser accepts decodes from a log as it was written.

**Result.** Seventy seeds of 4,800 requests stopped no replica. Ten to twenty seconds each of `FuzzParse` and `FuzzMessage` found no fault in the product.
The first had two outdated checks of its own: it took `ZRANGE k 1 0` for inverted bounds, and allowed `SADD` no argument. It now exempts such ranges, and takes the newer commands' counts from the table.

The mix leaves out commands on several keys, which the server splits before they reach a log, and collections at their full size, which have scripts of their own.
