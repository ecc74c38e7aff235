package command

import (
	"bytes"
	"strings"
	"testing"

	"github.com/quayside/tidemark/internal/model/version"
)

func TestTheNameOfAnEntrysFieldHasTheLimitOfAnyFields(t *testing.T) {
	script := Step{Commands: []Command{{Operation: ScriptWrites, Key: []byte("k")}}}
	for size, fits := range map[int]bool{MaxKeyBytes: true, MaxKeyBytes + 1: false} {
		long := strings.Repeat("f", size)
		words := bytes.Fields([]byte("XADD k MAXLEN 5 * a " + long + "v " + long + " v"))
		if _, err := Parse(words); (err == nil) != fits {
			t.Errorf("a name of %d bytes gave %v", size, err)
		}
		if _, err := script.ParseCall(words, version.Sixth); (err == nil) != fits {
			t.Errorf("in a script, a name of %d bytes gave %v", size, err)
		}
		if step, err := script.ParseCall(words, version.Fifth); err != nil || len(step.Commands[0].Arguments) != 4 {
			t.Errorf("a script of version 5 would replay differently with a name of %d bytes: %v", size, err)
		}
	}
}
