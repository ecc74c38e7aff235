package server

import (
	"time"

	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/version"
)

// This file runs a connection's bare strong writes as a series (command/series.go). The first call stands for it, and the
// others are its links, as in a chain.

// apartTime is how long a connection makes no series, after one that may have been refused for what it was.
const apartTime = time.Second

// gatherSeries is gatherLinks for a strong call. The mutex is held.
func (p *pipeline) gatherSeries(first *call, now time.Duration) {
	s := &p.session
	if len(s.held) == 0 || !s.held[0].request.MayJoinSeries() || now < s.apartUntil || p.server.config.Map().Gate.Active < version.Sixth {
		return
	}
	var series command.Series
	if !series.Add(&first.request) {
		return
	}
	policy, count := p.server.config.Guard.Policy(), 0
	for count < len(s.held) && count+1 != s.seriesLength && s.held[count].user == first.user && s.held[count].policy == policy && series.Add(&s.held[count].request) {
		count++
	}
	if count == 0 {
		return
	}
	whole := first.request
	var err *command.Error
	if whole.Command, err = series.Command(); err != nil {
		return
	}
	first.series = &whole
	for range count {
		s.links = append(s.links, s.takeHeld())
	}
}

// repeatsAlone takes the response to a series. A transaction has limits on its keys together, which no single write would meet.
// So if it is refused for its size or its cost, the first call runs by itself, in what is left of its time. The mutex is held.
func (p *pipeline) repeatsAlone(first *call, response *command.Response) bool {
	if response.Error == nil || (response.Error.Class != command.Invalid && response.Error.Class != command.Overloaded) {
		return false
	}
	s, now := &p.session, time.Since(p.server.started)
	first.series, s.apartUntil = nil, now+apartTime
	s.held, s.links = append(s.links, s.held...), nil
	first.request.Timeout = max(first.request.Timeout-(now-s.turns.startedAt), 2*shortGrace)
	batch := first.appendTo(nil)
	p.reactor.Post(func() { p.server.config.Backend.Serve(batch) }) // a call's Done must not call the backend
	return true
}

// asChain turns the response to a series into that of its first call, with its links' in Chain.
func (s *session) asChain(first *call, response command.Response) command.Response {
	if response.Error != nil {
		return response
	}
	requests := []*command.Request{&first.request}
	for _, link := range s.links {
		requests = append(requests, &link.request)
	}
	responses := response.SplitSeries(requests)
	s.noteSeries(len(requests), len(responses))
	for index, link := range s.links[:len(responses)-1] {
		if link.request.Sole {
			responses[1+index] = responses[1+index].OfSoleStep()
		}
	}
	responses[0].Chain = responses[1:]
	return responses[0]
}

// noteSeries keeps the next series near the length that the log will run. Each is carried and priced whole, so to
// send all that waits every time would cost the square of its length.
func (s *session) noteSeries(sent, run int) {
	if run < sent {
		s.seriesLength = run + 1
	} else if sent == s.seriesLength {
		s.seriesLength *= 2
	}
}
