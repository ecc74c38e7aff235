package shop

import (
	"bytes"
	"cmp"
	"slices"
	"strconv"

	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/resp"
)

// A message has two fields: the id of the entry that it answers, and its text.
var (
	answersField = []byte("re")
	textField    = []byte("text")
	answersNone  = []byte("0-0")
	nextID       = []byte("*")
	latestWindow = [][]byte{[]byte("+"), []byte("-"), []byte("COUNT"), []byte(strconv.Itoa(window))}
)

const (
	window = 20
	// One seller in this many is in another region.
	remoteSellerOdds = 5
)

func (p *page) readThread() { p.getThread((*page).sawThread) }

func (p *page) sawThread(value resp.Value) {
	p.checkThread(value)
	p.nextErrand()
}

// askSeller is five requests. The buyer writes and reads back; the seller is
// handed the token, reads, answers and reads back.
func (p *page) askSeller() { p.addMessage((*page).asked) }

func (p *page) asked(value resp.Value) {
	p.checkNewID(value)
	p.getThread((*page).handOver)
}

func (p *page) handOver(value resp.Value) {
	p.checkThread(value)
	region := p.region
	if p.random.IntN(remoteSellerOdds) == 0 {
		others := region.Others()
		region = others[p.random.IntN(len(others))]
	}
	p.actAsGuest(p.shopper.token, region)
	p.guest.newestMessage = p.shopper.newestMessage
	p.getThread((*page).answerBuyer)
}

func (p *page) answerBuyer(value resp.Value) {
	p.checkThread(value)
	p.addMessage((*page).answeredBuyer)
}

func (p *page) answeredBuyer(value resp.Value) {
	p.checkNewID(value)
	p.readThread()
}

func (p *page) getThread(then func(*page, resp.Value)) {
	p.about("thread", p.shopper.user)
	p.send(request{level: command.Causal, then: then}, "XREVRANGE", latestWindow...)
}

func (p *page) addMessage(then func(*page, resp.Value)) {
	p.about("thread", p.shopper.user)
	answers := p.actor.newestMessage
	p.field = strconv.AppendUint(append(strconv.AppendUint(p.field[:0], answers.Milliseconds, 10), '-'), answers.Sequence, 10)
	p.send(request{level: command.Causal, write: true, once: true, then: then}, "XADD", nextID,
		answersField, p.field, textField, p.stamped(p.field, p.nextVersion(), p.shop.options.Message))
}

func (p *page) checkNewID(value resp.Value) {
	id := parseID(value.Bytes)
	if p.shop.options.ReadBack {
		p.shopper.messages = append(p.shopper.messages, id)
	}
	if compareIDs(id, p.actor.newestMessage) > 0 {
		p.actor.newestMessage = id
	} else if p.ordered() {
		p.wrong(checkThread, "a message got id %v, not after %v which it answers", value, p.actor.newestMessage)
	}
}

// checkThread checks the newest entries of a thread, given newest first.
func (p *page) checkThread(value resp.Value) {
	var idSpace, answeredSpace [window]command.EntryID
	ids, answered := idSpace[:0], answeredSpace[:0]
	for _, entry := range value.Elements {
		id, answers, intact := p.parseMessage(entry)
		if !intact {
			return
		}
		if len(ids) > 0 && compareIDs(id, ids[len(ids)-1]) >= 0 {
			p.wrong(checkThread, "got %v after %v, reading backward", id, ids[len(ids)-1])
			return
		}
		ids, answered = append(ids, id), append(answered, answers)
	}
	if p.ordered() {
		p.checkPresent(ids, answered)
	}
	if len(ids) > 0 && compareIDs(ids[0], p.actor.newestMessage) > 0 {
		p.actor.newestMessage = ids[0]
	}
}

// parseMessage checks an entry, and returns its id and that of the entry which it answers.
func (p *page) parseMessage(entry resp.Value) (id, answers command.EntryID, intact bool) {
	if len(entry.Elements) != 2 || len(entry.Elements[1].Elements) != 4 {
		p.wrong(checkValue, "got the entry %.60v", entry)
		return id, answers, false
	}
	fields := entry.Elements[1].Elements
	_, intact = p.versionOf(fields[1].Bytes, fields[3])
	return parseID(entry.Elements[0].Bytes), parseID(fields[1].Bytes), intact
}

// checkPresent looks for what the reader has seen, and for what each entry answers.
func (p *page) checkPresent(ids, answered []command.EntryID) {
	missing := func(id command.EntryID) bool {
		pushedOut := len(ids) == window && compareIDs(id, ids[window-1]) < 0
		return id != command.EntryID{} && !pushedOut && !slices.Contains(ids, id)
	}
	if loaded := min(p.shop.options.ThreadEntries, window); len(ids) < loaded {
		p.wrong(checkMessage, "got %d entries of at least %d", len(ids), loaded)
	} else if missing(p.actor.newestMessage) {
		p.wrong(checkMessage, "%v is not among %d entries", p.actor.newestMessage, len(ids))
	} else if index := slices.IndexFunc(answered, missing); index >= 0 {
		p.wrong(checkThread, "%v shows without %v, which it answers", ids[index], answered[index])
	}
}

// parseID returns the zero id, which no entry has, for bad text.
func parseID(text []byte) (id command.EntryID) {
	milliseconds, sequence, _ := bytes.Cut(text, []byte("-"))
	id.Milliseconds, _ = strconv.ParseUint(string(milliseconds), 10, 64)
	id.Sequence, _ = strconv.ParseUint(string(sequence), 10, 64)
	return id
}

func compareIDs(a, b command.EntryID) int {
	return cmp.Or(cmp.Compare(a.Milliseconds, b.Milliseconds), cmp.Compare(a.Sequence, b.Sequence))
}
