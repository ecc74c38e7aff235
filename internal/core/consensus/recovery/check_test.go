package recovery

import (
	"reflect"
	"testing"

	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/wire"
)

func TestAQuorumThatLacksASentWriteHasGoneBack(t *testing.T) {
	expectDecisions(t, [][2]string{
		{"rebooted lacking, rebooted lacking, rebooted lacking", "await [0 1 2], their disks"},
		{"rebooted ahead, rebooted lacking, rebooted lacking", "await [1 2], their disks"},
		{"proven lacking, empty, rebooted lacking", "await [1 2], their disks"},
		{"trusted lacking, trusted lacking, trusted ahead", "await [0 1], their disks"},
		// One disk may lag, and one may be lost.
		{"rebooted ahead, rebooted ahead, rebooted lacking", "recover by 0 with [0 1 2], doubt 2 of [0 1 2]"},
		{"rebooted ahead, empty, rebooted lacking", "recover by 0 with [0 1 2], doubt 2 of [0 2]"},
		{"rebooted ahead, proven lacking, rebooted lacking", "recover by 0 with [0 1 2], doubt 1 of [0]"},
		{"rebooted lacking waived, rebooted lacking waived, rebooted lacking", "recover by 0 with [0 1 2], doubt 2 of []"},
	})
}

func TestAWaitForLostDisksAlsoNamesAMemberThatLacksASentWrite(t *testing.T) {
	expectDecisions(t, [][2]string{
		{"empty, empty, rebooted lacking", "await [0 1 2], their disks"},
		{"empty, empty, rebooted", "await [0 1], their disks"},
		{"empty, empty, proven lacking", "await [0 1], their disks"},
		{"empty waived, empty waived, rebooted lacking", "recover by 2 with [0 1 2], doubt 2 of [2]"},
	})
	for description, want := range map[string]string{
		"empty, empty, rebooted":       "await [0 1 2], their disks",
		"rebooted, empty, rebooted":    "recover by 0 with [0 1 2], doubt 2 of [0 2]",
		"rebooted, rebooted, rebooted": "recover by 0 with [0 1 2], doubt 2 of [0 1 2]",
	} {
		poll := pollOf(description)
		for _, m := range poll.Members {
			m.Check.SiblingLacks = true
		}
		if got := describe(Decide(poll)); got != want {
			t.Errorf("%s, whose siblings lack one: %s, want %s", description, got, want)
		}
	}
}

func TestNoUncleanRecoveryComesBeforeTheChecks(t *testing.T) {
	expectDecisions(t, [][2]string{
		{"rebooted, rebooted, rebooted asking", "await regions, trustable"},
		{"rebooted, rebooted, rebooted unsure", "await siblings"},
		{"proven asking unsure, proven asking, rebooted asking unsure", "recover by 0 with [0 1 2]"},
		{"empty asking, empty asking, empty asking", "recover by 0 with [0 1 2], doubt 2 of []"},
	})
}

func TestOneSuspectDiskHoldsThoseBesideIt(t *testing.T) {
	expectDecisions(t, [][2]string{
		{"rebooted suspect, rebooted, rebooted", "await [0 1 2], their disks"},
		{"rebooted suspect, rebooted, proven", "await [0 1], their disks"},
		{"rebooted suspect, proven, proven", "recover by 0 with [0 1 2]"},
		{"rebooted, rebooted named, rebooted named", "await [1 2], their disks, trustable"},
		{"rebooted, rebooted, rebooted named", "recover by 0 with [0 1 2], doubt 2 of [0 1 2]"},
	})
}

