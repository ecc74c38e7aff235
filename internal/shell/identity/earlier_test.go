package identity

import (
	"context"
	"encoding/binary"
	"encoding/json"
	"io"
	"net"
	"strings"
	"testing"

	"github.com/quayside/tidemark/internal/model/topology"
	"github.com/quayside/tidemark/internal/model/version"
	"github.com/quayside/tidemark/internal/shell/transport"
)

// dialEarlierRelease stands in for one node, which answers any question in a greeting of the given format.
func dialEarlierRelease(node string, format byte, held *Identity) transport.DialFunc {
	welcome, _ := json.Marshal(map[string]any{"answer": held})
	greeting := append([]byte("TIDEMARK"), format)
	greeting = binary.BigEndian.AppendUint32(greeting, uint32(len(welcome)))
	greeting = append(greeting, welcome...)
	return func(ctx context.Context, name, address string) (net.Conn, error) {
		if name != node {
			return transport.DialTCP(ctx, name, address)
		}
		ours, theirs := net.Pipe()
		go io.Copy(io.Discard, theirs)
		go theirs.Write(greeting)
		return ours, nil
	}
}

func TestANodeDoesNotStartBesideOneThatServesAnEarlierVersion(t *testing.T) {
	const earlier = version.Oldest - 1
	for name, example := range map[string]struct {
		peer    string
		format  byte
		active  version.Number
		refuses bool
	}{
		"every node has this release":      {"nobody", transport.Format, earlier, false},
		"one serves an earlier version":    {"eu", transport.Format, earlier, true},
		"one speaks the first protocol":    {"eu", transport.Format - 1, 0, true},
		"only this node's own map is late": {"eu", transport.Format, version.Oldest, false},
	} {
		settings, keepers := startKeepers(t)
		own := New(settings.NewMap())
		own.Map.Gate = topology.Gate{Floor: earlier, Active: earlier}
		for _, keeper := range keepers {
			if err := keeper.Adopt(own); err != nil {
				t.Fatal(err)
			}
		}
		theirs := *own
		theirs.Map = own.Map.Clone()
		theirs.Map.Gate = topology.Gate{Floor: example.active, Active: example.active}
		err := keepers[0].CheckAgainstPeers(t.Context(), dialEarlierRelease(example.peer, example.format, &theirs))
		refused := err != nil && strings.Contains(err.Error(), "eu still run an earlier version")
		if refused != example.refuses || (err != nil && !refused) {
			t.Errorf("%s: got %v", name, err)
		}
	}
}
