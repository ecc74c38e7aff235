package main

import (
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

// sample notes each test that runs in the file that $RAN names.
const sample = `package sample

import ("os"; "testing")

func note(t *testing.T) {
	file, _ := os.OpenFile(os.Getenv("RAN"), os.O_APPEND|os.O_CREATE|os.O_WRONLY, 0o600)
	file.WriteString(t.Name() + "\n")
}

func TestQuick(t *testing.T)      { note(t) }
func TestQuickAgain(t *testing.T) { note(t) }
func TestSlow(t *testing.T)       { note(t) }
func TestNew(t *testing.T)        { t.Run("a", note); t.Run("b", note) }
func TestBadly(t *testing.T)      { note(t); t.Error("as planned") }
func TestExit(t *testing.T)       { note(t); os.Exit(0) }
`

const sampleDurations = "1s sample TestQuick\n2s sample TestQuickAgain\n90s sample TestSlow\n9s sample TestDeleted\n"

func TestThePoolRunsWhatGoTestWould(t *testing.T) {
	root := t.TempDir()
	pool := filepath.Join(root, "pool")
	succeed(t, exec.Command("go", "build", "-o", pool, "."))
	t.Chdir(root)
	must(t, os.Mkdir("sample", 0o700))
	must(t, os.WriteFile("go.mod", []byte("module sample\n"), 0o600))
	must(t, os.WriteFile("sample/sample_test.go", []byte(sample), 0o600))
	must(t, os.WriteFile("durations", []byte(sampleDurations), 0o600))

	for _, test := range []struct {
		flag, ran, printed string
		fails              bool
	}{
		{"-skip=Badly|Exit", "TestSlow TestNew/a TestNew/b TestQuickAgain TestQuick", "ok  \t" + module + "/sample\t", false},
		{"-run=New/b", "TestNew/b", "ok  \t", false},
		{"-run=Nothing", "", "[no tests to run]", false},
		{"-run=Badly|Quick$", "TestBadly TestQuick", "--- FAIL: TestBadly", true},
		{"-run=Exit", "TestExit", "FAIL\t" + module + "/sample\t", true},
	} {
		folder := t.TempDir()
		notes := filepath.Join(t.TempDir(), "ran")
		t.Setenv("RAN", notes)
		succeed(t, exec.Command("go", "test", "-count=1", "-exec", pool+" enlist "+folder, test.flag, "./sample"))
		output, err := exec.Command(pool, "run", "-expected", "durations", folder).CombinedOutput()
		if (err != nil) != test.fails || !strings.Contains(string(output), test.printed) {
			t.Errorf("%s ended with %v, and printed:\n%s", test.flag, err, output)
		}
		ran, _ := os.ReadFile(notes)
		if !slices.Equal(strings.Fields(string(ran)), strings.Fields(test.ran)) {
			t.Errorf("%s ran %q, want %q", test.flag, ran, test.ran)
		}
	}
}

func succeed(t *testing.T, command *exec.Cmd) {
	t.Helper()
	if output, err := command.CombinedOutput(); err != nil {
		t.Fatalf("%v: %v\n%s", command, err, output)
	}
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
