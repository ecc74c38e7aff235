// Package consensus owns one node's membership of one replicated log: Raft,
// its elections, checkpoints and snapshots, and the way back in after a restart.
//
// Raft assumes that a disk never goes back, and no disk can show that it has not.
// So after a restart the node takes a new Raft ID, has the leader swap it for the
// old one, and catches up before it votes (rejoin.go). If too few old IDs are left
// to elect a leader, the group is recovered on the best log that its members
// have (recover.go); package recovery says when that is safe. A member that stays away
// loses its vote (vacate.go). A group moves to other machines much as a member rejoins (move.go),
// and a copy that it leaves behind is kept until its leader lets it go (leftover.go).
// A member that is short of disk sits out (room.go). An acknowledged entry survives as long as one copy of it does.
//
// Any member may submit commands and learns their result when it applies them.
package consensus

import (
	"log/slog"
	"math/rand/v2"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/quayside/tidemark/internal/core/consensus/recovery"
	"github.com/quayside/tidemark/internal/core/peers"
	"github.com/quayside/tidemark/internal/core/raftlog"
	"github.com/quayside/tidemark/internal/core/transfer"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/status"
	"github.com/quayside/tidemark/internal/model/topology"
	"github.com/quayside/tidemark/internal/model/version"
	"github.com/quayside/tidemark/internal/model/wire"
	"github.com/quayside/tidemark/internal/storage/disk"
	"github.com/quayside/tidemark/internal/storage/table"
)

// Machine is the state that a log builds. It must be a function of the entries alone.
type Machine interface {
	// Restore discards the state and takes up the one in space, as of the
	// checkpoint that wrote header. A nil header means the empty state.
	Restore(space disk.Space, header []byte) error
	// Check returns the error that Restore would, and changes nothing.
	Check(space disk.Space, header []byte) error
	// UseVersion is called when the log's version rises, and for an empty state. A header must keep it.
	UseVersion(version.Number)
	// Recovered starts a term in which the group was recovered. Unless doubt is None,
	// entries that were committed before it may be missing.
	Recovered(term uint64, doubt recovery.Doubt)
	// RecoveredUncleanly follows a call of Recovered whose doubt no operator's word had ended beforehand. That includes a log's very first.
	// Lives is as in recovery.History.
	RecoveredUncleanly(term uint64, doubt recovery.Doubt, lives []uint64)
	// Expect is shown each command as it enters the log, and may start to fetch what it will need.
	Expect(store disk.Store, command []byte)
	// ExpectEntry does the same for the preamble of the entry that is next to be applied, inside Await.
	ExpectEntry(store disk.Store, preamble []byte)
	// Touch says that a command is about to be applied, and Touched that no more are for now. They only save waits for memory.
	Touch(command []byte)
	Touched()
	// Partial, Allow and Await are as in table.Table, for all that those two fetch.
	Partial() bool
	Allow(effort int, expect func()) (spent int)
	Await(expect, done func()) (fetches int)
	// Begin starts an entry, with the preamble that its leader gave it.
	Begin(term uint64, preamble []byte)
	// Apply applies the entry's next command. It fails if the log's version has no such command.
	Apply(command []byte) error
	// Waits counts the reads that have held up the core. It only paces Apply, and is no part of the state.
	Waits() int
	// Unsaved returns about how many bytes a checkpoint would write.
	Unsaved() int
	// FillsCache reports whether that keeps so much in the cache that a checkpoint should not wait.
	FillsCache() bool
	// Checkpoint adds all changes to batch. Saved is called once that is durable.
	Checkpoint(batch *disk.Batch, header *wire.Writer) (saved func())
}

