package evaluate_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/quayside/tidemark/internal/core/evaluate"
	"github.com/quayside/tidemark/internal/model/cell"
	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/version"
	"github.com/quayside/tidemark/internal/storage/disk"
	"github.com/quayside/tidemark/internal/storage/disk/memory"
	"github.com/quayside/tidemark/internal/storage/table"
)

// Four logs write one key, and get each other's writes late and in any causal order. The rules of deletion and expiry
// are judged only by the replies, and by which writes each log had got.

const (
	ruleAgree     = "copies agree"
	ruleTakesSeen = "a removal takes only what it saw and named, and nothing else that reports no change takes anything"
	ruleRemoved   = "what a removal saw and named never comes back, though it had expired"
	ruleRefilled  = "filling a key brings back nothing that was found expired"
	ruleNextLife  = "what has expired does not show in the next life"
	ruleStaysGone = "no removal brings back what has expired"
	ruleLatest    = "a deadline that a later one replaced in time takes nothing"
	ruleNoLoss    = "no log takes another's copy for proof that it has lost a write"
	ruleCancelled = "a cancelled deadline takes nothing"
)

func TestDeletionAndExpiryKeepTheirRulesInAnyOrderOfDelivery(t *testing.T) {
	seeds := []uint64{8769, 23701} // two of the very few that put ruleRefilled to the test
	for seed := range uint64(6000) {
		seeds = append(seeds, seed)
	}
	for name, extendsLate := range map[string]bool{"with more refills": false, "with extensions that come too late": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for _, seed := range seeds {
				for rule, story := range playKey(t, seed, version.Fourth, extendsLate) {
					t.Fatalf("seed %d: not so that %s:\n%s", seed, rule, story)
				}
			}
		})
	}
}

// This shows that these rules can fail, and that the logs of that version still mean what they did.
func TestTheThirdVersionBreaksTheRulesOfDeletionAndExpiry(t *testing.T) {
	broken := map[string]int{}
	for seed := range uint64(3000) {
		for rule := range playKey(t, seed, version.Third, true) {
			broken[rule]++
		}
	}
	t.Log(broken)
	for _, rule := range []string{ruleTakesSeen, ruleNextLife, ruleStaysGone, ruleLatest, ruleCancelled} {
		if broken[rule] == 0 {
			t.Errorf("no seed breaks the rule that %s", rule)
		}
	}
}

// A keyKind has the commands for one type. Each addition is of a new item, whose number is its # and its bit.
type keyKind struct{ add, remove, read string }

var keyKinds = []keyKind{
	{"HSET k <#> v", "HDEL k <#>", "HKEYS k"},
	{"HINCRBY k <#> 1", "HDEL k <#>", "HKEYS k"},
	{"SADD k <#>", "SREM k <#>", "SMEMBERS k"},
	{"ZADD k 1 <#>", "ZREM k <#>", "ZRANGE k 0 -1"},
	{"XADD k * f <#>", "DEL k", "XRANGE k - +"},
	{"INCRBY k BIT", "DEL k", "GET k"},
}

func withItem(line string, item int) string {
	return strings.NewReplacer("#", strconv.Itoa(item), "BIT", strconv.Itoa(1<<item)).Replace(line)
}

// A deed is a command, with all the cells that its log wrote for it.
type deed struct {
	number int
	by     cell.Author
	had    uint64 // a bit for each deed that its log had
	parts  []cell.Part

	adds, removesAll bool
	removes          *deed
	deadline         hlc.Timestamp // that it set
	persists         bool
	// These are from just before it: the items that its log showed, and whether it had any that had expired.
	shown     uint64
	foundGone bool
	lapsed    hlc.Timestamp // by which deadline
	// timed says that its key had a lifetime just after it.
	timed bool
}

func (d *deed) knows(other *deed) bool { return d.had&(1<<other.number) != 0 }

type keyPlay struct {
	*testing.T
	kind   keyKind
	writer evaluate.Writer
	copies [cell.Strong + 1]*table.Record
	has    [cell.Strong + 1]uint64
	now    hlc.Timestamp
	deeds  []*deed
	story  strings.Builder
	broken map[string]string
}

func newKeyPlay(t *testing.T, kind keyKind, in version.Number) *keyPlay {
	p := &keyPlay{T: t, kind: kind, writer: evaluate.Writer{Version: in}, broken: map[string]string{}}
	for origin := range p.copies {
		keys := table.Open(disk.Space{Reader: memory.New(), Prefix: []byte("t")}, table.NewCache(0, table.Secrets{}, nil))
		keys.FollowRulesOf(&in)
		p.copies[origin] = keys.Record([]byte("k"))
	}
	return p
}

