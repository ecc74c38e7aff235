package main

import (
	"fmt"
	"os"
	"path"
	"path/filepath"
	"strings"
)

func (m mutant) pkg() string { return "./internal/" + path.Dir(m.file) }

// source returns the file that the mutant changes, and its version of that file.
func (m mutant) source() (file, changed string, err error) {
	counts, err := occurrences(m.pkg(), m.old)
	if err != nil {
		return "", "", err
	}
	file = filepath.Join("internal", m.file)
	found := counts[file]
	if found == 0 {
		for other, count := range counts {
			if !strings.HasSuffix(other, "_test.go") {
				file = other
				found += count
			}
		}
	}
	if found != 1 {
		return "", "", fmt.Errorf("%q is in or beside %s %d times, not once; update test/mutants/table.go", m.old, m.file, found)
	}
	original, err := os.ReadFile(file)
	return file, strings.Replace(string(original), m.old, m.new, 1), err
}

// testPackage returns the package that has the mutant's test.
func (m mutant) testPackage() (string, error) {
	for _, pkg := range []string{m.pkg(), scripts, "./internal/core/regional", "./internal/core/evaluate", "./internal/core/agreed", "./test/expiry"} {
		counts, err := occurrences(pkg, "func "+m.test+"(")
		if err != nil || len(counts) > 0 {
			return pkg, err
		}
	}
	return "", fmt.Errorf("there is no %s", m.test)
}

// occurrences counts a text in each of a folder's Go files that has it.
func occurrences(dir, text string) (map[string]int, error) {
	files, err := filepath.Glob(filepath.Join(dir, "*.go"))
	if err != nil {
		return nil, err
	}
	counts := map[string]int{}
	for _, file := range files {
		source, err := os.ReadFile(file)
		if err != nil {
			return nil, err
		}
		if count := strings.Count(string(source), text); count > 0 {
			counts[file] = count
		}
	}
	return counts, nil
}
