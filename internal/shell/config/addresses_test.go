package config

import (
	"slices"
	"strings"
	"testing"
)

func TestANodeListensApartFromWhatItAnnounces(t *testing.T) {
	const first = `peer = "a:7100"`
	for settings, want := range map[string][]string{
		`admin = "a:7200"`:                    {"a:7000", "a:7100", "a:7200"},
		`listen = "::"`:                       {"[::]:7000", "[::]:7100"},
		`listen = "x", listen_client = "y:1"`: {"y:1", "x:7100"},
	} {
		loaded, err := loadEdited(t, first, first+", "+settings)
		if err != nil {
			t.Fatal(err)
		}
		got := loaded.Nodes[0].Listening().Addresses()
		if !slices.Equal(got, want) || loaded.NewMap().Nodes[0].ClientAddress != "a:7000" {
			t.Errorf("with %s it listens on %v, and announces %+v", settings, got, loaded.NewMap().Nodes[0])
		}
	}
	for settings, want := range map[string]string{
		`listen = "0.0.0.0:7000"`:           "a host with no port",
		`listen_peer = "0.0.0.0"`:           "host:port",
		`listen_admin = "x:1"`:              "needs admin too",
		`certificate_names = ["lb.x:7000"]`: "with no port",
	} {
		if _, err := loadEdited(t, first, first+", "+settings); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("with %s: got %v, want %q", settings, err, want)
		}
	}
}

func TestAWildcardIsNeverAnnounced(t *testing.T) {
	original, _ := loadEdited(t, "", "")
	own, err := loadEdited(t, "a:7000", "0.0.0.0:7000")
	if err != nil {
		t.Fatal(err)
	}
	if got := own.Readdress(original.NewMap()).Nodes[0].ClientAddress; got != "a:7000" {
		t.Errorf("clients are told to dial %s", got)
	}
	if own.Nodes[0].CheckAnnounced() == nil || original.Nodes[0].CheckAnnounced() != nil {
		t.Error("only the wildcard should be refused for a new member")
	}
}
