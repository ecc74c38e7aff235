package driver

import (
	"slices"
	"testing"
	"time"
)

func TestAnIdleConnectionIsClosedAndItsNodeStaysUp(t *testing.T) {
	began, target := time.Now(), new(node)
	idle, used := &connection{node: target, usedAt: began}, &connection{node: target, usedAt: began}
	both := []*connection{idle, used}
	target.connections[0] = slices.Clone(both)
	l := &Loop{now: began.Add(longestIdle + time.Second), connections: slices.Clone(both), polled: both}
	used.push(&Call{sent: began.Add(longestIdle)})
	used.pop()
	l.inspect()
	if !slices.Equal(l.connections, both[1:]) || !slices.Equal(target.connections[0], both[1:]) || target.down {
		t.Errorf("%d connections are left, and the node is down: %v", len(l.connections), target.down)
	}
}
