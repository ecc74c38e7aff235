# Coming back after a restart

The protocol is the starting design's: a Raft ID never speaks after a restart. These are the departures, but for [the largest](mementos.md). All were
reasoned about and then run in the simulator; none was built both ways.

**No term or vote is on disk.** They bind an ID that is gone, or that a memento revives in a later term. Elections therefore need no fsync.

**A newcomer fetches the log before it starts Raft.** Letting it vote with a short log is safe, but the rule is
that a node catches up before it votes. Refusing votes for a while can deadlock: the leader dies, and the other
member needs that vote. The first version asked from only two points, and a node with a stale tail longer than a
page fetched the same page for ever (seed 830).

**Snapshots are pulled, and installed by restarting the `RawNode`.** One path serves newcomers and laggards, and
a single write to the log switches to the new copy. We assumed that the leader would notice a finished snapshot by
probing. It does not, and offered another every second (seeds 59 and 281). It also offered one to a follower that
had the entries and lacked only the commit index (seed 4052). The offer is now answered as an empty append.

**An entry from an earlier term is acknowledged** once the new term's first entry commits. The design forbids
that, since a third copy that has the entry but not its successor could lose a founding. But the two copies that
we promise have both, and refusing would make every graceful handover answer `UNKNOWN` for what was in flight.

**A struck machine keeps its seat**, under an ID that nobody has, so a write still needs two real disks.

**Ready comes later than serving.** The swap of IDs is a joint change, and until it ends the old ID is a voter that is down.
With a region away, a second restart in those last milliseconds blocked the strong logs (14 of 20 tries on real processes).
A newcomer now reports ready once a majority has answered that the swap is over. Its own word would be a round trip sooner,
but the others might not yet know if the leader went next. Having every node report unready during any swap would
take them all from a load balancer at once.
