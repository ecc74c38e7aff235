package consensus

import (
	"cmp"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"

	"github.com/quayside/tidemark/internal/core/consensus/recovery"
	"github.com/quayside/tidemark/internal/core/peers"
	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/topology"
	"github.com/quayside/tidemark/internal/model/version"
	"github.com/quayside/tidemark/internal/model/wire"
)

// ProposalResult is what became of a submitted command.
type ProposalResult uint8

const (
	// Applied means that this member's machine has just applied the command.
	Applied ProposalResult = iota
	// Dropped means that the command is not in the log and never will be.
	Dropped
	// InDoubt means that the command may have been applied, or may yet be.
	InDoubt
)

// MaxCommandBytes is the size past which a command is Dropped, and an error logged.
// A proposal too large for a frame would never reach the leader.
const MaxCommandBytes = command.MaxLoggedBytes

// TimeToCarry returns how much longer than usual to wait for a large command to commit.
// A second copy would only stand in the way of the first.
func TimeToCarry(bytes int) time.Duration {
	const leastBytesPerSecond = 8 << 20
	return time.Duration(bytes) * time.Second / leastBytesPerSecond
}

// A leader with this much proposed and not yet applied proposes no more, and
// drops what followers send beyond it.
const mostUnappliedBytes = 32 << 20

// submissions is the commands that this member has submitted. Their number is
// bounded by the node's limit on requests.
type submissions struct {
	unsent  []*submission
	refused []*submission          // to be reported as Dropped
	sent    map[uint64]*submission // by ticket
	dueAt   time.Duration          // no deadline is earlier
	latency time.Duration          // of the latest to be applied
	// forwarded is the proposals that have those of sent, oldest first.
	forwarded []forwarded
	// nudged asks the leader for an entry even if there are no commands.
	nudged bool
	// hurried means that a client may be waiting for one of the unsent.
	hurried bool
	// pressed means that Press has been called since the last proposal.
	pressed bool
}

type submission struct {
	ticket           uint64
	command          []byte
	madeAt, deadline time.Duration
	term             uint64 // of the leader that it was sent to, the only one that may propose it
	done             func(ProposalResult)
	version          version.Number // that was active when it was made
}

// Submit gets a command into the log, through whoever leads, at most once.
// It calls done once, from a later event and at the latest soon after deadline.
// The machine may then be partway through an entry.
func (g *Group) Submit(command []byte, deadline time.Duration, done func(ProposalResult)) {
	g.submissions.hurried = true
	g.SubmitUnhurried(command, deadline, done)
}

// SubmitUnhurried is Submit for a command that can wait a few milliseconds, to share the round of one that cannot.
func (g *Group) SubmitUnhurried(command []byte, deadline time.Duration, done func(ProposalResult)) {
	s := &g.submissions
	g.lastTicket, s.dueAt = g.lastTicket+1, min(s.dueAt, deadline)
	next := &submission{ticket: g.lastTicket, command: command, madeAt: g.Clock.Elapsed(), deadline: deadline, done: done}
	next.version = g.Peers.Version()
	if len(command) > MaxCommandBytes {
		g.Logger.Error("a command is too large for the log, and whatever needs it is stuck; please report this",
			"shard", g.config.Address.Shard, "bytes", len(command))
		s.refused = append(s.refused, next)
	} else {
		s.unsent = append(s.unsent, next)
	}
}

// Submitted returns a ticket that no submission so far exceeds, and that every later one will.
func (g *Group) Submitted() uint64 { return g.lastTicket }

// Awaits reports whether any submission up to a ticket may still be sent, or sent again.
func (g *Group) Awaits(last uint64) bool {
	for ticket := range g.submissions.sent {
		if ticket <= last {
			return true
		}
	}
	return slices.ContainsFunc(g.submissions.unsent, func(unsent *submission) bool { return unsent.ticket <= last })
}

// Congested reports whether so many commands are queued that they take longer than limit.
func (g *Group) Congested(limit time.Duration) bool {
	const many = 128
	s := &g.submissions
	return s.latency > limit && len(s.sent)+len(s.unsent) > many
}

// Nudge makes a leader propose an entry soon, for the sake of its preamble.
func (g *Group) Nudge() { g.submissions.nudged = true }

