package sim

import (
	"fmt"
	"slices"
	"strconv"
	"time"

	"github.com/quayside/tidemark/internal/harness/sim/world"
	"github.com/quayside/tidemark/internal/harness/verify/history"
	"github.com/quayside/tidemark/internal/model/command"
)

// A book is a key that one client writes, one request at a time, so that its content can be worked out exactly.
// The checker of histories allows no strong write to be lost. So the writes that a fault means to lose go to books,
// each of which must come to what a single server would make of all its other writes.
type book struct {
	key  string
	kind bookKind
	past command.Past
	// settled has the writes that came before the loss, unsent the struck region's weaker ones, and later those
	// that the other regions made without it. The later ones only add, so the unsent ones do not change their effect.
	settled, unsent, later []bookWrite
	lost                   []bookWrite
	// spoiled means that a write was left in doubt, so that the content is not known.
	spoiled bool
}

type bookKind uint8

const (
	countBook bookKind = iota
	cartBook
	threadBook
	sortedBook
)

type bookWrite struct {
	id    string
	words []string
	reply string
	at    time.Duration
}

// drawWrite returns a write that suits the book. Every value is a number, so that any of them may be incremented.
func (r *run) drawWrite(b *book) bookWrite {
	r.bookWrites++
	number, field := strconv.Itoa(r.bookWrites), pick(r.Random, "x", "y")
	choices := [][]string{{"DEL", b.key}}
	switch b.kind {
	case countBook:
		add := []string{"INCRBY", b.key, number}
		choices = append(choices, add, add, []string{"SET", b.key, number})
	case cartBook:
		add := []string{"HINCRBY", b.key, field, number}
		choices = append(choices, add, add, []string{"HSET", b.key, field, number}, []string{"HDEL", b.key, field})
	case sortedBook:
		add := []string{"ZINCRBY", b.key, number, field}
		choices = append(choices, add, add, []string{"ZADD", b.key, number, field}, []string{"ZREM", b.key, field})
	case threadBook:
		add := []string{"XADD", b.key, "*", "text", number}
		choices = append(choices, add, add)
	}
	return bookWrite{id: number, words: pick(r.Random, choices...)}
}

func (w bookWrite) onlyAdds() bool {
	return slices.Contains([]string{"INCRBY", "HINCRBY", "ZINCRBY", "XADD"}, w.words[0])
}

// enter makes a write with the token given, and reports whether it was answered.
func (r *run) enter(b *book, write *bookWrite, level command.Level, at []*world.Machine, past command.Past) bool {
	const patience = 3 * time.Second
	request := parse(level, write.words...)
	request.Once, request.Past = []byte(write.id), past
	write.at = r.Now()
	response := r.insist(at, request, patience)
	r.Tracef("books", "%v %v -> %q %v", level, write.words, response.Reply, response.Error)
	if response.Error != nil {
		return false
	}
	write.reply = string(response.Reply)
	b.past = b.past.Merge(response.Past)
	return true
}

// content returns what the book holds once so many of its unsent writes have arrived.
func (b *book) content(arrived int) string {
	amounts := map[string]int{}
	for _, write := range slices.Concat(b.settled, b.unsent[:arrived], b.later) {
		words := write.words
		number, _ := strconv.Atoi(words[len(words)-1]) // a deletion has none
		switch words[0] {
		case "DEL":
			clear(amounts)
		case "HDEL", "ZREM":
			delete(amounts, words[2])
		case "SET":
			amounts[""] = number
		case "INCRBY":
			amounts[""] += number
		case "HSET":
			amounts[words[2]] = number
		case "HINCRBY":
			amounts[words[2]] += number
		case "ZADD":
			amounts[words[3]], _ = strconv.Atoi(words[2])
		case "ZINCRBY":
			change, _ := strconv.Atoi(words[2])
			amounts[words[3]] += change
		case "XADD":
			amounts[write.id]++
		}
	}
	return fmt.Sprint(amounts)
}

func (b *book) readAll() []string {
	return [][]string{
		{"GET", b.key}, {"HGETALL", b.key}, {"XRANGE", b.key, "-", "+"}, {"ZRANGE", b.key, "0", "-1", "WITHSCORES"},
	}[b.kind]
}

// shownBy returns what a reply to readAll shows, in the form of content.
func (b *book) shownBy(encoded []byte) string {
	reply, err := history.ParseReply(string(encoded))
	if err != nil {
		return fmt.Sprintf("%q", encoded)
	}
	amounts := map[string]string{}
	switch {
	case b.kind == countBook && !reply.Nil:
		amounts[""] = reply.Text
	case b.kind == cartBook, b.kind == sortedBook:
		for pair := range slices.Chunk(reply.Items, 2) {
			amounts[pair[0].Text] = pair[1].Text
		}
	case b.kind == threadBook:
		times := map[string]int{}
		for _, entry := range reply.Items {
			times[entry.Items[1].Items[1].Text]++
		}
		for text, count := range times {
			amounts[text] = strconv.Itoa(count)
		}
	}
	return fmt.Sprint(amounts)
}

// audit reads a book once, and holds any answer to what was written. A causal read has the book's token, and so must
// show it all. A strong one has none, and may come before some of the unsent writes, but never after a lost one.
func (r *run) audit(b *book, machine *world.Machine, level command.Level) {
	request := parse(level, b.readAll()...)
	least := 0
	if level == command.Causal {
		request.Past, least = b.past, len(b.unsent)
	}
	response := machine.Call(&request)
	if response.Error != nil || b.spoiled {
		return
	}
	r.Counters["simulator: books audited"]++
	shown := b.shownBy(response.Reply)
	for arrived := least; arrived <= len(b.unsent); arrived++ {
		if shown == b.content(arrived) {
			return
		}
	}
	r.failBook(b, fmt.Sprintf("a %v read at %v", level, machine), shown)
}

func (r *run) failBook(b *book, read, shown string) {
	r.Failf("a purge changed more than the lost writes, or less", "%s shows %s of %s; want %s\n"+
		"  settled %v\n  lost %v\n  unsent %v\n  later %v",
		read, shown, b.key, b.content(len(b.unsent)), b.settled, b.lost, b.unsent, b.later)
}

// closeBook requires, of a healthy cluster, that repeats of the unsent writes do nothing, and that every holder has the content.
func (r *run) closeBook(b *book, struck []*world.Machine) {
	for _, write := range b.unsent {
		if r.Now()+recoveryBound > write.at+r.Limits.OnceWindow {
			break
		}
		request := parse(command.Causal, write.words...)
		request.Once = []byte(write.id)
		response := r.require(pick(r.Random, struck...), request)
		if response.Error == nil && string(response.Reply) != write.reply {
			r.Failf("a ONCE id did not come back with its write", "a repeat of %v gave %q", write, response.Reply)
		}
	}
	for _, machine := range r.machines(r.Map.Holders(r.Map.ShardOf([]byte(b.key)))) {
		request := parse(command.Causal, b.readAll()...)
		request.Past.Vector = b.past.Vector
		response := r.require(machine, request)
		if response.Error == nil && b.shownBy(response.Reply) != b.content(len(b.unsent)) {
			r.failBook(b, fmt.Sprint("in the end, ", machine), b.shownBy(response.Reply))
		}
	}
	r.audit(b, pick(r.Random, r.Machines...), command.Strong)
	r.Counters["simulator: books closed"]++
}
