// Package importer copies keys into a cluster that serves, from lines of JSON or from a live Redis or Valkey.
//
// It sends ordinary commands, so rights, limits and strong-only prefixes hold for it as for any client. A source gives
// batches of keys (lines.go, redis.go). Each batch is looked up in the cluster (fetch.go), and each key that is missing
// is then written by a goroutine of its own (job.go). What makes a kill safe is in state.go.
package importer

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/ops/record"
)

const (
	// A source ends a batch at about batchKeys or batchBytes.
	batchKeys  = 1000
	batchBytes = 4 << 20
	// openKeys and openBytes bound the keys that have been read and are not yet written. A larger key goes alone.
	openKeys  = 8192
	openBytes = 64 << 20
)

// Source is where keys come from.
type Source interface {
	// Name tells the source from others. It holds no password.
	Name() string
	// prepare comes before read. It reports false if what an earlier run read, up to a position, may have changed since.
	prepare(ctx context.Context, target *Target, position string) (goesOn bool, _ error)
	// read gives every selected key after a position, which is empty at first. It may give a key twice.
	read(ctx context.Context, position string, selection record.Selection, take func(batch) error) error
}

// errSourceChanged means that a position no longer stands for keys that are in the cluster as the source has them.
var errSourceChanged = errors.New("so the next run will look at every key again")

// batch is what a source has found since its last one.
type batch struct {
	records  []record.Record
	failures []record.Failure
	// position is where to go on once this batch and all before it are done. It is empty if there is no such place.
	position string
}

// Import says what to copy, and where to.
type Import struct {
	Source    Source
	Target    *Target
	Selection record.Selection
	// Replace overwrites a key that the cluster has with other content. Otherwise that is left alone, and named.
	Replace bool
	// StatePath is the folder that lets an interrupted import go on. It is removed at the end.
	StatePath string
	Report    *record.Report
}

type run struct {
	Import
	state *state
	room  *semaphore.Weighted // of openBytes
	jobs  chan *job
	// open has the keys that are being written, each with its *job. A repeat of one waits for that to end.
	open sync.Map
}

// group is the keys of a batch that are looked up together. None is in it twice.
type group struct {
	jobs     []*job
	number   uint64 // in this run
	position string
	writing  sync.WaitGroup
	named    atomic.Int64
	done     bool // under the state's mutex
}

// Run copies the keys. Those that it cannot carry are named in the report, and are no error.
func (i Import) Run(ctx context.Context) error {
	saved, err := openState(ctx, i)
	if err != nil {
		return err
	}
	defer saved.close()
	r := &run{Import: i, state: saved, room: semaphore.NewWeighted(openBytes), jobs: make(chan *job, openKeys)}
	err = r.copyAll(ctx)
	leftoversRemain := false
	if err == nil {
		leftoversRemain, err = r.nameLeftovers(ctx)
	}
	if err == nil && leftoversRemain { // or a mere repeat would succeed
		return saved.saveAtExit(true)
	}
	if err == nil {
		return saved.remove()
	}
	err = errors.Join(err, saved.saveAtExit(errors.Is(err, errSourceChanged)))
	return fmt.Errorf("%w\nThe import is incomplete; run it again to go on from %s", err, i.StatePath)
}

func (r *run) copyAll(ctx context.Context) error {
	ctx, fail := context.WithCancelCause(ctx)
	var saver, writers, groups sync.WaitGroup
	defer saver.Wait()
	defer fail(nil)
	saver.Go(func() { fail(r.state.keepSaving(ctx)) })
	for range openKeys {
		writers.Go(func() { r.writeJobs(ctx, fail) })
	}
	start := func(g *group) {
		r.state.enqueue(g)
		groups.Go(func() {
			err := r.copyGroup(ctx, g)
			if err != nil {
				fail(err)
			}
		})
	}
	err := r.Source.read(ctx, r.state.saved.Position, r.Selection, func(b batch) error { return r.admit(ctx, b, start) })
	if err != nil {
		fail(err)
	}
	groups.Wait()
	close(r.jobs)
	writers.Wait()
	return context.Cause(ctx)
}

// admit starts a batch's keys as there is room for them. Before it waits, it starts those that it holds.
func (r *run) admit(ctx context.Context, b batch, start func(*group)) error {
	g := new(group)
	for _, failure := range b.failures {
		r.name(g, failure)
	}
	for _, wanted := range b.records {
		j := &job{Record: wanted, weight: min(max(wanted.Size(), openBytes/openKeys), openBytes)}
		earlier, repeated := r.open.Load(j.Key)
		if repeated || !r.room.TryAcquire(j.weight) {
			start(g)
			g = new(group)
			err := r.awaitRoom(ctx, j, earlier)
			if err != nil {
				return err
			}
		}
		j.group = g
		j.ended = make(chan struct{})
		r.open.Store(j.Key, j)
		g.jobs = append(g.jobs, j)
	}
	g.position = b.position
	start(g)
	return ctx.Err()
}

