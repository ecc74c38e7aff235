package server

import (
	"bytes"
	"slices"
	"sync"
	"time"

	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/slot"
	"github.com/quayside/tidemark/internal/model/topology"
)

// ioredis does not tie a WATCH to its connection. It sends the transaction on whichever one is in use by then, and an
// UNWATCH to any node. Such a transaction looks like one that never had a watch, so a node can only refuse those that
// come after an event which loses watches, or send them to where their watch may be.
// journal/bugs/U7-ioredis-lost-its-watch.md says what that cannot catch.

const (
	// suspectFor is how long after such an event each of ioredis's connections has a transaction refused.
	suspectFor = time.Minute
	// A change of routes lasts for routesSettle. Meanwhile nodes may give different routes, and a client whose
	// connection has ended sends each command to any node.
	routesSettle = 3 * time.Second
	// The routes are looked at this often. A look that comes after longestLookGap means that other nodes may have given this one up.
	lookEvery, longestLookGap = time.Second, 3 * time.Second
)

const ask command.Class = "ASK"

var errWatchMayBeLost = command.Errorf(execAbort,
	"Transaction discarded because a connection or route has just changed, and ioredis may have lost its WATCH. "+
		"Nothing ran, so begin it again. GETWATCH and ATOMIC avoid this.")

// LooseWatches spreads the word among the nodes that ioredis is sending WATCH. Its methods must not wait.
type LooseWatches interface {
	NoteLooseWatch()
	LooseWatches() (lately, beforeStart bool)
}

// looseClient is what is kept of a connection that has named itself as ioredis's.
type looseClient struct {
	// clearedAt is its latest transaction that had a watch or was refused. No event that had ended by then can matter to the next.
	clearedAt time.Time
	// stoppedFor is the end of the latest event for which a transaction was kept from running.
	stoppedFor time.Time
	// strayed is a key whose watch was dropped for the latest transaction.
	strayed []byte
	// sentHere means that another node has redirected its next transaction.
	sentHere bool
}

// watchLosses has the times at which the events that lose watches end.
type watchLosses struct {
	mutex     sync.Mutex
	lookedAt  time.Time
	primaries []topology.NodeID // by shard; nil unless the latest look was made
	pausedAt  time.Time
	movedAt   map[topology.ShardID]time.Time
	closedAt  map[int]time.Time // by slot
}

func (c *connection) noteLibrary(attribute, value []byte) {
	if keyword(attribute) == "LIB-NAME" && bytes.HasPrefix(value, []byte("ioredis")) && c.loose == nil {
		c.loose = new(looseClient)
	}
}

// routesToTell keeps ioredis's routes from following leaders, since each change can lose a watch.
func (c *connection) routesToTell() routes {
	r := c.server.routes()
	if c.loose != nil {
		r.leaders = nil
	}
	return r
}

// steadyPrimaries returns those that ioredis is told, by shard.
func (r routes) steadyPrimaries() (primaries []topology.NodeID) {
	r.leaders = nil
	for shard := range topology.ShardID(len(r.layout.Shards)) {
		primaries = append(primaries, r.primary(shard))
	}
	return primaries
}

// beginLooseWatch drops the watches that cannot go with some new ones, since their UNWATCH probably went elsewhere.
// Refusing the WATCH would keep the client from ever reaching the EXEC that ends them.
func (c *connection) beginLooseWatch(named [][]byte) {
	if c.loose == nil {
		return
	}
	if others := c.server.config.LooseWatches; others != nil {
		others.NoteLooseWatch()
	}
	held := c.watchesBeside(named)
	all := slices.Clone(named)
	for _, w := range held {
		all = append(all, w.key)
	}
	if command.CheckTogether(named) == nil && command.CheckTogether(all) != nil {
		c.transaction.watches, c.transaction.strayed = nil, held[0].key
	}
}

// seekLooseWatch takes a transaction's first key. If the key's route has just come to this node, the watch may still be on
// the client's connection to the node that stood in. ASK has a cluster client send the transaction there, on that very
// connection, so that a caller who has watched gets the nil that it knows. Any other client sees EXEC abort.
func (c *connection) seekLooseWatch(key []byte) *command.Error {
	if c.loose == nil || c.loose.sentHere || len(c.transaction.watches) > 0 {
		return nil
	}
	s := c.server
	at, rerouted := s.lastWatchLoss(key)
	if !rerouted || !c.loose.suspects(at) {
		return nil
	}
	r := c.routesToTell()
	others := slices.DeleteFunc(slices.Clone(r.serving), func(id topology.NodeID) bool { return id == s.config.Self })
	if len(others) == 0 || r.primary(r.layout.ShardOf(key)) != s.config.Self {
		return nil
	}
	c.loose.clearedAt, c.loose.stoppedFor = time.Now(), at
	return s.routesTo(others).redirect(ask, key)
}