// Host is what all of a lane's groups share.
type Host struct {
	Disk       *Disk
	Clock      *hlc.Clock
	Peers      *peers.Peers
	Log, State disk.Store
	Random     *rand.Rand
	Logger     *slog.Logger
	Counters   status.Counters
	// Mementos is MementoBytes of memory, all zero or just as this machine's last process left it.
	Mementos []byte
	// SaveMemento, if not nil, is given each part of Mementos as it changes, to keep for the next process.
	SaveMemento func(offset int, part []byte)
	// OnApply, unless nil, is shown each entry that a member applies, and the point that it follows. It is for the simulator.
	OnApply func(log peers.Address, before raftlog.Point, entry *raftpb.Entry)
	// LogLost means that the groups which are opened now had their logs in a store that has been set aside.
	LogLost bool
	// AtLeisure, unless nil, reports whether the lane has so little to do that a frame which waited would gather nothing more.
	AtLeisure func() bool
	// Retiring means that the process is about to stop, and waits to lead nothing.
	Retiring bool
	// Struck holds the silent machines that an operator has given up on, and PoweredOff those of them that are said not to be running.
	// Other lanes read the same maps, so only LiftStrike may change them.
	Struck, PoweredOff map[topology.NodeID]bool
	LiftStrike         func(topology.NodeID)
	// PredecessorOffUntil is when that word runs out for the hosts that have had a name before the one that is given.
	PredecessorOffUntil map[recovery.Hosting]time.Duration
	DiskOrders          DiskOrders
	HostID              recovery.HostID
	LocalDisk           DiskID
	// RefusedMap, unless zero, is the version of a later map that this node refuses, and that gives its region's logs the members they have.
	RefusedMap uint64
	// TrustedUntil is when an operator's word that this machine's disk was not restored runs out, for regional logs and
	// for strong ones. A false word in a strong log harms every region, so each kind needs a word of its own.
	TrustedUntil [2]time.Duration
	// Foreseen is as in table.Cache.
	Foreseen func() int
	// CopyStores keeps a copy of both stores for an operator, and then calls done as an event of the core.
	CopyStores func(done func())
	// AskRemoved asks a machine that the map has removed what it has of a log. It calls done once, as a later event of the core,
	// and within a few seconds: with nil if there was no answer.
	AskRemoved func(machine topology.NodeID, log peers.Address, done func(*recovery.Copy))
	// Unlisted is nil if the node has no configuration but its map.
	Unlisted Unlisted

	LogBytes           int // kept for a lagging member, which past this gets a snapshot
	ChunkBytes         int // of entries or rows in one message
	CheckpointInterval time.Duration
	// MostLogBytes, unless zero, bounds what a log keeps for such a member even during a snapshot, since the disk is short of room.
	MostLogBytes int
	// These are as in node.Limits.
	ArchiveBytes    int64
	DownloadsAtOnce int

	// RegionalCommands counts those that the regional logs have applied, as a measure of the load.
	RegionalCommands int
	// ReplayDivisor, unless zero, divides what strong logs that are far behind may apply in one turn.
	ReplayDivisor int

	// lastTicket numbers the commands of all groups. A log names a command by its process and its ticket, and a shard can leave a
	// process and come back while a leader still has the earlier member's commands. So no process may ever use a ticket twice
	// in one log. A shard stays in one lane, so each lane can count for itself.
	lastTicket uint64

	replayingGroups int // strong logs that are far behind
	founded         FoundedShards
}

// Config describes one group.
type Config struct {
	Address peers.Address
	Placement
	// Heartbeat sets the pace of all the group's timers.
	Heartbeat time.Duration
	Machine   Machine
	// Preamble writes what the leader has to say at the head of each entry.
	Preamble func(*wire.Writer)
	// Admits, if not nil, says whether the leader may yet propose a command. It may amend the command in place.
	// One that it may not is held for a while, and then lost.
	Admits func(command []byte) bool
	// AgreesOnMap is true of the one log that agrees on the shard map.
	AgreesOnMap bool
	// Registry is nil for a strong log.
	Registry Registry
	// SeenUncleanTerm is nil for a regional log. It returns what recovery.Answer has under that name.
	SeenUncleanTerm func() uint64
	// Backlog, if not nil, returns how many of the machine's bytes are kept only until others have them.
	Backlog func() uint64
	// Owes, if not nil, returns what recovery.Answer has under that name.
	Owes func() bool
	// VotesInStrongLog says whether a machine has a vote in the shard's strong log. It is nil for that log itself.
	VotesInStrongLog func(topology.NodeID) bool
	// Spares, if not nil, says whether a leaver should keep its vote for now, although this member could take it.
	Spares func(leaver topology.NodeID) bool
	// Awaited, if not nil, reports whether the shard's other log may need this one before it can send its backlog.
	Awaited func() bool
	// Occupied, if not nil, reports whether the leader is in the middle of work that another would have to begin again.
	Occupied func() bool
	// Outlook is nil for a strong log. It starts one from the machine's present state.
	Outlook func() Outlook
	// Unsuited, if not nil, reports whether the leader must refuse requests that another member might serve.
	Unsuited func() bool
	// Expected, if not nil, returns the table whose keys the machine sends for, and a number that no other table of the log has had.
	Expected func() (keys *table.Table, number uint64)
}

