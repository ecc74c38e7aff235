package peers

import (
	"fmt"

	"github.com/quayside/tidemark/internal/model/version"
)

// Format numbers frames and every message in them. A frame is in its sender's active version.
const Format version.Format = 12

// Version returns the node's active version: the latest that its map, its logs or any frame has named.
// What it sends, and what it proposes to a log, must be readable in that.
func (p *Peers) Version() version.Number { return p.version }

// Newest returns the latest version that this node can run.
func (p *Peers) Newest() version.Number { return p.newest }

// SetNewest lets a simulated machine run another release than this one. It must come before the first event.
func (p *Peers) SetNewest(newest version.Number) { p.newest = newest }

// RaiseVersion makes a version active here, unless a later one is. The caller has checked that the node can run it.
func (p *Peers) RaiseVersion(number version.Number) {
	if number > p.newest {
		panic(fmt.Sprintf("peers: version %d became active on a node whose newest is %d", number, p.newest))
	}
	p.version = max(p.version, number)
}

// versionOf returns a frame's version, if this node can read the frame.
func (p *Peers) versionOf(frame []byte) (version.Number, error) {
	number, known := Format.Version(int(frame[0]), p.newest)
	if !known || number < version.Oldest {
		runs := version.Range{Oldest: version.Oldest, Newest: p.newest}
		return 0, fmt.Errorf("a peer sent a frame of format %d, and this node runs only %v; "+
			"install the peers' release", frame[0], runs)
	}
	return number, nil
}
