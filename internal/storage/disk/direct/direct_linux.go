package direct

import (
	"math/rand/v2"
	"runtime"
	"sync"

	"golang.org/x/sys/unix"
)

const (
	// A core makes at most about 40,000 fetches a second, so this many keep it busy on a disk that takes 0.8 ms.
	readsPerCore = 32
	coresPerRing = ringDepth / readsPerCore
	mostRings    = 4
)

// At a process's start, GOMAXPROCS allows for affinity and for a container's quota.
var cores = min(runtime.GOMAXPROCS(0), mostRings*coresPerRing)

// rings has as many as the kernel would give. They last as long as the process.
var rings = sync.OnceValue(func() (made []*ring) {
	for len(made)*coresPerRing < cores {
		next, err := newRing()
		if err != nil {
			break
		}
		made = append(made, next)
	}
	return made
})

// Bypass has all later transfers of a file go past the kernel's cache, and reports whether the file system agrees.
// They must then be aligned, as this package's are.
func Bypass(file uintptr) bool {
	_, err := unix.FcntlInt(file, unix.F_SETFL, unix.O_DIRECT)
	return err == nil
}

// Asynchronous reports whether the kernel takes reads that hold no thread.
func Asynchronous() bool { return len(rings()) > 0 }

// AtOnce returns how many reads are worth having under way. More than that wait their turn.
func AtOnce() int {
	if !Asynchronous() {
		return ThreadedAtOnce
	}
	return min(max(2, cores)*readsPerCore, len(rings())*ringDepth)
}

func read(file uintptr, into []byte, offset int64) (int, error) {
	all := rings()
	if len(all) == 0 {
		return readOnThread(file, into, offset)
	}
	return all[rand.IntN(len(all))].read(file, into, offset)
}
