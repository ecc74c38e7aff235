package admin

import (
	"fmt"
	"slices"
	"strings"

	"github.com/quayside/tidemark/internal/sys/hostid"
)

// findClones reports the nodes that refuse each other's connections because their computers have one identity.
func (o *Overview) findClones() {
	var names []string
	for _, answer := range o.Nodes {
		isClone := func(other Answer) bool {
			return other.Report != nil && other.Report.Host.IsCloneOf(answer.Report.Host)
		}
		if answer.Report != nil && slices.ContainsFunc(o.Nodes, isClone) {
			names = append(names, answer.Name)
		}
	}
	if len(names) > 0 {
		o.addProblem(
			fmt.Sprintf("%s are on different computers that share a host identity, so they refuse each other.", strings.Join(names, ", ")),
			"Give each computer its own /etc/machine-id, or set "+hostid.Variable+" to its name, and restart these nodes. "+
				"In a container, set it to the name of the computer that the container runs on.")
	}
}
