// Package regional owns a region's copy of one shard: the state machine that its regional log builds.
//
// The log is the only input. Local writes are stamped and evaluated as they are applied. Other regions' writes
// arrive in streams, and are revealed when an entry says that the frontier has passed them. So a shard's replicas
// are identical at every index, and whatever can be read here has all of its causal past somewhere in this region.
//
// A [Machine] has four parts. Each has its own state, its own share of the checkpoint's header, and the files
// that begin with its name.
//
//   - data is what the region holds: the table of keys, the ledger of ONCE ids, the queue of tombstones that
//     wait to be collected, and the change feed. It takes writes in any order, and uses no other part.
//   - streams is the order of writes: a queue for each origin, how far each is closed and revealed, and the epochs
//     and gaps in their histories. It stamps local writes and reveals remote ones. It reaches data only through
//     the methods of revealer.
//   - repair is whatever can keep the shard from serving: reconciling after a loss, copying another region's table,
//     the stand-in that answers for a copy, and the purge of lost publications. It alone may replace the table or
//     take a stream back, so it uses data and streams. In a healthy shard it does nothing.
//   - spans holds long backlogs that have come merged by key, and folds them into data. spans.go has their rules.
//
// The other files are the Machine's own, and hold only what needs several parts. They decode commands (apply.go),
// commit local writes (write.go), say what a reader may rely on (read.go, lease.go, image.go), and save and
// restore the whole (machine.go, header.go).
//
// A local write goes through three: repair admits it, streams stamps and queues it, and data merges it.
// A remote write waits in its queue until streams reveals it to data.
package regional
