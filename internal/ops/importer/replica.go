package importer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"time"

	"github.com/redis/go-redis/v9"
)

var (
	errUnlinked = errors.New("it is a replica with no link to its primary, so its keys may be old or missing")
	errLagging  = errors.New("it is a replica that has not caught up with its primary")
	errEvicted  = errors.New("it is a replica that has evicted keys by itself, and its primary may still have them")
)

func (i info) isLinked() bool { return i["Replication"]["master_link_status"] == "up" }

// history names the run of writes of which a server has some.
func (i info) history() string { return i["Replication"]["master_replid"] }

func (i info) offset() int64 { return i.number("Replication", "master_repl_offset") }

func stayedInStep(first, now info) bool {
	if !first.isReplica() {
		return !now.isReplica()
	}
	return now.isLinked() && now.history() == first.history()
}

// awaitPrimary returns once a server has every write that its primary has acknowledged, if it has a primary.
// Only the primary can tell what those are, since a link counts as up for a minute after it has fallen silent.
//
// A replica only mirrors what its primary evicts, expires and is written. So the primary is kept, and whatever is
// required of a source is required of it too.
func (s *server) awaitPrimary(ctx context.Context, like redis.Options) error {
	if !s.first.isReplica() {
		return nil
	}
	if !s.first.isLinked() {
		return errUnlinked
	}
	if s.first.number("Stats", "evicted_keys") > 0 {
		return errEvicted
	}
	link := s.first["Replication"]
	var err error
	s.primary, err = connect(ctx, s.beside(net.JoinHostPort(link["master_host"], link["master_port"]), like))
	if err != nil {
		return fmt.Errorf("it is a replica, and only its primary can tell whether it is up to date: %w", err)
	}
	if err := s.primary.awaitPrimary(ctx, like); err != nil {
		return err
	}
	if _, err := s.primary.room(ctx); err != nil { // to connect may have cost it keys already
		return s.blamePrimary(err)
	}
	goal, err := patiently(ctx, s.checkPrimary)
	if err != nil {
		return err
	}
	if goal.history() != s.first.history() {
		return errUnlinked
	}
	return persist(ctx, func() (bool, error) {
		now, err := s.check(ctx)
		if err == nil && now.offset() < goal.offset() {
			err = errLagging
		}
		return worthRepeating(err), err
	})
}

func (s *server) blamePrimary(err error) error {
	return fmt.Errorf("%w (at its primary, %s)", err, s.primary.client.Options().Addr)
}

// checkPrimary returns the INFO of a replica's primary. It fails as checkWhole does.
func (s *server) checkPrimary(ctx context.Context) (info, error) {
	now, err := s.primary.checkWhole(ctx)
	if err != nil {
		return nil, s.blamePrimary(err)
	}
	return now, s.checkReplicaClock(ctx)
}

// checkReplicaClock fails unless a replica's clock agrees with that of the server which takes the writes. That one sets
// the deadlines, but the replica hides keys, and says how long they have left, by its own.
func (s *server) checkReplicaClock(ctx context.Context) error {
	origin := s.primary
	for origin.primary != nil {
		origin = origin.primary
	}
	own, ownErr := readClock(ctx, s.client)
	theirs, err := readClock(ctx, origin.client)
	if err := cmp.Or(ownErr, err); err != nil {
		return fmt.Errorf("%w (in comparing a replica's clock with its primary's)", err)
	}
	if !own.agreesWith(theirs) {
		return fmt.Errorf("it is a replica whose clock is %v from its primary's, which can hide keys or change their lifetimes, %w",
			(own.lead - theirs.lead).Abs().Round(time.Second), errSourceChanged)
	}
	return nil
}
