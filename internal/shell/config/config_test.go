package config

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

const sample = `regions = ["us", "eu", "ap"]
nodes = [
  { name = "us-1", region = "us", client = "a:7000", peer = "a:7100" },
  { name = "us-2", region = "us", client = "b:7000", peer = "b:7100" },
  { name = "eu-1", region = "eu", client = "c:7000", peer = "c:7100" },
  { name = "ap-1", region = "ap", client = "d:7000", peer = "d:7100" },
]`

// loadEdited loads the sample with one replacement made.
func loadEdited(t *testing.T, old, replacement string) (*Config, error) {
	path := filepath.Join(t.TempDir(), "tidemark.toml")
	if err := os.WriteFile(path, []byte(strings.Replace(sample, old, replacement, 1)), 0o644); err != nil {
		t.Fatal(err)
	}
	return Load(path)
}

func TestMistakesAreNamed(t *testing.T) {
	for _, mistake := range []struct{ old, replacement, want string }{
		{"nodes =", "nodes", "line 2"},
		{"", "shard = 4\n", `no setting called "shard"`},
		{"", "shards = -1\n", "shards must be"},
		{"", "backlog_kib = -1\n", "backlog_kib must be"},
		{"", "cache_mib = -1\n", "cache_mib must be"},
		{"", "home = \"mars\"\n", `home is "mars"`},
		{`, "ap"]`, "]", "exactly 3"},
		{`"ap"]`, `"us"]`, "region us is listed twice"},
		{`region = "ap"`, `region = "eu"`, "region ap has no nodes"},
		{`region = "us"`, `region = "mars"`, `us-1 is in region "mars"`},
		{"us-2", "us-1", "node us-1 is listed twice"},
		{"us-2", "../us", `node name "../us"`},
		{"b:7000", "a:7100", "a:7100 is used twice"},
		{"b:7000", "b:70000", "host:port"},
		{`, peer = "b:7100"`, "", "us-2 needs client and peer"},
	} {
		if _, err := loadEdited(t, mistake.old, mistake.replacement); err == nil || !strings.Contains(err.Error(), mistake.want) {
			t.Errorf("with %q for %q: got %v, want %q", mistake.replacement, mistake.old, err, mistake.want)
		}
	}
}

func TestOnlyNodesAndAddressesMayChange(t *testing.T) {
	original, err := loadEdited(t, "", "")
	if err != nil {
		t.Fatal(err)
	}
	founded := original.NewMap()
	for _, edit := range []struct{ old, replacement, want string }{
		{"", "home = \"us\"\n", "home as us, but the cluster was founded with eu"},
		{"", "shards = 99\n", "number of shards"},
		{`"us", "eu"`, `"eu", "us"`, "regions"},
		{`region = "us"`, `region = "eu"`, "region of us-1"},
	} {
		edited, err := loadEdited(t, edit.old, edit.replacement)
		if err == nil {
			err = edited.Matches(founded)
		}
		if err == nil || !strings.Contains(err.Error(), edit.want) {
			t.Errorf("with %q for %q: got %v, want %q", edit.replacement, edit.old, err, edit.want)
		}
	}

	for _, edit := range [][2]string{{"us-2", "us-3"}, {`{ name = "us-2"`, "#"}} {
		if edited, err := loadEdited(t, edit[0], edit[1]); err != nil || edited.Matches(founded) != nil {
			t.Errorf("a configuration with %q for %q is refused", edit[1], edit[0])
		}
	}

	moved, _ := loadEdited(t, "b:7100", "elsewhere:1")
	moved.Nodes[0], moved.Nodes[1] = moved.Nodes[1], moved.Nodes[0]
	current, err := moved.Readdress(founded), moved.Matches(founded)
	if err != nil || current.Nodes[1].Name != "us-2" || current.Nodes[1].PeerAddress != "elsewhere:1" {
		t.Errorf("after a move and a reordering: %+v, %v", current, err)
	}
}
