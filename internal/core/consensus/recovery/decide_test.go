package recovery

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/quayside/tidemark/internal/core/raftlog"
	"github.com/quayside/tidemark/internal/model/topology"
)

// oldVoters returns a configuration of some machines' IDs from before any restart.
func oldVoters(machines ...topology.NodeID) (ids []uint64) {
	for _, machine := range machines {
		ids = append(ids, NewID(machine, 0))
	}
	return ids
}

var (
	full    = Voters{Incoming: oldVoters(0, 1, 2)}
	vacant  = Voters{Incoming: append(oldVoters(0, 1), VacantID(2, 0))}
	filling = Voters{Incoming: full.Incoming, Outgoing: vacant.Incoming}
	moving  = Voters{Incoming: full.Incoming, Outgoing: oldVoters(0, 1, 3)}
	nine    = Voters{Incoming: oldVoters(0, 1, 2, 3, 4, 5, 6, 7, 8)}
)

// traits are the words that describe a member. Without any, it has restarted on a proven disk.
var traits = map[string]func(*Member){
	"proven":    func(*Member) {},
	"voting":    func(m *Member) { m.ID, m.Running = NewID(m.Machine, 0), m.Logged },
	"back":      func(m *Member) { m.Interrupted = true },
	"led":       func(m *Member) { m.Led = true },
	"rebooted":  func(m *Member) { m.Disk = Unproven },
	"trusted":   func(m *Member) { m.Disk, m.Trusted = Unproven, true },
	"vouched":   func(m *Member) { m.Trusted = true },
	"behind":    func(m *Member) { m.Disk = Behind },
	"empty":     func(m *Member) { m.Disk, m.Last, m.Logged = Behind, raftlog.Genesis, Voters{} },
	"ahead":     func(m *Member) { m.Last.Index++ },
	"promised":  func(m *Member) { m.Promised = m.Last.Term + 1 },
	"to0":       func(m *Member) { m.PromisedTo = append(m.PromisedTo, NewID(0, 0)) },
	"to1":       func(m *Member) { m.PromisedTo = append(m.PromisedTo, NewID(1, 0)) },
	"to2":       func(m *Member) { m.PromisedTo = append(m.PromisedTo, NewID(2, 0)) },
	"forgetful": func(m *Member) { m.UnlistedThrough = m.Promised },
	"slow":      func(m *Member) { m.Degraded = true },
	"hung":      func(m *Member) { m.Degraded, m.Hung = true, true },
	"absent":    func(m *Member) { *m = Member{Machine: m.Machine} },
	"struck":    func(m *Member) { *m = Member{Machine: m.Machine, Struck: true} },
	"off":       func(m *Member) { *m = Member{Machine: m.Machine, Struck: true, PoweredOff: true} },
	"told":      func(m *Member) { m.Strikes = Strikes{0, 1, 2, 3, 4, 5, 6, 7, 8} },
	"later":     func(m *Member) { m.Last.Term = 9 },
	"heir":      func(m *Member) { m.Last.Term, m.History.UncleanTerms = 9, []uint64{7} },
	"filled":    func(m *Member) { m.Filled = VacantID(2, 0) },
	"elsewhere": func(m *Member) { m.Host = 1 },
	"fenced":    func(m *Member) { m.PredecessorOff = true },
	"waived":    func(m *Member) { m.DiskGivenUp = true },
	"asking":    func(m *Member) { m.Check.Asking = true },
	"lacking":   func(m *Member) { m.Check.Lacks = true },
	"unsure":    func(m *Member) { m.Check.AwaitsSiblings = true },
	"suspect":   func(m *Member) { m.Check.Suspect = true },
	"named":     func(m *Member) { m.Check.Named = true },
	"successor": func(m *Member) { m.Life = NewID(m.Machine, 1<<20) },
	"witness":   func(m *Member) { m.History.Lives, m.History.Hosts = full.Incoming, Hosts{{0, 0}, {1, 0}, {2, 0}} },
	"red":       func(m *Member) { m.History.UncleanTerms = []uint64{3} },
	"blue":      func(m *Member) { m.History.UncleanTerms = []uint64{4} },
	"purple":    func(m *Member) { m.History.UncleanTerms = []uint64{4, 3} },
	"vacant":    func(m *Member) { m.Logged = vacant },
	"vacating":  func(m *Member) { m.Logged = Voters{Incoming: vacant.Incoming, Outgoing: full.Incoming} },
	"filling":   func(m *Member) { m.Logged = filling },
	"changed":   func(m *Member) { m.Logged = Voters{Incoming: append(oldVoters(0, 3), VacantID(2, 0))} },
	"unmoved":   func(m *Member) { m.Logged = Voters{Incoming: moving.Outgoing} },
	"ancient":   func(m *Member) { m.Logged = Voters{Incoming: oldVoters(0, 1, 8)} },
	"founder":   func(m *Member) { m.Promised, m.PromisedWith = 1<<generationShift, oldVoters(0, 1, 8) },
	"refounded": func(m *Member) { m.Last.Term = 1<<generationShift + 1 },
	"moving":    func(m *Member) { m.Logged = moving },
}

