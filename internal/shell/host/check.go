package host

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"

	"github.com/quayside/tidemark/internal/model/version"
	"github.com/quayside/tidemark/internal/ops/admin"
	"github.com/quayside/tidemark/internal/shell/config"
	"github.com/quayside/tidemark/internal/shell/identity"
	"github.com/quayside/tidemark/internal/storage/disk/logstore"
)

// Check fails if this program could not take the place of a node's process. It changes nothing, and
// takes neither the folder's lock nor the node's present ports, so the node may be running.
func Check(ctx context.Context, options Options) error {
	addresses, err := options.Config.Find(options.Name)
	if err != nil {
		return err
	}
	h := &host{Options: options, addresses: addresses}
	if err := errors.Join(h.secure(), h.budgetDescriptors(), checkVolume(h.Folder)); err != nil {
		return err
	}
	if err := h.resolveAddresses(ctx); err != nil {
		return err
	}
	if err := cmp.Or(h.checkExposure(ctx), h.checkListening()); err != nil {
		return err
	}
	return cmp.Or(h.checkFolder(h.Folder), h.checkFolder(h.inStores("")))
}

// heldPortsVariable lists the ports of the node that runs a check. It is no flag, since an earlier release would refuse that.
const heldPortsVariable = "TIDEMARK_HELD_PORTS"

func portOf(address string) string {
	_, port, _ := net.SplitHostPort(address)
	return port
}

// checkListening tries each address. Where the port may be the running node's own, it tries only the host.
func (h *host) checkListening() error {
	held, known := os.LookupEnv(heldPortsVariable)
	for _, each := range [][2]string{{"clients", h.bound.Client}, {"peers", h.bound.Peer}, {"operators", h.bound.Admin}} {
		whom, address := each[0], each[1]
		if address == "" {
			continue
		}
		if !known || slices.Contains(strings.Fields(held), portOf(address)) {
			address = net.JoinHostPort(config.HostOf(address), "0")
		}
		listener, err := listen(whom, address)
		if err != nil {
			return err
		}
		defer listener.Close()
	}
	return nil
}

// checkFolder goes by an identity file, whose format stands for that of the whole data folder.
func (h *host) checkFolder(folder string) error {
	stored, err := identity.Load(folder, h.Name)
	switch {
	case errors.Is(err, identity.ErrDamaged):
		return nil // a start goes by the other copy
	case err != nil || stored == nil:
		return err
	}
	if err := h.Config.Matches(stored.Map); err != nil {
		return err
	}
	if active := max(stored.Map.Gate.Active, version.First); active < version.Oldest {
		return fmt.Errorf("this release can open %s, but runs %v and so cannot rejoin a cluster at version %d; %s; "+
			"if every node has this release already, run `tidemark upgrade`",
			h.Folder, version.Runs(), active, identity.UpgradeAdvice)
	}
	return nil
}

// checkRestart answers TIDEMARK CHECK-RESTART. It has the program that is now installed in this
// one's place run Check, since only that program knows what it can read.
func (h *host) checkRestart(ctx context.Context) (string, error) {
	if !h.checking.TryLock() {
		return "", errors.New("another check is running")
	}
	defer h.checking.Unlock()
	ctx, cancel := context.WithTimeout(ctx, admin.CheckTimeout)
	defer cancel()
	// Every later release must keep these flags. Unlike os.Executable, os.Args follows a link that has been moved.
	check := exec.CommandContext(ctx, os.Args[0], "node", "--check", "--log-level=error", "--config="+h.Config.Path,
		"--name="+h.Name, "--data="+h.Folder, fmt.Sprint("--insecure=", h.Insecure))
	held := []string{portOf(h.bound.Client), portOf(h.bound.Peer), portOf(h.bound.Admin)}
	check.Env = append(os.Environ(), heldPortsVariable+"="+strings.Join(held, " "))
	output, err := check.CombinedOutput()
	if err != nil {
		return "", fmt.Errorf("%s would not start (%w): %.1000s", os.Args[0], err, strings.Join(strings.Fields(string(output)), " "))
	}
	return "OK", nil
}

// checkVolume fails if a data folder is on a disk that cannot keep the logs safely.
func checkVolume(folder string) error {
	return logstore.CheckVolume(filepath.Join(folder, storesFolder, logStore))
}
