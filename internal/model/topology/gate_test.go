package topology

import (
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/quayside/tidemark/internal/model/version"
)

func threeNodes() *Map {
	return New([...]string{"us", "eu", "ap"}, 0,
		[]Node{{Name: "us"}, {Name: "eu", Region: 1}, {Name: "ap", Region: 2}}, 2)
}

func TestTheGateSurvivesEncodingAndCanBeReadAlone(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 200 {
		m := threeNodes()
		m.Version = random.Uint64() >> random.IntN(64)
		m.Renumbered = random.IntN(2) == 0
		m.Gate.Active = version.Number(random.IntN(3))
		m.Gate.Floor = m.Gate.Active + version.Number(random.IntN(2))
		encoded := m.Encode()
		decoded := Decode(encoded)
		if decoded == nil || decoded.Gate != m.Gate || decoded.Renumbered != m.Renumbered ||
			decoded.Version != m.Version {
			t.Fatalf("%+v became %+v", m, decoded)
		}
		if alone := GateOf(encoded[:len(encoded)/2]); alone != m.Gate {
			t.Fatalf("half of a map with %+v gave %+v", m.Gate, alone)
		}
	}
}

func TestEachPhaseNeedsTheWordOfEveryMember(t *testing.T) {
	m := threeNodes()
	refuses := func(err error, want string) {
		t.Helper()
		if err == nil || !strings.Contains(err.Error(), want) {
			t.Fatalf("got %v, want a refusal with %q", err, want)
		}
	}
	said := map[string]Support{"us": {3, 3}, "eu": {2, 2}}
	refuses(m.RaiseFloor(3, said), ": eu, ap;")
	refuses(m.Activate(3, said), "floor has not been raised")
	said["eu"] = Support{3, 2}
	m.Nodes[2].State = Removed
	if err := m.RaiseFloor(3, said); err != nil {
		t.Fatal(err)
	}
	refuses(m.Activate(3, said), ": eu")
	said["eu"] = Support{3, 3}
	if m.Activate(3, said) != nil || m.RaiseFloor(2, said) != nil || m.Activate(2, said) != nil ||
		m.Gate != (Gate{3, 3}) {
		t.Errorf("the gate is at %+v", m.Gate)
	}
}