// awaitRoom waits until a quarter of all room is free, or each key that ends would let in a group of one.
func (r *run) awaitRoom(ctx context.Context, j *job, earlier any) error {
	if earlier != nil {
		select {
		case <-earlier.(*job).ended:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	wanted := max(j.weight, openBytes/4)
	err := r.room.Acquire(ctx, wanted)
	if err == nil {
		r.room.Release(wanted - j.weight)
	}
	return err
}

func (r *run) name(g *group, failure record.Failure) {
	g.named.Add(1)
	r.Report.Name(failure)
}

func (r *run) copyGroup(ctx context.Context, g *group) error {
	hasDeadlines := slices.ContainsFunc(g.jobs, func(j *job) bool { return j.Deadline != 0 })
	needed, err := r.judgeAll(ctx, g)
	if err != nil {
		return err
	}
	intentFile, err := r.state.begin(needed)
	if err != nil {
		return err
	}
	g.writing.Add(len(needed))
	for _, j := range needed {
		r.jobs <- j
	}
	g.writing.Wait()
	if ctx.Err() != nil { // some job may have stopped half way
		return ctx.Err()
	}
	if hasDeadlines {
		if err := r.Target.confirmClock(ctx); err != nil {
			return err
		}
	}
	return r.state.end(g, intentFile)
}

// judgeAll ends the jobs that need no write, and returns the rest.
func (r *run) judgeAll(ctx context.Context, g *group) (needed []*job, _ error) {
	var asked []*job
	var given, keys []string
	for _, j := range g.jobs {
		if len(j.Key) <= command.MaxKeyBytes { // no other can be in the cluster
			given = append(given, j.Key)
		}
		j.nonce, j.resumed = r.state.inheritedNonce(j.Key)
		refusal := checkLimits(&j.Record)
		if refusal != nil {
			r.end(j, refusal)
			continue
		}
		asked = append(asked, j)
		keys = append(keys, j.Key)
	}
	g.jobs = nil // so that one slow key does not keep the others in memory
	err := r.state.sightings.note(given, sighting{r.state.run, g.number})
	if err != nil {
		return nil, err
	}
	err = r.Target.lookUp(ctx, keys, func(index int, present *fetched) {
		j := asked[index]
		outcome := j.judge(present, r.Replace)
		if outcome == nil && !present.exists() && r.Target.knowsPassed(j.Deadline) {
			outcome = errExpired
		}
		if outcome == nil {
			needed = append(needed, j)
		} else {
			r.end(j, outcome)
		}
	})
	if err != nil {
		return nil, err
	}
	refusals, err := r.Target.refuseReserved(ctx, needed)
	for j, refusal := range refusals {
		r.end(j, refusal)
	}
	return slices.DeleteFunc(needed, func(j *job) bool { return refusals[j] != nil }), err
}

func (r *run) writeJobs(ctx context.Context, fail func(error)) {
	for j := range r.jobs {
		outcome, err := j.run(ctx, r.Target, r.Replace)
		if err == nil {
			r.end(j, outcome)
		} else {
			fail(fmt.Errorf("writing the key %q: %w", j.Key, err))
		}
		j.group.writing.Done()
	}
}

// end counts a job's outcome: nil if its key was written, errSame, errExpired, or why it was not carried.
func (r *run) end(j *job, outcome error) {
	switch outcome {
	case nil:
		r.Report.Carried.Add(1)
	case errSame:
		r.Report.Same.Add(1)
	case errExpired:
		r.Report.Expired.Add(1)
	default:
		if j.resumed {
			outcome = fmt.Errorf("%w; an interrupted run may have written part of it", outcome)
		}
		r.name(j.group, record.KeyFailure(j.Key, outcome))
	}
	if j.resumed {
		r.state.disinherit(j.Key)
	}
	r.open.Delete(j.Key)
	close(j.ended)
	r.room.Release(j.weight)
}

const (
	// patience is how long one request is repeated. It is far less than the 15 minutes for which a ONCE id lasts.
	patience = time.Minute
	// mostPause bounds the wait before a repeat.
	mostPause = time.Second
)

// persist repeats an attempt for as long as that asks for it, and patience lasts.
func persist(ctx context.Context, attempt func() (again bool, err error)) error {
	began := time.Now().Round(0) // by the wall clock, which goes on while the machine sleeps
	for pause := 20 * time.Millisecond; ; pause = min(2*pause, mostPause) {
		again, err := attempt()
		if !again {
			return err
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(pause):
		}
		if time.Since(began) > patience {
			return err
		}
	}
}
