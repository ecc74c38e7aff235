package terminal

import (
	"encoding/json"
	"strings"
	"testing"
)

func TestEscapedTextControlsNothingAndIsTheSameJSON(t *testing.T) {
	const text = "é 日本\x7f\u009b2J\u202e\U000e0041"
	var written strings.Builder
	json.NewEncoder(Escaping{&written}).Encode(text)
	var read string
	if want := `"é 日本\u007f\u009b2J\u202e\udb40\udc41"` + "\n"; written.String() != want {
		t.Errorf("it wrote %q", written.String())
	} else if err := json.Unmarshal([]byte(want), &read); err != nil || read != text {
		t.Errorf("that reads as %q, with %v", read, err)
	}
	if got := string(Escape([]byte("\x1b|\x1b\r\x9b"), 1)); got != "\x1b|"+`\u001b\u000d\ufffd` {
		t.Errorf("it gave %q", got)
	}
}
