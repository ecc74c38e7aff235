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
	program := strings.ReplaceAll(firstModellingExample(t, "python"), "127.0.0.1:7000", node)
	if output, want := runBesideTheCheckout(t, "-c", program), "placed\nplaced\nsold out\n2\n"; output != want {
		t.Errorf("the checkout printed %q, and the page says %q", output, want)
	}
}

func TestTheManualsCheckoutSurvivesACrashAtEachStepAndLateRepeats(t *testing.T) {
	nodes := startCluster(t, dev.Options{NodesPerRegion: 1, RoundTrips: nearby}).addresses
	program, err := filepath.Abs("checkout.py")
	if err != nil {
		t.Fatal(err)
	}
	output := runBesideTheCheckout(t, program, firstModellingExample(t, "python"), nodes["us-1"], nodes["eu-1"], nodes["ap-1"])
	if output != "10 crashes\n" {
		t.Errorf("the program printed %q", output)
	}
}

// runBesideTheCheckout runs Python with the project's client, in a folder that has the page's script.
func runBesideTheCheckout(t *testing.T, arguments ...string) string {
	client, err := filepath.Abs("../../clients/python")
	if err != nil {
		t.Fatal(err)
	}
	folder := t.TempDir()
	err = os.WriteFile(filepath.Join(folder, "place_order.lua"), []byte(firstModellingExample(t, "lua")), 0o600)
	if err != nil {
		t.Fatal(err)
	}
	python := exec.CommandContext(t.Context(), filepath.Join(client, ".venv/bin/python"), append([]string{"-B"}, arguments...)...)
	python.Dir = folder
	python.Env = append(os.Environ(), "PYTHONPATH="+filepath.Join(client, "src"))
	output, err := python.CombinedOutput()
	if err != nil {
		t.Fatalf("%v\n%s", err, output)
	}
	return string(output)
}

func firstModellingExample(t *testing.T, language string) string {
	page, err := os.ReadFile("../../docs/modelling.md")
	block := regexp.MustCompile("(?ms)^```" + language + "\n(.*?)^```").FindSubmatch(page)
	if block == nil {
		t.Fatalf("docs/modelling.md has no example in %s: %v", language, err)
	}
	return string(block[1])
}
