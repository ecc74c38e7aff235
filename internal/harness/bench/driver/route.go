package driver

import (
	"math/rand/v2"
	"time"

	"github.com/quayside/tidemark/internal/model/command"
)

// maxSlowConnections bounds a loop's slow lane to one node. Beyond it, slow
// calls share connections and can hold each other up.
const maxSlowConnections = 128

// node is a loop's view of one server.
type node struct {
	address     string
	connections [lanes][]*connection
	// down is set when a connection fails, and cleared when a new one works.
	down     bool
	redialAt time.Time
	turns    [lanes]int
}

// Send queues a call for the end of this tick.
func (l *Loop) Send(call *Call) {
	call.sent = l.now
	if l.cluster.Carrier != nil {
		l.carry(call)
		return
	}
	if target := l.chooseNode(call); target != nil {
		l.chooseConnection(target, call.Lane).push(call)
		return
	}
	region := l.cluster.Regions[call.Region]
	l.After(0, func() {
		call.Done(&Reply{Error: command.Errorf(Unreachable, "no node of %s is up: %v", region, l.lastFault)})
	})
}

func (l *Loop) chooseNode(call *Call) *node {
	if address := l.cluster.owner(call.Region, call.key); address != "" {
		if owner := l.nodeAt(address); !owner.down {
			return owner
		}
	}
	candidates := l.regions[call.Region]
	if drawn := candidates[rand.IntN(len(candidates))]; !drawn.down {
		return drawn
	}
	// Spread a dead node's share evenly over the rest.
	var chosen *node
	up := 0
	for _, candidate := range candidates {
		if !candidate.down {
			if up++; rand.IntN(up) == 0 {
				chosen = candidate
			}
		}
	}
	return chosen
}

func (l *Loop) nodeAt(address string) *node {
	found := l.nodes[address]
	if found == nil {
		found = &node{address: address}
		l.nodes[address] = found
	}
	return found
}

func (l *Loop) nextInTurn(target *node, lane Lane) *connection {
	connections := target.connections[lane]
	if len(connections) < l.cluster.Connections {
		return l.open(target, lane)
	}
	target.turns[lane]++
	return connections[target.turns[lane]%len(connections)]
}

// chooseConnection prefers an idle connection, then a new one, then the least busy.
func (l *Loop) chooseConnection(target *node, lane Lane) *connection {
	if l.cluster.Rotate && lane != Slow {
		return l.nextInTurn(target, lane)
	}
	var best *connection
	for _, candidate := range target.connections[lane] {
		if len(candidate.waiting()) == 0 {
			return candidate
		}
		if best == nil || len(candidate.waiting()) < len(best.waiting()) {
			best = candidate
		}
	}
	limit := l.cluster.Connections
	if lane == Slow {
		limit = maxSlowConnections
	}
	if len(target.connections[lane]) < limit {
		return l.open(target, lane)
	}
	return best
}
