package check

import (
	"cmp"
	"math"
	"slices"
	"sort"
	"time"

	"github.com/anishathalye/porcupine"
)

const (
	// searchLimit bounds the steps that Porcupine may try on one key. Counting
	// steps rather than seconds keeps the verdict the same on every machine.
	searchLimit = 3_000_000
	// maxEvidence bounds a counterexample; the latest operations are kept.
	maxEvidence = 16
	forever     = time.Duration(math.MaxInt64)
)

// event is something that happens to a key's agreed state at one instant between from and until.
type event struct {
	attempts    []*attempt
	from, until time.Duration
	step        step
	readOnly    bool
}

// checkLinearizable checks a key's strong operations. A weaker write joins
// them as an event of its own, which happens no later than the first strong
// operation that has it in its token or shows it.
func (c *checker) checkLinearizable(key *key) {
	if !slices.ContainsFunc(key.attempts, func(a *attempt) bool { return a.strong() && a.Answered() && !a.Final }) {
		return
	}
	if key.expires {
		if key.kind == value {
			c.checkLock(key)
		}
		return
	}
	model, fits := newModel(key, c.record)
	if !fits {
		c.undecided("%s has too many fields or writes, or weaker increments that cannot be told apart, to be linearized", key.name)
		return
	}
	switch search(model.events(forever)) {
	case porcupine.Ok:
		c.report.Coverage.LinearizedKeys++
	case porcupine.Unknown:
		c.undecided("the search for a linearization of %s gave up after %d steps", key.name, searchLimit)
	case porcupine.Illegal:
		c.violate(Linearizable, model.counterexample, "the strong operations on %s fit no single order; these lead up to the first that does not", key.name)
	}
}

func search(events []event) porcupine.CheckResult {
	steps := 0
	model := porcupine.NondeterministicModel{
		Init:  func() []any { return []any{state{}} },
		Equal: func(a, b any) bool { return a.(state) == b.(state) },
		Step: func(before, input, _ any) (after []any) {
			if steps++; steps > searchLimit {
				return nil
			}
			for _, next := range input.(*event).step(before.(state)) {
				after = append(after, next)
			}
			return after
		},
	}
	operations := make([]porcupine.Operation, len(events))
	for index, next := range events {
		operations[index] = porcupine.Operation{Input: &events[index], Call: int64(next.from), Return: int64(next.until)}
	}
	switch {
	case porcupine.CheckOperations(model.ToModel(), operations):
		return porcupine.Ok
	case steps > searchLimit:
		return porcupine.Unknown
	}
	return porcupine.Illegal
}

// events returns what was known of the key at the horizon.
func (m *model) events(horizon time.Duration) (events []event) {
	for _, arrival := range m.arrivals {
		w := arrival.write
		deadline := m.deadline(w, horizon)
		// A write that was destroyed had not arrived, or the agreed state would have been a copy of it.
		// If a strong operation says otherwise, the later ones are held to that.
		if w.earliest <= horizon && (w.destroyedAt == forever || deadline < forever) {
			events = append(events, event{w.attempts, w.earliest, deadline, arrival.step, false})
		}
	}
	for _, read := range m.key.attempts {
		if read.write == nil && read.strong() && read.view != nil && read.Return <= horizon {
			step := m.covering(read, m.read(read))
			events = append(events, event{[]*attempt{read}, read.Call, read.Return, step, true})
		}
	}
	for _, w := range m.key.writes {
		answered := w.answer != nil && w.answer.Return <= horizon
		if !w.strong() || !w.possible && !answered || w.earliest > horizon {
			continue
		}
		witnessed := w.witness != nil && w.witness.Return <= horizon
		next := event{w.attempts, w.earliest, forever, m.strongWrite(w, answered, witnessed), !w.possible}
		if answered {
			next.until, next.step = w.answer.Return, m.covering(w.answer, next.step)
		}
		if witnessed {
			next.until = min(next.until, w.witness.Return)
		}
		events = append(events, next)
	}
	for index, next := range events {
		events[index].step = m.afterLapses(next.attempts[0], next.step)
	}
	return events
}

// deadline returns the time by which a weaker write has taken effect for strong operations.
func (m *model) deadline(w *write, horizon time.Duration) time.Duration {
	deadline := forever
	for _, a := range m.key.attempts {
		counts := a.strong() && a.Answered() && (a.write == nil || a.write.answer == a) && a.Return <= min(horizon, deadline)
		if counts && (a.actsOn().holds(w) && w.outlasts(a) || a.view != nil && a.view.shows(w)) {
			deadline = a.Return
		}
	}
	return deadline
}

// counterexample cuts the history at the first answer that breaks it, and
// drops every read that it stays broken without.
func (m *model) counterexample() (evidence []*attempt) {
	var horizons []time.Duration
	for _, a := range m.key.attempts {
		horizons = append(horizons, a.Return)
	}
	slices.Sort(horizons)
	horizons = append(horizons, forever)
	first := sort.Search(len(horizons)-1, func(index int) bool { return search(m.events(horizons[index])) == porcupine.Illegal })
	events := m.events(horizons[first])
	for index := len(events) - 1; index >= 0; index-- {
		if without := slices.Delete(slices.Clone(events), index, index+1); events[index].readOnly && search(without) == porcupine.Illegal {
			events = without
		}
	}
	for _, event := range events {
		evidence = append(evidence, event.attempts...)
	}
	slices.SortStableFunc(evidence, func(a, b *attempt) int { return cmp.Compare(b.Return, a.Return) })
	return evidence[:min(len(evidence), maxEvidence)]
}
