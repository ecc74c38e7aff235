package sim

import (
	"cmp"
	"fmt"
	"maps"
	"math/big"
	"os"
	"slices"
	"strconv"
	"strings"

	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/hlc"
)

// The reference model of one key. It keeps every write for good, and has no running totals and no collection.

type modelWrite struct {
	stamp   hlc.Timestamp
	origin  int
	effects []*modelEffect
	line    string
}

type modelEffect struct {
	write *modelWrite
	name  string
	// One of: a value, a retraction or an increment.
	sets, adds bool
	value      string
	amount     int64
	retracts   *modelEffect
	resets     []*modelEffect
}

type modelCell struct {
	winner     *modelEffect
	retracted  bool
	increments []*modelEffect
}

func (c *modelCell) present() bool {
	return c != nil && c.winner != nil && c.winner.sets && !c.retracted
}
func (c *modelCell) live() bool { return c != nil && (c.present() || len(c.increments) > 0) }

func (c *modelCell) integer() (count int64, ok bool) {
	if c == nil {
		return 0, true
	}
	if c.present() {
		var err error
		if count, err = strconv.ParseInt(c.winner.value, 10, 64); err != nil || fmt.Sprint(count) != c.winner.value {
			return 0, false
		}
	}
	for _, added := range c.increments {
		count += added.amount
	}
	return count, true
}

func (c *modelCell) text() string {
	if count, ok := c.integer(); ok && len(c.increments) > 0 {
		return fmt.Sprint(count)
	}
	return c.winner.value
}

type modelState map[string]*modelCell

func stateOf(writes []*modelWrite) modelState {
	state, gone := modelState{}, map[*modelEffect]bool{}
	for _, write := range writes {
		for _, effect := range write.effects {
			gone[effect.retracts] = true
			for _, reset := range effect.resets {
				gone[reset] = true
			}
		}
	}
	for _, write := range writes {
		for _, effect := range write.effects {
			c := state[effect.name]
			if c == nil {
				c = new(modelCell)
				state[effect.name] = c
			}
			switch {
			case effect.adds && !gone[effect]:
				c.increments = append(c.increments, effect)
			case effect.sets:
				if c.winner == nil || cmp.Or(cmp.Compare(write.stamp, c.winner.write.stamp), cmp.Compare(write.origin, c.winner.write.origin)) > 0 {
					c.winner, c.retracted = effect, gone[effect]
				}
			}
		}
	}
	return state
}

func (s modelState) names(prefix string) (names []string) {
	for _, name := range slices.Sorted(maps.Keys(s)) {
		if name != "" && name[:1] == prefix && s[name].live() {
			names = append(names, name)
		}
	}
	return names
}

func (s modelState) kind() string {
	switch {
	case len(s.names("e")) > 0:
		return "stream"
	case len(s.names("f")) > 0:
		return "hash"
	case s[""].live():
		return "string"
	}
	return "none"
}

func respBulk(text string) string       { return fmt.Sprintf("$%d\r\n%s\r\n", len(text), text) }
func respInt[N int | int64](n N) string { return fmt.Sprintf(":%d\r\n", n) }
func respArray(items []string) string {
	return fmt.Sprintf("*%d\r\n%s", len(items), strings.Join(items, ""))
}

func (c *modelCell) reply() string {
	if !c.live() {
		return "$-1\r\n"
	}
	return respBulk(c.text())
}

func modelEntryName(ms, seq uint64) string { return fmt.Sprintf("e%020d-%020d", ms, seq) }

func modelEntryID(name string) string {
	ms, _ := strconv.ParseUint(name[1:21], 10, 64)
	seq, _ := strconv.ParseUint(name[22:], 10, 64)
	return fmt.Sprint(ms, "-", seq)
}

