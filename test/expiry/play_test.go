package expiry

import (
	"fmt"
	"math/bits"
	"strings"

	"github.com/quayside/tidemark/internal/model/cell"
	"github.com/quayside/tidemark/internal/model/keytype"
	"github.com/quayside/tidemark/internal/model/version"
)

// verb is a kind of command. What is sent for it depends on the type of the key.
type verb int

const (
	get     verb = iota
	set          // with or without a deadline
	setNew       // SET NX
	setKeep      // SET KEEPTTL
	put          // HSET, or the addition of a new member or entry
	add          // an increment
	remove       // of one element
	del
	expire  // PEXPIREAT, or PERSIST if until is never
	correct // no command, but what a region writes by itself
	verbs
)

type request struct {
	verb verb
	// name is that of the field, member or entry.
	name  string
	until moment
}

// deeds has a bit for each deed of a history.
type deeds [4]uint64

func (s *deeds) add(d *deed)      { s[d.number/64] |= 1 << (d.number % 64) }
func (s *deeds) has(d *deed) bool { return s[d.number/64]&(1<<(d.number%64)) != 0 }

func (s *deeds) within(other *deeds) bool {
	for index := range s {
		if s[index]&^other[index] != 0 {
			return false
		}
	}
	return true
}

// A deed is a request or a collection, with all that its log wrote for it.
type deed struct {
	request
	number, origin int
	at             moment
	// item is the bit that it adds, or zero.
	item uint64
	// had is the deeds that its log had.
	had           deeds
	before, after view
	// unleased means that its log's copy had no trace of a deadline, and leased that it went by leases.
	unleased, leased bool
	// ruled means that its log was at version.Sixth.
	ruled bool
	// foundTTL means that the key had a deadline to come, or had expired and was still stored.
	foundTTL bool
	writes   [][]byte
	// ownAt has, for each log, its own deeds at the moment when it got this one.
	ownAt [logs]deeds
	// singlyAfter has, for each log that got it as a write of its own and not in merged state, the deeds that it had by then.
	singlyAfter [logs]deeds
	promise
}

// play is one history.
type play struct {
	kind   keytype.Type
	copies [logs]keyCopy
	judge

	now       moment
	all       []*deed
	has, own  [logs]deeds
	collected [logs]moment
	items     int
	story     strings.Builder
}

func newPlay(kind keytype.Type) *play {
	p := &play{kind: kind}
	for origin := range p.copies {
		p.copies[origin] = keyCopy{origin: cell.Origin(origin), version: version.Newest, record: newRecord()}
	}
	p.judge = judge{story: &p.story, broken: map[string]string{}, met: map[string]int{}}
	return p
}

// tick is the time between two deeds. Deadlines fall between those.
const tick = 10

func (p *play) wait(ticks int) { p.now += moment(ticks * tick) }

// in returns a deadline that comes after so many more deeds.
func (p *play) in(ticks int) moment { return p.now + moment((ticks+1)*tick-tick/2) }

func (p *play) begin(origin int) *deed {
	p.wait(1)
	d := &deed{number: len(p.all), origin: origin, at: p.now, had: p.has[origin]}
	d.ownAt[origin] = p.own[origin]
	p.all = append(p.all, d)
	p.has[origin].add(d)
	p.own[origin].add(d)
	return d
}

func (p *play) line(d *deed) string {
	deadline := ""
	if d.until != never {
		deadline = fmt.Sprint(" PXAT ", d.until)
	}
	byType := func(formats map[keytype.Type]string) string {
		return strings.NewReplacer("NAME", d.name, "ITEM", fmt.Sprint(d.item)).Replace(formats[p.kind])
	}
	switch d.verb {
	case set:
		return fmt.Sprint("SET k ", d.item, deadline)
	case setNew:
		return fmt.Sprint("SET k ", d.item, " NX", deadline)
	case setKeep:
		return fmt.Sprint("SET k ", d.item, " KEEPTTL")
	case put:
		return byType(map[keytype.Type]string{keytype.Hash: "HSET k NAME ITEM", keytype.Set: "SADD k ITEM",
			keytype.SortedSet: "ZADD k ITEM ITEM", keytype.RedisStream: "XADD k * item ITEM"})
	case add:
		return byType(map[keytype.Type]string{keytype.Value: "INCRBY k ITEM", keytype.Hash: "HINCRBY k NAME ITEM",
			keytype.SortedSet: "ZINCRBY k ITEM NAME"})
	case remove:
		return byType(map[keytype.Type]string{keytype.Hash: "HDEL k NAME", keytype.Set: "SREM k NAME",
			keytype.SortedSet: "ZREM k NAME", keytype.RedisStream: "XDEL k NAME"})
	case correct:
		return "a correction"
	case del:
		return "DEL k"
	case expire:
		if d.until == never {
			return "PERSIST k"
		}
		return fmt.Sprint("PEXPIREAT k ", d.until)
	}
	return ""
}

