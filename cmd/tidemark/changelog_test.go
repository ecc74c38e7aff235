package main

import (
	"fmt"
	"os"
	"regexp"
	"testing"

	"github.com/quayside/tidemark/internal/model/version"
)

// The promise that stored data opens in later releases refers to this table.
func TestTheChangelogsLastColumnHasTheNewestFormats(t *testing.T) {
	changelog, err := os.ReadFile("../../CHANGELOG.md")
	if err != nil {
		t.Fatal(err)
	}
	expectRow := func(first, last string) {
		if !regexp.MustCompile(`(?m)^\| ` + first + ` \|.*\| ` + last + `\b[^|]*\|$`).Match(changelog) {
			t.Errorf("CHANGELOG.md's table of formats has no row for %q that ends with %q", first, last)
		}
	}
	expectRow("format", fmt.Sprint("version ", version.Newest))
	for _, format := range formats {
		expectRow(format.name, fmt.Sprint(format.version))
	}
}
