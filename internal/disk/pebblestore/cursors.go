package pebblestore

import (
	"bytes"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/quayside/tidemark/internal/disk"
)

// Most of a search's time goes on opening the tables that span its key. An iterator keeps
// them open, and the next key of the same log is likely to be in the same ones.
const (
	neighbourhoodBytes = 3 // of a key, which say whose log it is
	// An iterator also keeps its tables from being deleted, so none lasts longer than this.
	cursorLifetime = time.Second
)

// cursors holds the iterators that are not in use. There are no more for a log than searches at one time.
type cursors struct {
	mutex sync.Mutex
	idle  map[string][]*pebble.Iterator
	// era counts the times that all were closed. One that was in use then is closed when it comes back.
	era uint64
}

// seek calls use with an iterator at the first row from start on that is in its family.
func (s *Store) seek(start []byte, use func(rows *pebble.Iterator)) {
	c, neighbourhood := &s.cursors, start[:min(len(start), neighbourhoodBytes)]
	rows, era := c.take(neighbourhood)
	if rows == nil {
		var err error
		if rows, err = s.db.NewIter(nil); err != nil {
			s.fail(err)
		}
	}
	rows.SeekPrefixGE(start)
	if use(rows); rows.Error() != nil {
		s.fail(rows.Error())
	}
	c.giveBack(neighbourhood, rows, era)
}

func (c *cursors) take(neighbourhood []byte) (rows *pebble.Iterator, era uint64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if idle := c.idle[string(neighbourhood)]; len(idle) > 0 {
		rows, c.idle[string(neighbourhood)] = idle[len(idle)-1], idle[:len(idle)-1]
	}
	return rows, c.era
}

func (c *cursors) giveBack(neighbourhood []byte, rows *pebble.Iterator, era uint64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if era != c.era {
		rows.Close()
		return
	}
	if c.idle == nil {
		c.idle = map[string][]*pebble.Iterator{}
		time.AfterFunc(cursorLifetime, c.closeAll)
	}
	c.idle[string(neighbourhood)] = append(c.idle[string(neighbourhood)], rows)
}

// closeAll must come between a commit and its callbacks, since an iterator shows the moment at which it was made.
func (c *cursors) closeAll() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, idle := range c.idle {
		for _, rows := range idle {
			rows.Close() // seek has seen any error
		}
	}
	c.idle = nil
	c.era++
}

func (s *Store) search(key []byte) (value []byte, found bool) {
	if s.family == nil {
		return s.reader.Get(key)
	}
	s.seek(key, func(rows *pebble.Iterator) {
		if found = rows.Valid() && bytes.Equal(rows.Key(), key); found {
			value = bytes.Clone(rows.Value())
		}
	})
	return value, found
}

// Scan implements disk.Reader.
func (s *Store) Scan(span disk.Span, order disk.Order, visit func(key, value []byte) bool) {
	if order == disk.Descending || !s.withinFamily(span) {
		s.reader.Scan(span, order, visit)
		return
	}
	s.seek(span.Start, func(rows *pebble.Iterator) {
		for rows.Valid() && bytes.Compare(rows.Key(), span.End) < 0 {
			if value, err := rows.ValueAndErr(); err != nil || !visit(rows.Key(), value) {
				return
			}
			rows.Next()
		}
	})
}
