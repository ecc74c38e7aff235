package service

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/quayside/tidemark/internal/core/regional"
	"github.com/quayside/tidemark/internal/core/replica"
	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/topology"
	"github.com/quayside/tidemark/internal/storage/table"
)

const (
	// mostSessions bounds those of one shard. More are refused.
	mostSessions = 2
	// mostTappedBytes bounds a shard's writes from its freezing to the cut. Past it, the backup starts again.
	// No one write can fill it.
	mostTappedBytes = command.MaxLoggedBytes
	// AbandonAfter is how long a node keeps a session of which it hears nothing.
	AbandonAfter = time.Minute
)

// ErrSessionLost means that no repeat of the request can succeed.
var ErrSessionLost = errors.New("the frozen copy is lost")

type sessionID struct {
	shard  topology.ShardID
	number uint64
}

func idOf(request Message) sessionID { return sessionID{request.Shard, request.Session} }

// session is one backup's hold on one shard.
type session struct {
	expiry *time.Timer

	// The core takes the mutex only to set the watch and the image. Nothing slow is done under it before then.
	mutex    sync.Mutex
	released bool
	image    *regional.Image
	tap      *regional.Tap // until the cut
	snapshot *snapshot     // after it
	// watch is nil for a caller that only looks keys up.
	watch     *watch
	takenOver bool
}

// freeze takes an image that includes request.Vector, and starts to collect the writes that follow.
func (s *Service) freeze(ctx context.Context, request Message) (visible hlc.Vector, err error) {
	if _, err := s.settle(ctx, request); err != nil {
		return visible, err
	}
	opened, err := s.openOrTakeOver(idOf(request))
	if err != nil {
		return visible, err
	}
	visible, err = s.await(ctx, request.Shard, func(held *replica.Replica, done func(command.Response)) {
		tap := held.OpenTap(mostTappedBytes)
		held.Freeze(func(image *regional.Image) {
			if !opened.adopt(image, tap) {
				image.Close()
				held.CloseTap(tap)
			}
			done(command.Response{Past: command.Past{Vector: image.Visible}})
		})
	})
	if err != nil {
		s.release(idOf(request))
	}
	return visible, err
}

func (s *Service) open(id sessionID) (*session, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	count := 0
	for other := range s.sessions {
		if other.shard == id.shard {
			count++
		}
	}
	if count >= mostSessions || s.sessions[id] != nil {
		return nil, fmt.Errorf("other backups are reading this shard here; one that was killed lets go after %v", AbandonAfter)
	}
	s.sessions[id] = &session{expiry: time.AfterFunc(AbandonAfter, func() { s.release(id) })}
	return s.sessions[id], nil
}

func (s *session) adopt(image *regional.Image, tap *regional.Tap) (adopted bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.released {
		s.image, s.tap = image, tap
	}
	return !s.released
}

// use runs work on a session that has its image. It keeps the session alive for longer, even if that has none yet.
func (s *Service) use(id sessionID, work func(*session) error) error {
	s.mutex.Lock()
	found := s.sessions[id]
	s.mutex.Unlock()
	if found != nil {
		found.mutex.Lock()
		defer found.mutex.Unlock()
		if !found.released {
			found.expiry.Reset(AbandonAfter)
		}
	}
	if found == nil || found.image == nil {
		return fmt.Errorf("%w: this node has restarted, or heard nothing of the backup for %v", ErrSessionLost, AbandonAfter)
	}
	return work(found)
}

// cut waits for the last write within request.Vector, and fixes what the session's pages hold.
func (s *Service) cut(ctx context.Context, request Message) error {
	return s.use(idOf(request), func(found *session) error {
		if found.snapshot != nil {
			return nil
		}
		if !found.image.Visible.Within(request.Vector) {
			return fmt.Errorf("%w: a repeated request has replaced it with a later one", ErrSessionLost)
		}
		if _, err := s.settle(ctx, request); err != nil {
			return err
		}
		if found.watch != nil {
			if err := s.completeWatch(ctx, request.Shard, found.watch); err != nil {
				return err
			}
		}
		var cancels bool
		var changeover table.Changeover
		if err := s.withReplica(request.Shard, func(held *replica.Replica) {
			held.CloseTap(found.tap)
			cancels = held.Regional().Table().Cancels()
			changeover = held.Regional().Table().Changeover()
		}); err != nil {
			return err
		}
		later, err := found.tap.Between(found.image, request.Vector)
		if err != nil {
			return fmt.Errorf("%w: %w", ErrSessionLost, err)
		}
		found.tap, found.snapshot = nil, newSnapshot(found.image.Stored, later, cancels)
		found.snapshot.changeover = changeover
		if found.watch != nil {
			found.watch.tap.Amend(found.watch.image, found.snapshot.count)
		}
		return nil
	})
}

func (s *Service) read(request Message) (reply Message, err error) {
	err = s.use(idOf(request), func(found *session) error {
		if found.snapshot == nil {
			return errors.New("the backup has no cut yet")
		}
		if found.watch == nil {
			return errUnwatched
		}
		found.snapshot.parts = request.Parts
		reply.Data, reply.Place = found.snapshot.ahead.take(found.snapshot, pageRequest{request.Place, max(pageBytes, request.PageBytes)})
		return nil
	})
	if reply.Place != "" {
		s.readingAhead.Go(func() { s.prepareNextPage(idOf(request)) })
	}
	return reply, err
}

// prepareNextPage does nothing if the session has ended meanwhile.
func (s *Service) prepareNextPage(id sessionID) {
	_ = s.use(id, func(found *session) error {
		if found.snapshot != nil {
			found.snapshot.ahead.prepare(found.snapshot)
		}
		return nil
	})
}

func (s *Service) release(id sessionID) {
	s.mutex.Lock()
	found := s.sessions[id]
	delete(s.sessions, id)
	s.mutex.Unlock()
	if found == nil {
		return
	}
	found.mutex.Lock()
	image, tap := found.image, found.tap
	found.released, found.image = true, nil
	watched := found.watch
	found.watch = nil
	found.expiry.Stop()
	found.mutex.Unlock()
	if watched != nil {
		s.inLane(s.core.LaneOf(id.shard), func() { watched.close(s.core.Replica(id.shard)) })
	}
	if image != nil {
		// This fails only on a node that is stopping, whose store closes its own views.
		s.inLane(s.core.LaneOf(id.shard), func() {
			if held := s.core.Replica(id.shard); held != nil { // it may have moved away
				held.CloseTap(tap)
			}
			image.Close()
		})
	}
}
