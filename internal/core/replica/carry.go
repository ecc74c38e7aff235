package replica

import (
	"sync/atomic"

	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/timeline"
	"github.com/quayside/tidemark/internal/storage/table"
)

var errAwaitingBulk = command.Errorf(command.Overloaded, "this large key is still being sent to the other regions; retry shortly")

var errCarryingTooMuch = command.Errorf(command.Overloaded, "this node has too many strong requests for large keys in progress; retry later")

// A small strong request may hold a copy of a large key, which the limit on requests knows nothing of.
//
// An offer costs far more than its size, and not only here. This node holds it as an operation, a proposal and frames.
// All nine replicas hold it as pieces, as their join, as unsaved rows and as a checkpoint. A node is a replica for nine
// times as many offers as it makes, so each may make only a few at once. journal/strong-memory.md has the measurements.
const (
	// lightBytes is too little to count.
	lightBytes = 4 << 10
	// mostCopiedBytes bounds a node's replies and publications, of which it holds about one copy.
	mostCopiedBytes = 128 << 20
	// mostOfferedBytes bounds a node's offers of up to bulkBytes, and again its larger ones, so that neither holds up the other.
	mostOfferedBytes = 16 << 20
	// An offer is still in memory after its call is answered, until a checkpoint has saved it. So no bulk is offered
	// while this much waits for the disk here. That includes other nodes' offers, and stands for the other replicas too.
	mostSavingBytes = 64 << 20
	// A call is refused, and does not wait for room, if so many already wait at its replica.
	mostWaitingToCarry = 1024
)

// load is the memory that a strong call takes.
type load struct{ copied, offered, bulk int }

// loadOf returns that of a call with a reply or publication of one size, and an offer of another.
func loadOf(copiedBytes, offeredBytes int) (l load) {
	if copiedBytes > lightBytes {
		l.copied = copiedBytes
	}
	if offeredBytes > bulkBytes {
		l.bulk = offeredBytes
	} else if offeredBytes > lightBytes {
		l.offered = offeredBytes
	}
	return l
}

// allowance is the memory of one kind that a node's calls hold. A call that is over the bound by itself may be alone.
type allowance struct{ held atomic.Int64 }

// exchange always replaces one amount with another, and reports whether there was room for that.
func (a *allowance) exchange(old, wanted, most int) bool {
	if wanted == old {
		return true
	}
	held := int(a.held.Add(int64(wanted - old)))
	return wanted < old || held == wanted || held <= most
}

func (a *allowance) admits(wanted, most int) bool {
	held := int(a.held.Load())
	return wanted == 0 || held == 0 || held+wanted <= most
}

// cargo is the load of all a node's strong calls. Any lane may use it.
type cargo struct{ copied, offered, bulk allowance }

func (c *cargo) exchange(old, wanted load) (hadRoom bool) {
	forCopy := c.copied.exchange(old.copied, wanted.copied, mostCopiedBytes)
	forOffer := c.offered.exchange(old.offered, wanted.offered, mostOfferedBytes)
	forBulk := c.bulk.exchange(old.bulk, wanted.bulk, mostOfferedBytes)
	return forCopy && forOffer && forBulk
}

func (c *cargo) admits(wanted load) bool {
	return c.copied.admits(wanted.copied, mostCopiedBytes) &&
		c.offered.admits(wanted.offered, mostOfferedBytes) &&
		c.bulk.admits(wanted.bulk, mostOfferedBytes)
}

// hold is one replica's part of the cargo. Calls that were sent just as its shard stopped stay until their time is up, but their
// offers go no further, and so are not multiplied. They do not count meanwhile, or they would hold up every other shard.
type hold struct {
	cargo   *cargo
	total   load
	stopped bool
}

func (h *hold) counted(l load) load {
	if h.stopped {
		return load{copied: l.copied}
	}
	return l
}

func (h *hold) exchange(old, wanted load) (hadRoom bool) {
	h.total.copied += wanted.copied - old.copied
	h.total.offered += wanted.offered - old.offered
	h.total.bulk += wanted.bulk - old.bulk
	return h.cargo.exchange(h.counted(old), h.counted(wanted))
}

func (h *hold) setStopped(stopped bool) {
	before := h.counted(h.total)
	h.stopped = stopped
	h.cargo.exchange(before, h.counted(h.total))
}

// watchHold takes the shard for stopped when serveStrong would refuse a new write.
func (r *Replica) watchHold() {
	if r.hold.total != (load{}) || r.hold.stopped {
		r.hold.setStopped(!r.majorityHeardWithin(refuseAfter) || r.regionalLog.Leaderless(refuseAfter+r.regionalLog.Slowness()))
	}
}