func TestALogGivesItsEvidenceWithoutAllItsMembers(t *testing.T) {
	for description, want := range map[string][2]bool{
		"rebooted lacking, rebooted lacking, absent":  {true, true},
		"rebooted lacking, absent, absent":            {false, true},
		"rebooted lacking, rebooted asking, rebooted": {false, true},
		"rebooted lacking, rebooted, absent":          {false, false},
		"rebooted lacking, struck, struck":            {false, false},
		"rebooted, absent, absent":                    {false, false},
		"rebooted suspect, rebooted named, rebooted":  {false, false},
		"empty, empty, rebooted":                      {false, false},
	} {
		poll := pollOf(description)
		if got := [2]bool{poll.Exposes(0), poll.MayYetExpose(0)}; got != want {
			t.Errorf("%s: exposes the first, and may yet: %v, want %v", description, got, want)
		}
	}
}

// The first has been put back in the place of its successor, with which the third committed what the second lacks.
func TestALaggardIsNotBlamedForWhatAnEarlierHostLacks(t *testing.T) {
	for _, earlierHost := range []string{"rebooted", "proven"} {
		poll := pollOf(earlierHost + " red witness lacking, rebooted red witness lacking, rebooted red witness ahead")
		for _, m := range poll.Members {
			m.History.Led = m.History.UncleanTerm()
		}
		third := poll.Members[2]
		third.History.Hosts = third.History.Hosts.With(Hosts{{0, 1}})
		third.History.Lives = WithLives(third.History.Lives, []uint64{NewID(0, 1<<20)})
		if decision := Decide(poll); decision.Action != Recover {
			t.Errorf("%s: %s", earlierHost, describe(decision))
		}
	}
}

func TestChecksAndHoldingsAreReadAsTheyWereWritten(t *testing.T) {
	for _, strikes := range []Strikes{nil, {3}} {
		var answer, copied wire.Writer
		check := Check{Lacks: true, SiblingLacks: true, Named: true, NamedWith: full.Incoming}
		Answer{Strikes: strikes, Check: check}.Encode(&answer)
		if got := DecodeAnswer(wire.NewReader(answer.Bytes)); !reflect.DeepEqual(got.Check, check) || len(got.Strikes) != len(strikes) {
			t.Errorf("the answer has %+v and %v", got.Check, got.Strikes)
		}
		holding := Holding{Received: hlc.Vector{1, 0, 3}, Leads: true}
		Copy{Strikes: strikes, Holding: &holding}.Encode(&copied)
		if got := DecodeCopy(wire.NewReader(copied.Bytes)); got.Holding == nil || *got.Holding != holding || got.Founded {
			t.Errorf("the copy is %+v", got)
		}
	}
}

// The first went on alone, and has let the second join. The third's slot is vacant, and the register names all three.
func TestOnlyAMachineThatALoneVoterLeftOutIsExcusedForMissingItsRecovery(t *testing.T) {
	for name, example := range map[string]struct {
		change  func(lone, third *Member)
		exposed bool
	}{
		"it was left out":             {func(_, _ *Member) {}, false},
		"the lone voter has rebooted": {func(lone, _ *Member) { lone.Disk = Unproven }, true},
		"its slot has been filled":    {func(lone, _ *Member) { lone.Logged = full }, true},
		"it has voted since":          {func(lone, _ *Member) { lone.History.Lives = []uint64{NewID(2, 1<<20)} }, true},
		"its memento says it is old":  {func(_, third *Member) { third.Disk = Behind }, true},
	} {
		poll := pollOf("proven witness later, rebooted witness red, rebooted witness red")
		lone := poll.Members[0]
		lone.History.UncleanTerms = []uint64{7, 3}
		lone.Logged = Voters{Incoming: append(oldVoters(0, 1), AllowingLoneVoter(VacantID(2, 0)))}
		poll.Register = Register{UncleanTerms: lone.History.UncleanTerms, Promisers: oldVoters(0), Hosts: lone.History.Hosts}
		example.change(lone, poll.Members[2])
		if poll.Exposes(1) != example.exposed || poll.Exposes(2) != example.exposed {
			t.Errorf("%s: exposes the second: %v, and the third: %v", name, poll.Exposes(1), poll.Exposes(2))
		}
	}
}
