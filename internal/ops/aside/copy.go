// Package aside owns the reading of a copy that a node has set aside, a folder struck-N, or of a stopped node's data folder,
// and its comparison with a running cluster.
package aside

import (
	"errors"
	"fmt"
	"iter"
	"log/slog"
	"maps"
	"path/filepath"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quayside/tidemark/internal/core/agreed"
	"github.com/quayside/tidemark/internal/core/consensus"
	"github.com/quayside/tidemark/internal/core/node"
	"github.com/quayside/tidemark/internal/core/peers"
	"github.com/quayside/tidemark/internal/core/regional"
	"github.com/quayside/tidemark/internal/core/replica"
	"github.com/quayside/tidemark/internal/model/cell"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/topology"
	"github.com/quayside/tidemark/internal/storage/disk"
	"github.com/quayside/tidemark/internal/storage/disk/logstore"
	"github.com/quayside/tidemark/internal/storage/disk/pebblestore"
	"github.com/quayside/tidemark/internal/storage/disk/runs"
	"github.com/quayside/tidemark/internal/storage/table"
	"github.com/quayside/tidemark/internal/sys/durable"
)

// The folders in a copy. A data folder has them inside Stores.
const (
	Stores     = "stores"
	LogStore   = "log"
	StateStore = "state"
)

const cacheBytes = 64 << 20

// Copy is a node's two stores, which it only reads.
type Copy struct {
	log   disk.Store
	state disk.Reader
	close func() error
}

// Open opens a folder struck-N, or a data folder that no node is using. Fail is told if a file proves unreadable later,
// and the read then never returns.
func Open(folder string, fail func(error)) (*Copy, error) {
	stores := filepath.Join(folder, Stores)
	if !pebblestore.Exists(filepath.Join(stores, StateStore)) {
		return openStores(folder, fail)
	}
	lock, err := durable.LockFolder(folder)
	if err != nil {
		return nil, err
	}
	opened, err := openStores(stores, fail)
	if err != nil {
		return nil, errors.Join(err, lock.Close())
	}
	return &Copy{opened.log, opened.state, func() error { return errors.Join(opened.Close(), lock.Close()) }}, nil
}

func openStores(folder string, fail func(error)) (*Copy, error) {
	logFolder, stateFolder := filepath.Join(folder, LogStore), filepath.Join(folder, StateStore)
	hasLog := logstore.Exists(vfs.Default, logFolder) || pebblestore.Exists(logFolder)
	if !hasLog || !pebblestore.Exists(stateFolder) {
		return nil, fmt.Errorf("%s is not a copy that a node has set aside; give a folder struck-N, or the data folder of a stopped node", folder)
	}
	options := pebblestore.Options{Use: pebblestore.Log, Fail: fail, Logger: slog.New(slog.DiscardHandler)}
	log, err := openLog(logFolder, options)
	if err != nil {
		return nil, err
	}
	options.Use = pebblestore.State
	options.Family = replica.Family
	state, err := pebblestore.OpenReadOnly(stateFolder, options)
	if err != nil {
		return nil, errors.Join(err, log.Close())
	}
	rows, err := runs.OpenReadOnly(stateFolder, state, runs.Options{Layout: replica.Layout, Fail: fail})
	if err != nil {
		return nil, errors.Join(err, log.Close(), state.Close())
	}
	return &Copy{log, rows, func() error {
		rows.Close()
		return errors.Join(log.Close(), state.Close())
	}}, nil
}

type closableStore interface {
	disk.Store
	Close() error
}

// openLog reads either kind of log store, since a copy is never converted.
func openLog(folder string, options pebblestore.Options) (closableStore, error) {
	if logstore.Exists(vfs.Default, folder) {
		return logstore.OpenReadOnly(vfs.Default, folder, options.Fail)
	}
	return pebblestore.OpenReadOnly(folder, options)
}

// Close ends all reading.
func (c *Copy) Close() error { return c.close() }

// Check reports whether each log of the first so many shards continues its checkpoint.
func (c *Copy) Check(shards int) error {
	for shard := range topology.ShardID(shards) {
		_, _, err := c.openLogs(shard)
		if err != nil {
			return fmt.Errorf("shard %d: %w", shard, err)
		}
	}
	return nil
}

func (c *Copy) openLogs(shard topology.ShardID) (regionalLog, strongLog *consensus.Saved, err error) {
	regionalLog, err = consensus.OpenSaved(c.log, c.state, peers.Address{Channel: peers.RegionalLog, Shard: shard})
	if err != nil {
		return nil, nil, err
	}
	strongLog, err = consensus.OpenSaved(c.log, c.state, peers.Address{Channel: peers.StrongLog, Shard: shard})
	return regionalLog, strongLog, err
}

// shardCopy is what a copy holds of one shard, with both logs applied to their ends.
type shardCopy struct {
	region   hlc.Region
	regional *regional.Machine
	agreed   *agreed.Machine
	// changed has the keys that the logs, or spans, have changed since the checkpoints. Their bounds are its bound.
	changed map[string]bool
	// unconfirmed has the places of the cells in those of the region's publications that another region may lack.
	unconfirmed map[string]bool
}

