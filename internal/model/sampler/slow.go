package sampler

import (
	"bytes"
	"cmp"
	"slices"
	"strings"
	"time"

	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/timeline"
	"github.com/quayside/tidemark/internal/model/topology"
)

// SlowAfter is the least time for which a request is worth listing.
const SlowAfter = 5 * time.Millisecond

// Each second keeps its slowest request of every class: by level, read or write, and whether a client or another node
// sent it. In one list, ordinary strong requests would hide a causal read that takes a hundred times too long.
const classes = (int(command.Strong) + 1) * 2 * 2

// Finished is a request that has been answered.
type Finished struct {
	Level     command.Level
	Operation command.Operation
	Name      string // of the command
	Key       []byte // the first of Keys
	Keys      int    // zero if the key is not known
	User      string
	Error     *command.Error
	// From is the node that forwarded it, or Nobody.
	From topology.NodeID
	// Took leaves out any wait in BLOCK. Pipeline is the part of it spent behind the connection's earlier requests.
	Took, Pipeline time.Duration
	// Timeline is nil if the request never reached the core.
	Timeline *timeline.Timeline
}

func classOf(level command.Level, operation command.Operation, from topology.NodeID) int {
	class := 4 * int(level)
	if operation.Writes() {
		class += 2
	}
	if from != topology.Nobody {
		class++
	}
	return class
}

type slowEntry struct {
	Finished
	at time.Duration
}

// MayKeep is a quick test of whether NoteSlow is worth calling. On a node that is overloaded, all requests are slow.
func (s *Sampler) MayKeep(request *command.Request, from topology.NodeID, took, now time.Duration) bool {
	class := classOf(request.Level, request.Operation, from)
	return int64(took) > s.slowest[class].Load() || int64(now) >= s.endsAt.Load()
}

// NoteSlow keeps a copy of a request if it is the slowest of its class in this second. Time in the pipeline does not
// count for that, or one slow request would be hidden by those that waited for it.
func (s *Sampler) NoteSlow(f *Finished, now time.Duration) {
	own := f.Took - f.Pipeline
	if own < SlowAfter {
		return
	}
	s.keepUp(now)
	class := classOf(f.Level, f.Operation, f.From)
	if int64(own) <= s.slowest[class].Load() {
		return
	}
	entry := slowEntry{*f, now}
	entry.Key = bytes.Clone(f.Key)
	if f.Error != nil {
		entry.Error = &command.Error{Class: f.Error.Class.Public()}
	}
	entry.Timeline = new(timeline.Timeline)
	if f.Timeline != nil {
		*entry.Timeline = *f.Timeline
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if int64(own) > s.slowest[class].Load() {
		s.slowest[class].Store(int64(own))
		s.second(s.present).slow[class] = entry
	}
}

func (e *slowEntry) describe(now time.Duration, layout *topology.Map) Slow {
	slow := Slow{
		Level: strings.ToLower(e.Level.String()), Command: e.Name, User: e.User, ForwardedBy: layout.Name(e.From),
		Milliseconds: milliseconds(e.Took), SecondsAgo: max(now-e.at, 0).Seconds(),
	}
	if e.Keys > 0 {
		slow.Shard = new(int(layout.ShardOf(e.Key)))
	}
	if e.Keys > 0 && !e.Operation.SpansShard() {
		slow.Key = new(Key(e.Key))
		slow.OtherKeys = e.Keys - 1
	}
	if e.Error != nil {
		slow.Error = string(e.Error.Class)
	}
	spent := e.Timeline.Spent
	if spent[timeline.Forwarded] > 0 {
		slow.ForwardedTo = layout.Name(topology.NodeID(e.Timeline.ForwardedTo))
	}
	inCore := e.Timeline.Last - e.Timeline.First - spent[timeline.Blocked]
	spent[timeline.Queue] += e.Took - e.Pipeline - inCore
	spent[timeline.Pipeline] = e.Pipeline
	spent[timeline.Blocked] = 0
	for stage, took := range spent {
		if took >= time.Microsecond {
			slow.Stages = append(slow.Stages, StageTime{timeline.Stage(stage).String(), milliseconds(took)})
		}
	}
	slices.SortStableFunc(slow.Stages, func(a, b StageTime) int { return cmp.Compare(b.Milliseconds, a.Milliseconds) })
	return slow
}

func milliseconds(duration time.Duration) float64 { return float64(duration.Microseconds()) / 1e3 }
