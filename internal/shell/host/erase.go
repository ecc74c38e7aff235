package host

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"maps"
	"math/rand/v2"
	"os"
	"sync"
	"time"

	"github.com/quayside/tidemark/internal/core/node"
	"github.com/quayside/tidemark/internal/core/replica"
	"github.com/quayside/tidemark/internal/model/status"
	"github.com/quayside/tidemark/internal/ops/admin"
	"github.com/quayside/tidemark/internal/storage/disk/runs"
	"github.com/quayside/tidemark/internal/sys/durable"
)

const (
	defaultEraseWithin = 24 * time.Hour
	// erasedFile is in the stores' folder, so that it goes back with them.
	erasedFile        = "erased.json"
	eraseStepInterval = 100 * time.Millisecond
	eraseRetry        = 10 * time.Second
)

var errDisturbed = errors.New("a replica was refilled or moved here meanwhile")

// erasureRecord is what a node remembers of its rounds.
type erasureRecord struct {
	// Since is when the last round that ended had begun, or else when the node first ran with rounds.
	// It goes back to another node's, if files have come from there since.
	Since time.Time
	// Took is zero if none has ended.
	Took time.Duration
	// Round is the one that is under way, with which a restarted node goes on.
	Round erasureRound `json:",omitzero"`
}

// erasureRound has the progress of a round's two long waits. The others take seconds, and are simply made again.
type erasureRound struct {
	// Reach is what Since will be if the round ends. It is zero between rounds.
	Reach   time.Time
	Ordered bool
	Replies replica.ReplyMarks `json:",omitempty"`
	Purged  runs.Purged        `json:",omitempty"`
}

// nextRound leaves a round a third of the bound, or more if the last one needed it. Chance, from 0 to 1, spreads the nodes' rounds.
func (r erasureRecord) nextRound(bound time.Duration, chance float64) time.Time {
	lead := max(bound/3, r.Took*5/4) + time.Duration(chance*float64(bound/12))
	return r.Since.Add(bound - lead)
}

// eraser runs a node's rounds, one at a time. Each waits until the core has let go of what was deleted before
// it began, and then has the stores purge their files.
type eraser struct {
	host  *host
	bound time.Duration

	// saving keeps the file in step with the record.
	saving sync.Mutex

	mutex  sync.Mutex
	record erasureRecord
	report admin.Erasure
	// ordered means that an operator waits for a round that has yet to begin.
	ordered bool
	// stopPaced ends the present round, unless that is one which an operator has ordered.
	stopPaced context.CancelFunc
}

func (h *host) newEraser() *eraser {
	e := &eraser{host: h, bound: cmp.Or(h.Config.EraseWithin, defaultEraseWithin), stopPaced: func() {}}
	text, err := os.ReadFile(h.inStores(erasedFile))
	if err != nil || json.Unmarshal(text, &e.record) != nil {
		e.record = erasureRecord{Since: time.Now()}
	}
	h.removeStruckDrafts()
	return e
}

// GarbageAge implements runs.GarbageKeeper.
func (e *eraser) GarbageAge() time.Duration {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return time.Since(e.record.Since)
}

// InheritGarbage implements runs.GarbageKeeper.
func (e *eraser) InheritGarbage(age time.Duration) {
	since := time.Now().Add(-age)
	e.mutex.Lock()
	older := false
	for _, own := range []*time.Time{&e.record.Since, &e.record.Round.Reach} {
		if since.Before(*own) {
			*own, older = since, true
		}
	}
	e.mutex.Unlock()
	if older {
		e.save()
	}
}

// save may fail, and a restart then goes by the record before.
func (e *eraser) save() {
	e.saving.Lock()
	defer e.saving.Unlock()
	e.mutex.Lock()
	text, _ := json.Marshal(e.record)
	e.mutex.Unlock()
	if err := durable.WriteFile(e.host.inStores(erasedFile), text); err != nil {
		e.host.Logger.Warn("cannot note when deleted data was last erased", "error", err)
	}
}

func (e *eraser) describe() (report admin.Erasure) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	report = e.report
	report.Reach = e.record.Round.Reach
	report.Deadline = e.record.Since.Add(e.bound)
	report.Overdue = time.Now().After(report.Deadline)
	if e.record.Took > 0 {
		report.Through = e.record.Since
	}
	return report
}

// order answers TIDEMARK ERASE.
func (e *eraser) order() (string, error) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.ordered = true
	e.stopPaced()
	return encode(admin.ErasureOrder{StartedAt: e.host.loop.origin, Round: e.report.Begun + 1, At: time.Now()})
}

