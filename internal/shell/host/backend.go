package host

import (
	"context"
	"encoding/json"
	"fmt"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/quayside/tidemark/internal/core/consensus/recovery"
	"github.com/quayside/tidemark/internal/core/node"
	"github.com/quayside/tidemark/internal/core/peers"
	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/status"
	"github.com/quayside/tidemark/internal/model/topology"
	"github.com/quayside/tidemark/internal/ops/admin"
	"github.com/quayside/tidemark/internal/storage/table"
)

var (
	errStopping  = command.Errorf(command.NoQuorum, "this node is stopping; use another in its region")
	errStalled   = command.Errorf(command.Overloaded, "this node has stalled, perhaps on its disk; use another in its region")
	errWithdrawn = command.Errorf(command.NoQuorum, "this node's disk has hung; use another in its region")
)

var spareRecords = sync.Pool{New: func() any { return new(table.Record) }}

// TryRead implements server.Backend.
func (h *host) TryRead(request *command.Request, at time.Time, buffer []byte) (command.Response, bool) {
	if !h.mayRead() {
		return command.Response{}, false
	}
	record := spareRecords.Get().(*table.Record)
	defer spareRecords.Put(record)
	return h.core.TryRead(h.timeForReads(at), request, record, buffer)
}

func (h *host) mayRead() bool { return !h.removal.removed.Load() && !h.watchdog.withdrawn() }

func (h *host) timeForReads(at time.Time) node.Time {
	now := h.loop.timeAt(at)
	now.Monotonic = h.loop.sleep.atLatest(now)
	return now
}

// Ticket implements server.Backend.
func (h *host) Ticket() uint64 { return h.core.Ticket() }

// noteMalformed logs at each power of two, which keeps a broken peer from filling the disk.
func (h *host) noteMalformed(from topology.NodeID, err error) {
	count := h.malformed.Add(1)
	if count&(count-1) == 0 {
		h.Logger.Error("a peer sent a malformed frame", "peer", h.layout.Load().Name(from), "error", err, "so_far", count)
	}
}

func (h *host) send(to topology.NodeID, over peers.Connection, frame []byte) {
	if !h.watchdog.withdrawn() && h.Surroundings.Reaches(to) {
		h.endpoint.Send(to, over, frame)
	}
}

// complete runs the callbacks of a store. Each only posts an event to the lane that waits for it.
func (h *host) complete(callbacks []func()) {
	for _, done := range callbacks {
		done()
	}
}

// Locate implements server.Backend.
func (h *host) Locate(shard topology.ShardID) (location status.Location) {
	l := h.laneOf(shard)
	l.loop.run(func() { location = l.core.Locate(shard) })
	return location
}

// Admin implements server.Backend.
func (h *host) Admin(ctx context.Context, words []string) (string, error) {
	is := func(verb string, count int) bool { return len(words) == count && strings.EqualFold(words[0], verb) }
	switch {
	case is("STATUS", 1):
		return h.status()
	case is("TOP", 1):
		return h.top()
	case is("SIZES", 1):
		return h.sizes()
	case is("RELOAD", 1):
		_, err := h.reload()
		return "OK", err
	case is("RELOAD", 2) && strings.EqualFold(words[1], "DIGESTS"):
		return h.reloadAndTell()
	case is("CHECK-RESTART", 1):
		return h.checkRestart(ctx)
	case h.removal.removed.Load():
		return "", errRemoved // what it knows of the cluster is out of date
	case is("NODES", 1):
		return encode(admin.MembersOf(h.layout.Load()))
	case is("STRIKE", 2):
		return h.strike(words[1], false)
	case is("STRIKE", 3) && strings.EqualFold(words[2], "POWERED-OFF"):
		return h.strike(words[1], true)
	case is("STRIKE", 3) && strings.EqualFold(words[2], "EARLIER-DISKS"):
		return h.strikeEarlierDisks(words[1])
	case is("STRIKE", 4) && strings.EqualFold(words[2], "REPLACED-BY"):
		return h.strikePredecessor(words[1], words[3])
	case is("TRUST-DISKS", 2), is("TRUST-DISKS", 3), is("TRUST-DISKS", 4):
		return h.trustDisks(words[1], words[2:])
	case is("MAP", 1):
		return encode(h.layout.Load())
	case is("ADD", 2), is("DRAIN", 2), is("DISMISS", 2), is("REMOVE", 2):
		return h.changeMap(ctx, words[0], words[1])
	case is("RELEASE", 3):
		return h.release(ctx, words[1], words[2])
	case is("TOKEN-KEY", 2) && strings.EqualFold(words[1], "ADD"):
		return h.addTokenKey(ctx)
	case is("TOKEN-KEY", 3):
		return h.changeTokenKeys(ctx, words[1], words[2])
	case is("FEED", 3):
		return h.changeFeed(ctx, words[1], words[2])
	case is("UPGRADE", 2):
		return h.upgrade(ctx, words[1])
	case is("ERASE", 1):
		return h.eraser.order()
	case is("FENCE", 1):
		return h.fence(ctx)
	case len(words) > 1 && strings.EqualFold(words[0], "BACKUP"):
		return h.backups.Run(ctx, words[1:])
	}
	return "", fmt.Errorf("TIDEMARK supports STATUS, TOP, SIZES, NODES, MAP, RELOAD [DIGESTS], FENCE, ERASE, TOKEN-KEY, UPGRADE, " +
		"CHECK-RESTART, TRUST-DISKS <microseconds> [STRONG-LOGS] [ACCEPT-LOSS], STRIKE <node> [POWERED-OFF | EARLIER-DISKS | REPLACED-BY <host>], " +
		"FEED ADD or REMOVE <prefix>, RELEASE <shard> <region>, and ADD, DRAIN, DISMISS or REMOVE <node>")
}

