package sim

import (
	"fmt"
	"math"
	"os"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/harness/verify/history"
	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/topology"
	"github.com/quayside/tidemark/internal/storage/table"
)

// A speller makes up commands from the table's lines of usage, so it needs no change for a new one.
type speller struct {
	scene
	// echoes are words of earlier replies, such as ids and cursors.
	echoes []string
}

func (p *speller) number() string {
	if p.Random.IntN(3) > 0 {
		return fmt.Sprint(pick(p.Random, 0, 1, 1, 2, 5, 50, 700, -1))
	}
	edge := pick[int64](p.Random, math.MaxInt64, math.MinInt64, math.MaxInt64/1000, command.MaxMilliseconds,
		command.MaxMilliseconds/1000, command.MaxReservationMilliseconds, 1<<31, 1<<32, 1<<44, 1<<62, 2e9, 2e12)
	return fmt.Sprint(edge + p.Random.Int64N(3) - 1)
}

func (p *speller) text(limit int) string {
	if p.Random.IntN(1+limit>>12+10) == 0 {
		return strings.Repeat("\xff", limit+p.Random.IntN(2))
	}
	return pick(p.Random, "", "a", "b", "\x00", "\r\n", p.number())
}

func (p *speller) word(placeholder string) string {
	if p.Random.IntN(40) == 0 {
		placeholder = pick(p.Random, "value", "score", "first", "n")
	}
	switch placeholder {
	case strings.ToUpper(placeholder):
		return placeholder
	case "key":
		return pick(p.Random, "", "k", "kf", "\xff\xff", "z", strings.Repeat("k", command.MaxKeyBytes))
	case "value", "old":
		return p.text(command.MaxValueBytes)
	case "field", "member":
		return p.text(command.MaxKeyBytes)
	case "pattern":
		return pick(p.Random, "*", "", "k*", "[", "\\", "[^a-", "*?*\xff")
	case "type":
		return pick(p.Random, "string", "hash", "stream", "set", "zset")
	case "shard":
		return "0"
	case "cursor":
		return pick(p.Random, "0", p.number(), pick(p.Random, p.echoes...))
	case "id", "first", "last":
		return pick(p.Random, "-", "+", "1", p.number()+"-"+p.number(), "18446744073709551615-18446744073709551615",
			pick(p.Random, p.echoes...), "("+pick(p.Random, p.echoes...), p.text(command.MaxReservationIDBytes))
	case "score", "increment", "min", "max", "start", "stop":
		return pick(p.Random, p.number(), p.number(), pick(p.Random, "inf", "-inf", "nan", "-0", "0.1", "5e-324", "1.7e308", "-1.7e308", "(1", "(inf"))
	}
	return p.number()
}

func (p *speller) spell(syntax command.Syntax) (words [][]byte) {
	if syntax.Operation.IsTransaction() {
		return p.spellTransaction()
	}
	words = append(words, []byte(syntax.Name))
	for argument := range strings.SplitSeq(syntax.Usage, ", ") {
		times, numbered := 1, false
		if strings.HasPrefix(argument, "[") {
			times = p.Random.IntN(2)
		} else if strings.HasSuffix(argument, "...") {
			if times, numbered = 1+p.Random.IntN(3), p.Random.IntN(20) == 0; numbered {
				times = pick(p.Random, 300, 1100) // past what is looked up one by one, and past what is cached whole
			}
		}
		for repeat := range times {
			for _, placeholder := range strings.Fields(pick(p.Random, strings.Split(strings.Trim(argument, "[]."), "|")...)) {
				word := p.word(placeholder)
				if numbered {
					word = fmt.Sprint(repeat)
				}
				words = append(words, []byte(word))
			}
		}
	}
	return words
}

// spellTransaction gives its steps keys of one slot, since no others would reach the core.
func (p *speller) spellTransaction() [][]byte {
	words, key := [][]byte{[]byte("ATOMIC")}, []byte(p.word("key"))
	key = key[:min(len(key), command.MaxKeyBytes)] // or no step would ever be valid
	for steps := 1 + p.Random.IntN(8); steps > 0; {
		syntax := pick(p.Random, command.Syntaxes...)
		if syntax.Operation.IsTransaction() { // it would be spelt as ATOMIC, which is no step, and that recursion need never end
			continue
		}
		step := p.spell(syntax)
		if step[1] = key; len(key) < 10 && len(key) > 0 && p.Random.IntN(3) == 0 {
			step[1] = []byte(twinOf(string(key)))
		}
		if _, err := command.ParseStep(step); err == nil {
			words = append(append(words, fmt.Append(nil, len(step))), step...)
			steps--
		}
	}
	return words
}

