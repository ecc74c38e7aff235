package server

import (
	"slices"
	"sync"
	"time"

	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/slot"
	"github.com/quayside/tidemark/internal/model/topology"
)

// A survey asks every shard what it has shown in this region. A node makes one at a time, for all the calls that wait.

const (
	// The time between the starts of two surveys grows with the shards, so that they are at most 5,000 reads a second.
	surveyGapPerShard = 200 * time.Microsecond
	failedSurveyGap   = 50 * time.Millisecond
	// A survey's time is kept within these, so that one call's timeout neither fails it for the others nor holds them up.
	shortestSurvey, longestSurvey = time.Second, 5 * time.Second
)

var errUnsurveyed = command.Errorf(command.NoQuorum,
	"PARTIAL must know all that this region has shown, and some shard has not said; retry, or use another node")

type surveyor struct {
	mutex  sync.Mutex
	latest *survey
}

// survey may be read once it has ended.
type survey struct {
	ended   chan struct{}
	beganAt time.Duration // on the server's clock
	shown   hlc.Vector
	// stopped lists the shards that it did without.
	stopped []topology.ShardID
	failed  bool
}

func (v *survey) hasEnded() bool {
	select {
	case <-v.ended:
		return true
	default:
		return false
	}
}

func (v *survey) serves(since time.Duration) bool { return !v.failed && v.beganAt > since }

// surveySince returns a survey whose past includes all that the region had shown by a time on the server's clock.
// A caller who has hung up keeps only the usual timeout, as in the backend.
func (s *Server) surveySince(since, deadline time.Duration, hungUp <-chan struct{}) (*survey, *command.Error) {
	timer := time.NewTimer(deadline - time.Since(s.started))
	defer timer.Stop()
	for {
		// Half of the time is left for a second survey, since it takes one to find that a shard has stopped.
		next := s.surveyFor(since, min(max((deadline-since)/2, shortestSurvey), longestSurvey))
		select {
		case <-next.ended:
			if next.serves(since) {
				return next, nil
			}
		case <-hungUp:
			hungUp = nil
			timer.Reset(min(deadline, since+defaultTimeout) - time.Since(s.started))
		case <-timer.C:
			return nil, errUnsurveyed
		case <-s.ctx.Done():
			return nil, errUnsurveyed
		}
	}
}

// surveyFor returns the survey that is under way, or one that began after a time.
func (s *Server) surveyFor(since, timeout time.Duration) *survey {
	s.surveyor.mutex.Lock()
	defer s.surveyor.mutex.Unlock()
	last := s.surveyor.latest
	if last != nil && (!last.hasEnded() || last.serves(since)) {
		return last
	}
	var startAt time.Duration
	if last != nil && last.failed {
		startAt = last.beganAt + failedSurveyGap
	} else if last != nil {
		startAt = last.beganAt + surveyGapPerShard*time.Duration(len(s.config.Map().Shards))
	}
	next := &survey{ended: make(chan struct{})}
	s.surveyor.latest = next
	s.running.Go(func() {
		defer close(next.ended)
		time.Sleep(startAt - time.Since(s.started))
		next.beganAt = time.Since(s.started)
		next.failed = s.askShards(next, timeout)
	})
	return next
}

// askShards does without a shard that has stopped. That has shown nothing for longer than it takes news to spread,
// and the answers of the others show that this node hears its region.
func (s *Server) askShards(into *survey, timeout time.Duration) (failed bool) {
	layout, ticket := s.config.Map(), s.config.Backend.Ticket()
	type answer struct {
		command.Response
		shard topology.ShardID
	}
	responses := make(chan answer, len(layout.Shards))
	calls := make([]Call, len(layout.Shards))
	for shard := range calls {
		first, _ := layout.Slots(topology.ShardID(shard))
		request := command.Survey(slot.Key(first))
		request.Ticket = ticket
		request.Timeout = timeout
		calls[shard] = Call{Request: &request, owner: ownCall{}, Done: func(response command.Response) {
			responses <- answer{response, topology.ShardID(shard)}
		}}
	}
	s.config.Backend.Serve(calls)

	var answered, refused bool
	for range calls {
		select {
		case response := <-responses:
			into.shown = into.shown.Join(response.Past.Vector)
			switch {
			case response.HasPast():
				answered = true
			case response.Error == command.ErrShardStopped:
				into.stopped = append(into.stopped, response.shard)
			default:
				refused = true
			}
		case <-s.ctx.Done():
			return true
		}
	}
	return refused || !answered
}

// speaksFor reports whether the shards of all of a request's keys have answered. The last replica of one that seems
// to have stopped may still serve a token that has been cut down, though the others have shown the key's later value.
func (v *survey) speaksFor(request *command.Request, layout *topology.Map) bool {
	keys := [][]byte{request.Key}
	if request.Several {
		keys = request.Arguments
	}
	return !slices.ContainsFunc(keys, func(key []byte) bool { return slices.Contains(v.stopped, layout.ShardOf(key)) })
}
