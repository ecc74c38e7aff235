package sampler

import (
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/topology"
)

func TestAScriptsOwnErrorIsListedAsERR(t *testing.T) {
	for reply, want := range map[string]string{"-\x1b[2Jsecret and more\r\n": "ERR", "-SECRET\r\n": "ERR", "-BEHIND a region\r\n": "BEHIND"} {
		s := New()
		s.NoteSlow(&Finished{Error: command.ErrorIn([]byte(reply)), From: topology.Nobody, Took: time.Second}, time.Second)
		if got := s.Report(time.Second, layout).Slow[0].Error; got != want {
			t.Errorf("%q is listed as %q", reply, got)
		}
	}
}
