// Package driver owns the load generator's connections.
//
// A Loop is one goroutine that wakes every tick, reads whatever has arrived,
// lets its owner start new calls, and writes each connection once. A request
// thus costs a share of two system calls, and no goroutine, timer or garbage.
//
// It behaves as a stock client does: a call goes to any node of its region, a
// node that fails is avoided until it answers again, and nothing is sent twice.
// Its queues hold only its owner's calls, so the owner sets their bound.
package driver

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/hlc"
)

const (
	// patience exceeds a node's default time limit, so that its own error comes first.
	patience    = 3 * time.Second
	redialEvery = 100 * time.Millisecond
	// inspectEvery is how often idle sockets are polled, and late calls looked for.
	inspectEvery = 20 * time.Millisecond
)

// Loop sends calls and delivers replies. Only the goroutine in Run may use it.
type Loop struct {
	cluster     *Cluster
	now         time.Time
	nodes       map[string]*node
	regions     [hlc.Regions][]*node
	connections []*connection
	lastFault   error
	alarms      []alarm

	ctx     context.Context
	dialing sync.WaitGroup
	dialed  chan dialResult

	// These are for a Carrier. carried has the porters whose calls have ended since the last tick.
	carrying             sync.WaitGroup
	carriedMutex         sync.Mutex
	carried              []*porter
	porters, idlePorters []*porter

	// Scratch space, kept from tick to tick.
	polls   []unix.PollFd
	polled  []*connection
	scanner scanner
	reply   Reply
}

type alarm struct {
	at   time.Time
	ring func()
}

type dialResult struct {
	connection *connection
	socket     *socket
	err        error
}

// NewLoop returns a loop that dials nodes as calls need them.
func NewLoop(cluster *Cluster) *Loop {
	l := &Loop{cluster: cluster, nodes: map[string]*node{}, dialed: make(chan dialResult)}
	for region, addresses := range cluster.Addresses {
		for _, address := range addresses {
			l.regions[region] = append(l.regions[region], l.nodeAt(address))
		}
	}
	return l
}

// Now returns the time of the loop's latest read of the clock.
func (l *Loop) Now() time.Time { return l.now }

// After calls ring on the first tick after delay. It is meant for rare events.
func (l *Loop) After(delay time.Duration, ring func()) {
	l.alarms = append(l.alarms, alarm{l.now.Add(delay), ring})
}

// Run calls tick once a tick until that returns false or ctx ends, and then
// closes every connection, abandoning their calls. A loop runs once.
func (l *Loop) Run(ctx context.Context, tick func() bool) error {
	var cancel context.CancelFunc
	l.ctx, cancel = context.WithCancel(ctx)
	defer l.close()
	defer cancel()
	var inspectAt time.Time
	for ctx.Err() == nil {
		started := time.Now()
		l.now = started
		inspect := started.After(inspectAt)
		l.adoptDialed()
		l.receive(inspect)
		if inspect {
			l.inspect()
			inspectAt = started.Add(inspectEvery)
		}
		l.now = time.Now()
		l.deliverCarried()
		l.ringAlarms()
		if !tick() {
			return nil
		}
		l.flush()
		sleep(l.cluster.Tick - time.Since(started))
	}
	return ctx.Err()
}

// sleep blocks the thread, because time.Sleep rounds up to a millisecond in an idle process.
func sleep(duration time.Duration) {
	if duration > 0 {
		timeout := unix.NsecToTimeval(int64(duration))
		_, _ = unix.Select(0, nil, nil, nil, &timeout) // a signal only shortens one tick
	}
}

func (l *Loop) receive(idleToo bool) {
	l.polls, l.polled = l.polls[:0], l.polled[:0]
	for _, c := range l.connections {
		if c.socket != nil && (idleToo || len(c.waiting()) > 0) {
			l.polls = append(l.polls, unix.PollFd{Fd: int32(c.socket.descriptor), Events: unix.POLLIN})
			l.polled = append(l.polled, c)
		}
	}
	if ready, _ := unix.Poll(l.polls, 0); ready <= 0 {
		return
	}
	for index, c := range l.polled {
		if l.polls[index].Revents == 0 {
			continue
		}
		// Replies that came before a failure still count.
		broken := c.fill()
		l.now = time.Now()
		if err := errors.Join(l.deliver(c), broken); err != nil {
			l.drop(c, Disconnected, err)
		}
	}
}

