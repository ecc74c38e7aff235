package host

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"syscall"

	"github.com/quayside/tidemark/internal/shell/config"
	"github.com/quayside/tidemark/internal/shell/transport"
	"github.com/quayside/tidemark/internal/sys/durable"
	"github.com/quayside/tidemark/internal/sys/names"
)

// addressesFile, in the data folder, has the last good addresses of the hosts that the node knows by name.
// It lets a node start while its name server is down, and may be deleted at any time.
const addressesFile = "addresses.json"

// resolveAddresses finds the IP addresses to listen on. All hosts are looked up at once,
// so that a slow name server is waited for once at most.
func (h *host) resolveAddresses(ctx context.Context) (err error) {
	saved, _ := os.ReadFile(filepath.Join(h.Folder, addressesFile))
	h.book = names.NewBook(net.DefaultResolver.LookupNetIP, saved)
	h.bound = h.addresses.Listening()
	needed := append(h.bound.Addresses(), h.addresses.Addresses()...)
	for _, node := range h.Config.Nodes {
		needed = append(needed, node.Peer)
	}
	for _, address := range needed {
		go h.book.Resolve(ctx, config.HostOf(address))
	}
	for _, address := range []*string{&h.bound.Client, &h.bound.Peer, &h.bound.Admin} {
		if *address == "" {
			continue
		}
		*address, err = h.resolveOwn(ctx, *address)
		if err != nil {
			return fmt.Errorf("cannot find the address to listen on: %w", err)
		}
	}
	return nil
}

// resolveOwn waits for the name server if the machine no longer has the address that is remembered.
func (h *host) resolveOwn(ctx context.Context, address string) (string, error) {
	name, port, _ := net.SplitHostPort(address)
	found, err := h.book.Resolve(ctx, name)
	if err == nil && found[0].String() != name && !isOwn(found[0].String()) {
		found, err = h.book.ResolveAfresh(ctx, name)
	}
	if err != nil {
		return "", err
	}
	return net.JoinHostPort(found[0].String(), port), nil
}

func isOwn(ip string) bool {
	trial, err := net.ListenPacket("udp", net.JoinHostPort(ip, "0"))
	if err == nil {
		trial.Close()
	}
	return err == nil
}

// saveAddresses must wait until the data folder is known to be this node's.
func (h *host) saveAddresses(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-h.book.Changed():
		}
		err := durable.WriteFile(filepath.Join(h.Folder, addressesFile), h.book.Save())
		if err != nil {
			h.Logger.Warn("cannot save the peers' addresses; the next start will need the name server", "error", err)
		}
	}
}

func (h *host) dialPeers() transport.DialFunc {
	return transport.Resolving(h.book, transport.Dialer(h.keyring))
}

func listen(whom, address string) (net.Listener, error) {
	listener, err := net.Listen("tcp", address)
	if errors.Is(err, syscall.EADDRNOTAVAIL) {
		return nil, fmt.Errorf("cannot listen for %s: %w; if this machine is reached at an address that it does not "+
			`have, as behind NAT, give its node listen = "0.0.0.0"`, whom, err)
	} else if err != nil {
		return nil, fmt.Errorf("cannot listen for %s: %w", whom, err)
	}
	return listener, nil
}
