package dev

import (
	"net/http"

	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/ops/admin"
	"github.com/quayside/tidemark/internal/shell/console"
)

// ConsoleURL is the address of the console that can also break the cluster.
// The supervisor serves it, so it outlives any node.
func (c *Cluster) ConsoleURL() string { return "http://" + c.options.address(controlPorts, 0) }

func (c *Cluster) console() http.Handler {
	members := func() []admin.Member { return admin.MembersOf(c.layout) }
	return console.Guard(c.options.address(controlPorts, 0), c.gate.Admins(console.New(console.Config{Members: members, Sandbox: sandbox{c}})))
}

// sandbox is the little that the console may do without the control key.
type sandbox struct{ cluster *Cluster }

func (s sandbox) Cut(region string) error { return s.cluster.cut([]string{region}) }

func (s sandbox) Heal() { s.cluster.board.Heal() }

func (s sandbox) Cuts() (links [][2]string) {
	for one := range hlc.Region(hlc.Regions) {
		if other := (one + 1) % hlc.Regions; s.cluster.board.IsCut(one, other) {
			links = append(links, [2]string{regions[one], regions[other]})
		}
	}
	return links
}
