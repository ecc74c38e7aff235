package main

import (
	"crypto/sha256"
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"go/types"
	"io/fs"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/quayside/tidemark/internal/model/wire"
)

// encodingsOf has a summary of the encoders for each set of format versions. Add a row; change none that has been released.
var encodingsOf = map[string]string{
	"[8 6 12 10 10 2 1]":  "86e506d7831b",
	"[9 7 13 11 11 2 1]":  "13cf9ba99b9b",
	"[10 8 14 12 12 2 1]": "c4a19bae422b",
	"[11 9 15 13 13 2 1]": "2fd520d33338",
}

// A node takes a folder or a frame with its own versions for its own, so an encoding must not change under them.
// This notices a field that is added, removed, moved or given another type. It cannot notice a change of meaning.
func TestAChangedEncodingHasANewVersion(t *testing.T) {
	var versions []int
	for _, format := range formats {
		versions = append(versions, format.version)
	}
	if summary := summariseEncoders(t); summary != encodingsOf[fmt.Sprint(versions)] {
		t.Errorf("the encoders (%s) are not those of the versions %v: if any bytes have changed, raise the versions of the formats that hold them, "+
			"here and in docs/operations.md, and add a row to encodingsOf; if code has only moved, correct the row", summary, versions)
	}
}

// summariseEncoders hashes what each function writes with a wire.Writer, in order. Names and files do not count.
func summariseEncoders(t *testing.T) string {
	var encoders []string
	err := filepath.WalkDir("../../internal", func(path string, _ fs.DirEntry, err error) error {
		if filepath.Base(path) == "sim" {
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