// pollOf reads members that are parted by commas. After a semicolon may come "isolated", "outsider", and "away", which
// is isolated from one region only, so that the register is open. "Founded" adds an unclean recovery that only an heir has.
func pollOf(description string) Poll {
	members, region, _ := strings.Cut(description, ";")
	poll := Poll{Slots: 3, allTold: true, Isolated: region != "" && region != " founded"}
	poll.RegisterClosed = poll.Isolated && !strings.Contains(region, "away")
	if strings.Contains(region, "founded") {
		poll.Register.UncleanTerms = []uint64{7}
	}
	poll.HearsMost = strings.Contains(region, "most")
	if strings.Contains(region, "outsider") {
		poll.SilentOutsiders = []topology.NodeID{9}
	}
	described, voters := strings.Split(members, ","), full
	if len(described) == len(nine.Incoming) {
		poll.Slots, voters = len(described), nine
	}
	for index, words := range described {
		machine := topology.NodeID(index)
		m := Member{Machine: machine, Present: true, Answer: Answer{
			ID: NewID(machine, 1<<63), Life: NewID(machine, 0), Disk: Proven, Last: raftlog.Point{Term: 5, Index: 10}, Logged: voters,
		}}
		for word := range strings.FieldsSeq(words) {
			traits[word](&m)
		}
		poll.Members = append(poll.Members, &m)
	}
	return poll
}

func describe(d Decision) string {
	text := [...]string{"elect", "recover", "await", "await regions", "await emptying", "take leftover", "await siblings"}[d.Action]
	if d.Action == Recover {
		var machines []topology.NodeID
		for _, m := range d.Participants {
			machines = append(machines, m.Machine)
		}
		text += fmt.Sprint(" by ", d.Proposer, " with ", machines)
	}
	if d.Action == AwaitMachines {
		text += fmt.Sprint(" ", d.Absent)
	}
	if d.LostDisks {
		text += ", their disks"
	}
	if len(d.Kept.Incoming) > 0 {
		text += ", kept"
	}
	if !d.Doubt.None() {
		text += fmt.Sprint(", doubt ", d.Doubt.Needed, " of ", d.Doubt.Unproven)
	}
	if d.Trustable {
		text += ", trustable"
	}
	if d.MayBeRunning {
		text += ", if off"
	}
	// A doubt that no word has ended always makes an unclean recovery.
	if d.Action == Recover && d.Unclean != !left(d.Doubt, d.Participants).None() {
		text += fmt.Sprint(", unclean: ", d.Unclean)
	}
	return text
}

func expectDecisions(t *testing.T, tests [][2]string) {
	t.Helper()
	for _, test := range tests {
		if got := describe(Explain(pollOf(test[0]))); got != test[1] {
			t.Errorf("%s: got %q, want %q", test[0], got, test[1])
		}
	}
}

func TestAGroupThatCanElectIsLeftToIt(t *testing.T) {
	expectDecisions(t, [][2]string{
		{"voting, voting, absent", "elect"},
		{"voting, voting ahead, empty", "elect"},
		{"voting led, proven, absent", "elect"},
		{"voting, voting slow, absent", "elect"},
		{"voting, voting slow, rebooted", "recover by 0 with [0 1 2]"},
		{"unmoved voting, absent, empty, unmoved voting slow", "elect"}, // the third is the newcomer of a move
		{"voting, voting hung led, proven", "recover by 0 with [0 2]"},
		{"vacant voting, vacant voting, absent", "elect"},
		{"voting, proven, absent", "recover by 0 with [0 1]"},
	})
}

