package admin

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/security/login"
)

// NotFounded begins what a node tells its clients until it belongs to a cluster.
const NotFounded = "this node is empty and has not found its cluster"

// KeptOutBy may follow that, with the names of some machines.
const KeptOutBy = "; it is kept out by the earlier shard maps of "

// Refusal is a node's error reply.
type Refusal string

func (r Refusal) Error() string { return string(r) }

func failedAnswer(member Member, err error) Answer {
	_, refused := errors.AsType[Refusal](err)
	_, refusedLogin := errors.AsType[login.Refusal](err)
	answer := Answer{Member: member, Error: err.Error(), distrusted: distrusted(err)}
	answer.Running = refused || refusedLogin || answer.distrusted
	return answer
}

func (a *Answer) unfounded() bool {
	return strings.HasPrefix(a.Error, string(command.NoQuorum)+" "+NotFounded)
}

// findAbsences explains each node that gave no report. One that is running must not be taken for dead.
func (o *Overview) findAbsences() {
	var unfounded []string
	refusing := map[string][]string{} // by their reason
	for _, answer := range o.Nodes {
		switch {
		case answer.Report != nil:
		case answer.unfounded():
			unfounded = append(unfounded, answer.Name)
			if _, objectors, found := strings.Cut(answer.Error, KeptOutBy); found {
				o.addProblem(fmt.Sprintf("%s does not take the latest shard map, which does without machines that hold shards by the maps of %s.", answer.Name, objectors),
					"Start the machines that are down. If that is not enough, the two maps are of different histories: stop the machines that were "+
						"removed, and those on disks that were given up, until it has joined.")
			}
		case answer.onAClone():
			o.addProblem(answer.Name+" cannot join: "+answer.Error, "It joins by itself once that is done.")
		case answer.TurnedAway():
			refusing[answer.Error] = append(refusing[answer.Error], answer.Name)
		case answer.distrusted:
			o.addProblem(fmt.Sprintf("%s is running, but its certificate is not trusted: %s.", answer.Name, answer.Error),
				"If your own ca.pem is current, "+distrustRemedy+".")
		case answer.Running:
			o.addProblem(fmt.Sprintf("%s is running, but gives no report: %s.", answer.Name, answer.Error),
				"See its log. Restart no other node until it is back.")
		default:
			o.addProblem(fmt.Sprintf("%s does not answer: %s.", answer.Name, answer.Error),
				"Start it, or see its log. Restart no other node until it is back.")
		}
	}
	for _, reason := range slices.Sorted(maps.Keys(refusing)) {
		o.addProblem(fmt.Sprintf("%s turned you away: %s.", strings.Join(refusing[reason], ", "), reason),
			"Log in as an admin, with --user and --password-file.")
	}
	if len(unfounded) == 0 {
		return
	}
	remedy := "A member joins by itself once it reaches the others, and a new machine after `tidemark add`. " +
		"Stop any machine that was removed, since its old shard map can keep others from joining."
	if o.Answered() == 0 {
		remedy = "For a new cluster, start every node and run `tidemark init` once. Otherwise start a node that has data."
	}
	o.addProblem("Running, but empty and in no cluster yet: "+strings.Join(unfounded, ", ")+".", remedy)
}

// absence is the state of a node that gave no report.
func (a *Answer) absence() string {
	switch {
	case a.unfounded():
		return "in no cluster"
	case a.Running:
		return "no report"
	}
	return "no answer"
}
