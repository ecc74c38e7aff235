// Package node is the protocol core of one machine. It ties the machine's
// replicas to its peers, and routes each request to a replica that can serve it.
//
// The core does no I/O, reads no clock and starts no goroutine. Given the same
// events and the same randomness it does the same things, which is how the
// simulator runs it.
//
// # Lanes
//
// A node's shards are divided among lanes, so that it can use several processors. A Node value is one lane. The events
// of a lane run one at a time, and those of different lanes at once. How many there are is each process's own choice.
// Nothing stored depends on it, and no peer needs to know it.
//
// Shards already live on different machines, so nothing in the protocol needs two of them to move in step. The rules
// below make each thing that several lanes do one that a single lane could have done, had some frames been late or lost.
//
//  1. A shard has one lane for the life of the process, whether or not the node holds it (deal.go). Only that lane
//     touches its replica, leftover, calls, rows and mementos, or sends and takes its messages. So ids and tickets of
//     commands, which each lane counts for itself, never repeat within a shard. Serve asserts this.
//  2. To its peers the node is one. It has one boot, one sequence of frames for each peer, and one reckoning of each
//     clock, all under a lock (peers/lanes.go). Every frame's header is held against those before any lane gets its
//     messages, and a lane knows all that a header said before it takes a message that came with it.
//  3. Whichever lane reads a frame hands the other lanes their messages. Whether one is overtaken or late is judged by
//     the lane that takes it, at that moment (peers/receive.go). Order is kept only among one sending lane's frames.
//     Before the third version frames name no lane, and so all leave by one connection, in order.
//  4. A new map is posted once it is durable, before any lane acts on it. Each lane follows it before it takes a frame
//     or a turn that may come after that, and a frame names the map of the lane that made it. So the lanes seem to change
//     together. No other map is taken until all are done, or while any is erasing a shard.
//  5. An operator's word and the state of the disk are posted in the same way (orders.go). A strike ends in every lane
//     when any hears the machine.
//  6. Each lane notices its own pauses. A long pause in one counts for all, and blanks the mementos for good: a lane that
//     is still in an event can save nothing over them.
//  7. The hybrid clocks catch up with each other at every frame and every millisecond. Safety needs none of that. A token
//     from another lane is judged as one from another node is, by what the shard has closed and received.
//  8. The frontier's news only grows, and is true whoever says it, so lanes simply join theirs (frontier/board.go).
//  9. A node is only as well as its worst lane. If one misses its turn the node is Unwell, and after a second it falls
//     silent as a whole (pulse.go). Peers therefore never wait for a member that is dead on a machine that is alive.
//  10. Bare reads draw tickets from one counter. The limits on requests, on what they carry, on unsaved checkpoints and
//     on a full disk's room hold for the node. The cache is divided, and its parts lend to each other (arena.Pool). Limits on
//     time, such as rations, hold for each lane, since each has a processor.
//  11. What each replica has found out about the disk is posted for the others (consensus/disk_check.go). It starts as unknown.
//
// No lane ever waits for another, but for locks that are held for a moment and across no other event.
//
// The lane of the first shard runs the directory. The last, which has the fewest shards, speaks for the frontier.
package node
