package recovery

import (
	"math/rand/v2"
	"reflect"
	"testing"

	"github.com/quayside/tidemark/internal/model/topology"
	"github.com/quayside/tidemark/internal/model/wire"
)

func TestAHistoryAndARegisterReadBackWithOrWithoutHosts(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 500 {
		var history History
		for range random.IntN(mostUncleanTerms + 1) {
			history.UncleanTerms = append(history.UncleanTerms, random.Uint64())
		}
		for machine := range random.IntN(4) {
			history.Hosts = append(history.Hosts, Hosting{topology.NodeID(1000 * machine), HostID(random.Uint64())})
		}
		register := Register{UncleanTerms: history.UncleanTerms, Hosts: history.Hosts, Reserved: random.Uint64()}
		var w wire.Writer
		history.Encode(&w)
		register.Encode(&w)
		r := wire.NewReader(w.Bytes)
		if !reflect.DeepEqual(DecodeHistory(r), history) || !reflect.DeepEqual(DecodeRegister(r), register) || r.More() {
			t.Fatalf("%+v did not read back", history)
		}
	}
}

func TestARegisterOfDataFolder10IsRead(t *testing.T) {
	var w wire.Writer
	EncodeIDs(&w, []uint64{7, 3})
	EncodeIDs(&w, []uint64{11})
	w.Fixed(9)
	want := Register{UncleanTerms: []uint64{7, 3}, Promisers: []uint64{11}, Reserved: 9}
	if got := DecodeRegister(wire.NewReader(w.Bytes)); !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v", got)
	}
}