// Proposing reports whether Propose has anything to do.
func (g *Group) Proposing() bool {
	m, s := g.member, &g.submissions
	if m.leader == g.self && (s.nudged || len(s.unsent) > 0 || len(m.leading.inbox) > 0) {
		return true
	}
	return m.leader != topology.Nobody && len(g.reads.next) > 0
}

// Hurried reports whether Propose has more to do than nudges and unhurried commands ask for.
func (g *Group) Hurried() bool {
	return g.Proposing() && (g.submissions.hurried || len(g.member.leading.inbox) > 0 || len(g.reads.next) > 0)
}

// Propose starts a round of reads and, on the leader, proposes what waits. A node calls it for
// all of its groups together, so that they share frames and fsyncs.
func (g *Group) Propose() {
	if !g.Proposing() {
		return
	}
	g.Dispatch() // so that the leader is known
	m, s := g.member, &g.submissions
	g.startReadRound()
	g.dirty = true
	if m.leader != g.self {
		return
	}
	s.pressed = false
	g.dropLate()
	for len(s.unsent) > 0 && m.leading.inboxBytes < mostUnappliedBytes && g.mayPropose() {
		var own wire.Writer
		g.packOwn(&own)
		g.accept(own.Bytes, sender{})
	}
	s.hurried = len(s.unsent) > 0
	for g.mayPropose() && (s.nudged || g.wholeInInbox() > 0) {
		g.proposeEntry()
	}
	if len(m.leading.inbox) > 0 && g.mayPropose() {
		g.proposePiece()
	}
}

func (g *Group) mayPropose() bool {
	// A hung leader sends nothing. Entries that only it had would make a recovery wait for its disk.
	if g.Peers.Hung(g.self) {
		return false
	}
	m := g.member
	// Raft counts by the voters that it has applied. An earlier leader may already have ended a change that this
	// one has yet to apply, and a member that has seen a slot vacated counts on being in every later quorum.
	inheritsChange := len(g.changes) > 0 && !g.Leads()
	return !inheritsChange && m.leading.unappliedBytes < mostUnappliedBytes &&
		m.raft.BasicStatus().LeadTransferee == raft.None
}

// packOwn writes about a chunk of unsent commands.
func (g *Group) packOwn(w *wire.Writer) {
	tickets, size := g.takeChunk(make([]uint64, 0, 64))
	g.pack(w, tickets, size)
}

// takeChunk appends the tickets of about a chunk of unsent commands, which are then this term's to propose.
func (g *Group) takeChunk(tickets []uint64) (_ []uint64, size int) {
	const packing = 24
	s, count := &g.submissions, 0
	if s.sent == nil {
		s.sent = map[uint64]*submission{}
	}
	for ; count < len(s.unsent) && size < g.ChunkBytes; count++ {
		size += packing + len(s.unsent[count].command)
	}
	tickets = slices.Grow(tickets, count)
	for _, next := range s.unsent[:count] {
		if g.Clock.Since(next.deadline) > peers.LongestStep { // this process has stood still
			s.refused = append(s.refused, next)
			continue
		}
		tickets = append(tickets, next.ticket)
		next.term, s.sent[next.ticket] = g.member.term, next
	}
	s.unsent = slices.Delete(s.unsent, 0, count)
	return tickets, size
}

// pack writes those of a chunk's commands that are still awaited.
func (g *Group) pack(w *wire.Writer, tickets []uint64, size int) {
	w.Bytes = slices.Grow(w.Bytes, size)
	for _, ticket := range tickets {
		if sent := g.submissions.sent[ticket]; sent != nil {
			w.Fixed(g.Peers.Boot())
			w.Uint(ticket)
			w.Blob(sent.command)
		}
	}
}

// onProposal lets a machine wait out the commands that it has sent. So it ignores an ID whose machine
// has since restarted or may have dropped its replica, and within a region it keeps commands in order.
func (g *Group) onProposal(from topology.NodeID, p proposal) {
	if g.regional() && g.Peers.Overtaken(from) || g.Peers.Late(from) {
		return
	}
	latest := cmp.Or(g.voterOn(from), recovery.VoterOn(g.voters.VotersOutgoing, from))
	m := g.member
	current := latest != 0 && p.id == latest && m.leader == g.self && p.term == m.term
	if current && m.leading.inboxBytes < mostUnappliedBytes && m.leading.isNew(p) {
		g.accept(p.commands, sender{p.id, p.serial})
	}
}

type heldCommand struct {
	packed, command []byte
	since           time.Duration
	from            sender
}

