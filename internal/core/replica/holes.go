package replica

import (
	"slices"
	"time"

	"github.com/quayside/tidemark/internal/core/peers"
	"github.com/quayside/tidemark/internal/core/regional"
	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/timeline"
	"github.com/quayside/tidemark/internal/model/topology"
	"github.com/quayside/tidemark/internal/model/wire"
)

// A token with a time in one of this shard's holes names a write that the region lacks, unless some other shard is not
// silent then (see regional/holes.go). So the replica asks the region's other shards, and refuses the token if all are.
//
// A shard that has stopped may have the write, and must cost the others no token. So it is waited for only briefly.
// One that is reconciling has applied all of its log, and is waited for until it resumes.
//
// An eventual read is served all the same. But its token keeps that time, since a later one would hide the hole.

var (
	// It is not BEHIND, which would send the client to a region that lacks the write too.
	errMissingWrite = command.Errorf(command.NoQuorum,
		"the token names a write that this region lacks, because some machines are not on their latest disks; run tidemark status")
	errUncheckedToken = command.Errorf(command.NoQuorum,
		"the token is from the time of an outage, and is still being checked against the other shards; retry, or run tidemark status")
)

const (
	askForSilencesEvery = 50 * time.Millisecond
	// silencesPatience is how long a shard that has stopped holds up a token.
	silencesPatience = 500 * time.Millisecond
	// pursueFor is how long a question is repeated after the last request that needed it, so that the next need not wait again.
	pursueFor = 10 * time.Second
)

// pursuit asks another shard about a time in an origin's stream, until it has been heard as far as that.
type pursuit struct {
	shard  topology.ShardID
	origin hlc.Region
	at     hlc.Timestamp
	// It has been asked without a break from since to askedAt.
	since, askedAt, neededAt time.Duration
}

// holeWatch looks into the tokens that fall in a replica's holes.
type holeWatch struct {
	*shardLogs
	server
	// cover gets an entry into the regional log, and onNews has the calls that wait looked at again.
	cover, onNews func()

	posted hlc.Vector
	// pursuits has at most one for each shard and origin.
	pursuits []pursuit
	// missing has, for each origin, the time of the last write that a token has shown to be missing.
	missing  hlc.Vector
	settling task
}

func (w *holeWatch) reconciles() bool { return w.regional.Reconciling() && w.inTouch() }

func (w *holeWatch) note(shard topology.ShardID, report silenceReport, reconciles bool) {
	if reconciles {
		report.reconcilingUntil = w.Clock.Elapsed() + silencesPatience
	}
	w.silences.note(shard, len(w.Cluster.Shards), report)
}

func (w *holeWatch) post() {
	w.posted = w.regional.Closed()
	w.note(w.shard, silenceReport{closed: w.posted, silences: w.regional.Silences(), holes: w.regional.Holes()}, w.reconciles())
}

func (w *holeWatch) lookUp(origin hlc.Region, at hlc.Timestamp) (vouched bool, unheard []topology.ShardID) {
	if w.posted == (hlc.Vector{}) {
		w.post()
	}
	return w.silences.lookUp(origin, at, w.shard)
}

func (w *holeWatch) tick() {
	if w.regional.Closed() != w.posted || w.reconciles() {
		w.post()
	}
	w.pursuits = slices.DeleteFunc(w.pursuits, w.ended)
	for index := range w.pursuits {
		w.ask(&w.pursuits[index])
	}
	// In a cut, this copy may be the one that was left behind.
	if len(w.DiskOrders) == 0 || w.settling.running || !w.regionalLog.Leads() || !w.Serving() || !w.Peers.HearsEveryRegion() {
		return
	}
	if len(w.regional.Holes()[w.region]) > 0 && !w.regional.Redoing() && w.regionalLog.EarlierDisksGivenUp() {
		w.start(&w.settling, recoveryWork, w.regionalLog, regional.SettleHoles(w.regional.Position(w.region).Epoch), nil)
	}
}

// obstacle says why a request's token cannot be served on account of a hole or a redo, if so, and does what it can to find out more.
func (w *holeWatch) obstacle(request *command.Request) *command.Error {
	if w.awaitsRedo(request) {
		return errRedoing
	}
	for origin, holes := range w.regional.Holes() {
		at := request.Past.Vector[origin]
		if hole, found := holes.Around(at); found {
			obstacle := w.lookInto(hlc.Region(origin), hole, at, request.NeedsPast())
			if obstacle == errUncheckedToken || obstacle != nil && request.NeedsPast() {
				return obstacle
			}
		}
	}
	return nil
}

// keepHoles takes the past in a reply back to each time in the request's token that no shard vouches for.
func (w *holeWatch) keepHoles(token hlc.Vector, reply *hlc.Vector) {
	for origin, holes := range w.regional.Holes() {
		if _, found := holes.Around(token[origin]); !found {
			continue
		}
		if vouched, unheard := w.lookUp(hlc.Region(origin), token[origin]); !vouched && len(unheard) == 0 {
			reply[origin] = token[origin]
		}
	}
}

