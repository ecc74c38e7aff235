package topology_test

import (
	"encoding/json"
	"reflect"
	"testing"

	"github.com/quayside/tidemark/internal/model/topology"
)

func TestOnlyTheMembersFormOfAMapHasTheSecrets(t *testing.T) {
	layout := topology.New([...]string{"us", "eu", "ap"}, 0, []topology.Node{{Region: 0}, {Region: 1}, {Region: 2}}, 1)
	layout.TokenKeys = topology.FirstTokenKeys(topology.TokenSecret{1})
	layout.TokenKeys.Add(topology.TokenSecret{2})
	if decoded := topology.Decode(layout.Encode()); !reflect.DeepEqual(decoded.TokenKeys, layout.TokenKeys) {
		t.Errorf("members would get the keys %v", decoded.TokenKeys)
	}
	shown, _ := json.Marshal(layout.TokenKeys)
	if want := `{"accepted":[{"number":1},{"number":2}],"signing":1}`; string(shown) != want {
		t.Errorf("operators would see %s", shown)
	}
}

func TestARotationNeverUsesAKeyFromBeforeItBegan(t *testing.T) {
	keys := topology.FirstTokenKeys(topology.TokenSecret{1})
	keys.Add(topology.TokenSecret{2}) // by a rotation that was interrupted
	keys.Add(topology.TokenSecret{3})
	if keys.Use(2) == nil || keys.Use(1) == nil || keys.Retire(3) == nil {
		t.Errorf("a change that was based on an earlier map went through: %v", keys)
	}
	want := topology.TokenKeys{Accepted: []topology.TokenKey{{Number: 3, Secret: topology.TokenSecret{3}}}, Signing: 3}
	if keys.Use(3) != nil || len(keys.Accepted) != 2 || keys.Retire(3) != nil || !reflect.DeepEqual(keys, want) {
		t.Errorf("the keys are %v", keys)
	}
	for keys.Add(topology.TokenSecret{4}) == nil && len(keys.Accepted) <= topology.MaxTokenKeys {
		keys.Use(keys.Newest())
	}
	if len(keys.Accepted) != topology.MaxTokenKeys {
		t.Errorf("%d keys are accepted", len(keys.Accepted))
	}
}