func playKey(t *testing.T, seed uint64, in version.Number, extendsLate bool) (broken map[string]string) {
	random := rand.New(rand.NewPCG(seed, 0))
	p := newKeyPlay(t, keyKinds[seed%uint64(len(keyKinds))], in)
	lifetimes, chatty := 1+random.IntN(2)*random.IntN(4), random.Float64()/2
	for range 4 + random.IntN(16) {
		origin := cell.Origin(random.IntN(len(p.copies)))
		for random.Float64() < chatty {
			p.deliver(random, cell.Origin(random.IntN(len(p.copies))), origin, random.IntN(2*len(p.deeds)+1))
		}
		d := p.look(origin)
		switch roll := random.IntN(10); {
		case roll < 4 && d.shown != 0 && lifetimes > 0:
			lifetimes--
			if roll == 0 {
				d.persists = p.write(d, "PERSIST k") == ":1"
				break
			}
			d.deadline = (p.now/1000 + 2 + hlc.Timestamp(random.IntN(8))) * 1000
			p.write(d, fmt.Sprint("PEXPIREAT k ", d.deadline/1000))
		case roll == 4:
			d.removesAll = p.write(d, "DEL k") == ":1" || d.foundGone
		case roll == 3 && d.foundGone && extendsLate:
			p.write(d, "EXPIRE k 1000")
		case roll < 7 && roll > 4:
			item := p.deeds[len(p.deeds)-1-random.IntN(min(len(p.deeds), 4))]
			if p.write(d, withItem(p.kind.remove, item.number)) == ":1" || d.foundGone {
				d.removes, d.removesAll = item, p.kind.remove == "DEL k"
			}
		default:
			d.adds = true
			p.write(d, withItem(p.kind.add, d.number))
		}
	}
	p.end(random)
	return p.broken
}

// deliver gives one log the deeds that another has, up to a number: one by one, or else as that one's state.
func (p *keyPlay) deliver(random *rand.Rand, from, to cell.Origin, before int) {
	p.expect(ruleNoLoss, !p.copies[from].Cell("").Unseen(p.copies[to].Cell(""), 0).Has(to))
	news := p.has[from] &^ p.has[to] & (1<<before - 1)
	if before >= len(p.deeds) && from != to && random.IntN(2) == 0 {
		p.copies[to].Merge(p.copies[from].Beyond(p.copies[to]), hlc.Vector{})
	} else {
		for _, d := range p.deeds {
			if news&(1<<d.number) != 0 {
				p.copies[to].Merge(d.parts, hlc.Vector{})
			}
		}
	}
	if p.has[to] |= news; news != 0 {
		fmt.Fprintf(&p.story, "log %d gets %b\n", to, news)
	}
}

func (p *keyPlay) commit(d *deed, parts []cell.Part) (changed bool) {
	for _, part := range parts {
		d.parts = append(d.parts, cell.Part{Name: strings.Clone(part.Name), Cell: part.Cell.Clone()})
	}
	p.copies[d.by.Origin].Merge(parts, hlc.Vector{})
	return len(parts) > 0
}

func (p *keyPlay) parse(line string) *command.Command {
	parsed, err := command.Parse(bytes.Fields([]byte(line)))
	if err != nil {
		p.Fatalf("%s: %v", line, err)
	}
	return &parsed
}

// look begins a deed with a read, as a replica would serve it.
func (p *keyPlay) look(origin cell.Origin) *deed {
	p.now += 1000
	d := &deed{number: len(p.deeds), by: cell.Author{Origin: origin, Stamp: p.now + 500}, had: p.has[origin]}
	p.deeds, p.has[origin] = append(p.deeds, d), d.had|1<<d.number
	record := p.copies[origin]
	p.commit(d, evaluate.Mark(record, d.by.Stamp))
	p.commit(d, evaluate.RetractRemnants(record, hlc.Max))
	reply := string(evaluate.Read(nil, record, p.parse(p.kind.read)))
	if words := strings.Fields(reply); p.kind.read == "GET k" && len(words) == 2 {
		d.shown, _ = strconv.ParseUint(words[1], 10, 64)
	}
	for item := range p.deeds {
		if strings.Contains(reply, withItem("<#>", item)) {
			d.shown |= 1 << item
		}
	}
	d.foundGone, d.lapsed = record.Gone(), record.Deadline().At
	fmt.Fprintf(&p.story, "%d. at %d log %d shows %b\n", d.number, d.by.Stamp, origin, d.shown)
	p.judge(d)
	return d
}

func (p *keyPlay) write(d *deed, line string) (reply string) {
	record, c := p.copies[d.by.Origin], p.parse(line)
	for more := true; more; d.by.Stamp++ {
		parts, _ := p.writer.BeforeWrite(record, c, evaluate.Moment{Stamp: d.by.Stamp, Passed: d.by.Stamp, Heard: evaluate.CaughtUp})
		more = p.commit(d, parts)
	}
	parts, encoded := p.writer.Write(record, c, d.by)
	p.commit(d, parts)
	d.timed = p.hasLifetime(d.by.Origin)
	fmt.Fprintf(&p.story, "    %s gives %q\n", line, encoded)
	return strings.TrimSpace(string(encoded))
}

