package server

import (
	"bytes"
	"sync"
	"time"

	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/resp"
	"github.com/quayside/tidemark/internal/model/slot"
	"github.com/quayside/tidemark/internal/storage/table"
)

// This file counts the region's keys, for DBSIZE and INFO. It asks each shard's leader in turn. One that does not know,
// as just after an upgrade or a long cut, is scanned instead.

const (
	// After a count for INFO, a node rests for restFactor times as long as that took, and at least leastRest.
	// So a monitor that keeps asking has it count for a fiftieth of the time at most.
	restFactor = 50
	leastRest  = 500 * time.Millisecond
	// infoPatience is how long an INFO that has started a count waits for it.
	infoPatience = 500 * time.Millisecond
)

var (
	everyKey = []byte("*")

	errStrongCount = command.Errorf(command.WrongLevel, "DBSIZE cannot be STRONG, since no level spans keys; send CONSISTENCY CAUSAL first")
)

// listing is a connection's latest CLUSTER NODES, and its place among the connection's commands.
type listing struct {
	routes  *routes
	command uint64
}

// countedSlots returns whether DBSIZE counts the shard that has a slot. A tool that asks for the count straight after the list
// of nodes, as redis-cli --cluster does, will add up all the nodes' answers. So it gets only what that list gave this node.
func (c *connection) countedSlots() func(slot int) bool {
	r := c.listing.routes
	if r == nil || c.commands != c.listing.command+1 {
		return everySlot
	}
	return func(number int) bool { return r.primary(r.layout.ShardOf(slot.Key(number))) == c.server.config.Self }
}

func everySlot(int) bool { return true }

// dbsize counts anew, so that its answer includes the connection's own writes.
func (c *connection) dbsize([][]byte) ([]byte, *command.Error) {
	if refusal := c.refusals.admit(false); refusal != nil {
		return nil, refusal
	}
	if c.user.CheckScan(everyKey) != nil {
		return nil, command.Errorf(command.NoPermission, "DBSIZE counts every key, and this user may not read them all")
	}
	if c.bareLevel() == command.Strong {
		return nil, errStrongCount
	}
	session, err := c.sessionForOwnReads()
	if err != nil {
		return nil, err
	}
	began := time.Now()
	// A client that has closed only its sending half looks the same as one that has gone, so either gets the usual time.
	gone := func() bool { return c.pipeline.stoppedSending() && time.Since(began) > defaultTimeout }
	asker := command.Request{Level: c.bareLevel(), Past: session.past, User: c.user.Name(), CallerGone: gone}
	keys, err := c.server.countKeys(asker, c.countedSlots())
	if err != nil {
		return nil, err
	}
	// The count may have taken long, and must not reach a user who has lost the right meanwhile.
	if c.followPolicy(); c.user == nil {
		return nil, errNotLoggedIn
	}
	return resp.AppendInteger(nil, keys), c.user.CheckScan(everyKey)
}

// countKeys goes through the region. Each step has the level, past, user and CallerGone of asker.
func (s *Server) countKeys(asker command.Request, counted func(slot int) bool) (int64, *command.Error) {
	var counter keyCounter
	for cursor := "0"; ; {
		step := asker
		reply, err := s.scanStep(&step, cursor)
		if err != nil {
			return 0, err
		}
		if counted(step.Cursor.Slot()) {
			counter.keys += reply.Elements[1].Integer
			counter.add(step.Cursor.Slot(), reply.Elements[1].Elements)
		}
		cursor = string(reply.Elements[0].Bytes)
		if cursor == "0" {
			return counter.keys, nil
		}
	}
}

// scanStep fills in a request as a SCAN from a cursor, and waits for its reply.
func (s *Server) scanStep(step *command.Request, cursor string) (resp.Value, *command.Error) {
	if err := parseOwn(step, "SCAN", cursor, "COUNT", "10000"); err != nil {
		return resp.Value{}, err
	}
	if step.Cursor.Bookmark() == 0 {
		step.Number = command.CountOnly
	}
	response := s.ask(*step)
	if response.Error != nil {
		return resp.Value{}, response.Error
	}
	reply, err := resp.NewReader(bytes.NewReader(response.Reply)).Read()
	if err != nil || len(reply.Elements) != 2 {
		return resp.Value{}, command.Errorf(command.Invalid, "a step of the count got a reply that is not SCAN's")
	}
	return reply, nil
}

// keyCounter counts each key of a scan once. A scan takes a shard's keys in order, step by step, but starts the shard again
// if its bookmark is lost, as in an election. So a key is new only if it comes after all those of the shard's earlier steps.
type keyCounter struct {
	keys    int64
	slot    int    // where the present shard begins
	reached string // the last place that has been counted there
}

func (k *keyCounter) add(slot int, keys []resp.Value) {
	if slot != k.slot {
		k.slot = slot
		k.reached = ""
	}
	earlier := k.reached
	for _, key := range keys {
		place := table.Place(key.Bytes, "")
		if place > earlier {
			k.keys++
		}
		k.reached = max(k.reached, place)
	}
}

// keyCount is the latest count that was made for INFO. All of a node's connections share it.
type keyCount struct {
	mutex     sync.Mutex
	keys      int64
	countedAt time.Time // when that count began; zero if there has been none
	counting  bool
	restUntil time.Time
}

func (k *keyCount) latest() (keys int64, countedAt time.Time) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	return k.keys, k.countedAt
}

// claim reports whether a count is due. The caller must then make one, and call conclude.
func (k *keyCount) claim() bool {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	if k.counting || time.Now().Before(k.restUntil) {
		return false
	}
	k.counting = true
	return true
}

func (k *keyCount) conclude(began time.Time, keys int64, failure *command.Error) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	k.counting = false
	k.restUntil = time.Now().Add(max(restFactor*time.Since(began), leastRest))
	if failure == nil {
		k.keys = keys
		k.countedAt = began
	}
}

// refreshKeyCount starts a count if one is due, and waits a little for it.
func (s *Server) refreshKeyCount() {
	if !s.keyCount.claim() {
		return
	}
	ended := make(chan struct{})
	s.running.Go(func() {
		defer close(ended)
		began := time.Now()
		keys, failure := s.countKeys(command.Request{Level: command.Causal}, everySlot)
		s.keyCount.conclude(began, keys, failure)
	})
	select {
	case <-ended:
	case <-time.After(infoPatience):
	}
}
