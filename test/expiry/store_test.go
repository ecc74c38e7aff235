package expiry

import (
	"bytes"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/quayside/tidemark/internal/core/evaluate"
	"github.com/quayside/tidemark/internal/harness/verify/history"
	"github.com/quayside/tidemark/internal/model/cell"
	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/keytype"
	"github.com/quayside/tidemark/internal/model/version"
	"github.com/quayside/tidemark/internal/model/wire"
	"github.com/quayside/tidemark/internal/storage/disk"
	"github.com/quayside/tidemark/internal/storage/disk/memory"
	"github.com/quayside/tidemark/internal/storage/table"
)

// moment is a time in milliseconds.
type moment int64

const never moment = math.MaxInt64

func (m moment) stamp() hlc.Timestamp { return hlc.Timestamp(m * 1000) }

const (
	us = iota
	eu
	ap
	strong
	logs
)

// view is what a reader finds. Each addition writes a bit of its own, so shown names the writes that are there.
type view struct {
	shown uint64
	end   moment // by PTTL, or zero if the key is missing
}

// keyCopy is one log's copy of the key.
type keyCopy struct {
	origin  cell.Origin
	version version.Number
	record  *table.Record
	// changedAt has when each cell was first found as it is now, as the queue of deletions would know.
	changedAt map[string]foundCell
	// horizon is the time up to which tombstones may be gone.
	horizon moment
	// keepsTombstones means that none is ever dropped.
	keepsTombstones bool
	// written gathers the log's own writes, encoded, until they are taken.
	written [][]byte
	// noted means that merges have called for a correction, and splits has any that they found.
	noted  bool
	splits []cell.Part
}

type foundCell struct {
	cell.Cell
	at moment
}

func newRecord() *table.Record {
	space := disk.Space{Reader: memory.New(), Prefix: []byte("t")}
	return table.Open(space, table.NewCache(0, table.Secrets{}, nil)).Record([]byte("k"))
}

func parse(line string) *command.Command {
	parsed, err := command.Parse(bytes.Fields([]byte(line)))
	if err != nil {
		panic(fmt.Sprint(line, ": ", err))
	}
	return &parsed
}

func encode(parts []cell.Part, vector hlc.Vector) []byte {
	var w wire.Writer
	cell.Delta{Parts: parts}.Encode(&w)
	w.Vector(vector)
	return w.Bytes
}

func (c *keyCopy) merge(encoded []byte) {
	var delta cell.Delta
	reader := wire.NewReader(encoded)
	delta.Decode(reader)
	vector := reader.Vector()
	reader.Must()
	review := evaluate.ReviewMerge(c.record, delta.Parts, c.origin)
	if c.record.Merge(delta.Parts, vector) && c.version >= version.Sixth && review.Calls(c.record) {
		c.noted, c.splits = true, append(c.splits, review.Splits...)
	}
}

func (c *keyCopy) commit(stamp hlc.Timestamp, parts []cell.Part) (wrote bool) {
	if len(parts) == 0 {
		return false
	}
	vector := c.record.Vector()
	if c.origin != cell.Strong {
		vector[c.origin] = max(vector[c.origin], stamp)
	}
	encoded := encode(parts, vector)
	c.written = append(c.written, encoded)
	c.merge(encoded)
	return true
}

func (c *keyCopy) takeWritten() [][]byte {
	written := c.written
	c.written = nil
	return written
}

// settle does what comes before any read.
func (c *keyCopy) settle(now moment) {
	for c.commit(now.stamp(), evaluate.Mark(c.record, now.stamp())) || c.commit(now.stamp(), evaluate.RetractRemnants(c.record, hlc.Max)) {
	}
}

// correction returns what a region's leader would write by itself, for the merges that it has made.
func (c *keyCopy) correction(now moment) []cell.Part {
	if !c.noted || c.origin == cell.Strong {
		return nil
	}
	return evaluate.Correct(c.record, c.splits, cell.Author{Origin: c.origin, Stamp: now.stamp(), Carries: true})
}

func (c *keyCopy) correct(now moment) {
	parts := c.correction(now)
	c.noted, c.splits = false, nil
	c.commit(now.stamp(), parts)
}

func (c *keyCopy) write(now moment, line string) history.Reply {
	parsed := parse(line)
	writer := evaluate.Writer{Version: c.version, Horizon: c.horizon.stamp()}
	by := cell.Author{Origin: c.origin, Stamp: now.stamp()}
	for more := true; more; by.Stamp++ {
		parts, _ := writer.BeforeWrite(c.record, parsed, evaluate.Moment{Stamp: by.Stamp, Passed: by.Stamp, Heard: evaluate.CaughtUp})
		more = c.commit(by.Stamp, parts)
	}
	parts, reply := writer.Write(c.record, parsed, by)
	c.commit(by.Stamp, parts)
	return parseReply(line, reply)
}