func (c *connection) asking([][]byte) ([]byte, *command.Error) {
	if c.loose != nil {
		c.loose.sentHere = true
	}
	return replyOK, nil
}

func (l *looseClient) suspects(loss time.Time) bool {
	return loss.After(l.clearedAt) && time.Since(loss) < suspectFor
}

// vetLooseTransaction keeps a transaction from running if it may lack a watch that its client counts on.
func (c *connection) vetLooseTransaction(queued *command.Transaction) *command.Error {
	if c.loose == nil {
		return nil
	}
	if c.loose.sentHere {
		return stopRedirected(queued)
	}
	strayed, before := c.transaction.strayed, c.loose.strayed
	c.loose.strayed = strayed
	switch {
	case strayed != nil && (len(queued.Watches) == 0 || bytes.Equal(strayed, before)):
		return command.ErrCrossSlot // the client means it, and would try again for ever after a nil
	case strayed != nil:
		queued.Watches[0].State = nil // which counts as changed
	}
	key := queued.Key()
	if key == nil {
		return nil
	}
	at, _ := c.server.lastWatchLoss(key)
	suspect := c.loose.suspects(at)
	if len(queued.Watches) > 0 {
		// An earlier WATCH of this transaction may have been lost. Its caller knows a nil, and will send them all again.
		if suspect && !at.Equal(c.loose.stoppedFor) {
			queued.Watches[0].State, c.loose.stoppedFor = nil, at
		}
		c.loose.clearedAt = time.Now()
	} else if suspect {
		c.loose.clearedAt, c.loose.stoppedFor = time.Now(), at
		return errWatchMayBeLost
	}
	return nil
}

// stopRedirected never lets the transaction run, since the client may have had further watches elsewhere. It answers nil only
// if one of the transaction's keys is watched. Another watch may have been left behind, by a caller that has no part in this.
func stopRedirected(queued *command.Transaction) *command.Error {
	for index, w := range queued.Watches {
		if queued.Names(w.Key) {
			queued.Watches[index].State = nil
			return nil
		}
	}
	return errWatchMayBeLost
}

// noteAbandonedWatch is called as a connection ends.
func (c *connection) noteAbandonedWatch() {
	if c.loose == nil || c.quitting || len(c.transaction.watches) == 0 {
		return
	}
	losses := &c.server.watchLosses
	losses.mutex.Lock()
	defer losses.mutex.Unlock()
	losses.closedAt[int(slot.Of(c.transaction.watches[0].key))] = time.Now()
}

// lastWatchLoss returns the end of the latest event that may have lost a watch for a transaction on a key, and whether
// that changed the key's route. It may wait for the core.
func (s *Server) lastWatchLoss(key []byte) (at time.Time, rerouted bool) {
	lately, beforeStart := s.lookForWatchLosses()
	if !lately {
		return at, false
	}
	if beforeStart {
		at = s.servingSince.Add(routesSettle)
	}
	losses := &s.watchLosses
	losses.mutex.Lock()
	defer losses.mutex.Unlock()
	at = slices.MaxFunc([]time.Time{at, losses.pausedAt, losses.movedAt[s.config.Map().ShardOf(key)]}, time.Time.Compare)
	if closedAt := losses.closedAt[int(slot.Of(key))]; closedAt.After(at) {
		return closedAt, false
	}
	return at, true
}

// followWatchLosses notices the routes that change, even if they change back before any transaction comes.
func (s *Server) followWatchLosses() {
	ticker := time.NewTicker(lookEvery)
	defer ticker.Stop()
	for {
		select {
		case <-ticker.C:
			s.lookForWatchLosses()
		case <-s.ctx.Done():
			return
		}
	}
}

func (s *Server) lookForWatchLosses() (lately, beforeStart bool) {
	if s.config.LooseWatches == nil {
		return false, false
	}
	var primaries, usual []topology.NodeID
	if lately, beforeStart = s.config.LooseWatches.LooseWatches(); lately {
		r := s.routes()
		primaries, usual = r.steadyPrimaries(), s.routesTo(r.nodes).steadyPrimaries()
	}
	losses := &s.watchLosses
	losses.mutex.Lock()
	defer losses.mutex.Unlock()
	now := time.Now()
	if !losses.lookedAt.IsZero() && now.Sub(losses.lookedAt) > longestLookGap {
		losses.pausedAt = now.Add(routesSettle)
	}
	if losses.primaries == nil { // a node may have been lost since the WATCH that began the looking
		losses.primaries = usual
	}
	for shard := range min(len(primaries), len(losses.primaries)) {
		if primaries[shard] != losses.primaries[shard] {
			losses.movedAt[topology.ShardID(shard)] = now.Add(routesSettle)
		}
	}
	losses.lookedAt, losses.primaries = now, primaries
	return lately, beforeStart
}
