package admin

import (
	"fmt"
	"strings"

	"github.com/quayside/tidemark/internal/sys/hostid"
)

// findClones reports the nodes that refuse each other's connections because their computers have one identity.
func (o *Overview) findClones() {
	var running []hostid.Placed
	for _, answer := range o.Nodes {
		if answer.Report != nil {
			running = append(running, hostid.Placed{Name: answer.Name, Host: answer.Report.Host})
		}
	}
	if clones := hostid.FindClones(running); len(clones) > 0 {
		const what = "%s are on different computers that share a host identity, so they refuse each other."
		o.addProblem(fmt.Sprintf(what, strings.Join(clones, ", ")), hostid.Remedy)
	}
}

// onAClone reports whether an empty node says that it stays out of the cluster because of its host's identity.
func (a *Answer) onAClone() bool { return a.Running && strings.Contains(a.Error, hostid.Shared) }

func checkNoClone(answers []Answer) error {
	for _, answer := range answers {
		if answer.onAClone() {
			return fmt.Errorf("%s cannot join: %s", answer.Name, answer.Error)
		}
	}
	return nil
}
