package dev

import (
	"os"
	"path/filepath"
	"time"

	"github.com/quayside/tidemark/internal/harness/dev/faults"
	"github.com/quayside/tidemark/internal/shell/host"
	"github.com/quayside/tidemark/internal/sys/durable"
	"github.com/quayside/tidemark/internal/sys/memento"
)

// rebootPath names the file that has the computer's uptime at a node's last crash. It is beside the node's folder, since
// a reboot is no part of a disk, and it outlasts the supervisor, as a boot would.
func rebootPath(dir, name string) string { return filepath.Join(dir, name+".crashed") }

// reboot has a node's next process find a new boot, whose uptime cannot measure the outage.
func (c *Cluster) reboot(name string) error {
	if err := memento.Forget(c.id, name); err != nil {
		return err
	}
	return durable.WriteFile(rebootPath(c.dir, name), []byte(host.Uptime().String()))
}

// lastReboot is zero for a node that has never crashed.
func lastReboot(dir, name string) time.Duration {
	text, _ := os.ReadFile(rebootPath(dir, name))
	uptime, _ := time.ParseDuration(string(text))
	return uptime
}

// surroundings implements host.Surroundings.
type surroundings struct {
	*faults.Injector
	rebootedAt time.Duration
}

func (s surroundings) RebootedAt() time.Duration { return s.rebootedAt }
