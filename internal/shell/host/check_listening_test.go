package host

import (
	"net"
	"testing"

	"github.com/quayside/tidemark/internal/shell/config"
)

func TestTheCheckTriesTheAddresses(t *testing.T) {
	taken, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer taken.Close()
	address := taken.Addr().String()
	for _, c := range []struct {
		address, held string
		passes        bool
	}{{address, portOf(address), true}, {address, "1 2", false}, {"127.0.0.1:0", "1 2", true}, {"192.0.2.1:1", "1 2", false}} {
		t.Setenv(heldPortsVariable, c.held)
		h := &host{bound: config.Node{Admin: c.address}}
		if err := h.checkListening(); (err == nil) != c.passes {
			t.Errorf("%+v gave %v", c, err)
		}
	}
}