// stowed is a call's load, and where it is counted. The call may outlast that replica, and go on at another.
type stowed struct {
	load
	in *hold
}

func (s *stowed) release() {
	s.in.exchange(s.load, load{})
	s.load = load{}
}

// carry counts a load against the node until the call is answered, in place of any that it had.
// It reports false if there is no room, and the call then has none.
func (r *Replica) carry(c *Call, wanted load) bool {
	if c.load == nil {
		if wanted == (load{}) {
			return true
		}
		c.load = &stowed{in: &r.hold}
		done := c.Done
		c.Done = func(response command.Response) {
			c.load.release()
			done(response)
		}
	}
	if c.load.in != &r.hold {
		c.load.release()
		c.load.in = &r.hold
	}
	hadRoom := r.hold.exchange(c.load.load, wanted)
	c.load.load = wanted
	if !hadRoom {
		c.load.release()
	}
	return hadRoom
}

func (r *Replica) shedForLoad(c *Call) {
	r.Counters["requests shed"]++
	c.Fail(errCarryingTooMuch)
}

// waitsToCarry is carry for a call that has yet to be submitted. If there is no room, it reports true. The call then
// holds nothing while it waits, and is offered again, or refused while it still has time left, as in putOff.
func (r *Replica) waitsToCarry(c *Call, wanted load) bool {
	diskIsBehind := func() bool { return wanted.bulk > 0 && r.Disk.SavingBytes() > mostSavingBytes }
	if !diskIsBehind() && r.carry(c, wanted) {
		return false
	}
	r.carry(c, load{})
	if r.waitlist.Len() >= mostWaitingToCarry {
		r.shedForLoad(c)
		return true
	}
	r.Counters["strong requests that waited for memory"]++
	r.enter(c, timeline.Ration)
	began := r.Clock.Elapsed()
	late := func() bool { return r.Clock.Elapsed() >= c.lastStart() }
	givenBack := func() bool { return c.Forwarded && r.Clock.Since(began) > forwardedPatience }
	r.waitlist.Park(&c.Call, func() *command.Error {
		if late() || givenBack() || (!diskIsBehind() && r.cargo.admits(wanted)) {
			return nil
		}
		return errCarryingTooMuch
	}, func() {
		switch {
		case late():
			r.shedForLoad(c)
		case givenBack() || !r.Serve(c):
			c.Reroute(c, errCarryingTooMuch)
		}
	})
	return true
}

// likelyLoad goes by the sizes of a key's two copies, since to compare them takes a copy of what one lacks.
// A read's reply, or what it must publish, may be as large as the key.
func likelyLoad(c *Call, ours, theirs *table.Record, othersCopied int) load {
	offered := max(0, ours.Size()-theirs.Size()) + c.Size()
	if c.Operation.Writes() {
		return loadOf(theirs.Size()-ours.Size()+othersCopied, offered)
	}
	return loadOf(max(ours.Size(), theirs.Size())+othersCopied, offered)
}

// carryReply reports whether there is room for a read's reply, which is larger than expected if the key has grown
// meanwhile. If not, it refuses the call. The read's offer has been applied by now, and no longer counts.
func (r *Replica) carryReply(c *Call, reply []byte) bool {
	wanted := loadOf(len(reply), 0)
	if c.load != nil && wanted.copied <= c.load.copied+lightBytes {
		wanted.copied = c.load.copied
	}
	carried := r.carry(c, wanted)
	if !carried {
		r.shedForLoad(c)
	}
	return carried
}

// Only one call at a time offers more than bulkBytes of a key. The rest would send the same again,
// to nine machines, and find nothing left to send if they wait. No single value is so large.
const (
	bulkBytes          = 2 * command.MaxValueBytes
	bulkBytesPerSecond = 8 << 20 // the least that an attempt allows for
)

func (r *Replica) carryBulk(c *Call) {
	key, done := string(c.Key), c.Done
	r.bulkCarriers[key] = c
	c.Done = func(response command.Response) {
		delete(r.bulkCarriers, key)
		done(response)
	}
}

func (r *Replica) waitsForBulk(c *Call) bool {
	obstacle := func() *command.Error {
		if carrier := r.bulkCarriers[string(c.Key)]; carrier != nil && carrier != c {
			return errAwaitingBulk
		}
		return nil
	}
	waits := obstacle() != nil
	if waits {
		r.carry(c, load{}) // the carrier may need the room
		r.enter(c, timeline.Ration)
		r.when(c, func() { r.offer(c) }, obstacle)
	}
	return waits
}
