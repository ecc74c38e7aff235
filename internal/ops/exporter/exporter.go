// Package exporter writes a cluster's keys as lines of JSON.
//
// It reads frozen copies as a backup does, but one shard after another. So it holds only a page and a key at a time,
// and can go on from any key with a new copy. The price is that each key is as of a moment of its own.
package exporter

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/quayside/tidemark/internal/model/topology"
	"github.com/quayside/tidemark/internal/ops/backup"
	"github.com/quayside/tidemark/internal/ops/backup/archive"
	"github.com/quayside/tidemark/internal/ops/record"
	"github.com/quayside/tidemark/internal/storage/table"
)

const (
	// mostAttempts bounds the frozen copies in a row that fail before a key has been read from them.
	mostAttempts = 3
	bufferBytes  = 256 << 10
)

// Export says what to read.
type Export struct {
	Cluster   *backup.Cluster
	Options   backup.Options
	Selection record.Selection
	Report    *record.Report
}

// position is how far an export has come. Every key before it has been written, and no other.
type position struct {
	Shard topology.ShardID `json:"shard"`
	// Key is the next to write, or nil at the shard's start.
	Key *record.Text `json:"key"`
	// ReservationsNamed means that this shard's have been dealt with.
	ReservationsNamed bool `json:"reservations_named"`
}

func (p position) equals(other position) bool {
	sameKey := p.Key == other.Key || (p.Key != nil && other.Key != nil && *p.Key == *other.Key)
	return sameKey && p.Shard == other.Shard && p.ReservationsNamed == other.ReservationsNamed
}

type run struct {
	Export
	position
	lookup *backup.Lookup
	out    *bufio.Writer
	// advanced is called between two keys.
	advanced func() error
	// outputErr is a failure that no other copy of the shard would mend.
	outputErr error
	current   assembly
}

// ToWriter writes every key. It cannot be resumed, since nobody knows how much of its output was taken.
func (e Export) ToWriter(ctx context.Context, out io.Writer) error {
	lookup, err := e.Cluster.BeginLookup(ctx, e.Options)
	if err != nil {
		return err
	}
	r := &run{Export: e, lookup: lookup, out: bufio.NewWriterSize(out, bufferBytes), advanced: func() error { return nil }}
	return r.writeAll(ctx)
}

func (r *run) writeAll(ctx context.Context) error {
	failures := 0
	for int(r.Shard) < len(r.Cluster.Layout().Shards) {
		before := r.position
		err := r.writeShard(ctx)
		if !r.position.equals(before) {
			failures = 0
		}
		if err == nil {
			continue
		}
		failures++
		if failures == mostAttempts || r.outputErr != nil || ctx.Err() != nil {
			return fmt.Errorf("shard %d: %w", r.Shard, err)
		}
		r.Report.Log("going on with a new copy of shard %d: %v", r.Shard, err)
	}
	return r.out.Flush()
}

func (r *run) writeShard(ctx context.Context) error {
	defer r.lookup.Release(ctx, r.Shard)
	err := r.lookup.FreezeWhole(ctx, r.Shard)
	if err == nil && !r.ReservationsNamed {
		err = r.nameReservations(ctx)
	}
	if err != nil {
		return err
	}
	r.ReservationsNamed = true
	from := ""
	if r.Key != nil {
		from = table.Place([]byte(*r.Key), "")
	}
	r.current = assembly{}
	err = r.lookup.EachItem(ctx, r.Shard, from, r.take)
	if err == nil {
		err = r.writeCurrent()
	}
	if err == nil {
		r.position = position{Shard: r.Shard + 1}
	}
	return err
}

func (r *run) take(item archive.Item) error {
	if string(item.Key) != r.current.key {
		err := r.writeCurrent()
		if err != nil {
			return err
		}
		r.current = assembly{key: string(item.Key)}
		r.Key = new(record.Text(r.current.key))
		r.outputErr = r.advanced()
	}
	if r.Selection.Includes(r.current.key) {
		r.current.add(item)
	}
	return r.outputErr
}

func (r *run) writeCurrent() error {
	whole, err := r.current.record()
	if err != nil {
		r.Report.Name(record.KeyFailure(r.current.key, err))
	} else if len(whole.Elements) > 0 {
		_, r.outputErr = r.out.Write(whole.AppendLine(r.out.AvailableBuffer()))
		r.Report.Carried.Add(1)
		if hidden := r.current.hidden(); hidden != nil {
			r.Report.Name(record.KeyFailure(r.current.key, hidden))
		}
	}
	return r.outputErr
}

var errReserved = errors.New("its open reservations; its line has only what is still for sale")

// nameReservations names each key whose count lacks stock that may yet come back.
func (r *run) nameReservations(ctx context.Context) error {
	return r.lookup.EachReservedKey(ctx, r.Shard, func(key string) {
		if r.Selection.Includes(key) {
			r.Report.Name(record.KeyFailure(key, errReserved))
		}
	})
}
