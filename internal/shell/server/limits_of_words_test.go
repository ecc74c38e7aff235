package server

import (
	"strings"
	"testing"

	"github.com/quayside/tidemark/internal/model/command"
)

func TestALevelAndItsOptionsAreNotAmongACommandsWords(t *testing.T) {
	client := start(t, Limits{}, describe).dial()
	longest := "SADD k" + strings.Repeat(" m", command.MaxWords-2)
	for _, prefix := range []string{"", "CAUSAL - ONCE id PARTIAL TIMEOUT 30000 "} {
		client.send(prefix + longest)
		if got := client.read(); strings.HasPrefix(got, "(error)") {
			t.Errorf("after %q, the longest command got %s", prefix, got)
		}
		client.script(prefix+longest+" m", "(error) ERR command is too large…")
	}
}
