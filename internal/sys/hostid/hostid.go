// Package hostid says which computer this process runs on.
package hostid

import (
	"crypto/sha256"
	"encoding/binary"
	"os"
)

// Variable names the environment variable that overrides what the system says. Containers need it,
// since they have the identity of their image and not of the computer that they are on.
const Variable = "TIDEMARK_HOST_ID"

// Host identifies a computer. Both parts are digests, so they give away nothing of it.
type Host struct {
	// ID outlasts a reboot and a new data disk, but not a move to another computer.
	ID uint64 `json:"id,string"`
	// Boot is the same for all processes under one running kernel, in whatever container, and differs under any other.
	Boot uint64 `json:"boot,string"`
}

// Local returns this computer's identity.
func Local() Host {
	identity := []byte(os.Getenv(Variable))
	if len(identity) == 0 {
		identity = read("/etc/machine-id", "/sys/class/dmi/id/product_uuid")
	}
	return Host{ID: digest(identity), Boot: digest(read("/proc/sys/kernel/random/boot_id"))}
}

// IsCloneOf reports whether two running computers have one identity.
func (h Host) IsCloneOf(other Host) bool { return h.ID == other.ID && h.Boot != other.Boot }

// read joins those of the files that exist and may be read.
func read(paths ...string) (joined []byte) {
	for _, path := range paths {
		content, _ := os.ReadFile(path)
		joined = append(joined, content...)
	}
	return joined
}

func digest(content []byte) uint64 {
	sum := sha256.Sum256(content)
	return binary.BigEndian.Uint64(sum[:])
}
