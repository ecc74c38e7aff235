// Package testport gives tests loopback ports that stay theirs while nothing listens on them. Only tests import it.
package testport

import (
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"testing"
)

// Ports are handed out in blocks, below those that the kernel picks for outgoing connections.
const blockSize, blockCount = 50, 190

// firstPort is lower on a machine whose outgoing ports start low, or one of
// those could take a node's port before the node listens on it.
var firstPort = func() int {
	outgoing := 32768
	if setting, err := os.ReadFile("/proc/sys/net/ipv4/ip_local_port_range"); err == nil {
		fmt.Sscan(string(setting), &outgoing)
	}
	const usual, lowest = 23200, 2000
	return max(lowest, min(usual, outgoing-blockSize*blockCount))
}()

// Listeners listens on count ports in a row, which no other test, in any process, will be given until this one ends.
// The test must close them.
func Listeners(t testing.TB, count int) []net.Listener {
	t.Helper()
	for range 10 * blockCount {
		first := firstPort + blockSize*rand.IntN(blockCount-count/blockSize)
		// Each block has a port of its own, below the range, that is held as a claim on it.
		claims, claimed := listenOnAll(firstPort-blockCount+(first-firstPort)/blockSize, count/blockSize+1)
		if claimed {
			trials, free := listenOnAll(first, count)
			if free {
				t.Cleanup(func() { closeAll(claims) })
				return trials
			}
			closeAll(trials)
		}
		closeAll(claims)
	}
	t.Fatalf("found no %d free ports in a row", count)
	return nil
}

func listenOnAll(first, count int) (listeners []net.Listener, all bool) {
	for port := first; port < first+count; port++ {
		listener, err := net.Listen("tcp", fmt.Sprint("127.0.0.1:", port))
		if err != nil {
			return listeners, false
		}
		listeners = append(listeners, listener)
	}
	return listeners, true
}

func closeAll(listeners []net.Listener) {
	for _, listener := range listeners {
		listener.Close()
	}
}
