// Package layers checks that imports between the folders of internal/ run one way.
package layers

import (
	"go/build"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

// mayImport lists what each folder may use besides itself. Tests are exempt.
var mayImport = map[string][]string{
	"sys":      {},
	"model":    {},
	"storage":  {"model"},
	"core":     {"model", "storage"},
	"security": {"sys", "model"},
	"ops":      {"sys", "model", "storage", "core", "security"},
	"shell":    {"sys", "model", "storage", "core", "security", "ops"},
	"harness":  {"sys", "model", "storage", "core", "security", "ops", "shell"},
	"client":   {"model", "security"},
}

func TestImportsRunOneWay(t *testing.T) {
	t.Chdir("../..")
	checkImports(t, "client", "client")
	err := filepath.WalkDir("internal", func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.IsDir() && path != "internal" {
			checkImports(t, path, strings.Split(filepath.ToSlash(path), "/")[1])
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
}

func checkImports(t *testing.T, path, layer string) {
	allowed, listed := mayImport[layer]
	if !listed {
		t.Errorf("%s is in none of the layers", path)
		return
	}
	found, err := build.ImportDir(path, 0)
	if _, empty := err.(*build.NoGoError); err != nil && !empty {
		t.Fatal(err)
	}
	for _, imported := range found.Imports {
		name, ours := strings.CutPrefix(imported, "github.com/quayside/tidemark/internal/")
		target, _, _ := strings.Cut(name, "/")
		if ours && target != layer && !slices.Contains(allowed, target) {
			t.Errorf("%s imports %s, but %s may use only %v", path, name, layer, allowed)
		}
	}
}