// sender names a follower's proposal. It is zero for the leader's own commands.
type sender struct{ id, serial uint64 }

// accept queues commands for the next entry, or holds those that must wait.
func (g *Group) accept(commands []byte, from sender) {
	l := &g.member.leading
	if g.config.Admits == nil {
		l.queue(heldCommand{packed: commands, since: g.Clock.Elapsed(), from: from})
		return
	}
	eachCommand(commands, func(packed, command []byte) {
		if next := (heldCommand{packed, command, g.Clock.Elapsed(), from}); g.config.Admits(command) {
			l.queue(next)
		} else {
			l.hold(next)
		}
	})
}

func (l *leading) queue(next heldCommand) {
	l.inbox, l.inboxBytes = append(l.inbox, next), l.inboxBytes+len(next.packed)
}

// hold keeps a command apart from the inbox, since one region's may wait for many seconds while the others' need not.
// Once mostUnappliedBytes wait behind the oldest, that one is dropped, as the least likely to be admitted.
func (l *leading) hold(next heldCommand) {
	l.held, l.heldBytes = append(l.held, next), l.heldBytes+len(next.packed)
	dropped := 0
	for ; l.heldBytes-len(l.held[dropped].packed) >= mostUnappliedBytes; dropped++ {
		l.heldBytes -= len(l.held[dropped].packed)
	}
	l.held = slices.Delete(l.held, 0, dropped)
}

// Holding reports whether commands wait to be admitted.
func (g *Group) Holding() bool { return len(g.member.leading.held) > 0 }

// Reconsider asks again about the commands that wait to be admitted.
func (g *Group) Reconsider() {
	l := &g.member.leading
	l.held = slices.DeleteFunc(l.held, func(held heldCommand) bool {
		switch {
		case g.config.Admits(held.command):
			l.queue(held)
		// What it waits for may take a commit in each of two other logs, whose quorums may be slow unknown to this one.
		case g.Clock.Since(held.since) <= 20*g.config.Heartbeat+2*maxQuorumTrip:
			return false
		}
		l.heldBytes -= len(held.packed)
		return true
	})
}

// dropLate forgets the commands that have waited in the inbox for so long that their ONCE ids might be
// forgotten first. To their submitters that is the loss of a frame. One that has begun to go in pieces is left to proposePiece.
//
// It also forgets large ones that their submitters have given up. Those send them again, and on a slow log the copies
// would come faster than they could go, and keep every other command waiting.
func (g *Group) dropLate() {
	l := &g.member.leading
	begun := min(l.proposedBytes, 1)
	kept := slices.DeleteFunc(l.inbox[begun:], func(waiting heldCommand) bool {
		late := g.Clock.Since(waiting.since) > peers.LongestStep || g.needsPieces(waiting.packed) && g.givenUp(waiting)
		if late {
			l.inboxBytes -= len(waiting.packed)
		}
		return late
	})
	l.inbox = l.inbox[:begun+len(kept)]
}

// wholeInInbox counts the items at the head of the inbox that should go in the next entry.
func (g *Group) wholeInInbox() (count int) {
	inbox := g.member.leading.inbox
	for size := 0; count < len(inbox) && size < g.ChunkBytes && !g.needsPieces(inbox[count].packed); count++ {
		size += len(inbox[count].packed)
	}
	return count
}

func (l *leading) take(count int) {
	for _, taken := range l.inbox[:count] {
		l.inboxBytes -= len(taken.packed)
	}
	l.inbox = slices.Delete(l.inbox, 0, count)
}

// proposeEntry packs many commands into one entry, which is what Raft charges by.
func (g *Group) proposeEntry() {
	l, count := &g.member.leading, g.wholeInInbox()
	w := wire.Writer{Bytes: g.entry[:0]}
	g.beginEntry(&w, commandsEntry)
	for _, commands := range l.inbox[:count] {
		w.Raw(commands.packed)
	}
	l.take(count)
	g.propose(w.Bytes)
}

func (g *Group) beginEntry(w *wire.Writer, kind byte) {
	w.Byte(versionedEntry)
	w.Byte(byte(g.Peers.Version()))
	w.Byte(kind)
	w.Uint(g.leastMatch())
	preamble := wire.Writer{Bytes: make([]byte, 0, 96)}
	g.config.Preamble(&preamble)
	w.Blob(preamble.Bytes)
	g.submissions.nudged = false
}

