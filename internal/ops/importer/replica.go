package importer

import (
	"context"
	"errors"
	"fmt"
	"net"

	"github.com/redis/go-redis/v9"
)

var (
	errUnlinked = errors.New("it is a replica with no link to its primary, so its keys may be old or missing")
	errLagging  = errors.New("it is a replica that has not caught up with its primary")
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
func (s *server) awaitPrimary(ctx context.Context, like redis.Options) error {
	if !s.first.isReplica() {
		return nil
	}
	if !s.first.isLinked() {
		return errUnlinked
	}
	link := s.first["Replication"]
	primary, err := connect(ctx, s.beside(net.JoinHostPort(link["master_host"], link["master_port"]), like))
	if err != nil {
		return fmt.Errorf("it is a replica, and only its primary can tell whether it is up to date: %w", err)
	}
	defer primary.client.Close()
	if err := primary.awaitPrimary(ctx, like); err != nil {
		return err
	}
	goal, err := patiently(ctx, primary.check)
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