// run returns a command's reply, or the class of its error, and gives its effects to write.
func (s modelState) run(c *command.Command, write *modelWrite) string {
	const nothing, ok = "$-1\r\n", "+OK\r\n"
	kind, argument := s.kind(), func(index int) string { return string(c.Arguments[index]) }
	add := func(effect modelEffect) {
		effect.write = write
		if old := s[effect.name]; old != nil && !effect.adds {
			effect.resets = old.increments
		}
		write.effects = append(write.effects, &effect)
	}
	retract := func(name string) {
		if s[name].live() {
			add(modelEffect{name: name, retracts: s[name].winner})
		}
	}
	del := func() {
		for name := range s {
			retract(name)
		}
	}
	set := func(condition bool) string {
		if !condition {
			return nothing
		}
		del()
		add(modelEffect{sets: true, value: argument(0)})
		return ok
	}
	truth := func(b bool) string { return respInt(map[bool]int{true: 1}[b]) }
	sumOf := func(name string) (count int64, sum *big.Int, isInteger bool) {
		count, isInteger = s[name].integer()
		return count, new(big.Int).Add(big.NewInt(count), big.NewInt(c.Number)), isInteger
	}
	wanted := ""
	switch c.Operation {
	case command.Get, command.Increment, command.IncrementBounded, command.SetIfEqual, command.DeleteIfEqual:
		wanted = "string"
	case command.HashGet, command.HashGetMany, command.HashGetAll, command.HashLength, command.HashSet, command.HashDelete, command.HashIncrement:
		wanted = "hash"
	case command.RedisStreamRange, command.RedisStreamRevRange, command.RedisStreamLength, command.RedisStreamAdd:
		wanted = "stream"
	}
	if wanted != "" && kind != "none" && kind != wanted {
		return "WRONGTYPE"
	}
	var items []string
	switch c.Operation {
	case command.Get:
		return s[""].reply()
	case command.Exists:
		return truth(kind != "none")
	case command.Type:
		return "+" + kind + "\r\n"
	case command.HashGet:
		return s["f"+argument(0)].reply()
	case command.HashGetMany:
		for _, field := range c.Arguments {
			items = append(items, s["f"+string(field)].reply())
		}
		return respArray(items)
	case command.HashGetAll:
		for _, name := range s.names("f") {
			items = append(items, respBulk(name[1:]), s[name].reply())
		}
		return respArray(items)
	case command.HashLength:
		return respInt(len(s.names("f")))
	case command.RedisStreamLength:
		return respInt(len(s.names("e")))
	case command.RedisStreamRange, command.RedisStreamRevRange:
		names := s.names("e")
		if c.Operation == command.RedisStreamRevRange {
			slices.Reverse(names)
		}
		first, last := modelEntryName(c.First.Milliseconds, c.First.Sequence), modelEntryName(c.Last.Milliseconds, c.Last.Sequence)
		for _, name := range names {
			if first <= name && name <= last && int64(len(items)) != c.Number {
				items = append(items, respArray([]string{respBulk(modelEntryID(name)), s[name].winner.value}))
			}
		}
		return respArray(items)
	case command.Set:
		return set(true)
	case command.SetIfAbsent:
		return set(kind == "none")
	case command.SetIfPresent:
		return set(kind != "none")
	case command.SetIfEqual:
		return set(s[""].live() && s[""].text() == argument(1))
	case command.Delete:
		del()
		return truth(kind != "none")
	case command.DeleteIfEqual:
		matches := s[""].live() && s[""].text() == argument(0)
		if matches {
			del()
		}
		return truth(matches)
	case command.Increment, command.HashIncrement:
		name := ""
		if c.Operation == command.HashIncrement {
			name = "f" + argument(0)
		}
		_, sum, isInteger := sumOf(name)
		if !isInteger || !sum.IsInt64() {
			return "ERR"
		}
		add(modelEffect{name: name, adds: true, amount: c.Number})
		return respInt(sum.Int64())
	case command.IncrementBounded:
		count, sum, isInteger := sumOf("")
		switch {
		case !isInteger || !sum.IsInt64() && !c.Bounded():
			return "ERR"
		case !sum.IsInt64() || sum.Int64() < c.Lower || sum.Int64() > c.Upper:
			return respArray([]string{respInt(count), respInt(0)})
		}
		add(modelEffect{adds: true, amount: c.Number})
		return respArray([]string{respInt(sum.Int64()), respInt(c.Number)})
	case command.HashSet:
		values, added := map[string]string{}, 0
		for index := 0; index < len(c.Arguments); index += 2 {
			values["f"+argument(index)] = argument(index + 1)
		}
		for name, value := range values {
			if !s[name].live() {
				added++
			}
			add(modelEffect{name: name, sets: true, value: value})
		}
		return respInt(added)
	case command.HashDelete:
		named, removed := map[string]bool{}, 0
		for _, field := range c.Arguments {
			if name := "f" + string(field); !named[name] {
				if named[name] = true; s[name].live() {
					removed++
				}
				retract(name)
			}
		}
		return respInt(removed)
	case command.RedisStreamAdd:
		name := modelEntryName(uint64(write.stamp)/1000, uint64(write.stamp)%1000*4+uint64(write.origin))
		for other := range s {
			if other >= name && other[0] == 'e' {
				return "an id later than " + modelEntryID(other)
			}
		}
		for _, word := range c.Arguments {
			items = append(items, respBulk(string(word)))
		}
		add(modelEffect{name: name, sets: true, value: respArray(items)})
		return respBulk(modelEntryID(name))
	}
	panic("the model lacks an operation")
}