// do reads the key, runs a command, reads it again, and judges all that.
func (p *play) do(origin int, r request) *deed {
	d := p.begin(origin)
	d.request = r
	if set <= r.verb && r.verb <= add {
		d.item = 1 << p.items
		p.items++
	}
	c := &p.copies[origin]
	c.settle(d.at)
	plain := c.record.Cell("")
	d.unleased = !plain.HasHadDeadline()
	d.leased = plain.Leased()
	d.ruled = c.version >= version.Sixth
	var consistent bool
	d.before, consistent = c.view(d.at)
	d.after = d.before
	d.foundTTL = c.record.Deadline().Pending() || (d.before.shown == 0 && c.record.Hides())
	line := p.line(d)
	if r.verb == correct {
		c.correct(d.at)
		d.after, _ = c.view(d.at)
	} else if r.verb != get {
		reply := c.write(d.at, line)
		if r.verb == put && p.kind == keytype.RedisStream {
			d.name = reply.Text
		} else if r.verb == put && p.kind != keytype.Hash {
			d.name = fmt.Sprint(d.item)
		}
		c.settle(d.at)
		d.after, _ = c.view(d.at)
	}
	d.writes = c.takeWritten()
	fmt.Fprintf(&p.story, "%d. at %d log %d finds %v; %s (item %d) leaves %v\n",
		d.number, d.at, origin, d.before, line, bits.Len64(d.item)-1, d.after)
	p.expect(totalsAgree, consistent)
	if !d.unleased && !d.leased {
		for _, w := range p.known(d, func(w *deed) bool { return !d.before.has(w) }) {
			p.takenBeforeLeases |= w.item
		}
	}
	p.judgeRequest(d)
	if r.verb != correct {
		p.correct(origin)
	}
	return d
}

// correct has a region write any correction that it owes.
func (p *play) correct(origin int) {
	if len(p.copies[origin].correction(p.now)) > 0 {
		p.do(origin, request{verb: correct})
	} else {
		p.copies[origin].correct(p.now) // which only drops its notes
	}
}

// deliver gives one log the deeds that another has, up to a number. They come singly, and perhaps again, or else as merged state.
func (p *play) deliver(from, to, before int, asState, again bool) {
	if from == to {
		return
	}
	target := &p.copies[to]
	if asState {
		before = len(p.all)
		target.version = max(target.version, p.copies[from].version)
		target.merge(encode(p.copies[from].record.Beyond(target.record), p.copies[from].record.Vector()))
	}
	for _, d := range p.all[:min(before, len(p.all))] {
		news := !p.has[to].has(d)
		repeats := again && d.at > p.collected[to]
		if !p.has[from].has(d) || (!news && !repeats) {
			continue
		}
		if !asState {
			target.version = max(target.version, p.copies[from].version)
			for _, write := range d.writes {
				target.merge(write)
			}
		}
		if news && !asState {
			d.singlyAfter[to] = p.has[to]
		}
		if news {
			p.has[to].add(d)
			d.ownAt[to] = p.own[to]
		}
		if news && len(d.writes) > 0 {
			fmt.Fprintf(&p.story, "   log %d gets %d (as state: %v)\n", to, d.number, asState)
		}
	}
	p.correct(to)
}

func (p *play) send(from, to int) { p.deliver(from, to, len(p.all), false, false) }

func (p *play) heal() {
	for done := -1; done != len(p.all); { // until it calls for no more corrections
		done = len(p.all)
		for turn := range 2*logs - 2 {
			p.send(turn%logs, (turn+1)%logs)
		}
	}
}

// horizon is the time up to which every log has every deed, and one has all that the others wrote before they had it.
func (p *play) horizon(origin int) moment {
	for _, d := range p.all {
		for other := range logs {
			if len(d.writes) > 0 && (!p.has[other].has(d) || !d.ownAt[other].within(&p.has[origin])) {
				return d.at - 1
			}
		}
	}
	return p.now
}

func (p *play) collect(origin int) {
	horizon := p.horizon(origin)
	d := p.begin(origin)
	p.collected[origin] = horizon
	c := &p.copies[origin]
	c.settle(d.at)
	before, _ := c.view(d.at)
	plain := c.record.Cell("")
	if plain.HasHadDeadline() && !plain.Leased() {
		for _, w := range p.known(d, func(w *deed) bool { return !before.has(w) }) {
			p.takenBeforeLeases |= w.item
		}
	}
	disposing := plain.DisposalStep() != 0 && c.record.Hides()
	c.collect(d.at, horizon)
	after, _ := c.view(d.at)
	d.writes = c.takeWritten()
	if disposing && !c.record.Hides() {
		p.met["a disposal ended"]++
	}
	fmt.Fprintf(&p.story, "%d. at %d log %d collects through %d, with %d writes\n", d.number, d.at, origin, horizon, len(d.writes))
	p.expect(collectsUnseen, before == after)
}

// agree heals, and has every log read at one time.
func (p *play) agree() view {
	p.heal()
	first, alike := p.do(us, request{}), true
	for origin := us + 1; origin < logs; origin++ {
		p.wait(-1)
		alike = p.do(origin, request{}).before == first.before && alike
		p.expect(totalsAgree, p.copies[origin].totalsFollowFromCells())
	}
	if len(p.all) > first.number+logs { // some mark has called for a correction, which the others lack
		return p.agree()
	}
	p.expect(converges, alike)
	return first.before
}

// end lets every deadline pass, and collects.
func (p *play) end() {
	first := p.agree().end
	last := p.copies[us].lastEnd()
	if first != 0 && first != never && last == never {
		p.met["a key with a TTL had a part with none"]++
	}
	p.wait(1000)
	left := p.agree()
	if p.copies[us].record.Leased() {
		p.expect(backsUp, (last == never) == (left.shown != 0) && last >= first)
	}
	for range 7 {
		p.heal()
		p.collect(us)
	}
	p.heal()
	for turn := range 2 * logs {
		p.collect(turn % logs)
	}
	p.agree()
	for origin := range p.copies {
		p.expect(reclaims, p.copies[origin].holdsOnlyWhatItShows())
	}
}
