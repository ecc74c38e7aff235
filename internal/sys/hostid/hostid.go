// Package hostid says which computer this process runs on.
package hostid

import (
	"crypto/sha256"
	"encoding/binary"
	"os"
	"path/filepath"
)

// Variable names the environment variable that overrides what the system says. Containers need it,
// since they have the identity of their image and not of the computer that they are on.
const Variable = "TIDEMARK_HOST_ID"

// Host identifies a computer. Both parts are digests, so they give away nothing of it.
type Host struct {
	// ID outlasts a reboot and a new data disk, but not a move to another computer.
	ID uint64 `json:"id,string"`
	// Boot is the same for all processes under one running kernel, in whatever container, and differs under any other.
	// It is zero if the kernel does not say.
	Boot uint64 `json:"boot,string"`
}

// Local returns this computer's identity.
func Local() Host {
	identity := []byte(os.Getenv(Variable))
	if len(identity) == 0 {
		identity = append(read("/etc/machine-id"), hardwareID("/sys/class/dmi/id/product_uuid")...)
	}
	return Host{ID: digest(identity), Boot: bootID("/proc/sys/kernel/random/boot_id")}
}

// bootID gives zero if the file is hidden, as by systemd's ProcSubset=pid. Any other constant would make all boots look
// like one, and a node would then measure an outage by the uptimes of two.
func bootID(path string) uint64 {
	id := read(path)
	if len(id) == 0 {
		return 0
	}
	return digest(id)
}

// IsCloneOf reports whether two running computers have one identity.
func (h Host) IsCloneOf(other Host) bool { return h.ID == other.ID && h.Boot != other.Boot }

// hardwareID reads the DMI UUID. Only root may, so for any other user it is the copy that systemd passes, if it does.
func hardwareID(path string) []byte {
	own := read(path)
	if credentials := os.Getenv("CREDENTIALS_DIRECTORY"); len(own) == 0 && credentials != "" {
		return read(filepath.Join(credentials, "product_uuid"))
	}
	return own
}

// read returns nothing unless the file exists and may be read.
func read(path string) []byte {
	content, _ := os.ReadFile(path)
	return content
}

func digest(content []byte) uint64 {
	sum := sha256.Sum256(content)
	return binary.BigEndian.Uint64(sum[:])
}