func (p *keyPlay) hasLifetime(origin cell.Origin) bool {
	return evaluate.ReadAt(p.now, p.copies[origin], p.parse("PTTL k"))[1] != '-'
}

// end delivers everything, lets every deadline pass, and has one log reclaim the key.
func (p *keyPlay) end(random *rand.Rand) {
	var first *deed
	p.now += 20_000
	for range 2 {
		for range 2 {
			for origin := range cell.Strong + 1 {
				p.deliver(random, origin, (origin+1)%(cell.Strong+1), len(p.deeds))
			}
		}
		for origin := range cell.Strong + 1 {
			d := p.look(origin)
			if first == nil {
				first = d
				p.commit(d, evaluate.Reclaim(p.copies[origin]))
			}
			p.expect(ruleAgree, d.shown == first.shown)
		}
	}
}

func (p *keyPlay) expect(rule string, holds bool) {
	if !holds && p.broken[rule] == "" {
		p.broken[rule] = p.story.String()
	}
}

// judge holds a read to the rules.
func (p *keyPlay) judge(read *deed) {
	known := slices.DeleteFunc(slices.Clone(p.deeds), func(d *deed) bool { return !read.knows(d) })
	some := func(is func(*deed) bool) bool { return slices.ContainsFunc(known, is) }
	lifetimes := slices.DeleteFunc(slices.Clone(known), func(d *deed) bool { return d.deadline == 0 && !d.persists })
	last := &deed{}
	if len(lifetimes) > 0 {
		last = lifetimes[len(lifetimes)-1]
	}
	startsAgain := func(d *deed) bool { return d.adds && d.foundGone }
	// A write that finds a deadline, and leaves the key none, counts as a PERSIST.
	ended := some(func(d *deed) bool { return d.adds && !d.foundGone && d.knows(last) && !d.timed })
	cancelled := some(func(d *deed) bool { return d.adds && !d.foundGone && d.by.Stamp > last.deadline })

	for _, item := range known {
		if !item.adds {
			continue
		}
		timed := item.timed || some(func(d *deed) bool { return d.deadline != 0 && d.knows(item) })
		due := item.by.Stamp <= last.deadline && last.deadline <= read.by.Stamp
		if read.shown&(1<<item.number) != 0 {
			p.expect(ruleRemoved, !some(func(d *deed) bool { return d.knows(item) && (d.removesAll || d.removes == item) }))
			p.expect(ruleRefilled, !timed || !some(func(finder *deed) bool {
				return finder.foundGone && finder.knows(item) && !some(func(d *deed) bool {
					// These may bring it back: an extension, a write that outlives the deadline, or a later one that binds its log.
					outlives := d.adds && d.by.Stamp > finder.lapsed && !d.foundGone
					return d != finder && !finder.knows(d) && (d.deadline != 0 || d.persists || outlives || d.by.Origin == item.by.Origin && !d.foundGone)
				})
			}))
			surelyExpired := due && len(lifetimes) == 1 && !ended
			p.expect(ruleNextLife, !surelyExpired || !timed || cancelled || !some(startsAgain))
			p.expect(ruleStaysGone, !surelyExpired || cancelled || some(startsAgain) || !some(func(d *deed) bool { return d.foundGone }))
			continue
		}
		taken := some(func(d *deed) bool { return d.knows(item) && (d.removesAll || d.removes == item || startsAgain(d)) })
		replacedInTime := last.deadline > read.by.Stamp && !some(func(d *deed) bool {
			endsLife := d.removesAll || d.removes != nil || d.foundGone
			return d.deadline != 0 && d.deadline <= last.by.Stamp || endsLife && (d.knows(last) || last.knows(d))
		})
		p.expect(ruleLatest, taken || !replacedInTime)
		// Its own log, or one that saw it, has left it to expire, and the key has been started again since.
		leftOver := (timed || some(func(d *deed) bool { return d.by.Origin == item.by.Origin && d.number >= item.number && d.timed })) &&
			some(func(d *deed) bool {
				refills := d.adds && d.shown == 0 &&
					some(func(l *deed) bool { return l.deadline != 0 && d.knows(l) }) &&
					some(func(l *deed) bool {
						expiredBefore := d.number > item.number && item.by.Stamp <= l.deadline && l.deadline <= d.by.Stamp
						return expiredBefore || l.foundGone && l.knows(item) && !l.knows(d) && l != d
					})
				return d.number > item.number && startsAgain(d) || refills
			})
		if !taken && !leftOver {
			p.expect(ruleTakesSeen, due)
			p.expect(ruleCancelled, !due || !cancelled)
		}
	}
}
