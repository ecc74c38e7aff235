// Package documents checks the documents against the code.
package documents

import (
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

// The documents back their claims by naming tests. The journal is left out, since it also tells of tests that were replaced.
func TestEveryTestThatTheDocumentsNameExists(t *testing.T) {
	t.Chdir("../..")
	declared := map[string]bool{}
	eachMatch(t, ".", "_test.go", `(?m)^func (Test\w+)\(`, func(_, name string) { declared[name] = true })
	for _, root := range []string{"README.md", "CONTRIBUTING.md", "CHANGELOG.md", "docs", "internal/harness", "test/outages"} {
		eachMatch(t, root, ".md", `\b(Test[A-Z0-9]\w*)`, func(path, name string) {
			if !declared[name] {
				t.Errorf("%s names %s, and there is no such test; name the one that took its place", path, name)
			}
		})
	}
}

// eachMatch visits the pattern's first group, wherever it matches in a file under root whose name ends with suffix.
func eachMatch(t *testing.T, root, suffix, pattern string, visit func(path, match string)) {
	t.Helper()
	compiled := regexp.MustCompile(pattern)
	err := filepath.WalkDir(root, func(path string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(path, suffix) {
			return err
		}
		content, err := os.ReadFile(path)
		for _, match := range compiled.FindAllSubmatch(content, -1) {
			visit(path, string(match[1]))
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
}
