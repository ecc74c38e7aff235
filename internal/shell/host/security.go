package host

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"os/signal"
	"slices"
	"syscall"
	"time"

	"github.com/quayside/tidemark/internal/core/node"
	"github.com/quayside/tidemark/internal/model/status"
	"github.com/quayside/tidemark/internal/model/topology"
	"github.com/quayside/tidemark/internal/ops/admin"
	"github.com/quayside/tidemark/internal/security/access"
	"github.com/quayside/tidemark/internal/security/certificate"
	"github.com/quayside/tidemark/internal/shell/config"
	"github.com/quayside/tidemark/internal/sys/reactor"
)

// fenceTimeout is shorter than an operator's patience, so that the node's own error arrives first.
const fenceTimeout = 2 * time.Second

// expiryInterval is how often a node whose certificate has expired looks for another.
const expiryInterval = 500 * time.Millisecond

// secure loads the certificates and the policy, before any port opens.
func (h *host) secure() error {
	keys, policy, err := readSecurity(h.Config, h.Name)
	if err != nil {
		return err
	}
	if keys != nil {
		h.keyring = certificate.NewKeyring(keys)
	}
	h.guard.Enforce(policy)
	return nil
}

func missingProtection(settings *config.Config) string {
	switch {
	case settings.Certificates == "" && settings.Users == "":
		return "certificates or users"
	case settings.Certificates == "":
		return "certificates"
	case settings.Users == "":
		return "users"
	}
	return ""
}

// checkExposure keeps a node that strangers could use off any address that other machines might reach.
func (h *host) checkExposure(ctx context.Context) error {
	missing := missingProtection(h.Config)
	if missing == "" {
		return nil
	}
	exposed := h.exposedAddress(ctx)
	switch {
	case exposed == "":
	case h.Insecure:
		h.Logger.Warn("running insecurely, as asked", "address", exposed, "without", missing)
	default:
		return fmt.Errorf("%s is not a loopback address, and the configuration sets no %s; see "+
			"`tidemark certs --help` and `tidemark user --help`, or accept the risk with --insecure", exposed, missing)
	}
	return nil
}

// protectSingleCopies keeps a cluster with one copy in each region from acknowledging a write from one disk. Earlier releases
// could found such clusters. One that is all on loopback is spared, as `tidemark dev` is: it is on one computer at any size.
func (h *host) protectSingleCopies(ctx context.Context, layout *topology.Map) {
	if len(layout.Shards[0].Rosters[0]) > 1 || h.exposedAddress(ctx) == "" {
		return
	}
	h.reloading.Lock()
	defer h.reloading.Unlock()
	h.guard.RefuseWeakerWrites()
	h.Logger.Warn("this cluster keeps one copy in each region, so it refuses causal and eventual writes",
		"remedy", "restore a backup into a cluster that has three nodes in each region")
}

// exposedAddress counts the announced addresses too, since something must pass their traffic on.
func (h *host) exposedAddress(ctx context.Context) string {
	for _, address := range slices.Concat(h.addresses.Addresses(), h.bound.Addresses()) {
		found, err := h.book.Resolve(ctx, config.HostOf(address))
		if err != nil || slices.ContainsFunc(found, func(ip netip.Addr) bool { return !ip.IsLoopback() }) {
			return address
		}
	}
	return ""
}

// readSecurity returns nil keys if the configuration asks for no TLS.
func readSecurity(settings *config.Config, name string) (keys *certificate.Keys, policy *access.Policy, err error) {
	policy = &access.Policy{StrongOnly: settings.StrongOnly}
	if settings.Users != "" {
		policy.Users, err = access.LoadUsers(settings.Locate(settings.Users))
	}
	if settings.Certificates != "" && err == nil {
		keys, err = certificate.Load(settings.Locate(settings.Certificates), certificate.Node(name))
	}
	return keys, policy, err
}

// reload reads the certificates, users and strong-only prefixes again. It takes all of them or none.
func (h *host) reload() (loaded admin.Files, err error) {
	h.reloading.Lock()
	defer h.reloading.Unlock()
	defer func() {
		if err != nil {
			h.Logger.Error("could not reload, and changed nothing", "error", err)
		}
	}()
	settings, err := config.Load(h.Config.Path)
	if err != nil {
		return nil, err
	}
	if missingProtection(settings) != missingProtection(h.Config) {
		return nil, errors.New("turning certificates or users on or off takes a restart")
	}
	keys, policy, err := readSecurity(settings, h.Name)
	if err != nil {
		return nil, err
	}
	if h.guard.Policy().Users.HasAdmin() && !policy.Users.HasAdmin() {
		return nil, errors.New("the users file has no admin, so nobody could reload again; was it copied whole? Add one with `tidemark user add --admin`")
	}
	if keys != nil {
		if err := keys.CheckFollows(h.keyring.Keys()); err != nil {
			return nil, err
		}
		h.keyring.Replace(keys)
		h.Logger.Info("took new certificates", "revocations", keys.Revocations())
	}
	h.guard.Enforce(policy)
	h.Logger.Info("reloaded", "users", len(policy.Users), "strong_only", policy.StrongOnly, "certificate_expires", h.certificateExpiry().At)
	return admin.FilesOf(policy, keys), nil
}

