package textfile

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestFilesAreReadAsSavedOrRefusedWithTheCause(t *testing.T) {
	path := filepath.Join(t.TempDir(), "file")
	for saved, want := range map[string]string{
		"":                      "",
		"é":                     "é",
		"\xef\xbb\xbfé\r\n":     "é\r\n",
		"\xff\xfe\xe9\x00a\x00": "éa",
		"\xfe\xff\x00\xe9\x00a": "éa",
		"a\x00b\x00":            path + " is binary, or is UTF-16 with no byte order mark",
		"a\ncaf\xe9\n":          path + " is not UTF-8 text at line 2",
	} {
		if err := os.WriteFile(path, []byte(saved), 0o600); err != nil {
			t.Fatal(err)
		}
		text, err := Read(path)
		got := string(text)
		if err != nil {
			got, _, _ = strings.Cut(err.Error(), ";")
		}
		if got != want {
			t.Errorf("%q is read as %q, want %q", saved, got, want)
		}
	}
}
