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
- **That every lane should get a part of the cache.** With more lanes than shards, half of it went unused, and a script
  that counts reads of the disk failed.

## Measurements

These are of b6e6bdc's lanes on top of 14a20aa, in three alternating runs on a 32-core virtual machine. Its host was busy:
the guest's processors waited for it from a quarter as long as they ran to longer than they ran, and about 21 cores were
the most to be had. So the latencies mean little. No answer was wrong.

One node in each region, so that each applies every write and takes in a part. That is `dev --nodes 1 --shards 8 --lanes N`,
and `bench --mix all=0,view=90,edit=10 --items 40000 --users 20000` for 5 s, at about twice the rate that was answered.

| lanes | writes a second | against one lane | cores of the first node | of all three, and the generator |
| ---: | --- | --- | --- | --- |
| 1 | 182,000; 183,000; 186,000 | | 1.6 | 6.1–6.2 |
| 2 | 276,000; 306,000; 316,000 | 1.5–1.7 | 2.7–2.8 | 9.8–10.7 |
| 4 | 453,000; 517,000; 559,000 | 2.5–3.0 | 4.7–5.3 | 16.6–19.1 |
| 8 | 486,000; 552,000; 602,000 | 2.7–3.2 | 5.5–6.5 | 18.0–21.3 |

The aim was five times with eight. Three such nodes have 24 lanes, and would need about 30 cores for that. The rate rose
from run to run as the host gave more. A write cost the three 26 µs with one lane, and 30 with eight. In a node's profile
no lock, and nothing that lanes share, reached 0.5%.

What lanes cost where there are no cores for them: nine nodes, `shop` at 300,000.

| | server cores | eventual write p50, ms | p99 |
| --- | --- | --- | --- |
| before lanes | 9.9; 13.4; 14.2 | 69; 16.0; 11.3 | 377; 51; 28 |
| one lane | 9.5; 13.3; 14.2 | 103; 14.4; 10.6 | 237; 46; 34 |
| two lanes | 11.4; 14.7; 16.7 | 96; 23.6; 12.2 | 313; 65; 30 |

Each lane has its own turns and frames, so a second one costs a tenth to a fifth more. That is why a node takes one only
for every two cores, and none that would leave its busiest lane with as many shards as before. Under writes alone a lane
kept 1.2 to 1.6 cores busy, and reads need the rest.

At rest, 48 simulated nodes sent 2,960 frames a second with one lane, and 4,860 with six. The difference is heartbeats that
no longer share a frame. It is bounded by a node's replicas, and does not grow with the cluster.

## What is left

- The simulator interleaves whole events. What happens when two lanes are inside one at once is tried only by real
  processes, and by the race detector.
- Shards are dealt by number and not by load, and only at a start. The cache is divided in the same way.
- A cluster founded with the default number of shards gives each node six, and so at most six lanes.
- A sender with nothing else to do drains a backlog more slowly with lanes: 33 to 39 s against 23 to 26, in the script of
  `TestARegionThatRebootedInALongCutServesWhileItDrains`, which therefore fails with `LANES=2`. A backlog goes at one chunk
  a tick, and sending it does not count as work, so ticks are 20 ms apart. A single lane gets more by chance, from its
  other shards' events. Having all lanes share their busyness changed nothing. With idle ticks of 5 ms both took 15 s,
  so the remedy is to count a stream that drains as work.
