package traffic_test

import (
	"cmp"
	"fmt"
	"maps"
	"math/big"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/quayside/tidemark/internal/harness/verify/history"
	"github.com/quayside/tidemark/internal/model/command"
)

// store is as weak as the promises allow. Its regions share a write only when
// a token forces them to, or by chance, and their clocks disagree. Sets of
// writes, tokens among them, are bitmaps.
type store struct {
	random  *rand.Rand
	writes  []*write
	byKey   map[string][]*write
	regions map[string]*big.Int
	agreed  big.Int
	tokens  map[int]*big.Int  // by operation
	results map[string]result // by ONCE id

	forgetsDependencies, ignoresFresh bool // flaws
}

type write struct {
	number, stamp int
	words         []string
	closure       *big.Int // itself and what it depends on
	saw           *big.Int
	sentAt        time.Duration
}

type result struct {
	reply history.Reply
	seen  *big.Int
}

func newStore(seed uint64) *store {
	return &store{
		random: rand.New(rand.NewPCG(seed, 2)), byKey: map[string][]*write{},
		regions: map[string]*big.Int{"us": {}, "eu": {}, "ap": {}},
		tokens:  map[int]*big.Int{}, results: map[string]result{},
	}
}

func union(a, b *big.Int) *big.Int { return new(big.Int).Or(a, b) }

func (s *store) perform(operation history.Operation) history.Reply {
	token, region := new(big.Int), s.regions[operation.Region]
	for _, giver := range operation.Carries {
		token.Or(token, cmp.Or(s.tokens[giver], token)) // a flawed answer has no token
	}
	if len(s.writes) > 0 {
		region.Or(region, s.writes[len(s.writes)-1-s.random.IntN(min(40, len(s.writes)))].closure)
	}
	if operation.Level != command.Eventual {
		region.Or(region, token)
	}
	for _, w := range s.byKey[operation.Key()] {
		if operation.Fresh != 0 && w.sentAt+operation.Fresh <= operation.Call && !s.ignoresFresh {
			region.Or(region, w.closure)
		}
	}
	first, repeated := s.results[operation.Once]
	if !repeated || operation.Once == "" {
		first = s.run(operation, token)
		s.results[operation.Once] = first
	}
	region.Or(region, first.seen)
	s.tokens[operation.ID] = union(token, first.seen)
	return first.reply
}

func (s *store) run(operation history.Operation, token *big.Int) result {
	strong := operation.Level == command.Strong
	seen, stamp := new(big.Int), 1_000_000+len(s.writes)+s.random.IntN(50)
	for _, w := range s.byKey[operation.Key()] {
		if s.regions[operation.Region].Bit(w.number) == 1 || strong && s.agreed.Bit(w.number) == 1 {
			stamp = max(stamp, w.stamp+1)
			seen.Or(seen, w.closure)
		} else if token.Bit(w.number) == 1 {
			stamp = max(stamp, w.stamp+1)
		}
	}
	// What the visible writes depend on is merged with them.
	visible := slices.DeleteFunc(slices.Clone(s.byKey[operation.Key()]), func(w *write) bool { return seen.Bit(w.number) == 0 })
	before := materialize(visible)
	after := maps.Clone(before)
	next := &write{number: len(s.writes), stamp: stamp, words: operation.Words, saw: seen, sentAt: operation.Call}
	if strings.Contains(next.words[0], "REM") { // each removal from a set names all that it may hold
		next.words = []string{"DEL", operation.Key()}
	}
	reply := evaluate(after, next.words, next.entryID())
	if !maps.Equal(before, after) {
		next.closure = new(big.Int).SetBit(seen, next.number, 1)
		if s.forgetsDependencies {
			next.closure = new(big.Int).SetBit(new(big.Int), next.number, 1)
		} else if operation.Level != command.Eventual {
			next.closure.Or(next.closure, token)
		}
		s.writes, s.byKey[operation.Key()] = append(s.writes, next), append(s.byKey[operation.Key()], next)
		visible, seen = append(visible, next), union(seen, next.closure)
	}
	for _, w := range visible {
		if strong {
			s.agreed.SetBit(&s.agreed, w.number, 1)
		}
	}
	return result{reply, seen}
}

// converge gives every region every write.
func (s *store) converge() {
	for _, region := range s.regions {
		for number := range s.writes {
			region.SetBit(region, number, 1)
		}
	}
}

func (w *write) entryID() string { return fmt.Sprintf("%d-%d", w.stamp, 1_000_000+w.number) }

