package importer

import (
	"context"
	"errors"
	"time"

	"github.com/quayside/tidemark/internal/ops/record"
)

var (
	errLeftOver  = errors.New("the cluster has it, but the source has stopped giving it since an interrupted run")
	errAbandoned = errors.New("an interrupted run may have written only part of it, and the source no longer has it")
)

// nameLeftovers names the keys that only an earlier run found in the source, if the cluster has them. It deletes none,
// since the source may have lost or evicted them. It reports whether a later run will have any to look at.
func (r *run) nameLeftovers(ctx context.Context) (remain bool, _ error) {
	named := false
	isLeftOver := func(key string, at sighting) bool {
		if _, begun := r.state.inheritedNonce(key); !begun && r.state.isCurrent(at) {
			return false
		}
		remain = remain || !r.Selection.Includes(key)
		return r.Selection.Includes(key)
	}
	for keys, err := range r.state.sightings.chosen(isLeftOver) {
		if err == nil {
			err = r.Target.lookUp(ctx, keys, func(index int, present *fetched) {
				if why := r.faultOf(present); why != nil {
					r.Report.Name(record.KeyFailure(keys[index], why))
					named = true
				}
			})
		}
		if err != nil {
			return true, err
		}
	}
	if named {
		r.Report.Log("delete the keys that have left the source from the cluster too, or remove %s to keep them", r.StatePath)
	} else if remain {
		r.Report.Log("%s stays, since the interrupted run had keys under other prefixes", r.StatePath)
	}
	return named || remain, nil
}

// faultOf returns why the cluster should not have what it has of a key that has left the source.
func (r *run) faultOf(present *fetched) error {
	if !present.exists() {
		return present.refusal
	}
	_, begun := r.state.inheritedNonce(present.Key)
	now := time.Now().Add(r.Target.reads.clock.lead).UnixMilli()
	switch {
	case begun && present.Deadline == 0: // a deadline is written last
		return errAbandoned
	case sameDeadline(present.Deadline, now): // it has expired at the source, and is about to here
		return nil
	}
	return errLeftOver
}
