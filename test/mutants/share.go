package main

import (
	"crypto/sha256"
	"fmt"
	"go/build"
	"slices"
	"strings"
)

// share draws some of the rows. The same key draws the same ones, and a new row displaces at most one.
func share(rows []mutant, count int, key string) []mutant {
	rank := func(m mutant) string { return fmt.Sprintf("%x", sha256.Sum256([]byte(key+" "+m.name))) }
	ranked := slices.SortedFunc(slices.Values(rows), func(a, b mutant) int { return strings.Compare(rank(a), rank(b)) })
	return ranked[:min(count, len(ranked))]
}

// onlyComputing leaves out the rows whose tests may use sockets, and so have deadlines in real time.
// On a busy machine such a test can fail with nothing taken out. scripts/test tells its packages apart by the same rule.
func onlyComputing(rows []mutant) (kept []mutant, err error) {
	for _, m := range rows {
		folder, err := m.testPackage()
		if err != nil {
			return nil, fmt.Errorf("%s: %w", m.name, err)
		}
		pkg, err := build.ImportDir(folder, 0)
		if err != nil {
			return nil, err
		}
		if !slices.ContainsFunc(slices.Concat(pkg.TestImports, pkg.XTestImports), isNetwork) {
			kept = append(kept, m)
		}
	}
	return kept, nil
}

func isNetwork(imported string) bool { return imported == "net" || strings.HasPrefix(imported, "net/") }
