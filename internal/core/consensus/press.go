package consensus

import "github.com/quayside/tidemark/internal/model/version"

// Press asks the leader to propose what has been submitted without waiting for its usual round. It is only a hint.
func (g *Group) Press() { g.submissions.pressed = true }

// Pressed reports whether any member has asked that of this one since it last proposed.
func (g *Group) Pressed() bool { return g.submissions.pressed && g.member.leader == g.self }

// forwardPress goes in the frame that has the proposal.
func (g *Group) forwardPress() {
	if !g.submissions.pressed || !g.followsAnother() {
		return
	}
	g.submissions.pressed = false
	if g.Peers.Version() >= version.Sixth {
		g.send(g.member.leader, pressMessage, nil)
	}
}
