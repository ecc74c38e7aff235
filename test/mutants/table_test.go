package main

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

// Running the mutants takes minutes. This only keeps the table in step with the code.
func TestEveryMutantStillCompiles(t *testing.T) {
	t.Chdir("../..")
	for _, m := range mutants {
		t.Run(m.name, func(t *testing.T) {
			mutated, err := m.prepare(t.TempDir())
			if err != nil {
				t.Fatal(err)
			}
			if !declares("internal/harness/sim", m.test) && !declares(m.pkg(), m.test) {
				t.Errorf("there is no %s", m.test)
			}
			if output, err := mutated.goCommand("build", "-o", os.DevNull, m.pkg()).CombinedOutput(); err != nil {
				t.Errorf("%v\n%s", err, output)
			}
		})
	}
}

func declares(dir, test string) bool {
	files, _ := filepath.Glob(filepath.Join(dir, "*_test.go"))
	return slices.ContainsFunc(files, func(file string) bool {
		source, _ := os.ReadFile(file)
		return strings.Contains(string(source), "func "+test+"(")
	})
}
