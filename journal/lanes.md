# Lanes: several cores in a node

## The problem

Every node applies every write of its shards, and did so on one goroutine. On a mix of 80% writes a node shed load above
230,000 requests a second, with most of a large machine idle.

## Designs

1. **Twins.** A lane is a whole node with its own boot, port and peers, and talks only to the same lane of other machines.
   A prototype held 250,000 and answered 351,000 with three lanes. But every machine needs the same number, so that
   belongs in the shard map. Pings multiply by the lanes. And each lane has its own reckonings of the peers' clocks, so
   the rule that a process which has heard another can tell how long that was suspended no longer holds by itself.
2. **One goroutine for the peers,** which queues each message for its shard's lane. Nothing changes on the wire, but every
   frame crosses two threads each way, and that goroutine is the next limit. It was not built.
3. **Every lane hears every header,** and keeps its own opinion of the peers. Pings would wake all the lanes, and the
   lanes' opinions of their own machine would alternate in its frames. It was not built.
4. **Chosen: one knowledge under a lock, and a copy in each lane.** Any lane reads or sends a frame, and takes the lock only
   for its header. A lane has its own connection to each peer with which it shares a shard, named for that shard, and the
   peer has it read by the lane that has the shard. Where two nodes deal their shards differently, the reader hands the
   messages over. So the number of lanes is no part of the protocol. `internal/core/node/doc.go` has the rules.

The only changes on the wire are six spare bits of the header, which name the sender's lane, and a field in the greeting.
Before version 3 neither is used, and all lanes send in order over one connection. With one lane, 30 seeds of the simulator
sent the very same frames at the same times as before.

Shards are dealt in turn, and not by their number modulo the lanes. On a ring of 60 machines a node holds shards j-2 to j
and j+58 to j+60, which modulo six fall in three lanes.

## Wrong guesses

- **That the reader of a frame could say whether it was overtaken.** Two lanes can read one sender's frames, directly and
  by a detour, and hand them over in the other order. The lane that takes the message must judge.
- **That a lane's copy needed only its neighbours.** A founding asks machines with which it shares no shard. Their first
  answer is a bare header, which another lane read, so the asking lane never learned their boots. Two of 60 seeds never
  became ready. A lane now copies every peer.
- **That a stalled lane need only make its node unwell.** The node would still be alive to its peers, which then neither
  take its vote nor recover without it. So after a second the whole node falls silent, as it did when it had one thread.
