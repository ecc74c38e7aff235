package documents

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

// A failed assertion gives only a number, so that must lead to the invariant which names the assertion's file.
func TestEveryAssertionIsListedUnderItsNumber(t *testing.T) {
	t.Chdir("../..")
	document, err := os.ReadFile("docs/safety.md")
	if err != nil {
		t.Fatal(err)
	}
	type place struct{ number, file string }
	listed := map[place]bool{}
	fileName := regexp.MustCompile("`([\\w./]+\\.go)`")
	for _, item := range regexp.MustCompile(`(?m)^(\d+)\. (.*(?:\n +.*)*)`).FindAllStringSubmatch(string(document), -1) {
		_, places, _ := strings.Cut(strings.ToLower(item[2]), "asserted")
		for _, name := range fileName.FindAllStringSubmatch(places, -1) {
			listed[place{item[1], filepath.Join("internal/core", name[1])}] = true
		}
	}

	asserted := map[place]bool{}
	eachMatch(t, "internal", ".go", `invariant\.Check\((\d+),`, func(path, number string) {
		asserted[place{number, path}] = true
	})
	for p := range asserted {
		if !listed[p] {
			t.Errorf("%s asserts invariant %s, and docs/safety.md does not say so", p.file, p.number)
		}
	}
	for p := range listed {
		if !asserted[p] {
			t.Errorf("docs/safety.md says that %s asserts invariant %s, and it does not", p.file, p.number)
		}
	}
}
