package importer

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"time"

	"github.com/quayside/tidemark/client"
	"github.com/quayside/tidemark/internal/ops/record"
)

// The outcomes of a key that is not written, or not as the source has it.
var (
	errSame     = errors.New("the cluster has it already")
	errExpired  = errors.New("its deadline has passed")
	errConflict = errors.New("the cluster has it with other content or another deadline, and --replace was not given")
	errMeddled  = errors.New("it changed while it was being imported; import it again with --replace")
)

// deadlineSlack is how far two deadlines may be apart and count as the same. A node tells only how long a key has left.
const deadlineSlack = 5 * time.Second

// job writes one key.
type job struct {
	record.Record
	group  *group
	weight int64 // in run.room
	ended  chan struct{}

	// nonce is that of the key's intent, which is an earlier run's if the job is resumed. freshNonce is this run's.
	nonce, freshNonce string
	resumed           bool

	// overwrite means that the key has other content, which must go.
	overwrite bool
	// overwritesCount means that this content is a count.
	overwritesCount bool
	// completes means that it has a part of this content, which stays.
	completes bool
	// present is how many of the elements, from the first, need no write.
	present int
}

// judge compares the key with what the cluster has. It returns nil if writes are needed, and otherwise the outcome.
func (j *job) judge(theirs *fetched, replace bool) error {
	j.overwrite, j.overwritesCount, j.completes = false, false, false
	j.present = 0
	if !theirs.exists() {
		return theirs.refusal
	}
	isPart := theirs.refusal == nil && isPartOf(&theirs.Record, &j.Record)
	isWhole := isPart && len(theirs.Elements) == len(j.Elements)
	switch {
	case isWhole && sameDeadline(theirs.Deadline, j.Deadline):
		return errSame
	case isPart && theirs.Deadline == 0 && j.Type != record.String && (j.resumed || replace):
		// Such a key is never deleted, so a DEL that an interrupted run has sent cannot undo this run's writes.
		j.completes = true
		if isWhole || j.Type == record.Stream {
			j.present = len(theirs.Elements)
		}
		return nil
	case replace || (j.resumed && j.isProbe(theirs)):
		j.overwrite, j.overwritesCount = true, theirs.readable() && isCount(&theirs.Record)
		return nil
	}
	return errConflict
}

func sameDeadline(a, b int64) bool {
	return (a == 0) == (b == 0) && max(a, b)-min(a, b) <= deadlineSlack.Milliseconds()
}

// isPartOf reports whether adding elements could turn one record into another. A stream grows only at its end.
func isPartOf(part, whole *record.Record) bool {
	if part.Type != whole.Type || len(part.Elements) > len(whole.Elements) {
		return false
	}
	if part.Type == record.Stream || part.Type == record.String {
		return slices.EqualFunc(part.Elements, whole.Elements[:len(part.Elements)], slices.Equal)
	}
	byName := make(map[string]record.Element, len(whole.Elements))
	for _, element := range whole.Elements {
		byName[element[0]] = element
	}
	for _, element := range part.Elements {
		other := byName[element[0]]
		if other == nil || !sameElement(part.Type, element, other) {
			return false
		}
	}
	return true
}

// sameElement allows for the several ways to write one score.
func sameElement(of record.Type, a, b record.Element) bool {
	if of != record.SortedSet {
		return slices.Equal(a, b)
	}
	first, firstErr := strconv.ParseFloat(a[1], 64)
	second, secondErr := strconv.ParseFloat(b[1], 64)
	return firstErr == nil && secondErr == nil && first == second
}

// run makes the writes that judge has found to be needed. After an error the outcome is open, and the import must stop.
func (j *job) run(ctx context.Context, target *Target, replace bool) (outcome, err error) {
	w := target.newWriter()
	outcome, err = j.write(ctx, w)
	if errors.Is(err, client.ErrLevel) {
		outcome, err = j.writeStrongly(ctx, w, replace)
	}
	refusal, isRefusal := errors.AsType[*client.Error](err)
	if isRefusal && faultsKey(refusal.Class) {
		return fmt.Errorf("the cluster refused a write: %s %s", refusal.Class, refusal.Message), nil
	}
	if outcome != nil || err != nil {
		return outcome, err
	}
	return j.verify(ctx, w)
}

// writeStrongly is for a key under a strong-only prefix. Its latest writes may not have reached this region,
// so it is judged again after a strong read has brought them.
func (j *job) writeStrongly(ctx context.Context, w *writer, replace bool) (outcome, err error) {
	w.level = client.Strong
	count, err := w.send(ctx, "", []string{"EXISTS", j.Key})
	if err != nil {
		return nil, err
	}
	if count == int64(0) {
		outcome = j.judge(&fetched{}, replace)
	} else {
		err = w.target.lookUp(ctx, []string{j.Key}, func(_ int, theirs *fetched) { outcome = j.judge(theirs, replace) })
	}
	if outcome != nil || err != nil {
		return outcome, err
	}
	return j.write(ctx, w)
}

// write sends each command only once the last has been answered, which is what keeps a stream's order.
func (j *job) write(ctx context.Context, w *writer) (outcome, err error) {
	// A key that is only to be completed must not be replaced, but its deadline will end it just as well.
	if !j.completes && w.target.mayHavePassed(j.Deadline) {
		expired, err := j.hasExpired(ctx, w, "before")
		if expired || err != nil {
			return errExpired, err
		}
	}
	if j.overwrite && j.Type != record.String {
		_, err = w.send(ctx, j.nonce+"d", []string{"DEL", j.Key})
		if err != nil {
			return nil, err
		}
	}
	for index, words := range commands(&j.Record, j.present) {
		// An entry that a killed run has sent may still arrive, so it has the same id in every run.
		// Other writes can be repeated.
		once := j.freshNonce + strconv.Itoa(index)
		if words[0] == "XADD" {
			once = j.nonce + strconv.Itoa(index)
		}
		if j.Type == record.String && w.level == client.Strong && !j.overwrite {
			words = append(words, "NX")
		}
		reply, err := w.send(ctx, once, words)
		if err != nil {
			return nil, err
		}
		if reply == nil {
			return errMeddled, nil
		}
	}
	return nil, nil
}

// verify finds a stream to which another client has added meanwhile. It also finds a resumed key that changed between
// the runs, at either end, so that an old id stood for another write.
func (j *job) verify(ctx context.Context, w *writer) (outcome, err error) {
	whole, gone := true, false
	if j.resumed {
		err = w.target.lookUp(ctx, []string{j.Key}, func(_ int, theirs *fetched) {
			whole, gone = j.judge(theirs, false) == errSame, !theirs.exists()
		})
	} else if j.Type == record.Stream {
		var length any
		length, err = w.send(ctx, "", []string{"XLEN", j.Key})
		whole, gone = length == int64(len(j.Elements)), length == int64(0)
	}
	if whole || err != nil {
		return nil, err
	}
	if gone && j.Deadline != 0 {
		if expired, err := j.hasExpired(ctx, w, "after"); expired || err != nil {
			return errExpired, err
		}
	}
	return errMeddled, nil
}