func TestAProvenMajorityNeedsNobodyElse(t *testing.T) {
	const five, four = "proven, proven, proven, proven, proven", "proven, proven, proven, proven"
	expectDecisions(t, [][2]string{
		{"proven, proven, absent; isolated", "recover by 0 with [0 1]"},
		{"proven, ahead, absent", "recover by 1 with [0 1]"},
		{"slow, proven, absent", "recover by 1 with [0 1]"},
		{"empty, proven, proven; isolated", "recover by 1 with [0 1 2]"},
		{"rebooted ahead, proven, proven", "recover by 1 with [0 1 2]"},
		{"proven, absent, absent", "await [1 2]"},
		{"proven, rebooted, absent", "await [2], trustable"},
		{"proven, empty, absent", "await [2]"},
		{"proven, behind, absent", "await [2]"},
		{five + ", absent, absent, absent, absent", "recover by 0 with [0 1 2 3 4]"},
		{four + ", absent, absent, absent, absent, absent", "await [4 5 6 7 8]"},
		{four + ", rebooted, empty, empty, empty, absent", "await [8], trustable"},
	})
}

func TestAHungMemberCanProveButNotPropose(t *testing.T) {
	expectDecisions(t, [][2]string{
		{"hung, proven, empty; isolated", "recover by 1 with [0 1 2]"},
		{"hung ahead, proven, empty", "await [0]"},
		{"hung ahead, proven, proven", "recover by 1 with [1 2]"},
		{"hung, proven, absent", "await [0 2]"},
		{"hung, hung, proven", "await [0 1]"},
	})
}

func TestOneProvenDiskIsEnoughBesideAVacantSlot(t *testing.T) {
	expectDecisions(t, [][2]string{
		{"vacant, vacant rebooted, absent; away", "recover by 0 with [0 1], kept, unclean: true"},
		{"vacant, empty, absent", "recover by 0 with [0 1], kept, unclean: true"},
		{"rebooted, vacant ahead, absent", "recover by 1 with [0 1], kept, unclean: true"},
		{"vacant, vacant, proven", "recover by 0 with [0 1], kept"},
		{"vacant, vacant rebooted ahead, absent", "recover by 0 with [0 1], kept, unclean: true"},
		{"vacant, vacant rebooted, vacating ahead", "recover by 0 with [0 1], kept, unclean: true"},
		// Only the register can show that the voter has not been left out.
		{"vacant, vacant rebooted, absent; isolated", "await [2], trustable"},
		{"vacant, vacant rebooted, absent; founded", "await [2]"},
		{"vacant, vacant, absent; isolated", "recover by 0 with [0 1], kept"},
		// Only a voter's proven log counts, from when the slot has been vacated until it has been filled.
		{"vacant rebooted, empty, absent", "await [2]"},
		{"vacant trusted, empty, absent", "await [2]"},
		{"vacating, empty, absent", "await [2]"},
		{"filling, empty, absent", "recover by 0 with [0 1], kept, unclean: true"},
		{"absent, empty, vacant", "await [0]"},
		// The third stands in for a voter only if the register can tell that voter so, or it is not running.
		{"vacant ahead, absent, proven", "recover by 0 with [0 2], unclean: true"},
		{"vacant ahead, absent, empty", "recover by 0 with [0 2], unclean: true"},
		{"vacant back ahead, absent, empty", "await [1]"},
		{"vacating ahead, absent, proven", "recover by 0 with [0 2], unclean: true"},
		{"vacant ahead, absent, proven; isolated", "await [1], if off"},
		{"vacating ahead, absent, proven; isolated", "await [1], if off"},
		{"filling ahead, absent, proven; isolated", "await [1], if off"},
		{"filled ahead, absent, filling", "recover by 0 with [0 2], unclean: true"},
		{"filled ahead, absent, filling; isolated", "await [1], if off"},
		{"filled ahead, absent, proven; isolated", "recover by 0 with [0 2]"},
		{"vacant vouched ahead, struck, vouched; isolated", "await [1], if off"},
		{"vacant ahead, off, proven; isolated", "recover by 0 with [0 2]"},
		{"vacant ahead, vacant hung, proven; isolated", "recover by 0 with [0 1 2]"},
		// A newcomer does not.
		{"vacant ahead, absent, absent, empty", "await [1 2], if off"},
		// A voter that has been down may have been left out meanwhile.
		{"vacant back, empty, absent", "await [2]"},
		{"vacant back, vacant rebooted, absent", "await [2], trustable"},
		{"vacant back, vacant back, absent", "recover by 0 with [0 1], kept"},
		{"vacant back, vacant trusted, absent", "recover by 0 with [0 1], kept"},
		// A later log shows that the slot was filled.
		{"vacant, empty, ahead", "recover by 2 with [0 1 2]"},
		{"vacant, rebooted ahead, absent", "await [2], trustable"},
	})
}