// Group is one member of a group.
type Group struct {
	membership

	log         *raftlog.Log
	writes      writeQueue
	applied     raftlog.Point
	amidEntry   bool              // applied is not yet whole, as in a command's callback
	version     version.Number    // as of applied
	committed   raftlog.Point     // where applied stood when an earlier ID, or process, last knew it to be committed
	pieces      [][]byte          // applied, of a command that is not yet whole
	voters      *raftpb.ConfState // as of applied
	history     recovery.History  // likewise
	placedBy    uint64            // the latest version of the map that the group has been confirmed to match
	movingSince time.Duration
	// changes is the entries after applied that change the voters or the in-sync set, in order.
	changes   []*raftpb.Entry
	proof     proof
	damage    damage
	diskCheck diskCheck
	register  registerClient
	recoverer recoverer
	// durable is where the log on the disk ends.
	durable raftlog.Point
	// upToDate is the opposite of Interrupted in the member's answer.
	upToDate bool
	// keptAside means that the log has been set aside since the member last ran Raft.
	// AsidesAtChange is how many copies of the stores were begun before the log's latest change.
	keptAside      bool
	asidesAtChange int
	// givingUp means that GiveUpDamaged waits for such a copy.
	givingUp bool
	// everyoneHas is how far all members' logs reach, as the leader last said.
	everyoneHas uint64

	member       *member
	submissions  submissions
	reads        reads
	checkpoints  checkpoints
	weighing     *weighing
	archive      *archive
	snapshots    transfer.Source
	download     *download
	downloadTurn downloadTurn
	keptFiles    *keptFiles
	downloadAt   time.Duration // the earliest at which one may start
	room         peers.Room
	sitsOutUntil time.Duration
	stepsAsideAt time.Duration // the earliest at which it may
	stranded     bool          // its disk is spent and it lags, so that it could not catch up however much it is needed
	budget       budget
	foresight    budget // likewise for expecting entries before their turn
	replaying    bool   // it counts among replayingGroups

	entry         []byte      // reused from one proposal to the next
	lent          wire.Writer // likewise, for loans
	tickedAt      time.Duration
	appliedAtTick raftlog.Point
	dirty, closed bool

	// firstPieceAt is when this member last began to propose a command in pieces.
	firstPieceAt time.Duration
}

// member is everything that dies with a Raft ID.
type member struct {
	id      uint64
	appends uint64 // changes to the log under this ID; a promise is given only if there were no more
	// understated means that an answer has left out entries that were waiting for a hung disk.
	understated bool
	// startedAt is when the member took its ID.
	startedAt time.Duration
	standing  standing
	rejoin    rejoin
	// readingFor is the newcomers for which entries are on their way from the disk.
	readingFor []topology.NodeID

	raft     *raft.RawNode // nil until the ID has caught up
	term     uint64
	leader   topology.NodeID
	leaderID uint64
	// unapplied is committed entries that wait for the state's disk, or for the group's next budget.
	unapplied      []*raftpb.Message
	keys           keyWait
	progress       progress
	acknowledged   acknowledgement
	followerCommit followerCommit
	election       election
	leading        leading
	warnedOfSet    bool // see tickInSyncSet
}

