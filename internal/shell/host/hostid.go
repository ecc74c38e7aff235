package host

import (
	"crypto/sha256"
	"encoding/binary"
	"os"
)

// hostIDVariable overrides what the system says. It is for hosts whose images share their identity, and for tests.
const hostIDVariable = "TIDEMARK_HOST_ID"

// hostID returns a number that outlasts a reboot and a new data disk, but not a move to another host.
func hostID() uint64 {
	identity := []byte(os.Getenv(hostIDVariable))
	if len(identity) == 0 {
		for _, path := range []string{"/etc/machine-id", "/sys/class/dmi/id/product_uuid"} {
			content, _ := os.ReadFile(path) // either may be missing, or only for root
			identity = append(identity, content...)
		}
	}
	digest := sha256.Sum256(identity)
	return binary.BigEndian.Uint64(digest[:])
}