// deliver hands over every whole reply in a connection's input.
func (l *Loop) deliver(c *connection) error {
	input := c.input
	for len(input) > 0 {
		value, rest, err := l.scanner.scan(input)
		if err == errIncomplete {
			break
		}
		if err != nil {
			return err
		}
		if len(c.waiting()) == 0 || !l.reply.unwrap(value) {
			return fmt.Errorf("unexpected reply %.100v", value)
		}
		c.pop().Done(&l.reply)
		input = rest
	}
	c.input = c.input[:copy(c.input, input)]
	return nil
}

func (l *Loop) flush() {
	// Backwards, because drop removes the connection from the list.
	for index := len(l.connections) - 1; index >= 0; index-- {
		if c := l.connections[index]; c.socket != nil {
			if err := c.flush(); err != nil {
				l.drop(c, Disconnected, err)
			}
		}
	}
}

func (l *Loop) ringAlarms() {
	// Alarms set by those that ring wait for the next tick.
	count, kept := len(l.alarms), 0
	for index := range count {
		if each := l.alarms[index]; each.at.After(l.now) {
			l.alarms[kept] = each
			kept++
		} else {
			each.ring()
		}
	}
	l.alarms = slices.Delete(l.alarms, kept, count)
}

// inspect gives up on silent connections, and tries nodes that are down again.
func (l *Loop) inspect() {
	for _, c := range l.polled {
		if calls := c.waiting(); len(calls) > 0 && l.now.Sub(calls[0].sent) > patience {
			l.drop(c, TimedOut, fmt.Errorf("no reply in %v", patience))
		} else if len(calls) == 0 && l.now.Sub(c.usedAt) > longestIdle {
			l.hangUp(c)
		}
	}
	for _, each := range l.nodes {
		if each.down && l.now.After(each.redialAt) {
			each.redialAt = l.now.Add(askTimeout)
			l.open(each, Slow)
		}
	}
}

func (l *Loop) open(target *node, lane Lane) *connection {
	c := &connection{node: target, lane: lane, usedAt: l.now}
	target.connections[lane] = append(target.connections[lane], c)
	l.connections = append(l.connections, c)
	l.dialing.Go(func() {
		socket, err := dial(l.ctx, target.address)
		select {
		case l.dialed <- dialResult{c, socket, err}:
		case <-l.ctx.Done():
			socket.release()
		}
	})
	return c
}

func (l *Loop) adoptDialed() {
	for {
		select {
		case result := <-l.dialed:
			c := result.connection
			if result.err == nil {
				c.socket, c.node.down = result.socket, false
				continue
			}
			for _, unsent := range l.remove(c, result.err) {
				l.Send(unsent)
			}
		default:
			return
		}
	}
}

// drop ends a connection and fails its calls.
func (l *Loop) drop(c *connection, class command.Class, cause error) {
	reply := &Reply{Error: command.Errorf(class, "%s: %v", c.node.address, cause)}
	for _, call := range l.remove(c, cause) {
		call.Done(reply)
	}
}

// remove ends a connection, marks its node down, and returns the calls that it held.
func (l *Loop) remove(c *connection, cause error) []*Call {
	c.node.down, c.node.redialAt, l.lastFault = true, l.now.Add(redialEvery), cause
	return l.hangUp(c)
}

// hangUp is remove for a connection that may have nothing wrong with it.
func (l *Loop) hangUp(c *connection) []*Call {
	same := func(other *connection) bool { return other == c }
	l.connections = slices.DeleteFunc(l.connections, same)
	c.node.connections[c.lane] = slices.DeleteFunc(c.node.connections[c.lane], same)
	c.socket.release()
	calls := c.waiting()
	c.socket, c.calls, c.answered = nil, nil, 0
	return calls
}

func (l *Loop) close() {
	l.dialing.Wait()
	l.dismissPorters()
	for _, c := range l.connections {
		c.socket.release()
	}
}
