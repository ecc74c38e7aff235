// Package service owns a node's side of backup and restore, the commands
// "TIDEMARK BACKUP verb message". Package backup is their only client.
//
// Pages are read outside the core, one at a time for each shard. All that a
// backup holds on a node is bounded, and is let go soon after it goes quiet.
package service

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/quayside/tidemark/internal/core/node"
	"github.com/quayside/tidemark/internal/core/replica"
	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/status"
	"github.com/quayside/tidemark/internal/model/topology"
)

// StepTimeout bounds each wait of a command's. A command has two at most.
const StepTimeout = 5 * time.Second

// ErrOtherCluster is for a request that names another cluster. No repeat can succeed.
var ErrOtherCluster = errors.New("this node is now of another cluster than the one at which this began")

var (
	errStopping   = errors.New("this node is stopping")
	errIncredible = command.Errorf(command.Behind, "this node has not heard of so late a timestamp; try again")
)

// Service is safe for concurrent use.
type Service struct {
	cluster string
	layout  func() *topology.Map
	region  hlc.Region
	core    *node.Node
	inLane  func(lane *node.Node, event func()) (ran bool)

	mutex    sync.Mutex
	sessions map[sessionID]*session

	readingAhead sync.WaitGroup
}

// New returns the service of a core, whose lanes' events inLane runs and waits for.
func New(cluster string, layout func() *topology.Map, self topology.NodeID, core *node.Node,
	inLane func(lane *node.Node, event func()) (ran bool)) *Service {
	return &Service{cluster: cluster, layout: layout, region: layout().Nodes[self].Region, core: core, inLane: inLane, sessions: map[sessionID]*session{}}
}

// Close waits until the service has stopped reading the store. It must follow the last Run.
func (s *Service) Close() { s.readingAhead.Wait() }

// Run runs the words that follow BACKUP.
func (s *Service) Run(ctx context.Context, words []string) (string, error) {
	request, err := Decode([]byte(words[len(words)-1]))
	if err != nil || len(words) != 2 {
		return "", errors.New("TIDEMARK BACKUP is for the programs `tidemark backup` and `tidemark restore`, of this release")
	}
	if request.Cluster != "" && request.Cluster != s.cluster {
		return "", ErrOtherCluster
	}
	if err := s.checkLimit(request); err != nil {
		return "", err
	}
	var reply Message
	switch verb := Verb(words[0]); verb {
	case Layout:
		reply.Cluster = s.cluster
		reply.Data, err = json.Marshal(s.layout())
	case Limit:
		reply.Until, err = s.newLimit(request.Vector)
	case Leftover:
		reply.Data, err = s.leftovers(ctx, request.Shard)
	case Mark:
		reply, err = s.mark(ctx, request.Shard)
	case Settle:
		if reply.Vector, err = s.settle(ctx, request); err == nil {
			reply.Data, err = s.clocks()
		}
	case Freeze:
		reply.Vector, err = s.freeze(ctx, request)
	case Cut:
		if err = s.cut(ctx, request); err == nil {
			reply.Vector, err = s.attainable(request)
		}
	case Read:
		reply, err = s.read(request)
	case LookUp:
		reply, err = s.lookUp(request)
	case Release:
		s.release(idOf(request))
	case Import:
		reply.Vector, err = s.importPage(ctx, request)
	case Watch:
		err = s.watchReservations(ctx, request)
	case ReadReservations:
		reply, err = s.readReservations(request)
	case ImportReservations:
		reply.Vector, err = s.importReservations(ctx, request)
	case Trimmed:
		reply.Vector, err = s.awaitPast(ctx, request.Shard, request.Vector, (*replica.Replica).Trimmed)
	case Claim:
		reply.Session, err = s.claim(ctx, request.Session)
	case Unclaim:
		reply.Vector, err = s.unclaim(ctx, request.Session)
	default:
		err = fmt.Errorf("unknown step %.32q; use the same release of tidemark as the nodes", verb)
	}
	return reply.Encode(), err
}

