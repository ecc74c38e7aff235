package host

import (
	"fmt"
	"log/slog"
	"net"
	"testing"

	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/security/access"
	"github.com/quayside/tidemark/internal/shell/config"
	"github.com/quayside/tidemark/internal/sys/names"
)

// Nothing here listens or dials.
func TestANodeOnANetworkAcknowledgesNoWriteFromOneDisk(t *testing.T) {
	for _, example := range []struct {
		address string
		copies  int
		refuses bool
	}{{"192.0.2.1:7000", 1, true}, {"192.0.2.1:7000", 2, false}, {"127.0.0.1:7000", 1, false}} {
		settings := &config.Config{Regions: []string{"us", "eu", "ap"}}
		for number := range 3 * example.copies {
			settings.Nodes = append(settings.Nodes, config.Node{
				Name: fmt.Sprint(number), Region: settings.Regions[number%3], Client: example.address, Peer: example.address,
			})
		}
		h := &host{Options: Options{Logger: slog.New(slog.DiscardHandler)}, addresses: settings.Nodes[0], bound: settings.Nodes[0]}
		h.book = names.NewBook(net.DefaultResolver.LookupNetIP, nil)
		h.protectSingleCopies(t.Context(), settings.NewMap())
		h.guard.Enforce(new(access.Policy)) // as a reload does
		for level := command.Eventual; level <= command.Strong; level++ {
			for _, words := range [][][]byte{{[]byte("GET"), []byte("k")}, {[]byte("INCR"), []byte("k")}} {
				request := command.Request{Level: level}
				if err := request.ParseAs(command.SyntaxNamed(words[0]), words); err != nil {
					t.Fatal(err)
				}
				want := example.refuses && level != command.Strong && request.Operation.Writes()
				if refusal := h.guard.Policy().CheckLevel(&request, request.Key); (refusal != nil) != want {
					t.Errorf("%+v: %v %s got %v", example, level, words[0], refusal)
				}
			}
		}
	}
}
