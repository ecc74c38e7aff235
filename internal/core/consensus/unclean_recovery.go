package consensus

import (
	"slices"
	"time"

	"github.com/quayside/tidemark/internal/core/consensus/recovery"
	"github.com/quayside/tidemark/internal/model/topology"
)

// Registry is a regional log's way to its recovery.Register, which is in the shard's strong log.
type Registry interface {
	// Register returns the register as this machine knows it, and whether it could now be changed from here.
	Register() (known recovery.Register, open bool)
	// Forgotten lists the machines whose copies the strong log has given up, and that have not rejoined it.
	Forgotten() []topology.NodeID
	// Enter tries to change the register as in its method With. It may do nothing.
	Enter(after uint64, next recovery.Register)
}

func (g *Group) register() (known recovery.Register, open bool) {
	if g.config.Registry == nil {
		return recovery.Register{}, false
	}
	return g.config.Registry.Register()
}

func (g *Group) forgotten(machine topology.NodeID) bool {
	return g.config.Registry != nil && slices.Contains(g.config.Registry.Forgotten(), machine)
}

// registersForOthers is false while a member that is not in the strong log could recover this one beside a lone voter,
// for want of knowing that the register may have forgotten that.
func (g *Group) registersForOthers() bool {
	return len(g.config.Outsiders) == 0 || !slices.ContainsFunc(g.config.Roster, func(machine topology.NodeID) bool {
		return g.forgotten(machine) && !g.Peers.Alive(machine) && !g.PoweredOff[machine]
	})
}

// latestRegister returns the latest that this member or another has seen, and a machine that can change it, or Nobody.
// That need not be this one, which in a move may have left the strong log while it still has the best regional log.
func (g *Group) latestRegister() (latest recovery.Register, registrar topology.NodeID) {
	latest, open := g.register()
	if registrar = topology.Nobody; open {
		registrar = g.self
	}
	for _, machine := range g.config.Roster {
		if a, answered := g.member.rejoin.answers[machine]; answered && g.Peers.Alive(machine) {
			if latest.Precedes(a.Register) {
				latest = a.Register
			}
			if a.Registers && registrar == topology.Nobody {
				registrar = machine
			}
		}
	}
	return latest, registrar
}

func (g *Group) mayRegister() bool {
	_, registrar := g.latestRegister()
	return registrar != topology.Nobody
}

// reservation is a generation that this member has asked the register for, and has not used.
type reservation struct {
	term    uint64
	askedAt time.Duration
	// pause is how long after usedAt the next may be asked for. It grows until the
	// member runs Raft, so that attempts which keep failing take decades to use up the generations.
	pause, usedAt time.Duration
}

// generationFor returns the least term that a recovery may have. An unclean recovery's starts a generation, which the
// register must first give out. A promise of it lets the group go on in that generation even if the unclean recovery is
// never entered, and the next must outrank that too.
func (g *Group) generationFor(decision recovery.Decision) (term uint64, ready bool) {
	const longestPause = time.Minute
	r, now := &g.reservation, g.Clock.Elapsed()
	switch {
	case !decision.Unclean:
		return 0, true
	case g.config.Registry == nil:
		return decision.Generation(g.Random.Uint64N), true
	case decision.MayUse(r.term):
		term, r.term = r.term, 0
		r.usedAt, r.pause = now, min(2*r.pause+g.config.Heartbeat, longestPause)
		return term, true
	case now >= max(r.usedAt+r.pause, r.askedAt+2*g.config.Heartbeat):
		if !decision.MayReserve(r.term) {
			r.term = decision.Generation(g.Random.Uint64N)
		}
		r.askedAt = now
		g.askRegistrar(registration{decision.Register.Latest(), recovery.Register{Reserved: r.term}})
	}
	return 0, false
}

func (g *Group) askRegistrar(request registration) {
	switch _, registrar := g.latestRegister(); registrar {
	case topology.Nobody:
	case g.self:
		g.onRegistration(g.self, request)
	default:
		g.send(registrar, registrationMessage, request.encode)
	}
}

