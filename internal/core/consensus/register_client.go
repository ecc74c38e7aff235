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

// registerClient is how a member reads and changes its regional log's register. In a strong log it finds none.
type registerClient struct {
	*membership
	// answers returns the latest from each of the other members, which may reach the register when this one cannot.
	answers     func() map[topology.NodeID]recovery.Answer
	reservation reservation
}

func (c *registerClient) known() (known recovery.Register, open bool) {
	if c.config.Registry == nil {
		return recovery.Register{}, false
	}
	return c.config.Registry.Register()
}

func (c *registerClient) forgotten(machine topology.NodeID) bool {
	return c.config.Registry != nil && slices.Contains(c.config.Registry.Forgotten(), machine)
}

// servesOthers is false while a member that is not in the strong log could recover this one beside a lone voter,
// for want of knowing that the register may have forgotten that.
func (c *registerClient) servesOthers() bool {
	return len(c.config.Outsiders) == 0 || !slices.ContainsFunc(c.config.Roster, func(machine topology.NodeID) bool {
		return c.forgotten(machine) && !c.Peers.Alive(machine) && !c.PoweredOff[machine]
	})
}

// latest returns the latest that this member or another has seen, and a machine that can change it, or Nobody.
// That need not be this one, which in a move may have left the strong log while it still has the best regional log.
func (c *registerClient) latest() (latest recovery.Register, registrar topology.NodeID) {
	latest, open := c.known()
	if registrar = topology.Nobody; open {
		registrar = c.self
	}
	for _, machine := range c.config.Roster {
		if a, answered := c.answers()[machine]; answered && c.Peers.Alive(machine) {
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

func (c *registerClient) isOpen() bool {
	_, registrar := c.latest()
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
func (c *registerClient) generationFor(decision recovery.Decision) (term uint64, ready bool) {
	const longestPause = time.Minute
	r, now := &c.reservation, c.Clock.Elapsed()
	switch {
	case !decision.Unclean:
		return 0, true
	case c.config.Registry == nil:
		return decision.Generation(c.Random.Uint64N), true
	case decision.MayUse(r.term):
		term, r.term = r.term, 0
		r.usedAt, r.pause = now, min(2*r.pause+c.config.Heartbeat, longestPause)
		return term, true
	case now >= max(r.usedAt+r.pause, r.askedAt+2*c.config.Heartbeat):
		if !decision.MayReserve(r.term) {
			r.term = decision.Generation(c.Random.Uint64N)
		}
		r.askedAt = now
		c.ask(registration{decision.Register.Latest(), recovery.Register{Reserved: r.term}})
	}
	return 0, false
}

func (c *registerClient) ask(request registration) {
	switch _, registrar := c.latest(); registrar {
	case topology.Nobody:
	case c.self:
		c.onRegistration(c.self, request)
	default:
		c.send(registrar, registrationMessage, request.encode)
	}
}

func (c *registerClient) onRegistration(_ topology.NodeID, request registration) {
	if c.config.Registry != nil {
		c.config.Registry.Enter(request.after, request.next)
	}
}

// isAwaited reports whether members that have all just started should first give the strong log time to catch up.
// They may be machines that were all replaced and have been put back, which only the register could tell them.
// The wait is short, since a region whose processes restart in a cut must still serve.
func (c *registerClient) isAwaited(poll recovery.Poll) bool {
	const toHear, toCatchUp = 300 * time.Millisecond, 3 * time.Second
	stayedUp := func(m *recovery.Member) bool { return m.Present && !m.Interrupted }
	if !poll.RegisterClosed || slices.ContainsFunc(poll.Members, stayedUp) {
		return false
	}
	abroad := func(id topology.NodeID) bool { return !c.Peers.Near(id) && c.Peers.Alive(id) }
	up := c.Clock.Since(c.openedAt)
	return up < toHear || up < toCatchUp && slices.ContainsFunc(c.Peers.Neighbours(), abroad)
}

// noteRaftStarted ends the pause between reservations, since the attempts have stopped failing.
func (c *registerClient) noteRaftStarted() { c.reservation.pause = 0 }
