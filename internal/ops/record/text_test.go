package record

import "testing"

func TestExportedTextCannotControlATerminal(t *testing.T) {
	if got := string(appendText([]byte("["), "é\x1b\u009b\u202e")); got != `["é\u001b\u009b\u202e"` {
		t.Errorf("it is written as %q", got)
	}
}
