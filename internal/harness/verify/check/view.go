package check

import (
	"cmp"
	"fmt"
	"math/bits"
	"slices"
	"strconv"
	"strings"

	"github.com/quayside/tidemark/internal/harness/verify/history"
)

// view is what a reply shows of its key.
type view struct {
	shown []*write
	// A reply need not cover the whole key: it may be of one field, or of the
	// entries from some id on, or only a total.
	field     string
	oneField  bool
	from      entryID
	total     int64
	totalOnly bool
	orMore    bool // the total is only a least one
}

// spans reports whether the reply would show the write, were it there.
func (v *view) spans(w *write) bool {
	return !v.totalOnly && (!v.oneField || w.touches(v.field)) && w.entry.compare(v.from) >= 0
}

func (v *view) shows(w *write) bool { return slices.Contains(v.shown, w) }

// holder returns the write whose value a field shows, or nil.
func (v *view) holder(field string) *write {
	for _, w := range v.shown {
		if w.field == field {
			return w
		}
	}
	return nil
}

type entryID [2]uint64

func (e entryID) compare(other entryID) int {
	return cmp.Or(cmp.Compare(e[0], other[0]), cmp.Compare(e[1], other[1]))
}

func (e entryID) String() string { return fmt.Sprintf("%d-%d", e[0], e[1]) }

// reader turns one reply into a view, and reports what in it was never written.
type reader struct {
	*checker
	read   *attempt
	view   view
	broken bool
}

// decode returns what the reply shows, or nil if it shows nothing or nothing sensible.
func (c *checker) decode(read *attempt) *view {
	r := &reader{checker: c, read: read}
	reply, words := read.reply, read.Words
	expected, compares := read.expected()
	switch {
	case compares && read.write.possible:
		r.show("", expected)
	case words[0] == "GET" && read.key.kind == value:
		r.showField("", reply)
	case words[0] == "HGET":
		r.view.field, r.view.oneField = words[2], true
		r.showField(words[2], reply)
	case words[0] == "HGETALL":
		r.showHash(reply.Items)
	case words[0] == "XRANGE", words[0] == "XREVRANGE":
		r.showRedisStream(reply.Items)
	case words[0] == "XADD":
		r.place(read.write, reply.Text)
		return nil
	case words[0] == "GET", words[0] == "INCRBY", words[0] == "XLEN", words[0] == "HLEN":
		r.showTotal(reply)
	case words[0] == "HSET", words[0] == "HDEL", words[0] == "DEL" && read.key.kind <= hash:
		r.showFound(reply)
	default:
		return nil
	}
	if r.broken {
		return nil
	}
	return &r.view
}

func (r *reader) reject(promise Promise, others []*attempt, format string, arguments ...any) {
	r.broken = true
	r.violate(promise, just(append(slices.Clone(others), r.read)...), format, arguments...)
}

// show adds the write of a value to the view.
func (r *reader) show(field, text string) *write {
	w := r.read.key.byValue[text]
	for w != nil && w.redoneBy(r.read.Return) {
		w = w.next
	}
	switch {
	case w == nil || w.field != field:
		r.reject(Written, nil, "#%d shows %s, which was never written there", r.read.ID, text)
	case !w.possible:
		r.reject(Refusal, w.attempts, "#%d shows %s, whose write was refused", r.read.ID, text)
	case w.earliest > r.read.Return:
		r.reject(Written, w.attempts, "#%d shows %s before any attempt that could have written it", r.read.ID, text)
	case r.read.Call > w.destroyedAt:
		r.reject(Gone, w.attempts, "#%d shows %s, of which no copy was left", r.read.ID, text)
	case r.view.shows(w):
		r.reject(Once, w.attempts, "#%d shows %s twice", r.read.ID, text)
	default:
		r.view.shown = append(r.view.shown, w)
		return w
	}
	return nil
}

func (r *reader) showField(field string, reply history.Reply) {
	if !reply.Nil {
		r.show(field, reply.Text)
	}
}

func (r *reader) showHash(items []history.Reply) {
	for index := 0; index < len(items); index += 2 {
		if index+1 == len(items) || index > 0 && items[index-2].Text >= items[index].Text {
			r.reject(Protocol, nil, "#%d does not give fields and values in order of field", r.read.ID)
			return
		}
		r.show(items[index].Text, items[index+1].Text)
	}
}

func (r *reader) showRedisStream(entries []history.Reply) {
	limit, newestFirst := r.read.option("COUNT")
	if newestFirst {
		entries = slices.Clone(entries)
		slices.Reverse(entries)
	}
	for _, entry := range entries {
		if len(entry.Items) != 2 || len(entry.Items[1].Items) != 2 {
			r.reject(Protocol, nil, "#%d has a malformed entry", r.read.ID)
			return
		}
		if w := r.show("", entry.Items[1].Items[1].Text); w != nil {
			r.place(w, entry.Items[0].Text)
		}
	}
	if r.broken {
		return
	}
	if !slices.IsSortedFunc(r.view.shown, func(a, b *write) int { return a.entry.compare(b.entry) }) {
		r.reject(OneOrder, nil, "#%d does not give entries in order of id", r.read.ID)
	}
	if most, _ := strconv.Atoi(limit); newestFirst && len(entries) > most {
		r.reject(Protocol, nil, "#%d gives more entries than were asked for", r.read.ID)
	} else if len(entries) == most && most > 0 {
		r.view.from = r.view.shown[0].entry
	}
}

// place notes the id of a Redis stream entry, which must be the same for everyone.
func (r *reader) place(w *write, text string) {
	first, second, _ := strings.Cut(text, "-")
	milliseconds, firstErr := strconv.ParseUint(first, 10, 64)
	sequence, secondErr := strconv.ParseUint(second, 10, 64)
	switch id := (entryID{milliseconds, sequence}); {
	case firstErr != nil || secondErr != nil:
		r.reject(Protocol, nil, "#%d gives %q as an entry's id", r.read.ID, text)
	case w.entryBy == nil:
		w.entry, w.entryBy = id, r.read
	case w.entry != id:
		r.reject(OneOrder, append([]*attempt{w.entryBy}, w.attempts...), "entry %s has two ids, %s and %s", w.value, w.entry, id)
	}
}

// showFound takes from a write's reply whether its field, or for DEL any field, had a value before it.
func (r *reader) showFound(reply history.Reply) {
	w := r.read.write
	if reply.Text != "0" && reply.Text != "1" {
		r.reject(Protocol, nil, "#%d names one field or key, but counts %q", r.read.ID, reply.Text)
	}
	r.view.totalOnly, r.view.field, r.view.oneField = true, w.field, w.effect != sweep
	// HSET counts the fields that it did not find.
	if (reply.Text == "1") != (w.effect == assign) {
		r.view.total, r.view.orMore = 1, true
	}
}

func (r *reader) showTotal(reply history.Reply) {
	total, err := strconv.ParseInt(reply.Text, 10, 64)
	if err != nil && !reply.Nil {
		r.reject(Written, nil, "#%d shows %q, which is not a number", r.read.ID, reply.Text)
	}
	if r.read.key.kind != tally {
		r.view.total, r.view.totalOnly = total, true
		return
	}
	for rest := uint64(total); rest != 0 && !r.broken; {
		amount := uint64(1) << (bits.TrailingZeros64(rest) &^ 1)
		r.show("", strconv.FormatUint(amount, 10))
		rest -= amount
	}
	if own := r.read.write; own != nil && !r.broken && !r.view.shows(own) {
		r.reject(Causal, nil, "#%d returns a total without its own increment", r.read.ID)
	}
}