// Open starts a member on whatever the stores hold.
func Open(host *Host, config Config) (*Group, error) {
	g := &Group{membership: membership{Host: host, config: config, self: host.Peers.Self(), openedAt: host.Clock.Elapsed()}}
	g.tickedAt = g.openedAt
	member := recoverableGroup{Group: g, ahead: new(lookahead)}
	g.register = registerClient{membership: &g.membership, answers: member.answers}
	g.recoverer = recoverer{membership: &g.membership, member: member, proof: &g.proof, register: &g.register}
	g.recoverer.census.membership = &g.membership
	g.diskCheck = diskCheck{membership: &g.membership, member: member, poll: g.recoverer.poll}
	g.logger = host.Logger.With("shard", config.Address.Shard, "log", [...]string{"regional", "strong"}[config.Address.Channel])
	g.snapshots = transfer.Source{Clock: host.Clock, Store: host.State, PageBytes: 4 * host.ChunkBytes, Freeze: g.freezeForSnapshot, Send: g.sendPage}
	g.snapshots.Allowance = &host.Disk.Allowance
	g.downloadTurn = downloadTurn{taken: &host.Disk.downloadTurns, most: host.DownloadsAtOnce}
	g.Place(config.Placement)
	if !g.regional() {
		g.snapshots.PageBytes *= 4 // each page costs a round trip between regions
	}
	// An answer meant for this node's previous run must not pass for one to this.
	g.reads.lastRound = host.Random.Uint64() >> 1
	var err error
	if g.log, err = raftlog.Open(host.Log, g.prefix()); err != nil {
		return nil, err
	}
	g.proof = proof{membership: &g.membership, log: g.log, writes: &g.writes, applied: &g.applied}
	g.proof.kept.proof = &g.proof
	if err := g.checkSavedFormat(); err != nil {
		return nil, err
	}
	g.findDamage()
	if err := g.restore(); err != nil {
		return nil, err
	}
	if err := g.takeUpEntries(g.entriesAfter(max(g.applied.Index, g.log.Base().Index))); err != nil {
		return nil, err
	}
	g.findChanges()
	g.proof.load()
	g.proof.disk, g.durable = g.proof.examineDisk(), g.log.Last()
	if g.proof.kept.onAnotherDisk() {
		g.proof.memento.life = 0 // see local_disk.go
	}
	if len(config.Roster) > 0 { // a leftover is only read
		g.keepVerdict()
		g.diskCheck.open()
	}
	interrupted, resuming := g.findBookmark()
	g.discardOtherGenerations(resuming)
	g.takeNewID()
	g.proof.kept.start()
	if resuming {
		g.resumeDownload(interrupted)
	}
	return g, nil
}

// prefix starts the group's keys in both stores.
func (g *Group) prefix() []byte { return Prefix(g.config.Address) }

// Prefix starts the keys of the group with this address in both stores.
func Prefix(address peers.Address) []byte {
	return append(shardPrefix(address.Shard), byte(address.Channel))
}

// takeNewID silences this machine's earlier Raft IDs for good.
func (g *Group) takeNewID() {
	id := recovery.NewID(g.self, g.Random.Uint64())
	if g.proof.memento.life == 0 {
		g.proof.memento.life = id // it is saved before the machine first promises or votes
	}
	if g.member != nil && g.CaughtUp() {
		g.committed = g.applied
	}
	g.member = &member{
		id: id, startedAt: g.Clock.Elapsed(), leader: topology.Nobody, rejoin: newRejoin(),
	}
	g.recoverer.noteNewID()
	g.breakOffDownload()
	g.downloadTurn.giveUp()
	g.noteReplaying()
	// What was decided on the old history must not be applied to a new one.
	s := &g.submissions
	s.refused, s.unsent = append(s.refused, s.unsent...), nil
	s.doubtAll()
	g.dirty = true
}

// Leader returns the leader as far as this member knows, or Nobody.
func (g *Group) Leader() topology.NodeID { return g.member.leader }

// Leaderless reports whether this member has known no leader for longer than limit.
func (g *Group) Leaderless(limit time.Duration) bool {
	return g.member.leader == topology.Nobody && g.Clock.Since(g.member.election.heardAt) > limit
}

// Leads reports whether this member believes that it leads, and has applied all
// that came before its term. It may have been deposed without knowing.
func (g *Group) Leads() bool { return g.member.leader == g.self && g.applied.Term == g.member.term }

// Term returns the latest term that this member knows of.
func (g *Group) Term() uint64 { return g.member.term }

// CaughtUp reports whether the machine has, since this member last took an ID,
// held everything that a leader had committed.
func (g *Group) CaughtUp() bool { return g.member.progress.caughtUp }

