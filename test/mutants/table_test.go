package main

import (
	"bytes"
	"encoding/json"
	"go/ast"
	"go/importer"
	"go/parser"
	"go/token"
	"go/types"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

// Running the mutants takes minutes. This only keeps the table in step with the code.
// It checks types as the compiler does, which is many times quicker than to generate code as well.
func TestEveryMutantStillCompiles(t *testing.T) {
	t.Chdir("../..")
	tree := listTree(t)
	for _, m := range mutants {
		t.Run(m.name, func(t *testing.T) {
			if _, err := m.testPackage(); err != nil {
				t.Error(err)
			}
			file, source, err := m.source()
			if err != nil {
				t.Fatal(err)
			}
			tree.check(t, file, source)
		})
	}
}

func TestATextIsFoundAnywhereInItsFolder(t *testing.T) {
	t.Chdir(t.TempDir())
	must(t, os.MkdirAll("internal/p", 0o755))
	for name, source := range map[string]string{
		"named.go":      "shared twice twice",
		"other.go":      "shared moved split",
		"third.go":      "split",
		"other_test.go": "moved tested",
	} {
		must(t, os.WriteFile("internal/p/"+name, []byte(source), 0o644))
	}
	for _, test := range []struct{ file, old, want string }{
		{"p/named.go", "shared", "internal/p/named.go"},
		{"p/named.go", "moved", "internal/p/other.go"},
		{"p/deleted.go", "moved", "internal/p/other.go"},
		{"p/named.go", "twice", ""},
		{"p/named.go", "split", ""},
		{"p/named.go", "tested", ""},
	} {
		file, source, err := mutant{file: test.file, old: test.old, new: "NEW"}.source()
		if file != test.want || (err == nil) != strings.Contains(source, "NEW") {
			t.Errorf("%+v gave %q, %q and %v", test, file, source, err)
		}
	}
}

// A tree has what it takes to check the types of any package in internal/.
type tree struct {
	files    *token.FileSet
	sources  map[string][]string // what the compiler would be given, by folder
	exports  map[string]string   // each package's compiled form, by import path
	importer types.Importer
}

func listTree(t *testing.T) *tree {
	fields := "-json=ImportPath,Dir,Export,CompiledGoFiles"
	list := exec.Command("go", "list", "-deps", "-export", "-compiled", fields, "./internal/...")
	list.Stderr = t.Output()
	listing, err := list.Output()
	must(t, err)
	tree := &tree{files: token.NewFileSet(), sources: map[string][]string{}, exports: map[string]string{}}
	for decoder := json.NewDecoder(bytes.NewReader(listing)); decoder.More(); {
		var pkg struct {
			ImportPath, Dir, Export string
			CompiledGoFiles         []string
		}
		must(t, decoder.Decode(&pkg))
		tree.sources[pkg.Dir] = pkg.CompiledGoFiles
		tree.exports[pkg.ImportPath] = pkg.Export
	}
	tree.importer = importer.ForCompiler(tree.files, "gc", tree.openExport)
	return tree
}

func (tree *tree) openExport(path string) (io.ReadCloser, error) { return os.Open(tree.exports[path]) }

// check fails the test unless a file's package is sound with source in the place of that file.
func (tree *tree) check(t *testing.T, file, source string) {
	file, err := filepath.Abs(file)
	must(t, err)
	dir, changed := filepath.Dir(file), filepath.Base(file)
	if !slices.Contains(tree.sources[dir], changed) {
		t.Skipf("%s is not compiled as it stands on this system", file)
	}
	var parsed []*ast.File
	for _, name := range tree.sources[dir] {
		var replacement any
		if name == changed {
			replacement = source
		}
		if !filepath.IsAbs(name) {
			name = filepath.Join(dir, name)
		}
		syntax, err := parser.ParseFile(tree.files, name, replacement, parser.SkipObjectResolution)
		must(t, err)
		parsed = append(parsed, syntax)
	}
	config := types.Config{Importer: tree.importer}
	_, err = config.Check(dir, tree.files, parsed, nil)
	must(t, err)
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
