package server

import (
	"time"

	"github.com/quayside/tidemark/internal/model/sampler"
	"github.com/quayside/tidemark/internal/model/timeline"
	"github.com/quayside/tidemark/internal/model/topology"
)

// account notes where the time went of a call whose reply is being sent.
func (o *output) account(c *call, now time.Duration) {
	var inBackend *timeline.Timeline
	if !c.abandoned { // or the backend may yet write to it
		inBackend = c.request.Timeline
	}
	if took := now - c.readAt; took >= sampler.SlowAfter && o.sampler.MayKeep(&c.request, topology.Nobody, took, now) {
		o.noteSlow(c, inBackend, now)
	}
	if inBackend != nil {
		o.clearAt = max(o.clearAt, inBackend.Last)
		o.meter.CountWaits(&c.request, inBackend)
	}
}

func (o *output) noteSlow(c *call, inBackend *timeline.Timeline, now time.Duration) {
	config := &c.pipeline.server.config
	request := &c.request
	finished := sampler.Finished{
		Level: request.Level, Operation: request.Operation, Name: c.syntax.Name, User: request.User,
		Error: c.response.Error, From: topology.Nobody, Timeline: inBackend,
		Took: now - c.readAt, Pipeline: inBackend.Outside(c.readAt+config.Slept(), o.clearAt),
	}
	if inBackend != nil {
		finished.Took -= inBackend.Spent[timeline.Blocked]
	}
	switch {
	case c.abandoned:
		finished.Took -= request.Block
	case c.borrowed:
	case request.Several:
		finished.Key = request.Arguments[0]
		finished.Keys = len(request.Arguments)
	default:
		finished.Key = request.Key
		finished.Keys = 1 + len(request.OtherKeys())
	}
	o.sampler.NoteSlow(&finished, now)
}

// noteDrained keeps a client that was slow to read from making the node look slow. Only the writer calls it.
func (p *pipeline) noteDrained() {
	p.output.clearAt = time.Since(p.server.started) + p.server.config.Slept()
}
