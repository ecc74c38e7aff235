package runs

import (
	"bytes"
	"errors"
	"slices"
)

// step is the next piece of a merge. The catalog records each step, so a merge of any size needs little spare
// room, survives a restart, and lets more urgent ones go between its steps.
type step struct {
	table *table // held
	// output is the run that is being made, and position its place among the table's runs. Its inputs are right above it.
	output   run
	position int
	// first means that the table does not have output yet.
	first bool
	// bottom means that nothing lies below output, so that deletions have nothing left to hide.
	bottom     bool
	pieceBytes int64
	// suspects, unless nil, makes this a step of weeding, which has no output or inputs.
	suspects [][]byte
}

// A step that finds mostly garbage ends all the same, and frees it.
const mostPassedPerPiece = 4

func (p *step) inputs() []run {
	start := p.position + 1
	if p.first {
		start = p.position
	}
	return p.table.runs[start : start+p.output.inputs]
}

// progress is what a step of a merge or of the conversion has done: it has passed the rows before cut.
type progress struct {
	made *file // nil if none of them was kept
	cut  []byte
}

// commitProgress hands a step's file over to the table that the change gives it to, if any.
func (s *Store) commitProgress(done progress, change func(*edit)) {
	s.commit(change)
	if done.made != nil {
		s.rewrittenBytes.Add(done.made.size)
		done.made.release()
	}
}

// writePiece does the work of a step, and returns what commits it.
func (s *Store) writePiece(next step) (commit func(), err error) {
	if next.suspects != nil {
		return s.weed(next)
	}
	var rows merged
	rows.start(next.inputs(), query{access: sweeping})
	defer rows.close()
	var out *writer
	var paid int64
	done := progress{cut: endOf(next.inputs())}
	for err == nil && rows.next() {
		if out != nil && (out.size >= next.pieceBytes || rows.passedBytes >= mostPassedPerPiece*next.pieceBytes) {
			done.cut = bytes.Clone(rows.name)
			break
		}
		if !rows.deleted || !next.bottom {
			if out == nil {
				out = s.newWriter(forMerge)
			}
			out.add(*rows.row)
			err = out.err
		}
		if err == nil {
			err = s.keepPace(&rows, &paid)
		}
	}
	if rows.err != nil {
		err = TableError{next.table.Start, rows.err}
	}
	done.made, err = finishUnless(err, out)
	return func() { s.commitProgress(done, func(e *edit) { e.applyStep(next, done) }) }, err
}

// keepPace rests for the bytes that a walk has passed beyond those that it has paid for, once they make a slice.
func (s *Store) keepPace(rows *merged, paid *int64) error {
	owed := rows.passedBytes - *paid
	if owed < sliceBytes {
		return nil
	}
	*paid += owed
	return s.pace.spend(s.stopping, owed)
}

// finishUnless abandons a writer after an error. The writer may be nil.
func finishUnless(err error, out *writer) (*file, error) {
	switch {
	case out == nil:
		return nil, err
	case err != nil:
		return nil, errors.Join(err, out.abandon())
	}
	return out.finish()
}

// applyStep moves the names before cut from a merge's inputs to its output, unless the table has changed under it.
func (e *edit) applyStep(taken step, done progress) {
	t := e.table(taken.table.Start)
	if t.lineage != taken.table.lineage {
		return
	}
	runs := slices.Clone(t.runs)
	if taken.first {
		runs = slices.Insert(runs, taken.position, taken.output)
	}
	output := &runs[taken.position]
	if done.made != nil {
		*output = output.followedBy(wholePiece(done.made))
	}
	start, end := taken.position+1, taken.position+1+output.inputs
	for position := start; position < end && done.cut != nil; position++ {
		runs[position] = runs[position].without(names{to: done.cut})
	}
	if endOf(runs[start:end]) == nil {
		output.inputs = 0
		runs = slices.Delete(runs, start, end)
	}
	e.replace(t, runs, t.lineage)
}
