package client

import (
	"strings"
	"time"

	"github.com/quayside/tidemark/internal/security/token"
)

// lane groups requests that take about as long as each other. Replies come in
// order on a connection, so each lane has connections of its own.
type lane int

const (
	readLane lane = iota
	writeLane
	strongLane
	blockLane
	freshLane
	laneCount
)

var lanes = [laneCount]struct {
	leastHedge time.Duration // the soonest that a second node is asked
	timeout    time.Duration // the TIMEOUT of a brief attempt
	// openSeconds is how many seconds' work stays open in an overload. Less than a call takes would idle the nodes,
	// and a strong call takes over two when its majority needs a machine that lags.
	openSeconds int
}{
	readLane:   {20 * time.Millisecond, 250 * time.Millisecond, 1},
	writeLane:  {50 * time.Millisecond, 500 * time.Millisecond, 1},
	strongLane: {400 * time.Millisecond, 2 * time.Second, 4},
	blockLane:  {250 * time.Millisecond, time.Second, 1},
	freshLane:  {400 * time.Millisecond, time.Second, 1},
}

func laneOf(r *request) lane {
	switch {
	case r.level == Strong:
		return strongLane
	case r.block > 0:
		return blockLane
	case r.once != "":
		return writeLane
	case r.fresh != "":
		return freshLane
	}
	return readLane
}

// queue names the connections to a node that a request may share. In a cut, a token from the far side holds up its
// connection until its attempt times out, so tokens that are at home in different regions never share one.
type queue struct {
	lane     lane
	atHomeIn uint8
	size     uint8
	// patient attempts have more than their lane's timeout. They keep apart, so that no brief one waits that long.
	patient bool
}

// atHomeIn returns the regions in which a request does not wait for its token.
func (r *request) atHomeIn() uint8 {
	if r.level == Eventual && r.once == "" {
		return token.Everywhere
	}
	return token.AtHomeIn(r.token)
}

// size is 0 for most requests, and 1 or 2 for those so large that a node makes them take turns. A word costs it about as much as 128 bytes.
func (r *request) size() uint8 {
	weight := 128 * len(r.words)
	for _, word := range r.words {
		weight += len(word)
	}
	switch {
	case weight < 16<<10:
		return 0
	case weight < 256<<10:
		return 1
	}
	return 2
}

// removes reports whether a request is a weaker write that only removes. A node whose disk is full sheds other writes, and takes these.
func (r *request) removes() bool {
	if r.once == "" || r.level == Strong {
		return false
	}
	switch strings.ToUpper(r.words[0]) {
	case "DEL", "UNLINK", "HDEL", "SREM", "ZREM", "ZREMRANGEBYSCORE", "XDEL", "XTRIM":
		return true
	}
	return false
}
