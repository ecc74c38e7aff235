package check

import (
	"strings"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/harness/verify/history"
)

func TestServiceDuringACut(t *testing.T) {
	// The cut is from second 0.9 to 20, and its grace ends at 1.9.
	cut := history.Fault{What: "cut ap", Start: 900 * time.Millisecond, End: 20 * time.Second, Grace: time.Second}
	cut.Stranded, cut.Apart = history.Places{"ap"}, history.Places{"ap"}
	once := func(line string) string {
		return "ann causal @ap SET x a -> OK\nbob causal bare GET x -> nil\n" + line
	}
	for _, example := range []example{
		{"the minority refuses", nothing, once("ann strong @ap GET x -> NOQUORUM")},
		{"the minority answers", Minority, once("ann strong @ap GET x -> a")},
		{"it answers after the heal", nothing, once("ann strong @ap 19-21 bare GET x -> nil")},
		{"the minority refuses causal requests", Available, once("ann causal @ap GET x -> BEHIND")},
		{"the majority refuses strong requests", Available, once("bob strong GET x -> NOQUORUM")},
		{"within the grace", nothing, once("bob strong 1-2 bare GET x -> NOQUORUM")},
		{"a client that stays has no grace", Available, once("bob causal 1-2 bare GET x -> NOQUORUM")},
		{"nor at the heal", Available, once("bob causal 20-21 GET x -> OVERLOADED")},
		{"a token crosses the cut", nothing, once("ann causal @us GET x -> BEHIND")},
		{"a token goes from the majority to the minority", nothing, once("bob causal @ap GET x -> BEHIND")},
		{"a token stays within the majority", Available, once("bob causal @eu GET x -> BEHIND")},
		{"it came there from across the cut", nothing, once("ann eventual @us GET x -> nil\nann causal @eu GET x -> BEHIND")},
		{"an eventual write's token crosses the cut", nothing, once("ann eventual @us INCRBY n 1 -> BEHIND")},
		{"that write gets another error", Available, once("ann eventual @us INCRBY n 1 -> OVERLOADED")},
		{"its token stays within the majority", Available, once("bob eventual @eu INCRBY n 1 -> BEHIND")},
		{"its token crosses after the heal", Available, once("ann eventual @us 30-31 INCRBY n 1 -> BEHIND")},
		{"an eventual read's token crosses the cut", Available, once("ann eventual @us GET x -> OVERLOADED")},
		{"it is still refused long after", Available, once("ann causal @us 30-31 GET x -> BEHIND")},
		{"a reply is very late", Timely, once("bob causal bare 2-70 GET x -> nil")},
	} {
		t.Run(example.name, func(t *testing.T) {
			record := script(t, example.script)
			record.Faults = []history.Fault{cut}
			expect(t, record, example.breaks)
		})
	}
}

func TestAFailoverExcusesWeakerRequestsOnlyInItsRegion(t *testing.T) {
	for region, breaks := range map[string]Promise{"ap": nothing, "eu": Available} {
		record := script(t, "ann causal @ap SET x a -> OK\nbob causal @"+region+" 20-21 GET x -> NOQUORUM")
		record.Faults = []history.Fault{{Start: 10 * time.Second, End: 19 * time.Second, Grace: 3 * time.Second, Down: history.Places{"ap"}}}
		expect(t, record, breaks)
	}
}

func TestAFaultThatPartsNoRegionsExcusesNoToken(t *testing.T) {
	record := script(t, "ann causal @ap SET x a -> OK\nbob causal GET x -> nil\nann causal @us GET x -> BEHIND")
	record.Faults = []history.Fault{{What: "skew us-1", Start: 900 * time.Millisecond, End: time.Minute}}
	expect(t, record, Available)
}

func TestUnprovenDisksMustAnswerNothing(t *testing.T) {
	wait := history.Fault{Start: 900 * time.Millisecond, End: time.Minute, Down: history.Places{"ap"}, Unproven: history.Places{"ap"}}
	for reply, breaks := range map[string]Promise{"NOQUORUM": nothing, "a": Minority} {
		record := script(t, "ann causal @ap SET x a -> OK\nann eventual @ap GET x -> "+reply)
		record.Faults = []history.Fault{wait}
		expect(t, record, breaks)
	}
}

func TestAStoreThatRefusesEverythingDoesNotPass(t *testing.T) {
	record := script(t, strings.Repeat("ann causal GET x -> OVERLOADED\n", 5))
	expect(t, record, Available)
	record.FaultsUnknown = true
	if report := Check(record); report.Verdict != Undecided {
		t.Errorf("want undecided:\n%s", report)
	}
}

func TestProtocol(t *testing.T) {
	run(t, []example{
		{"a real token is rejected", Protocol, `ann causal GET x -> BADTOKEN`},
		{"an eventual request waits", Protocol, `ann eventual GET x -> BEHIND`},
		{"a wrong type of reply", Protocol, `ann causal DEL x -> OK`},
	})
	record := script(t, `ann causal GET x -> nil`)
	record.Operations[0].TokenLength = 64
	expect(t, record, nothing)
	record.Operations[0].TokenLength = 65
	expect(t, record, Protocol)
}

func TestAnEventualWriteIsBehindOnlyWithATokenFromElsewhere(t *testing.T) {
	const written = "ann causal SET x a -> OK\n"
	run(t, []example{
		{"a token from elsewhere", nothing, written + "ann eventual @eu SET x b -> BEHIND"},
		{"one that an eventual read has passed on", nothing, written + "ann eventual @eu GET x -> nil\nann eventual @eu DEL x -> BEHIND"},
		{"an increment", nothing, written + "ann eventual @eu INCRBY n 1 -> BEHIND"},
		{"an increment of a client that has stayed", Protocol, written + "ann eventual INCRBY n 1 -> BEHIND"},
		{"a read", Protocol, written + "ann eventual @eu GET x -> BEHIND"},
		{"no token", Protocol, "ann eventual SET x a -> BEHIND"},
		{"a client that has stayed", Protocol, written + "ann eventual SET x b -> BEHIND"},
		{"one whose token has been covered here", Protocol, written + "ann causal @eu GET x -> a\nann eventual @eu SET x b -> BEHIND"},
	})
}