// The slot was filled and vacated again while the second member was away, and the fourth has its vote.
func TestALogThatKnowsOfAnotherPairEndsTheOldOne(t *testing.T) {
	expectDecisions(t, [][2]string{
		{"changed later back, vacant back, absent, absent; isolated", "await [2 3], if off"},
	})
}

func TestWithEveryMemberTheDoubtIsRecorded(t *testing.T) {
	expectDecisions(t, [][2]string{
		{"rebooted, rebooted ahead, rebooted", "recover by 1 with [0 1 2], doubt 2 of [0 1 2]"},
		{"proven, rebooted ahead, empty", "recover by 1 with [0 1 2], doubt 1 of [1]"},
		{"empty, empty, empty", "recover by 0 with [0 1 2], doubt 2 of []"},
		{"behind waived, behind waived, rebooted", "recover by 0 with [0 1 2], doubt 2 of [2]"},
		{"rebooted, rebooted, rebooted; isolated", "await regions, trustable"},
		{"behind, behind, rebooted; isolated", "await regions"},
		{"rebooted, rebooted, absent", "await [2], trustable"},
	})
}

func TestAnOperatorStandsInForAProof(t *testing.T) {
	expectDecisions(t, [][2]string{
		{"trusted, trusted, absent; isolated", "recover by 0 with [0 1], doubt 2 of [0 1]"},
		{"trusted, proven, absent", "recover by 0 with [0 1], doubt 1 of [0]"},
		{"trusted, rebooted, absent", "await [2], trustable"},
		{"trusted, empty, absent", "await [2]"},
		{"trusted, absent, absent", "await [1 2]"},
		{"proven, empty, struck", "recover by 0 with [0 1], doubt 1 of []"},
		{"proven, empty, struck; isolated", "await regions"},
		{"proven, struck, struck", "await [1 2]"},
		{"proven, struck, absent", "await [2]"},
	})
}

func TestASilentOutsiderMayKnowThatTheGroupHasMoved(t *testing.T) {
	expectDecisions(t, [][2]string{
		{"proven, proven, proven; outsider", "recover by 0 with [0 1 2]"},
		{"proven, proven, struck; outsider", "recover by 0 with [0 1]"},
		{"proven, proven, absent; outsider", "await [2 9]"},
		{"proven, proven, rebooted; outsider", "await [9]"},
		{"vouched, proven, absent; outsider", "await [2 9]"},
		{"vouched, vouched, absent; outsider", "await [2 9]"},
		{"vouched, vouched, absent; outsider, most", "recover by 0 with [0 1]"},
		{"vacant, vacant rebooted, absent; outsider away", "await [9], trustable"},
		{"vacant vouched, vacant rebooted, absent; outsider away", "recover by 0 with [0 1], kept, unclean: true"},
	})
}

func TestAStrikeDoesNotSayThatAMachineHasStopped(t *testing.T) {
	expectDecisions(t, [][2]string{
		{"rebooted, empty, empty, absent, absent", "await [3 4], if off"},
		{"rebooted, empty, empty, struck, struck", "await [3 4], if off"},
		{"rebooted, empty waived, empty waived, off, off", "recover by 0 with [0 1 2], doubt 2 of [0]"},
	})
}

func TestAProofIsOfAMachineAndNotOfItsName(t *testing.T) {
	expectDecisions(t, [][2]string{
		{"proven, witness ahead, absent", "recover by 1 with [0 1]"},
		{"successor, witness ahead, absent", "await [2]"},
		{"successor ahead, witness, absent", "recover by 0 with [0 1]"},
		{"proven, heir, absent; founded", "recover by 1 with [0 1]"},
		{"proven, later, absent; founded", "await [2]"},
		{"proven, proven, absent; founded", "await [2]"},
		{"trusted, trusted, trusted; founded", "recover by 0 with [0 1 2], doubt 2 of []"},
	})
}

func TestAHostThatWasReplacedCountsAsOneThatWasStruck(t *testing.T) {
	expectDecisions(t, [][2]string{
		{"witness ahead, empty waived, empty waived", "recover by 0 with [0 1 2], doubt 1 of []"},
		{"witness ahead, empty elsewhere, empty elsewhere", "await [1 2], if off"},
		{"witness ahead, empty elsewhere, struck", "await [1 2], if off"},
		{"witness ahead, empty elsewhere fenced, struck", "recover by 0 with [0 1], doubt 1 of []"},
		{"witness ahead, empty elsewhere, off", "recover by 0 with [0 1], doubt 1 of []"},
	})
}

