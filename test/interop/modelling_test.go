package interop

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/quayside/tidemark/internal/harness/dev"
)

// Users copy this checkout, so it is run as the page has it.
func TestTheManualsCheckoutTakesStockOnceAndOnlyForAWholeOrder(t *testing.T) {
	node := startCluster(t, dev.Options{NodesPerRegion: 1, RoundTrips: nearby}).addresses["us-1"]
	client, err := filepath.Abs("../../clients/python")
	if err != nil {
		t.Fatal(err)
	}
	folder := t.TempDir()
	err = os.WriteFile(filepath.Join(folder, "place_order.lua"), []byte(firstModellingExample(t, "lua")), 0o600)
	if err != nil {
		t.Fatal(err)
	}

	program := strings.ReplaceAll(firstModellingExample(t, "python"), "127.0.0.1:7000", node)
	python := exec.CommandContext(t.Context(), filepath.Join(client, ".venv/bin/python"), "-B", "-c", program)
	python.Dir = folder
	python.Env = append(os.Environ(), "PYTHONPATH="+filepath.Join(client, "src"))
	output, err := python.CombinedOutput()
	if want := "placed\nplaced\nsold out\n2\n"; err != nil || string(output) != want {
		t.Errorf("the checkout printed %q, and the page says %q: %v", output, want, err)
	}
}

func firstModellingExample(t *testing.T, language string) string {
	page, err := os.ReadFile("../../docs/modelling.md")
	block := regexp.MustCompile("(?ms)^```" + language + "\n(.*?)^```").FindSubmatch(page)
	if block == nil {
		t.Fatalf("docs/modelling.md has no example in %s: %v", language, err)
	}
	return string(block[1])
}