// drawCommand mostly suits the key's present type, and sometimes changes it.
func (s scene) drawCommand(key string, state modelState, mayBeStrong bool) (words []string) {
	number := func() string {
		if s.Chance(0.05) {
			return pick(s.Random, "9223372036854775807", "-9223372036854775808", "5000000000000000000", "-5000000000000000000", "0")
		}
		return fmt.Sprint(s.Random.IntN(40) - 10)
	}
	value := func() string {
		switch {
		case s.Chance(0.7):
			return number()
		case s.Chance(0.7):
			return pick(s.Random, "", "x", "007", "+1", fmt.Sprint("v", s.Random.IntN(1000)))
		}
		return strings.Repeat(fmt.Sprint(s.Random.IntN(1000), "_"), spread(s.Random, 10, 4000))
	}
	field := func() string {
		if s.Chance(0.1) {
			return fmt.Sprint("w", s.Random.IntN(1300))
		}
		return pick(s.Random, "a", "b", "", "\xfe")
	}
	bound := func(open string) string {
		names := state.names("e")
		if len(names) == 0 || s.Chance(0.4) {
			return open
		}
		id := modelEntryID(pick(s.Random, names...))
		ms, _, _ := strings.Cut(id, "-")
		return pick(s.Random, "", "", "(") + pick(s.Random, id, id, ms)
	}
	// COUNTS=1 aims every request at these races; how much sooner it finds them was not measured. It is off because it
	// leaves out the other commands. Turn it on after a change to deletion. See journal/tombstones.md.
	if os.Getenv("COUNTS") != "" { // races with the collection of tombstones
		if len(key) > 0 && key[len(key)-1]%2 == 0 {
			return pick(s.Random, []string{"DEL", key}, []string{"HDEL", key, "a"}, []string{"HDEL", key, "a"}, []string{"HINCRBY", key, "a", number()},
				[]string{"HINCRBY", key, "a", number()}, []string{"HSET", key, pick(s.Random, "a", "b"), number()}, []string{"HGETALL", key})
		}
		return pick(s.Random, []string{"DEL", key}, []string{"DEL", key}, []string{"DEL", key}, []string{"INCRBY", key, number()},
			[]string{"INCRBY", key, number()}, []string{"INCRBY", key, number()}, []string{"SET", key, number()}, []string{"GET", key})
	}
	kind := state.kind()
	if kind == "none" || s.Chance(0.1) {
		kind = pick(s.Random, "string", "string", "hash", "hash", "stream")
	}
	choice := s.Random.IntN(20)
	switch {
	case choice < 2 && (kind != "stream" || s.Chance(0.3)):
		return []string{"DEL", key}
	case choice == 2:
		return []string{pick(s.Random, "TYPE", "EXISTS"), key}
	case kind == "string" && choice < 7:
		return []string{"GET", key}
	case kind == "string" && choice < 10:
		return []string{"SET", key, value()}
	case kind == "string" && (choice < 16 || !mayBeStrong):
		return []string{"INCRBY", key, number()}
	case kind == "string":
		old := value()
		if state[""].live() && s.Chance(0.7) {
			old = state[""].text()
		}
		return pick(s.Random, []string{"SET", key, value(), "NX"}, []string{"SET", key, value(), "XX"}, []string{"SET", key, value(), "IFEQ", old},
			[]string{"DELIFEQ", key, old}, []string{"INCREX", key, "BYINT", number(), "LBOUND", "0"}, []string{"INCREX", key, "BYINT", number(), "UBOUND", "30"})
	case kind == "hash" && choice < 8:
		return pick(s.Random, []string{"HGETALL", key}, []string{"HGETALL", key}, []string{"HLEN", key}, []string{"HGET", key, field()}, []string{"HMGET", key, field(), field(), field()})
	case kind == "hash" && choice < 11:
		words = []string{"HSET", key, field(), value(), field(), value()}
		if s.Chance(0.03) {
			for index := range spread(s.Random, 100, 1300) {
				words = append(words, fmt.Sprint("w", index), number())
			}
		}
		return words
	case kind == "hash" && choice < 14:
		words = []string{"HDEL", key, field(), field()}
		if s.Chance(0.02) {
			for index := range spread(s.Random, 100, 1300) {
				words = append(words, fmt.Sprint("w", index))
			}
		}
		return words
	case kind == "hash":
		return []string{"HINCRBY", key, field(), number()}
	case choice < 5:
		return []string{"XLEN", key}
	case choice < 8:
		return []string{"XRANGE", key, bound("-"), bound("+"), "COUNT", pick(s.Random, "1", "3", "1000")}
	case choice < 10:
		return []string{"XREVRANGE", key, bound("+"), bound("-"), "COUNT", pick(s.Random, "1", "3", "1000")}
	}
	return []string{"XADD", key, "*", field(), value()}
}
