package node_test

import (
	"go/ast"
	"go/build"
	"go/parser"
	"go/token"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

// A seed replays only while the core gets time, randomness, the network and the disk from its host.
var (
	forbiddenImport = regexp.MustCompile(`^(os|net|sync|syscall|context|crypto/rand|math/rand$|golang.org/x/sys)(/|$)`)
	forbiddenName   = regexp.MustCompile(`^time\.(Now|Since|Until|Sleep|After|AfterFunc|Tick|NewTimer|NewTicker)$|^rand\.(N|Perm|Shuffle|(Int|Uint|Float)\w*)$`)
)

// TryRead and Peers.Elsewhere run beside the core's events, so what they read needs a guard. So does what lanes share.
var sharedWithReaders = map[string][]string{
	"storage/arena":  {"sync", "sync/atomic"},
	"storage/table":  {"sync/atomic"},
	"core/regional":  {"sync/atomic"},
	"core/node":      {"sync", "sync/atomic"},
	"core/peers":     {"sync", "sync/atomic"},
	"core/frontier":  {"sync", "sync/atomic"},
	"core/consensus": {"sync", "sync/atomic"},
	"core/stream":    {"sync"},
	"core/directory": {"sync/atomic"},
	"core/transfer":  {"sync/atomic"},
	"core/replica":   {"sync/atomic"},
}

// The core is this package and all of ours that it imports.
func TestTheCoreTouchesNothingOutsideItself(t *testing.T) {
	const ours = "github.com/quayside/tidemark/internal/"
	seen := map[string]bool{"core/node": true}
	for queue := []string{"core/node"}; len(queue) > 0; queue = queue[1:] {
		found, err := build.ImportDir(filepath.Join("..", "..", queue[0]), 0)
		if err != nil {
			t.Fatal(err)
		}
		for _, imported := range found.Imports {
			if forbiddenImport.MatchString(imported) && !slices.Contains(sharedWithReaders[queue[0]], imported) {
				t.Errorf("package %s imports %s", queue[0], imported)
			}
			if name, isOurs := strings.CutPrefix(imported, ours); isOurs && !seen[name] {
				seen[name], queue = true, append(queue, name)
			}
		}
		for _, name := range found.GoFiles {
			inspect(t, filepath.Join(found.Dir, name))
		}
	}
	if !seen["core/consensus"] {
		t.Errorf("looked only at %v", seen)
	}
}

func inspect(t *testing.T, path string) {
	files := token.NewFileSet()
	file, err := parser.ParseFile(files, path, nil, parser.SkipObjectResolution)
	if err != nil {
		t.Fatal(err)
	}
	for syntax := range ast.Preorder(file) {
		switch syntax := syntax.(type) {
		case *ast.GoStmt, *ast.SelectStmt:
			t.Errorf("%v: the core starts no goroutine, and waits for none", files.Position(syntax.Pos()))
		case *ast.SelectorExpr:
			if owner, named := syntax.X.(*ast.Ident); named && forbiddenName.MatchString(owner.Name+"."+syntax.Sel.Name) {
				t.Errorf("%v: the core may not use %s.%s", files.Position(syntax.Pos()), owner.Name, syntax.Sel.Name)
			}
		}
	}
}
