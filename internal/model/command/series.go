package command

import (
	"bytes"

	"github.com/quayside/tidemark/internal/model/resp"
	"github.com/quayside/tidemark/internal/model/slot"
	"github.com/quayside/tidemark/internal/model/version"
)

// A series is bare strong writes that follow one another on a connection and belong to one slot. They share a round trip
// between regions, as the steps of one transaction. That keeps their order for every reader, and through any crash.
//
// Unlike the steps of any other transaction, each has all the limits to itself. So the log begins no further step once the
// series has done a fair amount of work, and a last step, of the shape EndOfSeries, answers how many it has run. The others
// have done nothing, and the connection sends them again.
//
// A series ends where the slot changes. journal/bare-strong-commands.md says what it would take to go further.

// Series gathers one. The zero Series is empty.
type Series struct {
	transaction Transaction
	keys        [][]byte
}

// MayJoinSeries reports whether a request is of a kind that can be in a series.
func (q *Request) MayJoinSeries() bool {
	isStep := q.Sole || q.Operation.mayBeStep()
	return q.Bare && q.Level == Strong && q.Operation.Writes() && isStep && !q.Several && len(q.Once) == 0
}

// Add appends a request, unless that cannot join those before it.
func (s *Series) Add(q *Request) (added bool) {
	if !q.MayJoinSeries() || len(s.transaction.steps) > MaxLinks || s.transaction.Bytes()+q.Size() > MaxLinkBytes {
		return false
	}
	step := Step{Commands: []Command{q.Command}}
	if q.Sole {
		step = q.Steps()[0]
	}
	if len(step.Commands) == 0 || len(s.keys) > 0 && slot.Of(q.Key) != slot.Of(s.keys[0]) {
		return false
	}
	keys := s.keys
	for _, c := range step.Commands {
		keys = including(keys, c.Key)
	}
	if len(keys) > MaxKeys || s.transaction.Add(step) != nil {
		return false
	}
	s.keys = keys
	return true
}

// Command returns the series as it is sent to the core, which must have version.Sixth. It fails if there is no room for the last step.
func (s *Series) Command() (Command, *Error) {
	if err := s.transaction.Add(Step{Shape: EndOfSeries, Reply: resp.AppendInteger(nil, 0)}); err != nil {
		return Command{}, err
	}
	s.transaction.least = max(s.transaction.least, version.Sixth)
	return s.transaction.Command()
}

// IsSeries reports whether a transaction's steps are those of a series.
func IsSeries(steps []Step) bool { return len(steps) > 0 && steps[len(steps)-1].Shape == EndOfSeries }

// SplitSeries takes the response to a series, and returns the one that each request would have got from the core by itself.
// It leaves out those that were not run.
func (p Response) SplitSeries(requests []*Request) []Response {
	_, rest := resp.CutHeader(p.Reply)
	responses := make([]Response, len(requests))
	for index, q := range requests {
		own := &responses[index]
		own.Past = p.Past
		switch own.Reply, rest = resp.CutValue(rest); {
		case q.Sole:
			own.Reply = append(resp.AppendArray(nil, 1), own.Reply...)
		case own.Reply[0] == '-':
			own.Reply, own.Error = nil, ErrorIn(own.Reply)
		default:
			own.Reply = bytes.Clone(own.Reply) // so that none keeps the others alive
		}
	}
	run, _ := resp.CutHeader(rest)
	return responses[:run]
}
