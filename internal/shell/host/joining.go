package host

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"strings"
	"time"

	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/resp"
	"github.com/quayside/tidemark/internal/model/topology"
	"github.com/quayside/tidemark/internal/ops/admin"
	"github.com/quayside/tidemark/internal/shell/identity"
	"github.com/quayside/tidemark/internal/shell/transport"
	"github.com/quayside/tidemark/internal/storage/disk/patient"
)

const (
	// How long each step of starting may take before clients are told about it.
	// Until then their connections are refused, and they move on at once.
	slowJoin = 0
	slowOpen = 5 * time.Second

	// maxApologies bounds the clients being turned away; more wait to be accepted.
	maxApologies   = 128
	apologyTimeout = time.Second
)

// establishIdentity finds out which cluster the node belongs to, waiting for
// one to be founded if need be, and opens the peer port.
func (h *host) establishIdentity(ctx context.Context) (*identity.Identity, error) {
	stored, err := h.loadIdentity()
	if err != nil {
		return nil, err
	}
	keeper := identity.NewKeeper(h.Config, h.Name, h.Folder, stored)
	keeper.Host = h.computer
	h.keeper = keeper
	if h.Identity != nil {
		if err := keeper.Adopt(h.Identity); err != nil {
			return nil, err
		}
	}
	// A foreign or stale identity is found out before the port opens, so no empty peer can fetch it.
	if keeper.Current() != nil {
		if err := h.checkIdentity(ctx, keeper); err != nil {
			return nil, err
		}
	}
	peers, err := listen("peers", h.bound.Peer)
	if err != nil {
		return nil, err
	}
	h.endpoint = transport.New(peers, transport.Config{
		Name: h.Name, Host: h.computer, Dial: h.dialPeers(), Keyring: h.keyring, Answer: h.answer, Removed: h.noteRemoved,
		Unlisted: h.noteUnlisted, Logger: h.Logger, Strangers: h.descriptors.peerStrangers,
	})
	if h.Identity == nil && stored == nil {
		const reason = admin.NotFounded + "; for a new cluster, start every node and run `tidemark init` once; for a new machine, run `tidemark add`; " +
			"and stop any machine that was removed, since the old shard map on it can keep this one from joining"
		err = h.apologizeDuring(slowJoin, reason, func() error { return keeper.Await(ctx, h.dialPeers()) })
	}
	if err != nil {
		return nil, err
	}
	cluster := keeper.Current()
	h.self = cluster.Map.Find(h.Name)
	h.protectSingleCopies(ctx, cluster.Map)
	return cluster, nil
}

// loadIdentity takes either copy of the identity file. Unless one says that the stores are
// this node's and in this release's format, they are not opened, which would change them.
func (h *host) loadIdentity() (*identity.Identity, error) {
	stored, err := identity.Load(h.Folder, h.Name)
	spare, spareErr := identity.Load(h.inStores(""), h.Name)
	for _, failure := range [...]error{err, spareErr} {
		madeUpFor := patient.Unreadable(failure) && (stored != nil || spare != nil)
		if failure != nil && !errors.Is(failure, identity.ErrDamaged) && !madeUpFor {
			return nil, failure
		}
	}
	switch {
	case stored != nil && spare != nil && stored.ID != spare.ID:
		return nil, fmt.Errorf("%s belongs to cluster %s, but its stores to cluster %s; restore a data folder only as a whole", h.Folder, stored.ID, spare.ID)
	case stored != nil:
		return stored, nil
	case spare != nil:
		h.Logger.Warn("the identity file is damaged or missing; going by its second copy", "error", err)
		return spare, nil
	case !h.hasStores():
		return nil, nil
	case spareErr != nil:
		return nil, h.setAside(spareErr)
	}
	return nil, fmt.Errorf("%s has data, but no sound %s to say whose it is or which release wrote it; nothing was changed. "+
		"Put that file back, or give this node an empty folder and keep this one, which may hold the only copy of a write", h.Folder, identity.FileName)
}

func (h *host) checkIdentity(ctx context.Context, keeper *identity.Keeper) error {
	stored := keeper.Current()
	if h.Identity != nil && h.Identity.ID != stored.ID {
		return fmt.Errorf("%s holds data of cluster %s, but this is cluster %s; give this node its own folder or an empty one", h.Folder, stored.ID, h.Identity.ID)
	}
	if err := h.Config.Matches(stored.Map); err != nil {
		return fmt.Errorf("%s does not match the configuration: %w", h.Folder, err)
	}
	return keeper.CheckAgainstPeers(ctx, h.dialReachable(stored.Map))
}

// dialReachable keeps a question from crossing a local cluster's cut.
func (h *host) dialReachable(layout *topology.Map) transport.DialFunc {
	dial := h.dialPeers()
	return func(ctx context.Context, name, address string) (net.Conn, error) {
		if id := layout.Find(name); id != topology.Nobody && !h.Surroundings.Reaches(id) {
			return nil, fmt.Errorf("%s is cut off", name)
		}
		return dial(ctx, name, address)
	}
}

// apologizeDuring runs step. If that takes longer than patience, it answers
// every client with reason until the step is over.
func (h *host) apologizeDuring(patience time.Duration, reason string, step func() error) error {
	outcome := make(chan error, 1)
	go func() { outcome <- step() }()
	select {
	case err := <-outcome:
		return err
	case <-time.After(patience):
	}
	clients, err := h.listenForClients()
	if err != nil {
		return err
	}
	defer clients.Close()
	h.Logger.Warn(reason)
	go h.apologize(clients, reason)
	h.Listening()
	return <-outcome
}

// apology says why the node is still starting, unless an obstacle keeps it out of its cluster.
func (h *host) apology(reason string) []byte {
	if obstacle := h.keeper.Obstacle(); obstacle != nil {
		reason = "this node stays out of its cluster: " + obstacle.Error()
	} else if objectors := h.keeper.Objectors(); len(objectors) > 0 && h.keeper.Current() == nil {
		reason += admin.KeptOutBy + strings.Join(objectors, ", ")
	}
	return resp.AppendError(nil, string(command.NoQuorum), reason)
}

func (h *host) apologize(clients net.Listener, reason string) {
	places := make(chan struct{}, maxApologies)
	for {
		places <- struct{}{}
		client, err := clients.Accept()
		if err != nil {
			return
		}
		go func() {
			defer func() { <-places }()
			defer client.Close()
			// Reading on to the end keeps a reset from overtaking the reply.
			client.SetDeadline(time.Now().Add(apologyTimeout))
			if _, err := client.Read(make([]byte, 1)); err == nil {
				client.Write(h.apology(reason))
				if halves, can := client.(interface{ CloseWrite() error }); can {
					halves.CloseWrite()
				}
				io.Copy(io.Discard, client)
			}
		}()
	}
}