// replay returns nil if the copy has nothing of a shard.
func (c *Copy) replay(layout *topology.Map, shard topology.ShardID) (*shardCopy, error) {
	regionalLog, strongLog, err := c.openLogs(shard)
	if err != nil {
		return nil, err
	}
	s := &shardCopy{changed: map[string]bool{}, unconfirmed: map[string]bool{}}
	switch member := regionalLog.AnyMember(); {
	case member == topology.Nobody && strongLog.AnyMember() == topology.Nobody:
		return nil, nil
	case member == topology.Nobody: // the regional machine stays empty, and its region does not matter
	case int(member) >= len(layout.Nodes):
		return nil, errors.New("the copy names a machine that this cluster has never had")
	default:
		s.region = layout.Nodes[member].Region
	}

	// No stored digest is compared, so the cluster's key for them is not needed.
	cache := table.NewCache(cacheBytes, table.Secrets{}, nil)
	cache.OnChange = func(key []byte) { s.changed[string(key)] = true }
	window := node.DefaultLimits().OnceWindow
	s.regional = regional.New(s.region, cache, window)
	s.agreed = agreed.New(cache, window)
	err = errors.Join(regionalLog.Replay(s.regional), strongLog.Replay(s.agreed))
	if err != nil {
		return nil, err
	}
	s.regional.OwnWrites(0, func(write regional.OwnWrite) bool {
		if !write.Published {
			return true
		}
		for _, delta := range write.Deltas {
			for _, part := range delta.Parts {
				s.unconfirmed[table.Place(delta.Key, part.Name)] = true
			}
		}
		return true
	})
	return s, nil
}

// keys yields each key of either table once.
func (s *shardCopy) keys() iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		s.regional.FoldAllKeys() // or a key that only a span has would be missed, and one that it changes come twice
		more := true
		ours, theirs := s.regional.Table().Stored(), s.agreed.Table().Stored()
		ours.Keys("", func(key []byte, _ *table.Record) bool {
			more = s.changed[string(key)] || yield(key)
			return more
		})
		if !more {
			return
		}
		theirs.Keys("", func(key []byte, _ *table.Record) bool {
			more = s.changed[string(key)] || ours.Has(key) || yield(key)
			return more
		})
		for _, key := range slices.Sorted(maps.Keys(s.changed)) {
			more = more && yield([]byte(key))
		}
	}
}

// heldCell is one cell of a copy.
type heldCell struct {
	key []byte
	cell.Part
	// mayBeUnsent means that the cell may have a strong write which no other region's table ever had.
	mayBeUnsent bool
	// expired means that the copy no longer shows the key, or this cell of it.
	expired bool
	// lifetime is the key's plain cell with the last write that set or removed a deadline, or nil.
	lifetime *heldCell
}

// cells returns those of a key, tombstones included: the region's, and then any that only the agreed state has.
// The two are not merged, since they may be of different histories.
func (s *shardCopy) cells(key []byte) (cells []heldCell) {
	key = slices.Clone(key)
	published := s.regional.Record(key)
	for _, part := range partsOf(published) {
		cells = append(cells, heldIn(published, key, part, s.unconfirmed[table.Place(key, part.Name)]))
	}
	agreedOn := s.agreed.Record(key)
	for _, part := range partsOf(agreedOn) {
		if !published.Cell(part.Name).Includes(part.Cell) {
			cells = append(cells, heldIn(agreedOn, key, part, true))
		}
	}
	return withLifetime(cells)
}

func heldIn(record *table.Record, key []byte, part cell.Part, mayBeUnsent bool) heldCell {
	held := heldCell{key: key, Part: part, mayBeUnsent: mayBeUnsent, expired: record.Gone()}
	if !record.Leased() {
		return held
	}
	shown := part.Cell.Shown(record.From())
	if shown.Live() {
		held.Cell = shown // without the increments of the key's earlier lives
	} else {
		held.expired = part.Cell.Live() || (record.Hides() && !record.Found().Shown)
	}
	return held
}

func withLifetime(cells []heldCell) []heldCell {
	var lifetime *heldCell
	var latest hlc.Timestamp
	for _, held := range cells {
		// The agreed state's cell comes second. It is listed only if it has more, such as a later phase of the same deadline.
		if _, chosen := held.Cell.LastChoice(); chosen != 0 && chosen >= latest {
			lifetime, latest = &held, chosen
		}
	}
	for index := range cells {
		cells[index].lifetime = lifetime
	}
	return cells
}

func partsOf(record *table.Record) (parts []cell.Part) {
	value := record.Cell("")
	if !value.IsZero() {
		parts = append(parts, cell.Part{Cell: value.Clone()})
	}
	isNote := func(part cell.Part) bool { return strings.HasPrefix(part.Name, table.Notes) }
	return append(parts, slices.DeleteFunc(record.CopyElements(), isNote)...)
}