func (h *host) strike(name string, poweredOff bool) (string, error) {
	dead := h.layout.Load().Find(name)
	strike := (*node.Node).Strike
	if poweredOff {
		strike = (*node.Node).StrikePoweredOff
	}
	switch {
	case dead == topology.Nobody && h.core.Unlisted.Strike(name):
	case dead == topology.Nobody:
		return "", fmt.Errorf("there is no node called %.64q", name)
	case dead == h.self:
		return h.giveUpDamaged()
	case !h.loop.run(func() { strike(h.core, dead) }):
		return "", errStopping
	}
	h.Logger.Warn("an operator struck a node, accepting the loss of what only it holds", "struck", name, "powered_off", poweredOff)
	return "OK", nil
}

// strikePredecessor takes an operator's word that the hosts which had a name before the given one are powered off.
func (h *host) strikePredecessor(name, hostText string) (string, error) {
	machine := h.layout.Load().Find(name)
	if machine == topology.Nobody {
		return "", fmt.Errorf("there is no node called %.64q", name)
	}
	id, err := strconv.ParseUint(hostText, 10, 64)
	if err != nil {
		return "", fmt.Errorf("%.64q is not a host's id, as a node's status gives it", hostText)
	}
	successor := recovery.Hosting{Machine: machine, Host: recovery.HostID(id)}
	if !h.loop.run(func() { h.core.StrikePredecessor(successor) }) {
		return "", errStopping
	}
	h.Logger.Warn("an operator struck the earlier hosts of a name, as powered off", "name", name)
	return "OK", nil
}

// strikeEarlierDisks takes an operator's order to give up the disks that a running machine had before its present one.
func (h *host) strikeEarlierDisks(name string) (string, error) {
	machine := h.layout.Load().Find(name)
	if machine == topology.Nobody {
		return "", fmt.Errorf("there is no node called %.64q", name)
	}
	if !h.loop.run(func() { h.core.StrikeEarlierDisks(machine) }) {
		return "", errStopping
	}
	h.Logger.Warn("an operator struck a node's earlier disks, accepting the loss of what only they hold", "name", name)
	return "OK", nil
}

// giveUpDamaged is what a strike means to the node that it names.
func (h *host) giveUpDamaged() (string, error) {
	var waited atomic.Bool
	ran := h.tryLanes(func(core *node.Node) {
		if core.GiveUpDamaged() {
			waited.Store(true)
		}
	})
	if !ran {
		return "", errStalled
	} else if !waited.Load() {
		return "", fmt.Errorf("%s is this node, which is not dead, and no group waits for damaged data of its", h.Name)
	}
	h.Logger.Warn("an operator struck this node's damaged data; keep the damaged-N folder, which may hold the only copy of a write")
	return "OK", nil
}

// trustDisks takes an operator's word, and the operator's wall clock in microseconds.
func (h *host) trustDisks(clock string, options []string) (string, error) {
	var inStrongLogs, acceptsLoss bool
	for _, option := range options {
		switch strings.ToUpper(option) {
		case "STRONG-LOGS":
			inStrongLogs = true
		case "ACCEPT-LOSS":
			acceptsLoss = true
		default:
			return "", fmt.Errorf("TRUST-DISKS takes STRONG-LOGS and ACCEPT-LOSS, not %.64q", option)
		}
	}
	microseconds, err := strconv.ParseUint(clock, 10, 64)
	if err != nil {
		return "", fmt.Errorf("the time must be in microseconds since 1970, not %.64q", clock)
	}
	operatorClock, ownClock := hlc.Timestamp(microseconds), hlc.At(h.loop.now().Wall)
	ran := h.loop.try(func() {
		var vetted hlc.Timestamp
		if vetted, err = h.core.VetOperatorClock(operatorClock); err == nil {
			if acceptsLoss {
				h.core.Peers.AcceptEarlyStamps()
			}
			h.core.TrustDisks(vetted, inStrongLogs)
		}
	})
	if !ran {
		return "", errStalled
	}
	if err != nil {
		return "", err
	}
	h.Logger.Warn("an operator vouched that this node's disk was not restored", "in_strong_logs", inStrongLogs, "accepts_loss", acceptsLoss,
		"operator_clock_ahead", operatorClock.Sub(ownClock).Round(time.Millisecond))
	return "OK", nil
}

func encode(value any) (string, error) {
	encoded, err := json.Marshal(value)
	return string(encoded), err
}