func parseReply(line string, reply []byte) history.Reply {
	parsed, err := history.ParseReply(string(reply))
	if err != nil || reply[0] == '-' {
		panic(fmt.Sprintf("%s gave %q", line, reply))
	}
	return parsed
}

func (c *keyCopy) read(now moment, line string) history.Reply {
	return parseReply(line, evaluate.ReadAt(now.stamp(), c.record, parse(line)))
}

func number(reply history.Reply) int64 {
	parsed, _ := strconv.ParseFloat(reply.Text, 64)
	return int64(parsed)
}

// view reads the whole key. It reports false if the key's length disagrees with what it lists.
func (c *keyCopy) view(now moment) (v view, consistent bool) {
	var items []history.Reply
	length := ""
	everySecond := func(pairs []history.Reply) {
		for index := 1; index < len(pairs); index += 2 {
			items = append(items, pairs[index])
		}
	}
	switch evaluate.TypeOf(c.record) {
	case keytype.Hash:
		everySecond(c.read(now, "HGETALL k").Items)
		length = "HLEN k"
	case keytype.SortedSet:
		everySecond(c.read(now, "ZRANGE k 0 -1 WITHSCORES").Items)
		length = "ZCARD k"
	case keytype.Set:
		items = c.read(now, "SMEMBERS k").Items
		length = "SCARD k"
	case keytype.RedisStream:
		for _, entry := range c.read(now, "XRANGE k - +").Items {
			everySecond(entry.Items[1].Items)
		}
		length = "XLEN k"
	default:
		if value := c.read(now, "GET k"); value.Text != "" {
			items = append(items, value)
		}
		length = "EXISTS k"
	}
	for _, item := range items {
		v.shown |= uint64(number(item))
	}
	now++ // which is past the stamps of this moment's writes
	switch left := number(c.read(now, "PTTL k")); left {
	case -1:
		v.end = never
	case -2:
	default:
		v.end = now + moment(left)
	}
	return v, int(number(c.read(now, length))) == len(items) && (v.end == 0) == (len(items) == 0)
}

func (c *keyCopy) cells() []cell.Part {
	return append(c.record.CopyElements(), cell.Part{Cell: c.record.Cell("").Clone()})
}

// lastEnd returns the deadline that a backup would give the key, or zero if it shows nothing.
func (c *keyCopy) lastEnd() moment {
	plain := c.record.Cell("")
	ends := plain.Ends(true)
	for _, part := range c.cells() {
		ends.Add(part.Cell)
	}
	if ends.Last == hlc.Never {
		return never
	}
	return moment(ends.Last / 1000)
}

// collect drops tombstones and reclaims, as far as a horizon allows.
func (c *keyCopy) collect(now, horizon moment) {
	found := map[string]foundCell{}
	quiet := true
	for _, part := range c.cells() {
		before, known := c.changedAt[part.Name]
		if !known || !before.Includes(part.Cell) {
			before = foundCell{part.Cell, now - 1}
		}
		found[part.Name] = before
		if before.at > horizon {
			quiet = false
		} else if part.Cell.Tombstone() && !c.keepsTombstones {
			c.record.Drop(part)
			c.horizon = max(c.horizon, horizon)
		}
	}
	c.changedAt = found
	plain := c.record.Cell("")
	switch {
	case c.record.Leased() && c.record.ReclaimAt() == 0:
	case quiet:
		c.commit(now.stamp(), evaluate.Reclaim(c.record))
	case c.record.Hides() || plain.DisposalStep() != 0: // an empty key is left to become quiet
		c.commit(now.stamp(), evaluate.Dispose(c.record, horizon.stamp(), now.stamp(), c.version))
	}
}

// holdsOnlyWhatItShows reports whether nothing is hidden, and a key that shows nothing has no cell.
func (c *keyCopy) holdsOnlyWhatItShows() bool {
	isZero := func(part cell.Part) bool { return part.Cell.IsZero() }
	empty := len(slices.DeleteFunc(c.cells(), isZero)) == 0
	return !c.record.Hides() && empty == (evaluate.TypeOf(c.record) == keytype.None)
}

// totalsFollowFromCells reports whether a record that gets the same cells in one merge has the same totals.
func (c *keyCopy) totalsFollowFromCells() bool {
	totals := func(r *table.Record) string {
		return fmt.Sprint(r.LiveElements(), r.LiveBytes(), r.DeadBytes(), r.HiddenElements(), r.Found(), r.Digest())
	}
	rebuilt := newRecord()
	rebuilt.Merge(c.cells(), hlc.Vector{})
	return totals(rebuilt) == totals(c.record)
}

func (v view) String() string {
	var items []string
	for bit := range 64 {
		if v.shown&(1<<bit) != 0 {
			items = append(items, strconv.Itoa(bit))
		}
	}
	text := "[" + strings.Join(items, " ") + "]"
	if v.end != 0 && v.end != never {
		text += fmt.Sprint(" until ", v.end)
	}
	return text
}
