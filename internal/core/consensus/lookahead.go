package consensus

import (
	"slices"

	"github.com/quayside/tidemark/internal/core/consensus/recovery"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/version"
)

// Outlook is shown entries as a regional log's Machine is, and changes nothing. It is as in package regional.
type Outlook interface {
	Begin(term uint64, preamble []byte)
	Apply(command []byte) error
	Received() hlc.Vector
	Lacks(received hlc.Vector) bool
}

// lookahead keeps an Outlook, so that each entry that a member has yet to apply is read only once.
type lookahead struct {
	outlook  Outlook
	replayer Replayer
}

// toEndOf returns the outlook as of a member's last entry.
func (l *lookahead) toEndOf(g *Group) Outlook {
	if l.outlook == nil || l.replayer.group.applied.Index <= g.applied.Index || !g.log.Holds(l.replayer.group.applied) {
		l.outlook = g.config.Outlook()
		l.replayer = newReplayer(onlooker{outlook: l.outlook}, g.Peers.Newest())
		l.replayer.group.applied = g.applied
		l.replayer.group.pieces = slices.Clone(g.pieces)
	}
	if from := l.replayer.group.applied; g.log.Holds(from) {
		for _, entry := range g.entriesAfter(from.Index) {
			l.replayer.Apply(entry)
		}
	}
	return l.outlook
}

// onlooker is an Outlook with the rest of what a Replayer calls.
type onlooker struct {
	Machine
	outlook Outlook
}

func (o onlooker) Begin(term uint64, preamble []byte)                { o.outlook.Begin(term, preamble) }
func (o onlooker) Apply(command []byte) error                        { return o.outlook.Apply(command) }
func (onlooker) Touch([]byte)                                        {}
func (onlooker) Touched()                                            {}
func (onlooker) UseVersion(version.Number)                           {}
func (onlooker) Recovered(uint64, recovery.Doubt)                    {}
func (onlooker) RecoveredUncleanly(uint64, recovery.Doubt, []uint64) {}
