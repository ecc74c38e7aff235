package consensus

import (
	"errors"
	"fmt"
	"time"

	"github.com/quayside/tidemark/internal/core/consensus/recovery"
	"github.com/quayside/tidemark/internal/core/peers"
	"github.com/quayside/tidemark/internal/core/raftlog"
	"github.com/quayside/tidemark/internal/core/transfer"
	"github.com/quayside/tidemark/internal/model/topology"
	"github.com/quayside/tidemark/internal/model/version"
	"github.com/quayside/tidemark/internal/model/wire"
	"github.com/quayside/tidemark/internal/storage/disk"
)

// Leftover is a copy of a log on a machine that the map does not give it to. That map may be of a history which was
// given up, so the copy is kept until a leader of the log dismisses it, and is meanwhile offered to any unclean recovery
// (census.go). It never changes.
type Leftover struct {
	host    *Host
	address peers.Address
	// stored is opened only to be read. It is nil if the copy is too damaged to be of use to an unclean recovery, or is unopened.
	stored *Group
	// unopened means that nobody has yet asked for a copy which this process has just written. Hardly anybody ever does.
	unopened bool
	copy     recovery.Copy

	disposal recovery.Disposal
	// asides is how many copies of the stores had been begun when this one last changed.
	asides  int
	probeAt time.Duration
}

// OpenLeftover takes up whatever the stores hold of a log. No write to it may be under way.
// Former is the member that had it open in this process, or nil. It fails only with disk.ErrFormat.
func OpenLeftover(host *Host, address peers.Address, former *Group) (*Leftover, error) {
	s := &Leftover{host: host, address: address, copy: recovery.Copy{Last: raftlog.Genesis}}
	if former == nil {
		return s, s.open()
	}
	s.asides = former.asidesAtChange
	if former.damage.lostState || former.log.Last() == raftlog.Genesis {
		return s, s.open()
	}
	// To open it would read the whole log in the core, and that of a snapshot's source is at its longest.
	s.unopened = true
	s.copy = recovery.Copy{Last: former.log.Last(), History: former.loggedHistory()}
	return s, nil
}

func (s *Leftover) open() error {
	s.unopened = false
	s.copy = recovery.Copy{Last: raftlog.Genesis}
	stored, err := Open(s.host, Config{Address: s.address, Machine: unread{}})
	switch {
	case errors.Is(err, disk.ErrFormat):
		return err
	case err != nil || stored.damage.lostState:
		s.host.Logger.Warn("a copy that has moved away is damaged, and will be set aside", "shard", s.address.Shard, "error", err)
	case stored.log.Last() == raftlog.Genesis:
		s.disposal = recovery.Erase
	default:
		s.stored, s.copy = stored, recovery.Copy{Last: stored.log.Last(), History: stored.loggedHistory()}
		stored.snapshots.Freeze = s.freeze
	}
	return nil
}

// readable opens the copy if need be.
func (s *Leftover) readable() bool {
	if s.unopened {
		if err := s.open(); err != nil {
			panic(fmt.Sprintf("consensus: what this process has written is in another format: %v", err))
		}
	}
	return s.stored != nil
}

// unread stands in for the state machine of a leftover, which loads and applies nothing.
type unread struct{ Machine }

func (unread) Restore(disk.Space, []byte) error { return nil }
func (unread) UseVersion(version.Number)        {}

// freeze gives the last checkpoint as it is.
func (s *Leftover) freeze(ready func(transfer.Frozen)) {
	g := s.stored
	space := g.generation(g.log.Generation())
	row, found := g.State.Get(space.Sub(markRow).Prefix)
	if !found {
		var w wire.Writer
		mark{version: g.version, applied: g.applied, voters: g.voters}.encode(&w)
		row = w.Bytes
	}
	ready(frozenGeneration(g.State.Freeze(), space, row))
}

// Tick asks the log's members, until one of them dismisses the copy.
func (s *Leftover) Tick(members []topology.NodeID) {
	const probeEvery = 200 * time.Millisecond
	if s.stored != nil {
		s.stored.snapshots.Tick()
	}
	if now := s.host.Clock.Elapsed(); s.disposal == recovery.Keep && now >= s.probeAt {
		s.probeAt = now + probeEvery
		for _, member := range members {
			s.host.sendAt(s.address, member, probeMessage, nil)
		}
	}
}

// Copy describes the leftover.
func (s *Leftover) Copy() recovery.Copy { return s.copy }

// Dismissed reports whether a leader has let the copy go.
func (s *Leftover) Dismissed() bool { return s.disposal != recovery.Keep }

// Erasable reports whether a copy that was dismissed may now be erased. If it must first be set aside, it has that done.
func (s *Leftover) Erasable() bool {
	return s.disposal == recovery.Erase || s.disposal == recovery.SetAside && s.host.SetAsideAfter(s.asides)
}

// Receive handles a message for the log.
func (s *Leftover) Receive(from topology.NodeID, body []byte) error {
	r := wire.NewReader(body)
	switch kind := messageKind(r.Byte()); {
	case kind == censusMessage:
		s.host.answerCensus(s.address, from, s.copy)
	case kind == answerMessage:
		return handle(r, from, recovery.DecodeAnswer, s.onAnswer)
	case kind == leftoverFetchMessage && s.readable():
		return handle(r, from, decodeFetch, s.onFetch)
	case kind == pageRequestMessage && s.readable():
		return handle(r, from, transfer.DecodeRequest, s.stored.snapshots.Serve)
	}
	return nil
}

func (s *Leftover) onAnswer(_ topology.NodeID, a recovery.Answer) {
	if s.disposal == recovery.Keep {
		s.disposal = a.DisposalOf(s.host.Peers.Self(), s.copy)
	}
}

// onFetch sends entries up to the log's very end, since a recovery treats all of the best log as committed.
func (s *Leftover) onFetch(from topology.NodeID, f fetch) {
	s.stored.send(from, leftoverEntriesMessage, s.stored.entriesFor(f, s.copy.Last).encode)
}

// Close ends its transfers. The stores keep the copy.
func (s *Leftover) Close() {
	if s.stored != nil {
		s.stored.snapshots.Close()
	}
}

// ReceiveAsOutsider handles a message for a log of which this machine has no member and no leftover.
// Closing means that it has just had a member, whose last writes are still under way.
func (h *Host) ReceiveAsOutsider(from topology.NodeID, address peers.Address, body []byte, closing bool) {
	r := wire.NewReader(body)
	switch messageKind(r.Byte()) {
	case censusMessage:
		h.answerCensus(address, from, recovery.Copy{InUse: closing, Last: raftlog.Genesis})
	case answerMessage:
		if a := recovery.DecodeAnswer(r); r.Err() == nil {
			h.FoundedShards().hear(address, a)
		}
	}
}

func (h *Host) answerCensus(address peers.Address, asker topology.NodeID, own recovery.Copy) {
	own.Strikes = h.strikes()
	own.Founded = h.FoundedShards().vouchesFor(address)
	h.sendAt(address, asker, copyMessage, own.Encode)
}
