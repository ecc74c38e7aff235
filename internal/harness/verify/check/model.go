package check

import (
	"math"
	"math/bits"
	"slices"
	"strconv"

	"github.com/quayside/tidemark/internal/harness/verify/history"
)

const (
	maxFields  = 4
	maxMembers = 64
)

// state is a key as strong operations see it.
type state struct {
	holders [maxFields]*write // of a value or hash: the write that each field owes its value, or its absence, to
	members uint64            // of a Redis stream or tally: the numbers of the writes that it is made of
	total   int64             // of a count
	arrived uint64            // which of the model's arrivals have happened

	reservations [maxReservationIDs]reservation // by the place of their ids among the fields
}

// step returns the states that may follow an event, and none if it cannot happen now.
type step func(state) []state

// arrival is a weaker write reaching the agreed state. One that spans fields has an arrival for each.
type arrival struct {
	write *write
	step  step
}

// model is the sequential specification of one key.
type model struct {
	key      *key
	record   *history.History
	fields   []string
	arrivals []arrival
}

func newModel(key *key, record *history.History) (m *model, fits bool) {
	m = &model{key: key, record: record}
	for _, w := range key.writes {
		if w.effect != sweep && !slices.Contains(m.fields, w.field) {
			m.fields = append(m.fields, w.field)
		}
	}
	for _, w := range key.writes {
		if !w.strong() && w.possible {
			m.addArrivals(w)
		}
	}
	switch key.kind {
	case count:
		return m, len(m.arrivals) == 0
	case reservable:
		return m, len(m.arrivals) == 0 && len(m.fields) <= maxReservationIDs
	case redisStream, tally:
		return m, len(key.writes) <= maxMembers
	}
	return m, len(m.fields) <= maxFields && len(m.arrivals) <= maxMembers
}

func only(s state, allowed bool) []state {
	if !allowed {
		return nil
	}
	return []state{s}
}

// live returns the holder of a field if it has a value, and otherwise nil.
func live(holder *write) *write {
	if holder == nil || holder.effect != assign {
		return nil
	}
	return holder
}

func (s state) liveFields() (count int64) {
	for _, holder := range s.holders {
		if live(holder) != nil {
			count++
		}
	}
	return count
}

// read returns the step of a strong operation's view.
func (m *model) read(read *attempt) step {
	view := read.view
	switch {
	case m.key.kind >= count:
		return func(s state) []state { return only(s, s.total == view.total) }
	case view.totalOnly && m.key.kind == hash:
		return func(s state) []state { return only(s, s.liveFields() == view.total) }
	case view.totalOnly:
		return func(s state) []state { return only(s, int64(bits.OnesCount64(s.members)) == view.total) }
	case m.key.kind == redisStream, m.key.kind == tally:
		return m.readMembers(read)
	}
	return func(s state) []state {
		for index, field := range m.fields {
			if (!view.oneField || field == view.field) && live(s.holders[index]) != view.holder(field) {
				return nil
			}
		}
		return []state{s}
	}
}

func (m *model) readMembers(read *attempt) step {
	var shown, spanned uint64
	reset := false // a weaker reset may have taken any of the members
	for _, w := range m.key.writes {
		if read.view.shows(w) {
			shown |= 1 << w.number
		}
		if read.view.spans(w) {
			spanned |= 1 << w.number
		}
		reset = reset || w.effect == sweep && !w.strong() && w.possibleFor(read)
	}
	return func(s state) []state {
		if reset {
			s.members &= shown
		}
		return only(s, s.members&spanned == shown)
	}
}

// addArrivals adds the steps by which a weaker write reaches the agreed state.
func (m *model) addArrivals(w *write) {
	arrive := func(effect step) {
		bit := uint64(1) << len(m.arrivals)
		m.arrivals = append(m.arrivals, arrival{w, func(s state) []state {
			s.arrived |= bit
			return effect(s)
		}})
	}
	if w.effect == add {
		arrive(func(s state) []state {
			s.members |= 1 << w.number
			return []state{s}
		})
	}
	for index, field := range m.fields {
		if m.key.kind > hash || !w.touches(field) {
			continue
		}
		arrive(func(s state) []state {
			won := s
			won.holders[index] = w
			if rival := s.holders[index]; w.stamped && (rival == nil || w.after.holds(rival)) {
				return []state{won}
			}
			return []state{won, s} // it may lose to a write that it did not know of
		})
	}
}

// covering lets an operation's step happen only once the weaker writes in its token have arrived.
func (m *model) covering(a *attempt, then step) step {
	var needed uint64
	token := a.actsOn()
	for index, arrival := range m.arrivals {
		if token.holds(arrival.write) && arrival.write.outlasts(a) {
			needed |= 1 << index
		}
	}
	return func(s state) []state {
		if s.arrived&needed != needed {
			return nil
		}
		return then(s)
	}
}

// strongWrite returns the step of a strong write, whose reply may be known, or only that it took effect.
func (m *model) strongWrite(w *write, answered, witnessed bool) step {
	var thenRead step
	if answered && w.effect == add && w.answer.view != nil {
		thenRead = m.read(w.answer)
	}
	return func(s state) []state {
		after, reply, applied := m.apply(w, s)
		switch {
		case witnessed && !applied, answered && reply != "" && reply != w.answer.reply.String():
			return nil
		case thenRead != nil:
			return thenRead(after)
		}
		return []state{after}
	}
}

// apply runs a strong write. The reply is empty where something else checks it.
func (m *model) apply(w *write, s state) (after state, reply string, applied bool) {
	switch m.key.kind {
	case count:
		return applyToCount(w, s)
	case reservable:
		return m.applyToStock(w, s)
	case redisStream, tally:
		if s.members |= 1 << w.number; w.effect == sweep {
			s.members = 0
		}
		return s, "", true
	}
	var found *write
	after = s
	for index, field := range m.fields {
		if w.touches(field) {
			if live(s.holders[index]) != nil {
				found = s.holders[index]
			}
			after.holders[index] = w
		}
	}
	if applied = w.conditionHolds(found); !applied {
		after = s
	}
	switch {
	case w.Words[0] == "SET" && applied:
		return after, "OK", true
	case w.Words[0] == "SET":
		return after, "nil", false
	case applied && (found == nil) == (w.effect == assign): // a field was added, or something was removed
		return after, "1", true
	}
	return after, "0", applied
}

func (w *write) conditionHolds(found *write) bool {
	if expected, compares := w.expected(); compares {
		return found != nil && found.value == expected
	}
	if w.Words[0] == "SET" && len(w.Words) == 4 {
		return (w.Words[3] == "NX") == (found == nil)
	}
	return true
}

func applyToCount(w *write, s state) (after state, reply string, applied bool) {
	bound := func(name string, otherwise int64) int64 {
		if text, given := w.option(name); given {
			otherwise, _ = strconv.ParseInt(text, 10, 64)
		}
		return otherwise
	}
	change := w.amount
	if next := s.total + change; next < bound("LBOUND", math.MinInt64) || next > bound("UBOUND", math.MaxInt64) {
		change = 0
	}
	s.total += change
	if w.Words[0] == "INCREX" {
		reply = "[" + strconv.FormatInt(s.total, 10) + " " + strconv.FormatInt(change, 10) + "]"
	}
	return s, reply, change == w.amount
}