// Committed reports whether the machine is in a state that the group has been in, however long ago.
//
// That holds for a member which has caught up, and goes on holding through a new ID or a restart until it applies anything more: the next
// entries may be a proposer's, which can yet be dropped. It takes a proven disk, since any other may be of a history that was given up.
func (g *Group) Committed() bool {
	return g.CaughtUp() || g.applied == g.committed && g.ownDisk() == recovery.Proven
}

// Proven reports whether the member's disk is known to be of the history that it was last in, and not of one that was given up.
func (g *Group) Proven() bool { return g.CaughtUp() || g.ownDisk() == recovery.Proven }

// Current reports whether the machine has caught up and is keeping up.
func (g *Group) Current() bool {
	p := &g.member.progress
	return p.caughtUp && (p.goal <= g.applied.Index || g.Clock.Since(p.goalSetAt) < 5*g.config.Heartbeat+2*g.slowOwnDisk())
}

// Trusted reports whether an operator has lately said that this member's disk was not restored.
// That word counts for nothing if the disk is empty, or is known to have gone back.
func (g *Group) Trusted() bool {
	return g.ownDisk() != recovery.Behind && g.Clock.Elapsed() < g.TrustedUntil[g.config.Address.Channel]
}

// Life is as in recovery.Answer.
func (g *Group) Life() uint64 { return g.proof.memento.life }

// Applied returns the latest entry applied.
func (g *Group) Applied() raftlog.Point { return g.applied }

// Last returns the latest entry in the member's log.
func (g *Group) Last() raftlog.Point { return g.log.Last() }

// Dirty reports whether Flush has work to do.
func (g *Group) Dirty() bool { return g.dirty || g.forwarding() }

// Receive handles a message from another member.
func (g *Group) Receive(from topology.NodeID, body []byte) error {
	g.dirty = true
	r := wire.NewReader(body)
	switch messageKind(r.Byte()) {
	case raftMessage:
		return handle(r, from, decodeEnvelope, g.onRaft)
	case proposalMessage:
		return handle(r, from, decodeProposal, g.onProposal)
	case receiptMessage, petitionMessage, rulingMessage:
		return nil
	case loansMessage:
		return g.onLoans(from, r)
	case pressMessage:
		g.submissions.pressed = g.member.leader == g.self
		return nil
	case probeMessage:
		g.send(from, answerMessage, g.answer().Encode)
		return nil
	case answerMessage:
		return handle(r, from, recovery.DecodeAnswer, g.onAnswer)
	case joinMessage:
		return handle(r, from, decodeJoin, g.onJoin)
	case fetchMessage:
		return handle(r, from, decodeFetch, g.onFetch)
	case welcomeMessage:
		return handle(r, from, decodeWelcome, g.onWelcome)
	case prepareMessage:
		return handle(r, from, decodePrepare, g.recoverer.onPrepare)
	case promiseMessage:
		return handle(r, from, decodePromise, g.recoverer.onPromise)
	case registrationMessage:
		return handle(r, from, decodeRegistration, g.register.onRegistration)
	case pageRequestMessage:
		return handle(r, from, transfer.DecodeRequest, g.onPageRequest)
	case endRequestMessage:
		return handle(r, from, decodeEndRequest, g.onEndRequest)
	case endMessage:
		return handle(r, from, decodeLogEnd, g.onEnd)
	case sightingMessage:
		return handle(r, from, decodeSighting, g.onSighting)
	case earlierRequestMessage:
		return handle(r, from, raftlog.DecodePoint, g.onEarlierRequest)
	case earlierMessage:
		return handle(r, from, decodeWelcome, g.onEarlier)
	case censusMessage:
		g.send(from, copyMessage, recovery.Copy{InUse: true, Holding: g.diskCheck.holdingFor(from)}.Encode)
		return nil
	case copyMessage:
		return handle(r, from, recovery.DecodeCopy, g.onCopy)
	case leftoverFetchMessage:
		return nil // the leftover has become a member again
	case leftoverEntriesMessage:
		return handle(r, from, decodeWelcome, func(from topology.NodeID, w welcome) { g.recoverer.census.leftover.onEntries(g, from, w) })
	case pageMessage:
		return handle(r, from, transfer.DecodePage, g.onPage)
	}
	return wire.ErrMalformed
}

