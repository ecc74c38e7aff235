package check

import (
	"fmt"
	"slices"
	"strconv"
	"time"
)

// A reservation is brief or lasting. A brief one may lapse as early as the clocks' errors allow, and must have
// done so, once, by the final reads. A lasting one is for longer than any clock is wrong, and never lapses.
const (
	BriefReservation   = 500 * time.Millisecond
	LastingReservation = 90 * 365 * 24 * time.Hour
	// LapseLimit is how long strong requests must have worked, once all is quiet, for brief ones to have lapsed.
	LapseLimit = BriefReservation + 2*time.Second

	maxReservationIDs = 8
)

// reservation is the state of one id. The zero reservation is none.
type reservation struct {
	amount           int8
	brief, confirmed bool
	deadline         time.Duration // of a brief one, from when it was first sent
}

// describeReservation gives a RESERVE, CONFIRM or RELEASE its id as its field.
func (w *write) describeReservation() {
	w.effect = add
	w.field = w.Words[2]
	if w.Words[0] == "RESERVE" {
		taken, _ := strconv.ParseInt(w.Words[3], 10, 8)
		w.amount = -taken
	}
}

// applyToStock runs a strong write on a count that has reservations.
func (m *model) applyToStock(w *write, s state) (after state, reply string, applied bool) {
	if w.field == "" {
		return applyToCount(w, s)
	}
	own := &s.reservations[slices.Index(m.fields, w.field)]
	switch w.Words[0] {
	case "RESERVE":
		if own.amount == 0 && s.total+w.amount >= 0 {
			milliseconds, _ := strconv.ParseInt(w.Words[5], 10, 64)
			*own = reservation{amount: int8(-w.amount), brief: milliseconds <= BriefReservation.Milliseconds()}
			if own.brief {
				own.deadline = w.earliest + time.Duration(milliseconds)*time.Millisecond
			}
			s.total += w.amount
		}
		return s, fmt.Sprintf("[%d %d]", s.total, own.amount), true
	case "CONFIRM":
		if own.amount > 0 {
			*own = reservation{amount: own.amount, confirmed: true}
			return s, "1", true
		}
	case "RELEASE":
		if own.amount > 0 && !own.confirmed {
			s.total += int64(own.amount)
			*own = reservation{}
			return s, "1", true
		}
	}
	return s, "0", true
}

// afterLapses lets any of the brief reservations lapse before an operation's step. Before some reads, all must.
func (m *model) afterLapses(a *attempt, then step) step {
	if m.key.kind != reservable {
		return then
	}
	mustLapse := a.Final && a.Call >= m.key.lapsedBy
	return func(s state) (after []state) {
		states := []state{s}
		for index, own := range s.reservations {
			if !own.brief || a.Answered() && !m.record.MayHaveCome(own.deadline, a.Return) {
				continue
			}
			lapsed := slices.Clone(states)
			for each := range lapsed {
				lapsed[each].total += int64(own.amount)
				lapsed[each].reservations[index] = reservation{}
			}
			if mustLapse {
				states = nil
			}
			states = append(states, lapsed...)
		}
		for _, next := range states {
			after = append(after, then(next)...)
		}
		return after
	}
}

// lapsedBy returns when all of a key's brief reservations must have lapsed.
func (c *checker) lapsedBy(key *key) time.Duration {
	limit := forever
	for _, a := range key.attempts {
		if a.strong() && a.Answered() && a.Call >= c.record.Quiet {
			limit = min(limit, a.Return+LapseLimit)
		}
	}
	return limit
}

// checkStock holds a read at any level to what was put on sale.
func (j *judgement) checkStock() {
	var supplied int64
	for _, w := range j.read.key.writes {
		if w.possibleFor(j.read) {
			supplied += max(w.amount, 0)
		}
	}
	if total := j.read.view.total; total < 0 || total > supplied {
		j.violate(Written, just(j.read), "#%d shows a stock of %d, and %d were supplied", j.read.ID, total, supplied)
	}
}