// pressForRegistration is an unclean recovery's step between the last promise and its entry.
func (g *Group) pressForRegistration() {
	b := &g.member.attempt
	latest, _ := g.latestRegister()
	switch after := b.decision.Register.Latest(); {
	case latest.Latest() == b.term:
		g.appendRecovery()
	case latest.Latest() > after:
		g.endProposal() // it was decided without knowing of that unclean recovery
	case g.Clock.Elapsed() >= b.registerAt:
		b.registerAt = g.Clock.Elapsed() + 2*g.config.Heartbeat
		history := b.decision.History(b.term)
		hosts := history.Hosts.Only(func(machine topology.NodeID) bool {
			return machine == g.self || (!b.decision.Alone && slices.Contains(g.config.Roster, machine))
		})
		next := recovery.Register{UncleanTerms: history.UncleanTerms, Promisers: b.decision.Promisers(), Hosts: hosts, Reserved: b.term}
		g.askRegistrar(registration{after, next})
	}
}

func (g *Group) onRegistration(_ topology.NodeID, request registration) {
	if g.config.Registry != nil {
		g.config.Registry.Enter(request.after, request.next)
	}
}

// awaitsRegister reports whether members that have all just started should first give the strong log time to catch up.
// They may be machines that were all replaced and have been put back, which only the register could tell them.
// The wait is short, since a region whose processes restart in a cut must still serve.
func (g *Group) awaitsRegister(poll recovery.Poll) bool {
	const toHear, toCatchUp = 300 * time.Millisecond, 3 * time.Second
	stayedUp := func(m *recovery.Member) bool { return m.Present && !m.Interrupted }
	if !poll.RegisterClosed || slices.ContainsFunc(poll.Members, stayedUp) {
		return false
	}
	abroad := func(id topology.NodeID) bool { return !g.Peers.Near(id) && g.Peers.Alive(id) }
	up := g.Clock.Since(g.openedAt)
	return up < toHear || up < toCatchUp && slices.ContainsFunc(g.Peers.Neighbours(), abroad)
}

// yieldToUncleanRecovery stops a member that the group was recovered uncleanly without. It may be one of
// several that an operator took for dead, and whatever they committed among themselves would be lost.
func (g *Group) yieldToUncleanRecovery() {
	if known, _ := g.register(); g.member.raft != nil && g.member.term < known.Latest() {
		g.logger.Warn("the group has been founded again without this member; taking a new ID")
		g.takeNewID()
	}
}

// registerHosts keeps the register up with moves and replacements, so that an unclean recovery knows whose place it takes.
func (g *Group) registerHosts() {
	if !g.Leads() {
		return
	}
	known, open := g.register()
	if uncleanTerm := g.history.UncleanTerm(); open && g.Alone() && known.Latest() < uncleanTerm {
		// The strong log has lost it, and nothing else tells the other two that they are behind.
		g.config.Registry.Enter(known.Latest(), recovery.Register{
			UncleanTerms: g.history.UncleanTerms, Promisers: []uint64{g.Life()}, Reserved: max(known.Reserved, uncleanTerm),
			Hosts: g.history.Hosts.Only(votersOf(g.voters).Names),
		})
	}
	if !open || known.Latest() != g.history.UncleanTerm() {
		return
	}
	hosts := g.history.Hosts.Only(votersOf(g.voters).Names)
	if len(hosts) > 0 && !known.Hosts.Equal(hosts) {
		g.config.Registry.Enter(known.Latest(), recovery.Register{Hosts: hosts})
	}
}

// GivenUp returns the machines that were struck for an unclean recovery, and that the applied log has not swapped back in.
func (g *Group) GivenUp() []topology.NodeID { return g.history.Struck }

// UncleanTerms returns those that the applied log comes after.
func (g *Group) UncleanTerms() []uint64 { return g.history.UncleanTerms }
