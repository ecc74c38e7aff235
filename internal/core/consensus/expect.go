package consensus

import (
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/quayside/tidemark/internal/model/wire"
	"github.com/quayside/tidemark/internal/storage/table"
)

// Applying an entry reads whatever keys the cache lacks, and the whole node waits meanwhile. So their fetches start
// as the entry enters the log, and only its own log waits for them. This changes when an entry is applied, never how.

// keyWait is the entry that is next to be applied, while its keys come from the disk.
type keyWait struct {
	index   uint64
	rounds  int
	fetches *int // that this round still waits for
	vigil   fetchVigil
	// expected is the last entry whose keys were sent for during a wait.
	expected uint64
}

// fetchVigil tells a disk that has stopped answering from fetches that are only queued. A log that gave up behind
// another's would read its keys in the core, which holds up the queue, so that the next gave up too.
type fetchVigil struct {
	heardAt  time.Duration // when the round began, or one of its fetches last ended
	lookedAt time.Duration
	foreseen int // Host.Foreseen, as of then
	// silence is how long the core has listened in vain for any fetch to end.
	silence time.Duration
}

// hear notes that a round has begun, or that one of its fetches has ended.
func (v *fetchVigil) hear(now time.Duration, foreseen int) {
	*v = fetchVigil{heardAt: now, lookedAt: now, foreseen: foreseen}
}

// hopes reports whether to go on waiting.
func (v *fetchVigil) hopes(now time.Duration, foreseen int, heartbeat time.Duration) bool {
	const longestInQueue = 20 * time.Second // after a cut, each of a lane's logs may have 2,000 keys in it
	// No fetch can end while the core is busy with a long event, so that is not the disk's silence.
	v.silence += min(now-v.lookedAt, heartbeat)
	v.lookedAt = now
	if foreseen != v.foreseen {
		v.foreseen = foreseen
		v.silence = 0
	}
	// To give up costs a read in the core for each key, one at a time. On a machine that is short of processors or
	// of disk, those would be as slow as the fetches, and would put it further behind with every entry.
	const patience = time.Second
	return v.silence < patience && now-v.heardAt < longestInQueue
}

// mostKeyRounds allows for a fetch that a checkpoint overtakes, which brings nothing.
const mostKeyRounds = 2

// commandsOf passes over commands in pieces, whose own size dwarfs the fetch of a key.
// The last piece still has a preamble, which may reveal many writes.
func commandsOf(entry *raftpb.Entry) (preamble, commands []byte, found bool) {
	r := wire.NewReader(entry.Data)
	_, kind := openEntry(r)
	if entry.GetType() != raftpb.EntryNormal || (kind != commandsEntry && kind != lastPieceEntry) {
		return nil, nil, false
	}
	r.Uint()
	preamble = r.Blob()
	if kind == lastPieceEntry {
		return preamble, nil, true
	}
	return preamble, r.Rest(), true
}

// expect looks at entries before their turn, within a budget as large as that for applying. It reports whether any is left.
func (g *Group) expect(entries []*raftpb.Entry) (more bool) {
	if !g.config.Machine.Partial() { // when a command costs no more than its size
		g.expectEntries(entries)
		return true
	}
	return g.withinForesight(func() { g.expectEntries(entries) })
}

// expectNew is expect for entries that have just come. A leader's loans must reach its followers before the entries do.
func (g *Group) expectNew(entries []*raftpb.Entry) {
	expect := func() { g.expect(entries) }
	if !g.Leads() || !g.lendFor(expect) {
		expect()
	}
	if keys, _ := g.lendable(); keys != nil {
		keys.ForgetPromises()
	}
}

func (g *Group) withinForesight(expect func()) (more bool) {
	left := &g.foresight
	if now := g.Clock.Elapsed(); left.at != now {
		*left = budget{now, g.wholeBudget()}
	}
	if left.bytes > 0 {
		spent := g.config.Machine.Allow(left.bytes*effortInBudget, expect)
		left.bytes -= spent / effortInBudget
	}
	return left.bytes > 0
}

func (g *Group) expectEntries(entries []*raftpb.Entry) {
	for _, entry := range entries {
		_, commands, _ := commandsOf(entry)
		g.expectCommands(commands)
	}
}

func (g *Group) expectCommands(commands []byte) {
	eachCommand(commands, func(_, command []byte) { g.config.Machine.Expect(g.State, command) })
}

// awaitsKeys reports whether to put off applying the next entry. If no key has come for a while it does not,
// so that a disk which has stopped answering stops the node, and the others take over its logs.
func (g *Group) awaitsKeys(entry *raftpb.Entry) bool {
	if !g.config.Machine.Partial() {
		return false
	}
	wait := &g.member.keys
	if wait.index != entry.GetIndex() {
		wait.index = entry.GetIndex()
		wait.rounds = 0
	} else if *wait.fetches > 0 {
		return wait.vigil.hopes(g.Clock.Elapsed(), g.Foreseen(), g.config.Heartbeat)
	}
	return wait.rounds < mostKeyRounds && g.sendForKeys(entry)
}

// sendForKeys starts a round, and reports whether it has anything to wait for.
func (g *Group) sendForKeys(entry *raftpb.Entry) bool {
	wait := &g.member.keys
	fetches := new(int)
	wait.fetches = fetches
	wait.rounds++
	wait.vigil.hear(g.Clock.Elapsed(), g.Foreseen())
	preamble, commands, found := commandsOf(entry)
	if !found {
		return false
	}
	*fetches = g.config.Machine.Await(func() {
		spent := g.config.Machine.Allow(table.EntryEffort, func() {
			g.config.Machine.ExpectEntry(g.State, preamble)
			g.expectCommands(commands)
		})
		g.budget.bytes -= spent / effortInBudget
	}, func() {
		*fetches--
		wait.vigil.hear(g.Clock.Elapsed(), g.Foreseen())
		g.dirty = g.dirty || *fetches == 0
	})
	if *fetches == 0 {
		return false
	}
	g.Counters["entries that waited for keys"]++
	g.expectFollowing()
	return true
}

// expectFollowing looks some way past the entry that waits, if the member is far behind, as after a restart.
// If each entry waited for the disk in turn, it might never catch up.
func (g *Group) expectFollowing() {
	const farBehind = 8
	wait := &g.member.keys
	if g.member.progress.commit < wait.index+farBehind || wait.expected > wait.index {
		return
	}
	size := 0
	for _, message := range g.member.unapplied {
		for index, entry := range message.Entries {
			more := g.expect(message.Entries[index : index+1])
			wait.expected = entry.GetIndex()
			size += len(entry.Data)
			if !more || size > g.ChunkBytes/4 {
				return
			}
		}
	}
}