func (e *eraser) run(ctx context.Context) {
	if e.describe().Through.IsZero() {
		e.save()
	}
	chance := rand.Float64()
	for ; ctx.Err() == nil; time.Sleep(eraseStepInterval) {
		round, stop := context.WithCancel(ctx)
		began := time.Now()
		if begun, due := e.begin(began, chance, stop); due {
			e.save()
			err := e.erase(round, begun)
			if err != nil && round.Err() == nil {
				e.host.Logger.Warn("a round of erasure must begin again", "reason", err)
				time.Sleep(eraseRetry)
			}
			e.end(began, err)
		}
		stop()
	}
}

func (e *eraser) begin(now time.Time, chance float64, stop context.CancelFunc) (round erasureRound, due bool) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	round = e.record.Round
	clockWentBack := now.Before(e.record.Since) || now.Before(round.Reach)
	switch {
	case e.ordered || clockWentBack:
		round = erasureRound{Reach: now, Ordered: e.ordered || round.Ordered}
	case !round.Reach.IsZero(): // the last process left it
	case now.Before(e.record.nextRound(e.bound, chance)):
		return round, false
	default:
		round = erasureRound{Reach: now}
	}
	if !round.Ordered {
		e.stopPaced = stop
	}
	e.report.Begun++
	e.record.Round, e.ordered = round, false
	return round, true
}

func (e *eraser) end(began time.Time, failure error) {
	e.mutex.Lock()
	round := e.record.Round
	record := erasureRecord{Since: round.Reach, Took: time.Since(began)}
	e.report.WaitsFor = ""
	if failure == nil {
		e.record, e.report.Ended = record, e.report.Begun
	} else {
		e.record.Round, e.ordered = erasureRound{}, e.ordered || round.Ordered
	}
	e.mutex.Unlock()
	if failure == nil {
		e.save()
		e.host.Logger.Info("erased what was deleted, replaced or expired", "before", record.Since, "took", record.Took.Round(time.Millisecond))
	}
}

func (e *eraser) noteObstacle(obstacle status.Obstacle) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.report.WaitsFor = obstacle
}

// noteProgress changes the present round. It must not change a map or slice that the round has.
func (e *eraser) noteProgress(change func(*erasureRound)) {
	e.mutex.Lock()
	change(&e.record.Round)
	e.mutex.Unlock()
	e.save()
}

func (e *eraser) erase(ctx context.Context, round erasureRound) error {
	h := e.host
	var parts []*node.Erasure
	for _, l := range h.lanes {
		parts = append(parts, node.NewErasure(l.core, round.Replies))
	}
	obstacle, begun := e.step(parts)
	for ; obstacle != "" && ctx.Err() == nil; obstacle, begun = e.step(parts) {
		e.noteObstacle(obstacle)
		time.Sleep(eraseStepInterval)
	}
	within := max(0, min(e.bound/4, (e.bound-e.GarbageAge())*3/4))
	if round.Ordered {
		within = 0
	}
	e.noteObstacle(status.Files)
	if obstacle != "" {
		return ctx.Err()
	}
	if err := h.log.Purge(ctx, within); err != nil {
		return err
	}
	disturbed := func() bool {
		_, begunNow := e.step(parts)
		return begunNow != begun
	}
	err := h.state.PurgeRest(ctx, within, round.Purged, func(done runs.Purged) {
		if !disturbed() {
			e.noteProgress(func(round *erasureRound) { round.Purged = done })
		}
	})
	if err == nil && disturbed() {
		return errDisturbed
	}
	return err
}

// step returns the first lane's obstacle that has one, and how many erasers all have begun. It saves any change in their marks.
func (e *eraser) step(parts []*node.Erasure) (obstacle status.Obstacle, begun int) {
	marks := replica.ReplyMarks{}
	for index, part := range parts {
		own := status.Checkpoint // of a lane that has halted
		e.host.lanes[index].loop.run(func() { own = part.Step() })
		obstacle, begun = cmp.Or(obstacle, own), begun+part.Begun
		maps.Copy(marks, part.Marks)
	}
	e.mutex.Lock()
	changed := !maps.Equal(marks, e.record.Round.Replies)
	e.mutex.Unlock()
	if changed {
		e.noteProgress(func(round *erasureRound) { round.Replies = marks })
	}
	return obstacle, begun
}