// restoreStep returns what a restore would send for an archive that holds anything at all.
func (p *speller) restoreStep() command.Request {
	position := pick(p.Random, 0, 1, p.Random.Uint64(), math.MaxUint64)
	name := pick(p.Random, "", "z", table.NameAt(position), table.Entries+strings.Repeat("\xff", len(table.NameAt(0))-1),
		pick(p.Random, table.Entries, table.Fields, table.Members, table.SortedMembers)+p.word("field"))
	step := command.Command{Operation: pick(p.Random, command.Import, command.ImportMembers), Key: []byte(p.word("key")),
		Arguments: [][]byte{[]byte(name), []byte(p.word(pick(p.Random, "value", "score")))}, Number: math.MaxInt64}
	return command.Request{Command: step, Level: eventual, Timeout: time.Second}
}

// request returns one that the server would pass to the core.
func (p *speller) request() command.Request {
	if p.Random.IntN(30) == 0 {
		return p.restoreStep()
	}
	for {
		parsed, err := command.Parse(p.spell(pick(p.Random, command.Syntaxes...)))
		request := command.Request{Command: parsed, Level: pick(p.Random, eventual, causal, strong), Timeout: time.Second}
		if parsed.Operation.Conditional() {
			request.Level = strong
		}
		if err != nil || parsed.Several || parsed.Operation.WeakOnly() && request.Level == strong || request.ChooseShard(p.layout) != nil {
			continue
		}
		request.Block = min(request.Block, 50*time.Millisecond)
		if parsed.Operation.Writes() && p.Random.IntN(3) == 0 {
			request.Once = fmt.Appendf(nil, "%0*d", pick(p.Random, 1, command.MaxOnceBytes), p.Random.IntN(100))
		}
		return request
	}
}

func (p *speller) layout() *topology.Map { return p.Map }

func (p *speller) hear(reply []byte) {
	_, err := history.ParseReply(string(reply))
	p.expect(err == nil, "the reply %.60q is malformed: %v", reply, err)
	for line := range strings.SplitSeq(string(reply[:min(len(reply), 200)]), "\r\n") {
		if len(line) > 12 {
			p.echoes = append(p.echoes[max(0, len(p.echoes)-20):], line)
		}
	}
}

// A replica stops at an entry that it cannot apply, and again at each start. So no request may lead to one.
// The simulator fails on a panic, on a broken invariant, and on replicas that differ.
func TestNoMixOfRequestsStopsAReplica(t *testing.T) {
	const clients, requestsEach = 12, 400
	// MIXES=N plays so many seeds, each of which takes a few seconds. Raise it after a change to a command.
	seeds, _ := strconv.ParseUint(os.Getenv("MIXES"), 10, 64)
	stageWith(t, max(seeds, 3), withFeed(func(shape *Shape) { shape.NodesPerRegion = 1 }), func(s scene) {
		p := &speller{scene: s, echoes: []string{"0"}}
		answered := map[command.Operation]bool{}
		s.Go(func() {
			s.Sleep(3 * time.Second)
			heal := s.isolate(s.in(s.anyRegion())...)
			s.Sleep(3 * time.Second)
			heal()
			s.Sleep(3 * time.Second)
			restarted := pick(s.Random, s.Machines...)
			restarted.Kill()
			restarted.Start()
		})
		s.Together(clients, func(client int) {
			var past command.Past
			for range requestsEach {
				request := p.request()
				request.Past = past
				response := s.Machines[client%len(s.Machines)].Call(&request)
				if response.HasPast() {
					past = response.Past
				}
				if response.Error == nil {
					p.hear(response.Reply)
				}
				answered[request.Operation] = answered[request.Operation] || response.HasPast()
			}
		})
		for _, syntax := range command.Syntaxes {
			s.expect(answered[syntax.Operation], "no %s was evaluated", syntax.Name)
		}
		s.awaitHealthy("stuck: a node does not become ready")
	})
}
