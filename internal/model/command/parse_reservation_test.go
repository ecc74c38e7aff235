package command

import (
	"strings"
	"testing"
)

func TestBadReservationsAreRefused(t *testing.T) {
	longest := strings.Repeat("i", MaxReservationIDBytes)
	for line, want := range map[string]string{
		"RESERVE k a 0 PX 5":                   "at least 1",
		"RESERVE k a -1 PX 5":                  "at least 1",
		"RESERVE k a one PX 5":                 "not an integer",
		"RESERVE k a 1 EX 5":                   "syntax error",
		"RESERVE k a 1":                        "wrong number",
		"RESERVE k a 1 PX 0":                   "invalid expire time",
		"RESERVE k a 1 PX 9223372036854775807": "invalid expire time",
		"RESERVE k i" + longest + " 1 PX 5":    "1 to 64 bytes",
		"CONFIRM k i" + longest:                "1 to 64 bytes",
		"RELEASE k a b":                        "wrong number",
	} {
		if _, err := Parse(split(line)); err == nil || err.Class != Invalid || !strings.Contains(err.Message, want) {
			t.Errorf("%s got %v, want %q", line, err, want)
		}
	}
	if _, err := Parse([][]byte{[]byte("RELEASE"), []byte("k"), {}}); err == nil {
		t.Error("an empty id was taken")
	}
	if _, err := Parse(split("reserve k " + longest + " 1 px 1")); err != nil {
		t.Error(err)
	}
}
