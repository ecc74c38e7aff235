package main

import (
	"fmt"
	"os"
	"slices"
	"testing"
)

func TestSharesRepeatAndComeRoundToEveryRow(t *testing.T) {
	var rows []mutant
	for index := range 50 {
		rows = append(rows, mutant{name: fmt.Sprint("row-", index)})
	}
	drawn := map[mutant]bool{}
	for commit := range 100 {
		key := fmt.Sprint("commit-", commit)
		first := share(rows, 10, key)
		slices.Reverse(rows)
		if again := share(rows, 10, key); len(first) != 10 || !slices.Equal(first, again) {
			t.Fatalf("%s drew %v, and then %v", key, first, again)
		}
		for _, row := range first {
			drawn[row] = true
		}
	}
	if len(drawn) != len(rows) {
		t.Errorf("only %d rows of %d were ever drawn", len(drawn), len(rows))
	}
}

func TestAShareHasNoTestInRealTime(t *testing.T) {
	t.Chdir(t.TempDir())
	for name, imported := range map[string]string{"pure": "time", "sockets": "net", "web": "net/http"} {
		must(t, os.MkdirAll("internal/"+name, 0o755))
		source := fmt.Sprintf("package p\nimport %q\nfunc TestIt() {}\n", imported)
		must(t, os.WriteFile("internal/"+name+"/p_test.go", []byte(source), 0o644))
	}
	row := func(name string) mutant { return mutant{name: name, test: "TestIt", file: name + "/p.go"} }
	kept, err := onlyComputing([]mutant{row("sockets"), row("pure"), row("web")})
	if err != nil || !slices.Equal(kept, []mutant{row("pure")}) {
		t.Errorf("kept %v, with %v", kept, err)
	}
}
