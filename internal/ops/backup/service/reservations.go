package service

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"

	"github.com/quayside/tidemark/internal/core/agreed"
	"github.com/quayside/tidemark/internal/core/replica"
	"github.com/quayside/tidemark/internal/model/cell"
	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/topology"
	"github.com/quayside/tidemark/internal/ops/backup/archive"
	"github.com/quayside/tidemark/internal/storage/disk"
	"github.com/quayside/tidemark/internal/storage/reservation"
)

// errUnwatched keeps a backup from leaving reservations out in silence.
var errUnwatched = fmt.Errorf("%w: it was frozen without the shard's reservations; "+
	"back up again, with the same release of tidemark as the nodes", ErrSessionLost)

// watch is a backup's hold on a shard's reservations. The steps are explained in agreed/reservations_tap.go.
type watch struct {
	image *agreed.ReservationImage
	view  disk.View
	tap   *agreed.ReservationTap
}

// close runs in the core. Held is nil if the shard has moved away.
func (w *watch) close(held *replica.Replica) {
	if held != nil {
		_ = held.Agreed().CloseTap(w.tap) // it may be closed already
	}
	w.view.Close()
}

// watchReservations starts a session, which freeze will take over.
func (s *Service) watchReservations(ctx context.Context, request Message) error {
	// The backup must go on at this node, so one that could not freeze should refuse now.
	if _, err := s.settle(ctx, request); err != nil {
		return err
	}
	s.release(idOf(request)) // in case this is a repeat
	opened, err := s.open(idOf(request))
	if err != nil {
		return err
	}
	_, err = s.await(ctx, request.Shard, func(held *replica.Replica, done func(command.Response)) {
		tap := held.Agreed().OpenTap(mostTappedBytes)
		held.FreezeReservations(func(image *agreed.ReservationImage, view disk.View, err error) {
			made := &watch{image, view, tap}
			if err != nil {
				made.close(held)
				done(command.Response{Error: command.Errorf(command.Invalid, "the shard's reservations are unreadable: %v", err)})
				return
			}
			if !opened.adoptWatch(made) {
				made.close(held)
			}
			done(command.Response{})
		})
	})
	if err != nil {
		s.release(idOf(request))
	}
	return err
}

func (s *session) adoptWatch(made *watch) (adopted bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.released {
		s.watch = made
	}
	return !s.released
}

// openOrTakeOver returns the session that watchReservations started, but only once. Otherwise it starts one anew.
func (s *Service) openOrTakeOver(id sessionID) (*session, error) {
	s.mutex.Lock()
	found := s.sessions[id]
	s.mutex.Unlock()
	if found != nil && found.takeOver() {
		return found, nil
	}
	s.release(id)
	return s.open(id)
}

func (s *session) takeOver() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	free := s.watch != nil && !s.takenOver
	s.takenOver = true
	s.expiry.Reset(AbandonAfter)
	return free
}

// completeWatch must come once the region shows all that is in the cut.
func (s *Service) completeWatch(ctx context.Context, shard topology.ShardID, found *watch) error {
	missed := make(chan error, 1)
	_, err := s.await(ctx, shard, func(held *replica.Replica, done func(command.Response)) {
		held.CompleteTap(found.tap, StepTimeout, func(response command.Response, err error) {
			missed <- err
			done(response)
		})
	})
	if err != nil {
		return err
	}
	if err := <-missed; err != nil {
		return fmt.Errorf("%w: %w", ErrSessionLost, err)
	}
	return nil
}

func (s *snapshot) count(key []byte) cell.Cell { return s.cell(key, "") }

func (s *Service) readReservations(request Message) (reply Message, err error) {
	err = s.use(idOf(request), func(found *session) error {
		if found.watch == nil {
			return errUnwatched
		}
		if found.snapshot == nil {
			return errors.New("the backup has no cut yet")
		}
		found.watch.image.Export(request.Place, found.snapshot.count, func(name string, row reservation.Row) bool {
			if len(reply.Data) >= pageBytes {
				reply.Place = name
				return false
			}
			key, id := reservation.SplitName([]byte(name))
			reply.Data = reply.Data.Append(archive.Item{Key: key, Name: id, Value: row.Append(nil)})
			return true
		})
		return nil
	})
	return reply, err
}

// importReservations makes one strong write for each key of a page. Its token has the restored counts, so it brings
// those to the agreed state. It has an id, since a repeat could bring back a row that has been released meanwhile.
func (s *Service) importReservations(ctx context.Context, request Message) (hlc.Vector, error) {
	id := sha256.Sum256([]byte(request.Encode()))
	model := command.Request{Level: command.Strong, Past: command.Past{Vector: request.Vector}, Once: id[:]}
	return s.importItems(ctx, request.Data, model, func(item archive.Item) (command.Command, error) {
		arguments := [][]byte{item.Name, item.Value}
		return command.Command{Operation: command.ImportReservations, Key: item.Key, Arguments: arguments, Number: int64(request.Until)}, nil
	})
}
