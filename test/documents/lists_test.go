package documents

import (
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

const (
	markedBug = `known\.Bug\(t, "(\w+)"`
	listedBug = `(?m)^### ([A-Z]\d\w*)\b`
)

func TestTheKnownIssuesAreThoseThatTestsAreMarkedWith(t *testing.T) {
	t.Chdir("../..")
	marked, listed := map[string]bool{}, map[string]bool{}
	eachMatch(t, ".", "_test.go", markedBug, func(_, id string) { marked[id] = true })
	eachMatch(t, "docs", "known-issues.md", listedBug, func(_, id string) { listed[id] = true })
	if !maps.Equal(marked, listed) {
		t.Errorf("tests are marked with %v, and docs/known-issues.md lists %v",
			slices.Sorted(maps.Keys(marked)), slices.Sorted(maps.Keys(listed)))
	}
}

func TestTheJournalHasAPageForEachKnownIssue(t *testing.T) {
	t.Chdir("../..")
	eachMatch(t, "docs", "known-issues.md", listedBug, func(_, id string) {
		if pages, _ := filepath.Glob("journal/bugs/" + id + "-*.md"); len(pages) == 0 {
			t.Errorf("docs/known-issues.md lists %s, and there is no journal/bugs/%[1]s-….md", id)
		}
	})
}

// An operator searches the table for what status has printed, so its quotations must stay exact.
func TestTheStatusMessagesThatAreQuotedExist(t *testing.T) {
	t.Chdir("../..")
	var source strings.Builder
	for _, path := range sourceFiles(t) {
		if strings.HasPrefix(path, "internal/ops/admin/") && !strings.HasSuffix(path, "_test.go") {
			source.WriteString(read(t, path))
		}
	}
	_, section, _ := strings.Cut(read(t, "docs/troubleshooting.md"), "| message | action |\n| --- | --- |\n")
	table, _, found := strings.Cut(section, "\n\n")
	if !found {
		t.Fatal("docs/troubleshooting.md has no table of messages")
	}
	for row := range strings.Lines(table) {
		messages, _, _ := strings.Cut(row, " | ")
		for _, quotation := range inlineCode.FindAllString(messages, -1) {
			for words := range strings.SplitSeq(strings.Trim(quotation, "`"), "…") {
				if !strings.Contains(source.String(), strings.TrimSpace(words)) {
					t.Errorf("docs/troubleshooting.md quotes %q, which status does not say", words)
				}
			}
		}
	}
}