// withReplica runs an event on this node's replica of a shard.
func (s *Service) withReplica(shard topology.ShardID, event func(*replica.Replica)) error {
	var held *replica.Replica
	if !s.inLane(s.core.LaneOf(shard), func() {
		if held = s.core.Replica(shard); held != nil {
			event(held)
		}
	}) {
		return errStopping
	} else if held == nil {
		return fmt.Errorf("this node does not hold shard %d", shard)
	}
	return nil
}

// await starts something on a replica, and waits for the vector that it answers with.
func (s *Service) await(ctx context.Context, shard topology.ShardID, start func(*replica.Replica, func(command.Response))) (hlc.Vector, error) {
	answers := make(chan command.Response, 1)
	if err := s.withReplica(shard, func(held *replica.Replica) {
		start(held, func(response command.Response) { answers <- response })
	}); err != nil {
		return hlc.Vector{}, err
	}
	return collect(ctx, answers, 1)
}

// collect joins the vectors of count answers, or returns the first error.
func collect(ctx context.Context, answers <-chan command.Response, count int) (joined hlc.Vector, _ error) {
	overdue := time.After(StepTimeout + time.Second) // so that the core's own reason comes first
	for range count {
		select {
		case answer := <-answers:
			if answer.Error != nil {
				return joined, answer.Error
			}
			joined = joined.Join(answer.Past.Vector)
		case <-overdue:
			return joined, errors.New("this node's disk is slow or stuck")
		case <-ctx.Done():
			return joined, errStopping
		}
	}
	return joined, nil
}

// MarkedStream is what the reply to a Mark says of each region's stream.
type MarkedStream struct {
	status.Lineage
	// NeverRecovered is as in regional.Lineage.
	NeverRecovered bool `json:"never_recovered"`
}

func markedStreams(held *replica.Replica) (streams [hlc.Regions]MarkedStream) {
	for origin, lineage := range held.Progress().Lineages {
		streams[origin] = MarkedStream{lineage, held.Regional().Lineage(hlc.Region(origin)).NeverRecovered()}
	}
	return streams
}

func (s *Service) mark(ctx context.Context, shard topology.ShardID) (reply Message, err error) {
	streams := make(chan [hlc.Regions]MarkedStream, 1)
	if reply.Vector, err = s.await(ctx, shard, func(held *replica.Replica, done func(command.Response)) {
		held.Mark(StepTimeout, func(response command.Response) {
			streams <- markedStreams(held)
			done(response)
		})
	}); err == nil {
		reply.Data, err = json.Marshal(<-streams)
	}
	return reply, err
}

func (s *Service) settle(ctx context.Context, request Message) (hlc.Vector, error) {
	past, err := s.attainable(request)
	if err != nil {
		return past, err
	}
	if request.MayAbstain {
		return s.awaitPast(ctx, request.Shard, past, (*replica.Replica).SettleOrAbstain)
	}
	return s.awaitPast(ctx, request.Shard, past, (*replica.Replica).Settle)
}

// attainable returns a request's vector, less what it does not ask of a stream that has been released.
func (s *Service) attainable(request Message) (hlc.Vector, error) {
	past := request.Vector
	err := s.withReplica(request.Shard, func(held *replica.Replica) {
		for _, origin := range s.region.Others() {
			arrived := held.Regional().Showable()[origin]
			if request.Enough[origin] != 0 && arrived < s.layout().ShardReleasedAt(request.Shard, origin) {
				past[origin] = min(past[origin], max(arrived, request.Enough[origin]))
			}
		}
	})
	return past, err
}

func (s *Service) awaitPast(ctx context.Context, shard topology.ShardID, past hlc.Vector,
	wait func(*replica.Replica, hlc.Vector, time.Duration, func(command.Response))) (hlc.Vector, error) {
	return s.await(ctx, shard, func(held *replica.Replica, done func(command.Response)) {
		if s.core.LaneOf(shard).Credible(past) {
			wait(held, past, StepTimeout, done)
		} else {
			done(command.Response{Error: errIncredible})
		}
	})
}
