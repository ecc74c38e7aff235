package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/harness/sim/world"
	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/version"
)

// A restartProbe asks a region that has just restarted about a count of 1000, which was extended while it was down.
type restartProbe struct {
	// repeated, unless empty, is a strong write with a ONCE id. The key gets it before its extension, and again after the restart.
	repeated string
	request  func(key string) command.Request
	want     string
}

func (probe restartProbe) play(t *testing.T) {
	for _, number := range []version.Number{version.Fifth, version.Newest} {
		stageWith(t, 1, func(shape *Shape) {
			fullSizeNoGrace(shape)
			shape.Version = number
		}, probe.script)
	}
}

func (probe restartProbe) script(s scene) {
	near := s.visit(us)
	near.eachGets(causal, "SET {n}%d 1000 EX 12", "OK")
	expired := s.Now() + 13*time.Second
	s.Sleep(500 * time.Millisecond)
	for _, machine := range s.in(ap) {
		machine.Kill()
	}
	s.Sleep(3 * time.Second)
	const bulkBytes = 20_000 // of a write that is slow to arrive, and holds up the extensions
	near.gets(causal, "SET bulk "+strings.Repeat("x", bulkBytes), "OK")
	if probe.repeated != "" {
		near.eachGets(strong, probe.repeated, "1000")
	}
	near.eachGets(causal, "EXPIRE {n}%d 1000", "1")
	s.Sleep(expired - s.Now())
	s.Network.Drops = func(to *world.Machine, frame []byte) bool { return to.Region == ap && len(frame) > bulkBytes }
	for _, machine := range s.in(ap) {
		machine.Start()
	}
	s.Go(func() {
		s.Sleep(3 * time.Second)
		s.Network.Drops = nil
	})
	s.Together(severalKeys, func(index int) {
		s.Sleep(time.Duration(index) * 100 * time.Millisecond)
		if probe.repeated != "" {
			s.visit(ap).ask(strong, fmt.Sprintf(probe.repeated, index))
		}
		var answer string
		s.Until(recoveryBound, func() bool {
			request := probe.request(fmt.Sprint("{n}", index))
			request.Timeout = 200 * time.Millisecond
			response := s.in(ap)[index%3].Call(&request)
			if len(request.Chain) > 0 && len(response.Chain) == 0 {
				return false
			} else if len(request.Chain) > 0 {
				response = response.Chain[0]
			}
			answer = printed(response)
			return response.Error == nil
		})
		s.expect(answer == probe.want, "{n}%d gave %s, and not %s", index, answer, probe.want)
	})
	s.eachSettlesOn("GET {n}%d", "1000")
}

func TestAStrongWriteInARestartedRegionFindsAnExtendedKey(t *testing.T) {
	restartProbe{want: "0", request: func(key string) command.Request { return parse(strong, "SETNX", key, "7") }}.play(t)
}

func TestATransactionInARestartedRegionFindsAnExtendedKey(t *testing.T) {
	restartProbe{want: "[OK 0]", request: func(key string) command.Request {
		return transactionOf("", "SET other"+key+" 1", "SETNX "+key+" 7")
	}}.play(t)
}

func TestAPipelinedWriteInARestartedRegionFindsAnExtendedKey(t *testing.T) {
	restartProbe{want: "1000", request: func(key string) command.Request {
		request := chainOf("other" + key)
		request.Chain = []command.Command{parse(causal, "INCRBY", key, "0").Command}
		return request
	}}.play(t)
}

// The repeat is not evaluated. It only publishes the agreed state, which has the old deadline.
func TestAPublicationInARestartedRegionExpiresNoExtendedKey(t *testing.T) {
	restartProbe{repeated: "ONCE id INCRBY {n}%d 0", want: "1000", request: func(key string) command.Request {
		return parse(eventual, "GET", key)
	}}.play(t)
}
