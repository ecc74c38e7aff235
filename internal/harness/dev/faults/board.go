// Package faults stands between a node of the local cluster and its network,
// clock and disk, and makes them slow, broken or wrong on request.
//
// The faults in force are written on a Board, a page of memory that the
// supervisor shares with the nodes that it starts. So a fault holds everywhere
// from the instant it is written, even on a node that is paused or not yet
// running, and a process that did not inherit the board cannot be given one.
package faults

import (
	"os"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/topology"
)

// MaxNodes is how many nodes a board has room for.
const MaxNodes = 60 * hlc.Regions

// Board holds no pointers, since it is mapped into several processes.
type Board struct {
	links [hlc.Regions][hlc.Regions]struct {
		oneWay atomic.Int64
		cut    atomic.Bool
	}
	nodes [MaxNodes]struct {
		lag, skew atomic.Int64
		isolated  atomic.Bool
		hung      atomic.Bool
	}
	severed    [MaxNodes][MaxNodes]atomic.Bool
	readDelays [MaxNodes]atomic.Int64
}

const boardBytes = unsafe.Sizeof(Board{})

// NewBoardFile returns a nameless file that holds a blank board.
func NewBoardFile(folder string) (*os.File, error) {
	file, err := os.CreateTemp(folder, "board")
	if err != nil {
		return nil, err
	}
	defer os.Remove(file.Name())
	if _, err := file.Write(make([]byte, boardBytes)); err != nil {
		file.Close()
		return nil, err
	}
	return file, nil
}

// MapBoard returns the board in file. It stays mapped for the life of the process.
func MapBoard(file *os.File) (*Board, error) {
	memory, err := syscall.Mmap(int(file.Fd()), 0, int(boardBytes), syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_SHARED)
	if err != nil {
		return nil, err
	}
	return (*Board)(unsafe.Pointer(unsafe.SliceData(memory))), nil
}

// SetRoundTrip sets the distance between two regions. It is not a fault, and outlasts Heal.
func (b *Board) SetRoundTrip(one, other hlc.Region, roundTrip time.Duration) {
	b.links[one][other].oneWay.Store(int64(roundTrip / 2))
	b.links[other][one].oneWay.Store(int64(roundTrip / 2))
}

// Cut makes frames between two regions vanish.
func (b *Board) Cut(one, other hlc.Region) {
	b.links[one][other].cut.Store(true)
	b.links[other][one].cut.Store(true)
}

// IsCut reports whether frames between two regions vanish.
func (b *Board) IsCut(one, other hlc.Region) bool { return b.links[one][other].cut.Load() }

// Isolate makes all frames to and from a node vanish.
func (b *Board) Isolate(node topology.NodeID) { b.nodes[node].isolated.Store(true) }

// Sever makes frames between two nodes vanish.
func (b *Board) Sever(one, other topology.NodeID) {
	b.severed[one][other].Store(true)
	b.severed[other][one].Store(true)
}

// Hang makes every write to a node's stores wait.
func (b *Board) Hang(node topology.NodeID) { b.nodes[node].hung.Store(true) }

// Slow makes every search of a node's stored tables wait this long for each block.
func (b *Board) Slow(node topology.NodeID, delay time.Duration) {
	b.readDelays[node].Store(int64(delay))
}

// Lag makes all frames reach a node this much later.
func (b *Board) Lag(node topology.NodeID, lag time.Duration) { b.nodes[node].lag.Store(int64(lag)) }

// Skew puts a node's wall clock ahead by this much.
func (b *Board) Skew(node topology.NodeID, skew time.Duration) { b.nodes[node].skew.Store(int64(skew)) }

// Heal ends every fault.
func (b *Board) Heal() {
	for from := range b.links {
		for to := range b.links[from] {
			b.links[from][to].cut.Store(false)
		}
	}
	for index := range b.nodes {
		node := &b.nodes[index]
		node.isolated.Store(false)
		node.lag.Store(0)
		node.skew.Store(0)
		node.hung.Store(false)
		b.readDelays[index].Store(0)
		for other := range b.severed[index] {
			b.severed[index][other].Store(false)
		}
	}
}