// materialize merges writes into a key's fields.
func materialize(writes []*write) map[string]string {
	slices.SortFunc(writes, func(a, b *write) int { return cmp.Or(a.stamp-b.stamp, a.number-b.number) })
	fields := map[string]string{}
	for _, w := range writes {
		swept := slices.ContainsFunc(writes, func(other *write) bool { return other.words[0] == "DEL" && other.saw.Bit(w.number) == 1 })
		switch name := w.words[0]; {
		case name == "SET":
			fields[""] = w.words[2]
		case name == "DELIFEQ", name == "DEL" && strings.HasPrefix(w.words[1], "value"):
			delete(fields, "")
		case name == "HSET" && swept:
			delete(fields, w.words[2])
		case name == "INCREX":
			increment(fields, []string{"INCRBY", "", w.words[3]})
		case name != "DEL" && !swept:
			evaluate(fields, w.words, w.entryID())
		}
	}
	return fields
}

var (
	null = history.Reply{Kind: '$', Nil: true}
	ok   = history.Reply{Kind: '+', Text: "OK"}
)

func integer(n int) history.Reply { return history.Reply{Kind: ':', Text: strconv.Itoa(n)} }

func flag(set bool) history.Reply {
	if set {
		return integer(1)
	}
	return integer(0)
}

// evaluate runs a command on a key's fields. A value or a count is the field "".
func evaluate(fields map[string]string, words []string, entryID string) history.Reply {
	field := ""
	if words[0][0] == 'H' && len(words) > 2 {
		field = words[2]
	}
	old, exists := fields[field]
	switch last := words[len(words)-1]; words[0] {
	case "GET", "HGET":
		if !exists {
			return null
		}
		return history.Bulk(old)
	case "PEXPIRE", "PERSIST": // its clocks stand still
		return flag(len(fields) > 0)
	case "SET":
		if slices.Contains(words, "NX") && exists || last == "XX" && !exists || len(words) == 5 && old != last {
			return null
		}
		fields[field] = words[2]
		return ok
	case "HSET":
		fields[field] = last
		return flag(!exists)
	case "HDEL", "DELIFEQ":
		if exists = exists && (words[0] == "HDEL" || old == last); exists {
			delete(fields, field)
		}
		return flag(exists)
	case "DEL":
		defer clear(fields)
		return flag(len(fields) > 0)
	case "INCRBY", "INCREX":
		return increment(fields, words)
	case "RESERVE", "CONFIRM", "RELEASE":
		return reserve(fields, words)
	case "SADD":
		fields[last] = ""
		return flag(true)
	case "ZADD":
		_, exists = fields[last]
		fields[last] = words[2]
		return flag(!exists)
	case "ZINCRBY":
		fields[last] = strconv.Itoa(number(fields[last]) + number(words[2]))
		return history.Bulk(fields[last])
	case "SMEMBERS":
		return history.Array(slices.Sorted(maps.Keys(fields))...)
	case "ZRANGE":
		return rank(fields)
	case "XADD":
		fields[entryID] = last
		return history.Bulk(entryID)
	case "XLEN", "HLEN":
		return integer(len(fields))
	}
	return list(fields, words[0])
}

func number(text string) int {
	n, _ := strconv.Atoi(text)
	return n
}

func rank(scores map[string]string) history.Reply {
	byScore := func(a, b string) int { return number(scores[a]) - number(scores[b]) }
	var texts []string
	for _, member := range slices.SortedFunc(maps.Keys(scores), byScore) {
		texts = append(texts, member, scores[member])
	}
	return history.Array(texts...)
}

func increment(fields map[string]string, words []string) history.Reply {
	total := number(fields[""])
	if words[0] == "INCRBY" {
		fields[""] = strconv.Itoa(total + number(words[2]))
		return integer(total + number(words[2]))
	}
	change := number(words[3])
	if bound := number(words[5]); words[4] == "LBOUND" && total+change < bound || words[4] == "UBOUND" && total+change > bound {
		change = 0
	} else {
		fields[""] = strconv.Itoa(total + change)
	}
	return history.Reply{Kind: '*', Items: []history.Reply{integer(total + change), integer(change)}}
}

func list(fields map[string]string, name string) history.Reply {
	reply := history.Array()
	for _, field := range slices.Sorted(maps.Keys(fields)) {
		if name == "HGETALL" {
			reply.Items = append(reply.Items, history.Bulk(field), history.Bulk(fields[field]))
		} else {
			reply.Items = append(reply.Items, history.Reply{Kind: '*', Items: []history.Reply{history.Bulk(field), history.Array("text", fields[field])}})
		}
	}
	if name == "XREVRANGE" {
		slices.Reverse(reply.Items)
		reply.Items = reply.Items[:min(3, len(reply.Items))]
	}
	return reply
}