func TestATermRanksOnlyHistoriesThatKnowOfEachOther(t *testing.T) {
	expectDecisions(t, [][2]string{
		{"purple rebooted later, red rebooted, red rebooted", "recover by 0 with [0 1 2], doubt 2 of [0 1 2]"},
		{"blue rebooted later, red rebooted, red rebooted", "await emptying"},
		{"blue rebooted later, blue rebooted, red rebooted", "await emptying"},
		{"blue later, red, red", "await emptying"},
		{"blue rebooted later, red, red", "recover by 1 with [0 1 2]"},
	})
}

// Machine 2 is the newcomer, and machine 3 is leaving.
func TestAMoveCountsOnTheLeaverAndTheNewcomer(t *testing.T) {
	expectDecisions(t, [][2]string{
		{"unmoved, unmoved, empty, unmoved ahead", "recover by 3 with [0 1 2 3]"},
		{"unmoved, unmoved, absent, unmoved", "recover by 0 with [0 1 3]"},
		{"unmoved, unmoved, empty, absent", "recover by 0 with [0 1 2]"},
		{"unmoved, unmoved rebooted, empty, absent", "await [3], trustable"},
		{"unmoved trusted, unmoved trusted, empty, absent", "recover by 0 with [0 1 2], doubt 2 of [0 1]"},
		{"unmoved trusted, unmoved trusted, promised empty, absent", "await [3]"},
		{"unmoved trusted, moving trusted, empty, absent", "await [3]"},
		{"unmoved trusted, unmoved trusted, absent, absent", "await [2 3]"},
		{"moving, moving, absent, absent", "await [2 3], if off"},
		{"unmoved, empty, empty, unmoved", "recover by 0 with [0 1 2 3]"},
		{"unmoved, empty waived, empty waived, moving", "recover by 0 with [0 1 2 3], doubt 1 of []"},
		{"unmoved, empty, empty, unmoved promised", "recover by 0 with [0 1 2 3], doubt 1 of []"},
		{"ancient, ancient rebooted, empty, empty", "recover by 0 with [0 1 2 3], doubt 3 of [1]"},
		{"empty, empty, empty, empty", "recover by 0 with [0 1 2 3], doubt 3 of []"},
	})
}

// The map has machine 2 in the place of machine 8.
func TestAVoterThatTheMapDoesNotListCountsAsAbsent(t *testing.T) {
	expectDecisions(t, [][2]string{
		{"ancient ahead, absent, proven", "await [1]"},
		{"ancient ahead trusted, absent, proven", "await [1]"},
		{"ancient founder, absent, ahead", "await [1]"},
		{"ancient founder, absent, refounded", "await [1]"},
		{"ancient ahead, ancient, proven", "recover by 0 with [0 1 2]"},
		{"ancient, absent, ahead", "recover by 2 with [0 2]"},
	})
}

// Machine 2 is the newcomer, and machine 3 is leaving.
func TestAPromiseIsVoidOnlyIfItsProposerProvesThatItWroteNothing(t *testing.T) {
	expectDecisions(t, [][2]string{
		{"unmoved, absent, empty, unmoved promised to0", "recover by 0 with [0 2 3]"},
		{"unmoved, absent, empty, unmoved promised", "await [1]"},
		{"unmoved, absent, empty, unmoved promised to0 forgetful", "await [1]"},
		{"unmoved, absent, empty, unmoved promised to1", "await [1]"},
		{"unmoved, absent, empty, unmoved promised to2", "await [1]"},
		{"unmoved, absent, empty, unmoved promised to2 to0", "await [1]"},
		{"unmoved successor, absent, empty, unmoved promised to0", "await [1]"},
		{"unmoved trusted, absent, empty, unmoved vouched promised to0", "await [1]"},
	})
}

// The logs of the model. The abandoned one is of another history, with a higher term.
var (
	lacking   = raftlog.Point{Term: 5, Index: 9}
	holding   = raftlog.Point{Term: 5, Index: 10}
	abandoned = raftlog.Point{Term: 9, Index: 3}
)

