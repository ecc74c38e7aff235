package replay

import (
	"encoding/json"
	"errors"
	"os"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/quayside/tidemark/internal/core/raftlog"
	"github.com/quayside/tidemark/internal/model/wire"
)

// FolderVariable names a folder in which every run of the simulator then leaves its logs. See test/fixtures.
const FolderVariable = "TIDEMARK_RECORD_LOGS"

// Recorder pieces one log together from what its members apply. Any of them may skip entries, or follow a history that
// is given up.
type Recorder struct {
	Log
	links map[raftlog.Point]link
	last  raftlog.Point
}

type link struct {
	entry  *raftpb.Entry
	before raftlog.Point
}

// Note takes an entry that a member applies, and the point that it follows.
func (r *Recorder) Note(before raftlog.Point, entry *raftpb.Entry) {
	if r.links == nil {
		r.links = map[raftlog.Point]link{}
	}
	r.last = raftlog.Point{Term: entry.GetTerm(), Index: entry.GetIndex()}
	r.links[r.last] = link{entry, before}
}

// Save writes the history that was last applied to a new file in a folder, with what it does in this release.
func (r *Recorder) Save(folder string) (err error) {
	var entries []*raftpb.Entry
	for at := r.last; at != raftlog.Genesis; at = r.links[at].before {
		if r.links[at].entry == nil {
			return errors.New("no member was seen to apply one of the log's entries")
		}
		entries = append(entries, r.links[at].entry)
	}
	var w wire.Writer
	for _, entry := range slices.Backward(entries) {
		raftlog.EncodeEntry(&w, entry)
	}
	r.Entries = w.Bytes
	if r.Effects, err = r.Replay(0); err != nil {
		return err
	}
	file, err := os.CreateTemp(folder, "*.json")
	if err != nil {
		return err
	}
	return errors.Join(json.NewEncoder(file).Encode(r.Log), file.Close())
}
