package main

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"go/types"
	"io/fs"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/quayside/tidemark/internal/model/version"
	"github.com/quayside/tidemark/internal/model/wire"
)

// encodingsOf has a summary of the encoders as of each released version.
var encodingsOf = map[version.Number]string{
	version.First:  "c4a19bae422b",
	version.Purges: "4dd321c9c55c",
	version.Third:  "703be5541ad2",
	version.Fourth: "d34179d17d4d",
	version.Fifth:  "7e57e602b4c2",
}

// A node takes a folder or a frame of its own version for its own, so an encoding must not change under that.
// This notices a field that is added, removed, moved or given another type. The logs in test/fixtures notice a change of meaning.
//
// A version counts as released once its fixtures are recorded. Until then its encodings may change.
func TestAChangedEncodingHasANewVersion(t *testing.T) {
	summary := summariseEncoders(t)
	fixtures := fmt.Sprint("../../test/fixtures/testdata/v", version.Newest)
	if _, err := os.Stat(fixtures); errors.Is(err, fs.ErrNotExist) {
		changelog, err := os.ReadFile("../../CHANGELOG.md")
		if err != nil || !strings.Contains(string(changelog), "\n## Unreleased") {
			t.Fatalf("version %d has no fixtures, but the changelog lists nothing as unreleased (%v)", version.Newest, err)
		}
		t.Skipf("version %d is not released; its encoders are now %s", version.Newest, summary)
	}
	if summary != encodingsOf[version.Newest] {
		t.Errorf("the encoders (%s) are not those of version %d: if any bytes have changed since that was released, "+
			"add a version to package version; otherwise correct its row in encodingsOf", summary, version.Newest)
	}
}

// summariseEncoders hashes what each function writes with a wire.Writer, in order. Names and files do not count.
func summariseEncoders(t *testing.T) string {
	var encoders []string
	err := filepath.WalkDir("../../internal", func(path string, _ fs.DirEntry, err error) error {
		if filepath.Base(path) == "harness" {
			return fs.SkipDir
		} else if err != nil || !strings.HasSuffix(path, ".go") || strings.HasSuffix(path, "_test.go") {
			return err
		}
		file, err := parser.ParseFile(token.NewFileSet(), path, nil, parser.SkipObjectResolution)
		if err != nil {
			return err
		}
		for _, declaration := range file.Decls {
			if writes := writesIn(declaration); len(writes) > 0 {
				encoders = append(encoders, strings.Join(writes, " "))
			}
		}
		return nil
	})
	if err != nil || len(encoders) < 50 {
		t.Fatalf("found %d encoders: %v", len(encoders), err)
	}
	slices.Sort(encoders)
	return fmt.Sprintf("%.6x", sha256.Sum256([]byte(strings.Join(encoders, "\n"))))
}

// writesIn lists the calls of a writer's methods, and of other encoders, in a declaration that names wire.Writer.
func writesIn(declaration ast.Decl) (writes []string) {
	namesWriter := false
	for syntax := range ast.Preorder(declaration) {
		switch syntax := syntax.(type) {
		case *ast.SelectorExpr:
			namesWriter = namesWriter || types.ExprString(syntax) == "wire.Writer"
		case *ast.CallExpr:
			called, _ := syntax.Fun.(*ast.Ident)
			if selected, isSelected := syntax.Fun.(*ast.SelectorExpr); isSelected {
				called = selected.Sel
			}
			if called == nil {
				continue
			}
			if _, isMethod := reflect.TypeFor[*wire.Writer]().MethodByName(called.Name); isMethod {
				writes = append(writes, called.Name)
			} else if strings.HasPrefix(strings.ToLower(called.Name), "encode") {
				writes = append(writes, "encode")
			}
		}
	}
	if !namesWriter {
		return nil
	}
	return writes
}