// reloadAndTell answers TIDEMARK RELOAD DIGESTS. It is one command, since the caller's login may not outlast the reload.
func (h *host) reloadAndTell() (string, error) {
	loaded, err := h.reload()
	if err != nil {
		return "", err
	}
	return encode(loaded)
}

// reloadOnHangup makes SIGHUP reload, for the rest of the process's life.
func (h *host) reloadOnHangup() {
	hangups := make(chan os.Signal, 1)
	signal.Notify(hangups, syscall.SIGHUP)
	go func() {
		for range hangups {
			_, _ = h.reload() // it logs its own failure
		}
	}()
}

// certificateExpiry is zero without TLS.
func (h *host) certificateExpiry() certificate.Expiry {
	if h.keyring == nil {
		return certificate.Expiry{}
	}
	return h.keyring.Keys().Expiry()
}

// watchExpiry takes good certificates as soon as they are in place, once those in use have expired.
// Nobody trusts the node then, so `tidemark reload` cannot reach it.
func (h *host) watchExpiry(ctx context.Context) {
	for told := false; ctx.Err() == nil && h.keyring != nil; time.Sleep(expiryInterval) {
		expiry := h.certificateExpiry()
		if time.Now().Before(expiry.At) {
			told = false
			continue
		}
		if !h.takeCertificates() && !told {
			h.Logger.Error("this node's certificate, or its authority, has expired, so it can make no new connection",
				"remedy", expiry.Remedy())
			told = true
		}
	}
}

func (h *host) takeCertificates() (taken bool) {
	h.reloading.Lock()
	defer h.reloading.Unlock()
	keys, err := certificate.Load(h.Config.Locate(h.Config.Certificates), certificate.Node(h.Name))
	if err != nil || time.Now().After(keys.Expiry().At) || keys.CheckFollows(h.keyring.Keys()) != nil {
		return false
	}
	h.keyring.Replace(keys)
	h.Logger.Info("took new certificates in place of expired ones", "certificate_expires", keys.Expiry().At)
	return true
}

// fence waits out every weaker write that an earlier policy let through this node.
func (h *host) fence(ctx context.Context) (string, error) {
	for {
		reply, err := h.fenceLanes(ctx)
		if !errors.Is(err, errMapChanged) || ctx.Err() != nil {
			return reply, err
		}
	}
}

var errMapChanged = errors.New("the shard map changed as the fence began")

// fenceLanes fails unless all the lanes begin with one map, which is the one that it names.
func (h *host) fenceLanes(ctx context.Context) (string, error) {
	fence := status.Fence{StrongOnly: h.guard.Policy().StrongOnly}
	layout := h.layout.Load()
	fence.MapVersion = layout.Version
	for _, member := range admin.MembersOf(layout) {
		fence.Members = append(fence.Members, member.Name)
	}
	type drained struct {
		mapVersion uint64
		replicas   []status.Progress
		err        error
	}
	outcomes := make(chan drained, len(h.lanes))
	began := h.tryLanes(func(core *node.Node) {
		mapVersion := core.Cluster.Version
		core.DrainWrites(fenceTimeout, func(replicas []status.Progress, err error) {
			outcomes <- drained{mapVersion, replicas, err}
		})
	})
	if !began {
		return "", errStalled
	}
	for range h.lanes {
		select {
		case <-ctx.Done():
			return "", errStopping
		case outcome := <-outcomes:
			if outcome.err != nil {
				return "", outcome.err
			}
			if outcome.mapVersion != fence.MapVersion {
				return "", errMapChanged
			}
			fence.Replicas = append(fence.Replicas, outcome.replicas...)
		}
	}
	return encode(fence)
}

func (h *host) listenForClients() (net.Listener, error) {
	listener, err := listen("clients", h.bound.Client)
	if err != nil {
		return nil, err
	}
	if listener = (reactor.Listener{Listener: listener}); h.keyring != nil {
		listener = h.keyring.AcceptClients(listener)
	}
	return listener, nil
}
