package documents

import (
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

// Each list has an entry for each id that tests are marked with, and no other. Each entry has a page in the journal.
func TestTheKnownIssuesAndAssumptionsAreThoseThatTestsAreMarkedWith(t *testing.T) {
	t.Chdir("../..")
	for _, list := range []struct{ mark, page, entry string }{
		{`(?:known\.Bug|onlyLocalDisksPass)\(t, "(\w+)"`, "known-issues.md", `(?m)^Bug \[(\w+)\]`},
		{`known\.Limit\(t, "(\w+)"`, "assumptions.md", `(?m)^Limit \[(\w+)\]`},
	} {
		marked, listed := map[string]bool{}, map[string]bool{}
		eachMatch(t, ".", "_test.go", list.mark, func(_, id string) { marked[id] = true })
		eachMatch(t, "docs", list.page, list.entry, func(_, id string) { listed[id] = true })
		if !maps.Equal(marked, listed) {
			t.Errorf("tests are marked with %v, and docs/%s lists %v",
				slices.Sorted(maps.Keys(marked)), list.page, slices.Sorted(maps.Keys(listed)))
		}
		for id := range listed {
			if pages, _ := filepath.Glob("journal/bugs/" + id + "-*.md"); len(pages) == 0 {
				t.Errorf("docs/%s lists %s, and there is no journal/bugs/%[2]s-….md", list.page, id)
			}
		}
	}
}

// An operator searches the tables for what status has printed, so its quotations must stay exact.
func TestTheStatusMessagesThatAreQuotedExist(t *testing.T) {
	t.Chdir("../..")
	var source strings.Builder
	for _, path := range sourceFiles(t) {
		if strings.HasPrefix(path, "internal/ops/admin/") && !strings.HasSuffix(path, "_test.go") {
			source.WriteString(read(t, path))
		}
	}
	sections := strings.Split(read(t, "docs/troubleshooting.md"), "| message | action |\n| --- | --- |\n")[1:]
	if len(sections) == 0 {
		t.Fatal("docs/troubleshooting.md has no table of messages")
	}
	var rows []string
	for _, section := range sections {
		table, _, _ := strings.Cut(section, "\n\n")
		rows = append(rows, strings.Split(table, "\n")...)
	}
	for _, row := range rows {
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

func TestTheReadmeHasALineForEachKnownIssue(t *testing.T) {
	t.Chdir("../..")
	readme := read(t, "README.md")
	marked, _, _ := strings.Cut(read(t, "docs/known-issues.md"), "\n## Not yet shown by a test")
	for line := range strings.Lines(marked) {
		if title, isIssue := strings.CutPrefix(strings.TrimSpace(line), "### "); isIssue && !strings.Contains(readme, "- ["+title+"](") {
			t.Errorf("README.md does not list %q", title)
		}
	}
}
