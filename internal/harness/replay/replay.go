// Package replay keeps whole logs, with what they did, so that a later release can be held to the same.
//
// Members of one log may run different releases, and each evaluates the commands for itself. So any change to what an
// entry does, without a new version, would make them differ in silence.
package replay

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"hash"
	"time"

	"github.com/quayside/tidemark/internal/core/agreed"
	"github.com/quayside/tidemark/internal/core/consensus"
	"github.com/quayside/tidemark/internal/core/raftlog"
	"github.com/quayside/tidemark/internal/core/regional"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/keyed"
	"github.com/quayside/tidemark/internal/model/version"
	"github.com/quayside/tidemark/internal/model/wire"
	"github.com/quayside/tidemark/internal/storage/disk"
	"github.com/quayside/tidemark/internal/storage/disk/memory"
	"github.com/quayside/tidemark/internal/storage/table"
)

// Log is one log from its first entry on.
type Log struct {
	Strong     bool
	Region     hlc.Region
	OnceWindow time.Duration
	TraceLife  time.Duration // zero before version 6
	DigestKey  keyed.Key
	Entries    []byte // each as in raftlog.EncodeEntry
	Effects    Effects
}

// Effects is what a replay of a log has done.
type Effects struct {
	// Steps has, for each entry, a short digest of its commands' outcomes and of the header that it left.
	Steps []uint16
	// Rows is a digest of the keys, ids and streams at the end.
	Rows string
	// Cases counts the commands by their kinds and outcomes. It shows what the log covers.
	Cases map[string]int
}

// machine is a state machine whose outcomes are noted.
type machine struct {
	stateMachine
	outcome func() (flags string, reply []byte)
	step    wire.Writer
	cases   map[string]int
}

type stateMachine interface {
	consensus.Machine
	Summarize(*wire.Writer)
}

func (m *machine) Apply(command []byte) error {
	err := m.stateMachine.Apply(command)
	flags, reply := m.outcome()
	m.step.String(flags)
	m.step.Blob(reply)
	m.cases[fmt.Sprint(command[0], " ", flags)]++
	return err
}

func (l *Log) newMachine() *machine {
	cache := table.NewCache(16<<20, table.Secrets{Digest: l.DigestKey}, nil)
	m := &machine{cases: map[string]int{}}
	if l.Strong {
		strong := agreed.New(cache, l.OnceWindow)
		m.stateMachine = strong
		m.outcome = func() (string, []byte) {
			o := strong.Outcome()
			return fmt.Sprint("strong ", o.Refused, o.Deferred, o.Crowded, o.TooLarge), o.Reply
		}
		return m
	}
	weak := regional.New(l.Region, cache, l.OnceWindow)
	weak.TraceLife = cmp.Or(l.TraceLife, weak.TraceLife)
	m.stateMachine = weak
	m.outcome = func() (string, []byte) {
		o := weak.Outcome()
		m.step.Vector(o.Vector)
		return fmt.Sprint("regional ", o.Refused, o.Deferred, o.Crowded), o.Reply
	}
	return m
}

// Replay applies the log to an empty machine. Unless restartEvery is zero, that starts again from a checkpoint after so
// many entries.
func (l *Log) Replay(restartEvery int) (Effects, error) {
	m, store := l.newMachine(), memory.New()
	space := disk.Space{Reader: store, Prefix: []byte{'m'}}
	if err := m.Restore(space, nil); err != nil {
		return Effects{}, err
	}
	replayer := consensus.NewReplayer(m, version.Newest)
	effects := Effects{Cases: m.cases}
	for r := wire.NewReader(l.Entries); r.More(); {
		m.step.Bytes = m.step.Bytes[:0]
		replayer.Apply(raftlog.DecodeEntry(r, raftlog.Genesis.Index+1+uint64(len(effects.Steps))))
		m.Summarize(&m.step)
		digest := sha256.Sum256(m.step.Bytes)
		effects.Steps = append(effects.Steps, uint16(digest[0])<<8|uint16(digest[1]))
		if restartEvery > 0 && len(effects.Steps)%restartEvery == 0 {
			if err := m.Restore(space, m.checkpoint(store)); err != nil {
				return Effects{}, err
			}
		}
	}
	m.checkpoint(store)
	rows := sha256.New()
	m.digestRows(rows, space)
	effects.Rows = fmt.Sprintf("%.12x", rows.Sum(nil))
	return effects, nil
}

func (m *machine) checkpoint(store *memory.Store) (header []byte) {
	var w wire.Writer
	batch := new(disk.Batch)
	saved := m.Checkpoint(batch, &w)
	store.Write(batch, saved)
	store.Sync(store.Unsynced())
	return w.Bytes
}

// digestRows reads the queues by their records, since where one is cut into rows depends on when it was saved.
func (m *machine) digestRows(rows hash.Hash, space disk.Space) {
	const tables, ledgers = 't', 'o'
	for _, part := range []byte{tables, ledgers} {
		space.Scan(space.Sub(part).Span(), disk.Ascending, func(key, row []byte) bool {
			fmt.Fprintf(rows, "%q %q\n", key, row)
			return true
		})
	}
	switch state := m.stateMachine.(type) {
	case *agreed.Machine:
		state.Journal(0, func(written hlc.Timestamp, key []byte) bool {
			fmt.Fprintf(rows, "%d %q\n", uint64(written), key)
			return true
		})
	case *regional.Machine:
		for origin := range hlc.Region(hlc.Regions) {
			batch, _ := state.ReadBatch(origin, regional.Position{}, 0, hlc.Max, 1<<30)
			fmt.Fprintf(rows, "%q\n", batch.Records)
		}
	}
}

// Compare fails unless two replays did the same.
func (e Effects) Compare(other Effects) error {
	for index := range min(len(e.Steps), len(other.Steps)) {
		if e.Steps[index] != other.Steps[index] {
			return fmt.Errorf("entry %d of %d had another outcome, or left another header", index+1, len(e.Steps))
		}
	}
	if len(e.Steps) != len(other.Steps) || e.Rows != other.Rows {
		return fmt.Errorf("the rows differ after %d and %d entries", len(e.Steps), len(other.Steps))
	}
	return nil
}
