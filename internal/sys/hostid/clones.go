package hostid

import (
	"fmt"
	"slices"
	"strings"
)

// Shared is in every message about clones, so that a tool can tell a node's refusal for one.
const Shared = "are on different computers that share a host identity"

// Remedy says what to do about clones.
const Remedy = "Give each computer its own /etc/machine-id, or set " + Variable + " to its name, " +
	"and restart these nodes. In a container, set it to the name of the computer that the container runs on."

// Clones is the names of nodes whose computers have the identity of another computer.
type Clones []string

func (c Clones) Error() string {
	return fmt.Sprintf("%s %s. %s", strings.Join(c, ", "), Shared, Remedy)
}

// A Placed is a running node and its computer.
type Placed struct {
	Name string
	Host Host
}

// FindClones returns those of the nodes that are on clones, in order.
func FindClones(nodes []Placed) (clones Clones) {
	for _, node := range nodes {
		if slices.ContainsFunc(nodes, func(other Placed) bool { return other.Host.IsCloneOf(node.Host) }) {
			clones = append(clones, node.Name)
		}
	}
	return clones
}
