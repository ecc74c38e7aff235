package faults

import (
	"math"
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"golang.org/x/sys/unix"

	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/topology"
	"github.com/quayside/tidemark/internal/storage/disk/direct"
)

const (
	// maxHeldBytes bounds the frames on their way from one region. More are
	// dropped, as a full router would drop them.
	maxHeldBytes = 96 << 20
	// frameOverheadBytes is charged for each frame, so that tiny ones are bounded too.
	frameOverheadBytes = 64
	// longestWait is how long it can take to notice that a lag or a hang has ended.
	longestWait = 20 * time.Millisecond
)

// Injector applies a board to one node. Frames wait at the receiver, so those
// in flight still arrive when their sender is paused or killed.
type Injector struct {
	board *Board
	nodes []topology.Node
	self  topology.NodeID
}

// line holds what one region has sent. All of it is equally delayed, so the
// oldest arrival is always the next due.
type line struct {
	arrivals []arrival
	bytes    int
}

type arrival struct {
	at     time.Time
	from   topology.NodeID
	frames [][]byte
	bytes  int
}

// NewInjector returns the injector for the node self.
func NewInjector(board *Board, nodes []topology.Node, self topology.NodeID) *Injector {
	return &Injector{board: board, nodes: nodes, self: self}
}

// Skew returns how far ahead the node's wall clock should be.
func (i *Injector) Skew() time.Duration { return time.Duration(i.board.nodes[i.self].skew.Load()) }

// Reaches reports whether frames can now pass between the node and peer.
func (i *Injector) Reaches(peer topology.NodeID) bool {
	return !i.board.links[i.nodes[peer].Region][i.nodes[i.self].Region].cut.Load() &&
		!i.board.nodes[peer].isolated.Load() && !i.board.nodes[i.self].isolated.Load() &&
		!i.board.severed[i.self][peer].Load()
}

// Files returns the real file system, on which writes wait for as long as the node's disk is hung,
// and reads of tables take as long as it has been told.
func (i *Injector) Files() vfs.FS {
	direct.Slow(func() time.Duration { return time.Duration(i.board.readDelays[i.self].Load()) })
	hang := errorfs.InjectorFunc(func(operation errorfs.Op) error {
		for operation.Kind.ReadOrWrite() == errorfs.OpIsWrite && i.board.nodes[i.self].hung.Load() {
			time.Sleep(longestWait)
		}
		delay := i.board.readDelays[i.self].Load()
		if delay > 0 && operation.Kind == errorfs.OpFileReadAt && strings.HasSuffix(operation.Path, ".sst") {
			// Unlike time.Sleep, this holds its thread in a system call, as a disk does.
			unix.Select(0, nil, nil, nil, new(unix.NsecToTimeval(delay)))
		}
		return nil
	})
	return hangingFS{errorfs.Wrap(vfs.Default, hang), hang}
}

// hangingFS covers the one kind of file that errorfs hands out bare. After its first few
// megabytes a store writes every write-ahead log into the file of an old one.
type hangingFS struct {
	vfs.FS
	hang errorfs.Injector
}

func (h hangingFS) ReuseForWrite(old, name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := h.FS.ReuseForWrite(old, name, category)
	if err != nil {
		return nil, err
	}
	return errorfs.WrapFile(file, h.hang), nil
}

func (i *Injector) delay(from hlc.Region) time.Duration {
	return time.Duration(i.board.links[from][i.nodes[i.self].Region].oneWay.Load() + i.board.nodes[i.self].lag.Load())
}

// Delay returns a way to receive frames, and one to release those that are due,
// which says how soon to call it again. Frames go to deliver in order, unless
// their link is cut by then. Only one goroutine at a time may use the two,
// so each lane asks for its own.
func (i *Injector) Delay(deliver func(topology.NodeID, [][]byte)) (receive func(topology.NodeID, [][]byte), release func() time.Duration) {
	lines := new([hlc.Regions]line)
	receive = func(from topology.NodeID, frames [][]byte) {
		region := i.nodes[from].Region
		switch line := &lines[region]; {
		case !i.Reaches(from):
		case i.delay(region) == 0 && len(line.arrivals) == 0:
			deliver(from, frames)
		default:
			line.hold(from, frames)
		}
	}
	return receive, func() time.Duration {
		next := time.Duration(math.MaxInt64)
		for region := range hlc.Region(hlc.Regions) {
			next = min(next, i.release(&lines[region], region, deliver))
		}
		return next
	}
}

// release works out when an arrival is due from the delay now in force, not
// the one when it came, so ending a lag frees everything that it held.
func (i *Injector) release(line *line, region hlc.Region, deliver func(topology.NodeID, [][]byte)) (next time.Duration) {
	const mostAtOnce = 256 // so that what a lag held comes no faster than a network would bring it
	now := time.Now()
	for range mostAtOnce {
		if len(line.arrivals) == 0 {
			return math.MaxInt64
		}
		oldest := line.arrivals[0]
		if early := i.delay(region) - now.Sub(oldest.at); early > 0 {
			return min(early, longestWait)
		}
		line.arrivals[0] = arrival{}
		if line.arrivals, line.bytes = line.arrivals[1:], line.bytes-oldest.bytes; i.Reaches(oldest.from) {
			deliver(oldest.from, oldest.frames)
		}
	}
	return 0
}

func (l *line) hold(from topology.NodeID, frames [][]byte) {
	if l.bytes >= maxHeldBytes {
		return
	}
	held := arrival{at: time.Now(), from: from, frames: slices.Clone(frames)}
	for _, frame := range frames {
		held.bytes += len(frame) + frameOverheadBytes
	}
	l.arrivals, l.bytes = append(l.arrivals, held), l.bytes+held.bytes
}