func (g *Group) propose(entry []byte) {
	g.member.leading.unappliedBytes += len(entry)
	g.allowCatchUp(len(entry))
	// Raft refuses only if this ID has just been removed. The next term's first
	// entry then tells the submitters to send again.
	_ = g.member.raft.Propose(entry) // it makes its own copy
	g.entry = entry
	g.Counters["entries proposed"]++
}

func (g *Group) leastMatch() uint64 {
	least := g.log.Last().Index
	g.member.raft.WithProgress(func(_ uint64, _ raft.ProgressType, progress tracker.Progress) {
		least = min(least, progress.Match)
	})
	return least
}

// beginApplying reads what beginEntry wrote.
func (g *Group) beginApplying(r *wire.Reader) {
	g.everyoneHas = r.Uint()
	g.config.Machine.Begin(g.applied.Term, r.Blob())
}

// touchedAtOnce is how many commands' keys are readied together, to be used while the processor's cache still has them.
const touchedAtOnce = 32

func (g *Group) touchCommands(r wire.Reader) {
	for count := 0; count < touchedAtOnce && r.More(); count++ {
		_, _ = r.Fixed(), r.Uint()
		g.config.Machine.Touch(r.Blob())
	}
	g.config.Machine.Touched()
}

func (g *Group) applyCommands(r *wire.Reader) {
	for count := 0; r.More(); count++ {
		if count%touchedAtOnce == 0 {
			g.touchCommands(*r)
		}
		boot, ticket := r.Fixed(), r.Uint()
		if err := g.config.Machine.Apply(r.Blob()); err != nil {
			g.noteRefusal(err)
		}
		if g.regional() {
			g.RegionalCommands++
		}
		if boot != g.Peers.Boot() {
			continue
		}
		if own := g.submissions.sent[ticket]; own != nil {
			delete(g.submissions.sent, ticket)
			g.submissions.latency = g.Clock.Since(own.madeAt)
			g.assertVersion(own.version)
			own.done(Applied)
		}
	}
	r.Must()
}

// takeSent removes the sent commands that match, and returns them in the order of submission.
func (s *submissions) takeSent(match func(*submission) bool) []*submission {
	var taken []*submission
	for ticket, sent := range s.sent {
		if match(sent) {
			taken = append(taken, sent)
			delete(s.sent, ticket)
		}
	}
	slices.SortFunc(taken, func(a, b *submission) int { return cmp.Compare(a.ticket, b.ticket) })
	return taken
}

// resendBefore is called on applying a term's first entry. No earlier term's
// entry can follow it, so commands sent to earlier leaders are certainly lost.
func (s *submissions) resendBefore(term uint64) {
	s.unsent = append(s.takeSent(func(sent *submission) bool { return sent.term < term }), s.unsent...)
}

// doubtAll is called when this member will not see every entry go by.
func (s *submissions) doubtAll() {
	for _, sent := range s.takeSent(func(*submission) bool { return true }) {
		sent.done(InDoubt)
	}
}

func (g *Group) tickSubmissions() {
	g.Reconsider()
	g.expireSubmissions()
	g.forwardAgain()
}

func (g *Group) expireSubmissions() {
	s := &g.submissions
	if g.Clock.Elapsed() < s.dueAt && len(s.refused) == 0 {
		return
	}
	s.dueAt = never
	expired := func(waiting *submission) bool {
		if waiting.deadline > g.Clock.Elapsed() {
			s.dueAt = min(s.dueAt, waiting.deadline)
		}
		return waiting.deadline <= g.Clock.Elapsed()
	}
	for _, sent := range s.takeSent(expired) {
		sent.done(InDoubt)
	}
	dropped := s.refused
	s.refused = nil
	s.unsent = slices.DeleteFunc(s.unsent, func(unsent *submission) bool {
		if expired(unsent) {
			dropped = append(dropped, unsent)
		}
		return expired(unsent)
	})
	for _, unsent := range dropped {
		unsent.done(Dropped)
	}
}

// givenUp reports whether it is sure that nobody awaits some commands any more.
func (g *Group) givenUp(waiting heldCommand) bool {
	if waiting.from != (sender{}) {
		return waiting.from.serial < g.member.leading.serials[waiting.from.id].oldest
	}
	for r := wire.NewReader(waiting.packed); r.More(); r.Blob() {
		if _, ticket := r.Fixed(), r.Uint(); g.submissions.sent[ticket] != nil {
			return false
		}
	}
	return true
}