// Tick runs the group's timers.
func (g *Group) Tick() {
	// Time for which this node stood still is no evidence against the leader.
	if stall := g.Clock.Since(g.tickedAt); stall > 2*g.config.Heartbeat && !g.Peers.Resting() {
		g.member.election.excuse(stall, g.Clock.Elapsed())
	}
	g.tickedAt, g.dirty = g.Clock.Elapsed(), g.dirty || g.Applying() || g.member.rejoin.replay.paused
	if e := &g.member.election; g.Peers.Dozing(g.member.leader) && g.Clock.Since(e.spokeAt) < 3*peers.RestingBeat {
		e.heardAt = g.Clock.Elapsed()
	}

	g.tickTrailing()
	switch m := g.member; {
	case m.raft == nil:
	case m.leader == g.self:
		g.tickLeader()
		g.stepAside()
	default:
		g.tickFollower()
	}
	if g.member.leader == topology.Nobody || !g.Current() || g.applied != g.appliedAtTick {
		g.appliedAtTick = g.applied
		g.Peers.Work()
	}
	if g.givingUp {
		g.GiveUpDamaged()
	}
	g.proof.kept.save() // in case the version has risen
	g.tickInSyncSet()
	g.yieldToUncleanRecovery()
	g.registerHosts()
	g.tickRejoin()
	g.diskCheck.tick()
	g.recoverer.tick()
	g.tickRoom()
	g.tickDownload()
	g.tickWeighing()
	g.tickArchive()
	g.snapshots.Tick()
	g.tickSubmissions()
	g.tickReads()
	g.maybeCheckpoint()
}

// Flush carries out what Raft asks for.
func (g *Group) Flush() {
	if g.dirty && g.member.raft != nil {
		g.drain(true)
	} else if g.dirty {
		g.replayFetched()
	}
	g.dirty = false
	g.forward()
	g.maybeCheckpoint()
}

// Dispatch is Flush without applying anything, which the next Flush still does.
func (g *Group) Dispatch() {
	if g.dirty && g.member.raft != nil {
		g.drain(false)
	}
	g.forward()
	g.forwardPress()
}

// Status describes the member.
func (g *Group) Status(cluster *topology.Map) status.Group {
	report := status.Group{Role: "follower", Leader: cluster.Name(g.Leader()), Applied: g.applied.Index, Damaged: g.damaged()}
	report.Version = g.version
	report.Prefix = g.generation(g.log.Generation()).Prefix
	report.AwaitsTurn = g.downloadTurn.awaited
	if g.archive != nil {
		report.ArchivedBytes = g.archive.bytes
	}
	if d := g.download; d != nil {
		report.SnapshotFrom = cluster.Name(d.from)
		report.SnapshotBytes = d.bytes
		report.Prefix = g.generation(g.log.Generation() + 1).Prefix
	}
	switch {
	case g.member.raft == nil || !g.Rejoined():
		report.Role = "joining"
	case !g.Current():
		report.Role = "catching up"
	case g.Leads():
		report.Role = "leader"
		if g.Alone() {
			report.Alone = true
			report.WaitingFor = g.namesBesidesOwn(cluster)
		}
		for _, absent := range g.moveWaitsFor() {
			report.MoveWaitsFor = append(report.MoveWaitsFor, cluster.Name(absent))
		}
	}
	if !g.adrift() {
		return report
	}
	poll := g.recoverer.poll()
	decision := recovery.Explain(poll)
	report.CheckingDisk = g.diskCheck.mayYetKeepName(poll, decision)
	g.recoverer.describeWait(&report, decision, cluster)
	return report
}

// Copy is this member's answer to a machine whose map has removed it.
func (g *Group) Copy() recovery.Copy {
	return recovery.Copy{InUse: true, Last: g.log.Last(), History: g.loggedHistory()}
}

// onCopy takes an answer to a census, which is the disk check's if it comes from another region's log.
func (g *Group) onCopy(from topology.NodeID, theirs recovery.Copy) {
	if g.regional() && !g.Peers.Near(from) {
		g.diskCheck.hear(from, theirs)
	} else {
		g.recoverer.onCopy(from, theirs)
	}
}