func (w *holeWatch) lookInto(origin hlc.Region, hole regional.Silence, at hlc.Timestamp, needsPast bool) *command.Error {
	vouched, unheard := w.lookUp(origin, at)
	switch {
	case vouched:
		return nil
	case hole.Until == hlc.Max:
		w.cover()
	case len(unheard) == 0 && origin == w.region && w.regional.Redoing():
		return errRedoing
	case len(unheard) == 0:
		if w.missing[origin] != at {
			w.missing[origin] = at
			w.Counters["tokens that named a missing write"]++
		}
		return errMissingWrite
	}
	waits := needsPast && origin == w.region && w.silences.allReconcile(unheard, w.Clock.Elapsed())
	for _, shard := range unheard {
		waits = w.inquire(shard, origin, at) < silencesPatience || waits
	}
	if waits {
		return errUncheckedToken
	}
	return nil
}

// inquire returns how long a shard has been asked in vain about an origin's stream.
func (w *holeWatch) inquire(shard topology.ShardID, origin hlc.Region, at hlc.Timestamp) time.Duration {
	index := slices.IndexFunc(w.pursuits, func(each pursuit) bool { return each.shard == shard && each.origin == origin })
	if index < 0 {
		index, w.pursuits = len(w.pursuits), append(w.pursuits, pursuit{})
	}
	q := &w.pursuits[index]
	if q.at == 0 || w.ended(*q) {
		*q = pursuit{shard: shard, origin: origin, at: at}
	}
	q.neededAt = w.Clock.Elapsed()
	w.ask(q)
	return q.askedAt - q.since
}

func (w *holeWatch) ended(q pursuit) bool {
	return w.Clock.Since(q.neededAt) > pursueFor || w.silences.of(q.shard).reaches(q.origin, q.at)
}

func (w *holeWatch) ask(q *pursuit) {
	switch gap := w.Clock.Since(q.askedAt); {
	case q.askedAt == 0 || gap > silencesPatience: // this node has stood still, which says nothing of the shard
		q.since = w.Clock.Elapsed()
	case gap < askForSilencesEvery:
		return
	}
	q.askedAt = w.Clock.Elapsed()
	for _, holder := range w.Cluster.HoldersIn(q.shard, w.region) {
		if holder != w.Peers.Self() {
			w.send(holder, q.shard, silencesQuestionMessage)
		}
	}
}

// send gives another shard's replica this one's report, as a question or an answer.
func (w *holeWatch) send(to topology.NodeID, shard topology.ShardID, kind byte) {
	w.Peers.Send(to, peers.Address{Channel: peers.Probes, Shard: shard}, func(out *wire.Writer) {
		out.Byte(kind)
		out.Fixed(uint64(w.shard))
		out.Vector(w.regional.Closed())
		for _, silences := range w.regional.Silences() {
			silences.Encode(out)
		}
		out.Bool(w.reconciles())
	})
}

// receive takes a message of which the fields that all probes have are read already.
func (w *holeWatch) receive(from topology.NodeID, kind byte, shard uint64, closed hlc.Vector, r *wire.Reader) error {
	report := silenceReport{closed: closed}
	for origin := range report.silences {
		report.silences[origin] = regional.DecodeSilences(r)
	}
	reconciles := r.Bool()
	if r.Err() != nil || shard >= uint64(len(w.Cluster.Shards)) || !w.Peers.Near(from) {
		return wire.ErrMalformed
	}
	w.note(topology.ShardID(shard), report, reconciles)
	w.onNews()
	if kind == silencesQuestionMessage {
		w.send(from, topology.ShardID(shard), silencesAnswerMessage)
	}
	return nil
}

// MissingWrites names the regions of which a token, or this replica's disk, has shown a write to be missing, while its hole is not settled or being redone.
func (r *Replica) MissingWrites() (regions []string) {
	for origin, holes := range r.regional.Holes() {
		_, named := holes.Around(r.holes.missing[origin])
		if named && !r.regional.Lineage(hlc.Region(origin)).Redoing() || hlc.Region(origin) == r.region && r.regionalLog.StaysOut() {
			regions = append(regions, r.Cluster.Regions[origin])
		}
	}
	return regions
}

// serveAcrossHole takes on a call whose token must first be looked into, or that waits for a redo.
func (r *Replica) serveAcrossHole(c *Call) {
	r.enter(c, timeline.Token)
	r.when(c, func() {
		if obstacle := r.holes.obstacle(c.Request); obstacle != nil {
			c.Fail(obstacle)
		} else if !r.Serve(c) {
			c.Reroute(c, errNoRegionalQuorum)
		}
	}, func() *command.Error {
		if obstacle := r.holes.obstacle(c.Request); obstacle != errMissingWrite {
			return obstacle
		}
		return nil
	})
}
