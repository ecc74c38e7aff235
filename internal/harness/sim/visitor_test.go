package sim

import (
	"slices"
	"strings"
	"time"

	"github.com/quayside/tidemark/internal/harness/sim/world"
	"github.com/quayside/tidemark/internal/harness/verify/check"
	"github.com/quayside/tidemark/internal/harness/verify/history"
	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/hlc"
)

const (
	eventual = command.Eventual
	causal   = command.Causal
	strong   = command.Strong
)

// A visitor is a client whose every answer the script states. It leaves no
// record, so it may do what the checker cannot follow, such as change a key's type.
type visitor struct {
	scene
	machine *world.Machine
	past    command.Past
	user    string
}

// visit returns a client of a region, with no token.
func (s scene) visit(region hlc.Region) *visitor {
	return &visitor{scene: s, machine: pick(s.Random, s.in(region)...)}
}

func (s scene) visitAt(machine *world.Machine) *visitor { return &visitor{scene: s, machine: machine} }

// handTo returns a client of a region, with this one's token.
func (v *visitor) handTo(region hlc.Region) *visitor {
	other := v.visit(region)
	other.past = v.past
	return other
}

// ask makes one attempt at a line such as "ONCE id SET k v". It returns the
// reply as a person would write it, or the class of the error.
func (v *visitor) ask(level command.Level, line string) string {
	words, once := strings.Fields(line), ""
	if words[0] == "ONCE" {
		once, words = words[1], words[2:]
	}
	request := parse(level, words...)
	request.Past, request.Once, request.Timeout = v.past, []byte(once), 2*time.Second
	request.User = v.user
	response := v.machine.Call(&request)
	v.Tracef("visitor", "at %v: %v %.60s -> %.60q %v", v.machine, level, line, response.Reply, response.Error)
	if response.HasPast() {
		v.past = response.Past
	}
	if response.Error != nil {
		return string(response.Error.Class)
	}
	reply, err := history.ParseReply(string(response.Reply))
	v.expect(err == nil, "%.60s: %v", line, err)
	return reply.String()
}

// gets fails unless one attempt gives one of the allowed answers.
func (v *visitor) gets(level command.Level, line string, allowed ...string) {
	answer := v.ask(level, line)
	v.expect(slices.Contains(allowed, answer), "at %v, %v %.60s gave %.60q; want %q", v.machine, level, line, answer, allowed)
}

// settlesOn fails unless every copy comes to give this answer, and a strong read then agrees.
func (s scene) settlesOn(line, want string) {
	var odd *world.Machine
	var answer string
	s.expect(s.Until(check.ConvergenceLimit, func() bool {
		return all(s.Machines, func(machine *world.Machine) bool {
			odd, answer = machine, s.visitAt(machine).ask(eventual, line)
			return answer == want
		})
	}), "%s still gives %.60q at %v; want %q", line, answer, odd, want)
	// The copies can agree within one trip of a heal, before a node has heard enough of the others to stop refusing.
	// Once the latest heal is a second old, the read has one attempt.
	reader := s.visit(s.anyRegion())
	s.Until(s.Network.HealedAt+time.Second-s.Now(), func() bool {
		answer = reader.ask(strong, line)
		return answer != "NOQUORUM"
	})
	s.expect(answer == want, "at %v, STRONG %.60s gave %.60q; want %q", reader.machine, line, answer, want)
}

// cutOff parts a region from the others, and gives them the time promised for
// strong requests to work again. Its heal waits for the cluster to be whole.
func (s scene) cutOff(region hlc.Region) (heal func()) {
	rejoin := s.isolate(s.in(region)...)
	s.Sleep(3 * time.Second)
	return func() {
		rejoin()
		s.awaitHealthy("stuck: a node does not become ready")
	}
}
