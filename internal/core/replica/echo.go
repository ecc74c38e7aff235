package replica

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"github.com/quayside/tidemark/internal/core/call"
	"github.com/quayside/tidemark/internal/model/cell"
	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/topology"
	"github.com/quayside/tidemark/internal/model/version"
)

// If the strong leader's own region publishes an outcome, the client's token names a write that only that region has.
// The client's next strong write then waits one round trip at the barrier, and a second to commit.
//
// But the other regions see the commit half a round trip before the leader does. So they publish such an outcome at
// once, and their streams bring it back soon after the commit. That is its echo. The coordinator waits for it in place
// of publishing, and the token then names only writes that two regions have.
//
// No rule changes. Any region may publish agreed state at any time, as for a strong read, and a call is still answered
// only once its own region shows the outcome, with all that is tied to it. An echo that is late or lost costs time: the
// coordinator then publishes.
// See journal/one-round-trip.md.

const (
	// echoPatience is under the round trip that an echo saves.
	echoPatience = 30 * time.Millisecond
	// Once all have been missed for echoDrought, as while a stream drains, no call waits for one until echoRest has passed.
	echoDrought = 200 * time.Millisecond
	echoRest    = time.Second
	// Past mostEchoes on their way, an outcome gets none.
	mostEchoes = 256
)

// echoes is a replica's part in them, on both sides.
type echoes struct {
	owed    [][]byte // keys to publish at this Flush
	running int

	missedSince time.Duration // zero if the latest came
	restUntil   time.Duration
}

func (e *echoes) owe(key []byte) {
	if len(e.owed)+e.running >= mostEchoes {
		return
	}
	if !slices.ContainsFunc(e.owed, func(owed []byte) bool { return bytes.Equal(owed, key) }) {
		e.owed = append(e.owed, bytes.Clone(key))
	}
}

func (e *echoes) noteMissed(now time.Duration) {
	e.missedSince = cmp.Or(e.missedSince, now)
	if now-e.missedSince >= echoDrought {
		e.restUntil = now + echoRest
	}
}

// echoed reports whether a strong write from a region gets an echo. A client that sends no token would gain nothing.
func (r *Replica) echoed(origin hlc.Region, token hlc.Vector) bool {
	leader := r.strongLog.Leader()
	fromLeadersRegion := leader != topology.Nobody && r.Cluster.Nodes[leader].Region == origin
	return fromLeadersRegion && token != hlc.Vector{} && r.Peers.Version() >= version.Fifth
}

// noteStrongWrite is told of each write that the strong log answers.
func (r *Replica) noteStrongWrite(origin hlc.Region, token hlc.Vector, key []byte) {
	if origin != r.region && r.regionalLog.Leads() && r.strongLog.Current() && r.echoed(origin, token) {
		r.echoes.owe(key)
	}
}

func (r *Replica) sendEchoes() {
	for _, key := range r.echoes.owed {
		r.sendEcho(key)
	}
	clear(r.echoes.owed)
	r.echoes.owed = r.echoes.owed[:0]
}

// sendEcho leaves a key that is costly to its coordinator, which has paid for it.
func (r *Replica) sendEcho(key []byte) {
	r.echoes.running++
	request := &command.Request{Level: command.Eventual, Command: command.Command{Operation: command.Exists, Key: key}}
	c := &Call{Call: call.Call{Request: request, Deadline: r.Clock.Elapsed() + echoRest}}
	c.Done = func(command.Response) { r.echoes.running-- }
	r.whenCached(c, func() {
		ours, theirs := r.regional.Table(), r.agreed.Table()
		if !r.Serving() || !ours.Cached(key) || !theirs.Cached(key) || costlyToCompare(theirs.Known(key), ours.Known(key)) {
			c.Done(command.Response{})
			return
		}
		r.publish(c, []byte("+"))
	})
}

// expectsEcho reports whether a call that has just committed should wait for one.
func (r *Replica) expectsEcho(c *Call) bool {
	now := r.Clock.Elapsed()
	if now < r.echoes.restUntil || c.Deadline-now < 4*echoPatience || !r.echoed(r.region, c.Past.Vector) {
		return false
	}
	return !costlyToCompare(r.agreed.Table().Known(c.Key), r.regional.Table().Known(c.Key))
}

// awaitedEcho is what the region still lacks of a publication or a bundle. A bundle's calls share it.
type awaitedEcho struct {
	lacking []cell.Delta
	// shown joins the vectors of the keys that have come.
	shown hlc.Vector
}

// awaitEcho answers a call as soon as the region shows the cells that it lacked. If that takes too long, it publishes them.
func (r *Replica) awaitEcho(result outcome, echo *awaitedEcho) {
	c := result.call
	c.expectsEcho = false
	giveUpAt := r.Clock.Elapsed() + echoPatience
	var arrived bool
	r.waitlist.Await(&c.Call, func() *command.Error {
		if !r.Serving() || r.unvetted() || !r.takeEchoed(echo) {
			return nil
		}
		if arrived = len(echo.lacking) == 0; arrived || r.Clock.Elapsed() >= giveUpAt {
			return nil
		}
		r.revealSoon(echo.lacking[0].Key)
		return errDraining
	}, func() {
		if !arrived {
			r.Counters["echoes missed"]++
			r.echoes.noteMissed(r.Clock.Elapsed())
			r.publish(c, result.reply)
			return
		}
		r.Counters["strong writes answered by an echo"]++
		r.echoes.missedSince = 0
		r.conclude(result, echo.shown)
	})
}

// takeEchoed passes the leading keys that have come. It reports false if it meets one that has left the cache.
func (r *Replica) takeEchoed(echo *awaitedEcho) (cached bool) {
	for ; len(echo.lacking) > 0; echo.lacking = echo.lacking[1:] {
		cells := echo.lacking[0]
		if !r.regional.Table().Cached(cells.Key) {
			return false
		}
		ours := r.regional.Record(cells.Key)
		ours.LookAheadTo(cells.Parts)
		if slices.ContainsFunc(cells.Parts, func(part cell.Part) bool { return !ours.Cell(part.Name).Includes(part.Cell) }) {
			break
		}
		echo.shown = echo.shown.Join(ours.Vector())
	}
	return true
}

// revealSoon hurries the entry that shows a key's hidden writes, once the frontier allows them.
func (r *Replica) revealSoon(key []byte) {
	if frontier := r.Frontier.Frontier(); r.Received(frontier) && !r.regional.Shows(key, frontier) {
		r.toCover = r.toCover.Join(frontier)
		r.cover()
	}
}