// drawPoll commits an entry on a quorum, and then does to each member whatever its disk's state allows.
// The operator's word is true.
func drawPoll(random *rand.Rand, members, slots int, voters Voters) (poll Poll, quorum []int) {
	poll = Poll{Slots: slots, Isolated: slots == 3 && random.IntN(2) == 0}
	quorum = random.Perm(members)[:slots/2+1]
	if voters.Vacancy() != topology.Nobody {
		quorum = []int{0, 1}
	}
	health := random.Float64() // so that large groups are often near the boundary
	for index := range members {
		m := Member{Machine: topology.NodeID(index), Present: true}
		m.ID, m.Disk, m.Logged = NewID(m.Machine, 1<<63), Proven, voters
		for range 2 {
			if random.Float64() > health {
				kinds := []string{"rebooted", "trusted", "behind", "slow", "hung"}
				traits[kinds[random.IntN(len(kinds))]](&m)
			}
		}
		m.Trusted = m.Trusted && m.Disk != Behind
		switch whole := m.Disk == Proven || m.Trusted; {
		case whole && slices.Contains(quorum, index):
			m.Last = holding
		case whole:
			m.Last = []raftlog.Point{lacking, holding}[random.IntN(2)]
		default:
			m.Last = []raftlog.Point{lacking, holding, lacking, holding, abandoned}[random.IntN(5)]
		}
		if m.Last != holding && random.IntN(2) == 0 {
			m.Logged = Voters{Incoming: oldVoters(0, 1, 2, 3, 4, 5, 6, 7, 8)[:slots]}
		}
		if random.Float64() > health && random.IntN(2) == 0 {
			m = Member{Machine: m.Machine, Struck: random.IntN(3) == 0}
		}
		poll.Members = append(poll.Members, &m)
	}
	return poll, quorum
}

// flaw says how a recovery could lose the entry that a quorum has committed, or returns "".
func flaw(poll Poll, quorum []int, d Decision) string {
	left := d.Doubt
	for _, m := range poll.those(isTrusted) {
		left = left.Trusting(m.Machine)
	}
	proposer := poll.Members[d.Proposer]
	stopsQuorum := slices.ContainsFunc(quorum, func(index int) bool {
		return includes(d.Participants, topology.NodeID(index))
	})
	survives := count(d.Participants, func(m *Member) bool { return m.Last == holding }) > 0
	leftOut := count(poll.Members, func(m *Member) bool { return !m.Struck && !includes(d.Participants, m.Machine) })
	// These logs have no unclean recoveries to tell an abandoned history by, so only a proof by members that can write
	// rules one out.
	mayBeMisled := !d.Doubt.None() || count(d.Participants, canWrite) < len(d.Participants)

	switch {
	case !includes(d.Participants, d.Proposer) || proposer.Hung || count(d.Participants, canWrite) <= poll.Slots/2:
		return "it cannot be written"
	case !left.None() && (leftOut > 0 || poll.Isolated):
		return "it has a doubt, and has not heard everyone"
	case left.None() && !stopsQuorum:
		return "the old quorum can go on"
	case proposer.Last == abandoned && !mayBeMisled:
		return "it takes an abandoned history for proven"
	case proposer.Last == lacking && (left.None() || survives):
		return "its log lacks the entry"
	}
	return ""
}

func TestNoRecoveryLosesACommittedEntryWithoutSayingSo(t *testing.T) {
	for name, group := range map[string]struct {
		members, slots int
		voters         Voters
	}{
		"three":          {3, 3, full},
		"a vacant slot":  {3, 3, vacant},
		"a move":         {4, 3, moving},
		"nine":           {9, 9, nine},
		"a move of nine": {10, 9, Voters{Incoming: nine.Incoming, Outgoing: oldVoters(1, 2, 3, 4, 5, 6, 7, 8, 9)}},
	} {
		random, proven, doubted := rand.New(rand.NewPCG(1, 2)), 0, 0
		for range 30_000 {
			poll, quorum := drawPoll(random, group.members, group.slots, group.voters)
			if group.members > group.slots {
				// Whoever has been in a quorum is named by the logs that prove it.
				for index := range poll.Members {
					poll.Members[index].Logged = group.voters
				}
			}
			decision := Decide(poll)
			if decision.Action != Recover {
				continue
			}
			if found := flaw(poll, quorum, decision); found != "" {
				t.Fatalf("%s: %s, but %s. The quorum was %v, of %+v", name, describe(decision), found, quorum, poll)
			}
			if decision.Doubt.None() {
				proven++
			} else {
				doubted++
			}
		}
		if proven < 1000 || doubted < 1000 {
			t.Errorf("%s: only %d recoveries were proven, and %d in doubt", name, proven, doubted)
		}
	}
}
